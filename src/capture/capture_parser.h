#pragma once

#include <boost/endian/conversion.hpp>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <vector>

#include "capture/packet_decoder.h"
#include "common/bytes.h"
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

 protected:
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

  [[gnu::always_inline]] static void append_packet(LinkLayer link_layer, ByteSpan bytes,
                                                   std::vector<CapturedPacket>& packets) {
    __builtin_prefetch(bytes.data() + kPrefetchDistanceBytes);
    __builtin_prefetch(bytes.data() + kPrefetchDistanceBytes + 64);
    // push_back would reload a temporary with one wide load, which stalls store forwarding.
    CapturedPacket& packet = packets.emplace_back();
    packet.link_layer = link_layer;
    packet.bytes = bytes;
  }

  [[nodiscard]] bool is_big_endian() const { return is_big_endian_; }
  void set_big_endian(bool is_big_endian) { is_big_endian_ = is_big_endian; }

 private:
  // Each record's address depends on the previous length, so a cache miss delays the whole loop.
  static constexpr std::size_t kPrefetchDistanceBytes = 512;

  bool is_big_endian_ = false;
  std::optional<std::uint64_t> first_timestamp_;
};

// Each returns null unless `magic`, the file's first four bytes as a little-endian integer,
// belongs to its format.
[[nodiscard]] std::unique_ptr<CaptureParser> make_pcap_parser(std::uint32_t magic);
[[nodiscard]] std::unique_ptr<CaptureParser> make_pcapng_parser(std::uint32_t magic);

}  // namespace trafmat
