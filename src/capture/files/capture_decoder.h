#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>

#include "capture/decoding/captured_packet.h"
#include "capture/decoding/decode_options.h"
#include "capture/decoding/ip_packet.h"
#include "capture/decoding/merged_packet.h"
#include "capture/decoding/segment_sizes.h"
#include "capture/record_decoder.h"

namespace trafmat {

// Turns captured packets into headers, one for each packet on the wire. A merged packet that cannot
// be split counts once, after a loss of unknown size.
class CaptureDecoder final : public RecordDecoder {
 public:
  // With `reads_handshakes` and an MTU, a connection's SYN packets give the size of its segments.
  // Otherwise no packet's headers depend on another packet. `state` is as for create().
  explicit CaptureDecoder(const DecodeOptions& options, bool reads_handshakes = true,
                          std::string_view state = {});

  // As decode_records(), but it cannot fail, and it replaces the headers of `batch`.
  std::size_t decode_packets(std::span<const CapturedPacket> packets, HeaderBatch& batch);

  void begin_input(const DecodedInputTraits& /*traits*/) override { merged_packet_count_ = 0; }
  Result<std::size_t> decode_records(std::span<const CapturedPacket> packets,
                                     HeaderBatch& batch) override;
  std::size_t skip_records(std::span<const CapturedPacket> packets) override;
  void add_loss(PacketLoss loss, HeaderBatch& batch) override;
  void add_statistics(InputStatistics& statistics) const override {
    statistics.merged_packet_count += merged_packet_count_;
  }
  // The state is SegmentSizes::get_pair_filter().
  [[nodiscard]] bool has_changed_state() const override {
    return segment_sizes_ && segment_sizes_->get_pair_filter() != state_;
  }
  [[nodiscard]] std::string serialize_state() override;

 private:
  // Returns the packets that `network`, the counted part of `packet`, stands for, or
  // nullopt if it is unknown. Sets `has_earlier_handshake` as in SegmentSizes::ConnectionMtu.
  [[nodiscard]] std::optional<Segments> count_headers(const CapturedPacket& packet,
                                                      const NetworkPacket& network,
                                                      bool& has_earlier_handshake);
  // The count of packets.front() depends on an earlier command's handshake. Returns the index of
  // the last such packet that may share its loss, which can be 0.
  [[nodiscard]] std::size_t find_run_end(std::span<const CapturedPacket> packets) const;

  DecodeOptions options_;
  std::optional<SegmentSizes> segment_sizes_;
  std::string state_;
  // Whether the last call ended before a packet whose count is a lower bound. SegmentSizes has
  // recorded that packet, and may not report it again.
  bool has_pending_bound_ = false;
  MergedDrops drops_;
  std::uint64_t merged_packet_count_ = 0;
  HeaderBatch skipped_batch_;
};

[[nodiscard]] std::size_t get_mtu(const DecodeOptions& options);

// Returns the greatest size on the wire at which a packet of find_plain_ipv4_header() affects
// the result only by that header and its ports.
[[nodiscard]] std::size_t get_max_plain_bytes(const DecodeOptions& options);

}  // namespace trafmat
