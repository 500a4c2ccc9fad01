#pragma once

#include <boost/endian/conversion.hpp>
#include <cstddef>
#include <cstdint>
#include <deque>
#include <memory>
#include <optional>
#include <utility>
#include <vector>

#include "capture/decoding/captured_packet.h"
#include "capture/files/input_buffer.h"
#include "common/bytes.h"
#include "common/packet_loss.h"
#include "common/result.h"

namespace trafmat {

// Splits a capture file into packets. Performs no I/O.
class CaptureParser {
 public:
  virtual ~CaptureParser() = default;

  // Removes all leading complete records from `bytes` and appends their packets to `packets`. On
  // error, `bytes` starts at the malformed record, and another call returns the same error. The
  // first call starts at the beginning of the file.
  virtual Status parse_records(ByteSpan& bytes, std::vector<CapturedPacket>& packets) = 0;

  // See InputStatistics::first_timestamp.
  [[nodiscard]] std::uint64_t get_first_timestamp() const { return first_timestamp_.value_or(0); }

  // A drop that a record reports, and the index in `packets` of the packet that follows it.
  struct RecordedLoss {
    std::size_t packet_index = 0;
    PacketLoss loss;
  };

  // Returns those since the previous call, in order.
  [[nodiscard]] std::deque<RecordedLoss> take_losses() { return std::exchange(losses_, {}); }

 protected:
  void add_loss(PacketLoss loss, const std::vector<CapturedPacket>& packets) {
    if (!loss.is_empty()) [[unlikely]] {
      losses_.push_back({packets.size(), loss});
    }
  }

  [[nodiscard]] bool has_first_timestamp() const { return first_timestamp_.has_value(); }

  // Keeps the timestamp, two words at `offset`, unless it has one.
  void record_first_timestamp(ByteSpan bytes, std::size_t offset) {
    if (!first_timestamp_) [[unlikely]] {
      first_timestamp_ = (std::uint64_t{load_field<std::uint32_t>(bytes, offset)} << 32) |
                         load_field<std::uint32_t>(bytes, offset + 4);
    }
  }

  // Reads a field in the file's byte order.
  template <typename T>
  [[nodiscard]] T load_field(ByteSpan bytes, std::size_t offset) const {
    const T value = load_unaligned<T>(bytes.subspan(offset, sizeof(T)).data());
    return is_big_endian_ ? boost::endian::endian_reverse(value) : value;
  }

  // Appends the packet that `record` wraps, unless it is metadata.
  void append_erf_record(ByteSpan record, std::vector<CapturedPacket>& packets);

  [[gnu::always_inline]] static void append_packet(LinkLayer link_layer, ByteSpan bytes,
                                                   std::size_t wire_bytes, CaptureTime timestamp,
                                                   std::vector<CapturedPacket>& packets,
                                                   InterfaceId interface = kUnnamedInterface) {
    __builtin_prefetch(bytes.data() + kPrefetchDistanceBytes);
    __builtin_prefetch(bytes.data() + kPrefetchDistanceBytes + 64);
    // push_back would reload a temporary with one wide load, which stalls store forwarding, and the
    // arguments of emplace_back would be stored on the stack for its reallocation.
    CapturedPacket& packet = packets.emplace_back();
    packet.link_layer = link_layer;
    packet.interface = interface;
    packet.wire_bytes = static_cast<std::uint32_t>(wire_bytes);
    packet.bytes = bytes;
    packet.timestamp = timestamp;
  }

  [[nodiscard]] bool is_big_endian() const { return is_big_endian_; }
  void set_big_endian(bool is_big_endian) { is_big_endian_ = is_big_endian; }

 private:
  // Each record's address depends on the previous length, so a cache miss delays the whole loop.
  static constexpr std::size_t kPrefetchDistanceBytes = 512;

  bool is_big_endian_ = false;
  std::optional<std::uint64_t> first_timestamp_;
  std::deque<RecordedLoss> losses_;
};

// Each returns null unless `magic`, the file's first four bytes as a little-endian integer,
// belongs to its format.
[[nodiscard]] std::unique_ptr<CaptureParser> make_pcap_parser(std::uint32_t magic);
[[nodiscard]] std::unique_ptr<CaptureParser> make_pcapng_parser(std::uint32_t magic);

// For the little-endian records that follow a loss of their file header. It states an unknown loss
// before them. Their fractions of a second are microseconds until one exceeds a second.
[[nodiscard]] std::unique_ptr<CaptureParser> make_headerless_pcap_parser(LinkLayer link_layer);

// ERF has no magic number. Returns null unless the first records of `input` are consistent with it.
// Consumes nothing.
Result<std::unique_ptr<CaptureParser>> detect_erf_parser(InputBuffer& input);

}  // namespace trafmat
