#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "capture/decoding/decode_options.h"
#include "capture/decoding/payload_probe.h"
#include "capture/files/capture_parser.h"
#include "capture/files/input_buffer.h"
#include "capture/record_source.h"

namespace trafmat {

// Reads the packets of an uncompressed pcap, pcapng or ERF stream. A batch ends before each
// recorded loss. A read that fails with kIdleInputCode can be repeated.
class CaptureReader final : public RecordSource {
 public:
  CaptureReader(InputBuffer input, InputFormat format, const DecodeOptions& options)
      : input_(std::move(input)),
        allows_padding_(options.allows_padding),
        decodes_payloads_(has_samples(format)),
        decapsulates_(options.decapsulates) {}

  Result<RecordBatch> read_records() override;
  [[nodiscard]] InputStatistics get_statistics() override;

 private:
  Status select_parser();
  // Replaces packets_ and losses_.
  Status parse_packets();
  void take_leading_losses();
  // Returns whether zeros follow `packet`, the last one parsed, and begin before its addresses end.
  [[nodiscard]] bool is_completed_by_padding(const CapturedPacket& packet) const;
  // Consumes zeros, and returns whether the input has ended with them.
  Result<bool> skip_padding();

  InputBuffer input_;
  bool allows_padding_;
  bool decodes_payloads_;  // Whether the caller uses more of a packet than its addresses.
  bool decapsulates_;
  bool has_incomplete_record_ = false;  // Of is_completed_by_padding().
  std::unique_ptr<CaptureParser> parser_;
  std::vector<CapturedPacket> packets_;
  std::size_t next_index_ = 0;                      // In packets_.
  std::deque<CaptureParser::RecordedLoss> losses_;  // From next_index_ on.
  PacketLoss loss_;
  std::optional<Error> error_;        // It follows loss_.
  std::optional<Error> parse_error_;  // It is reported unless only padding remains.
  PayloadProbe probe_;
  std::uint64_t packet_count_ = 0;
  std::uint64_t drop_count_ = 0;
};

}  // namespace trafmat
