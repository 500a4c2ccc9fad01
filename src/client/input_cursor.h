#pragma once

#include <array>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "anonymize/key.h"
#include "capture/decoding/captured_packet.h"
#include "common/packet_header.h"

struct XXH3_state_s;

namespace trafmat {

// The numbers of last packets that a position has a digest of.
inline constexpr std::array<std::size_t, 2> kTailPacketCounts = {2, 32};

// A position in an input, as a feed's log records it. Every digest is keyed, because an unkeyed one
// would let a reader of the log confirm guesses of real addresses.
struct InputPosition {
  // Returns nullopt unless `serialized` is a result of serialize().
  static std::optional<InputPosition> parse_bytes(std::string_view serialized);

  // Returns at most 64 bytes: version 2 with timestamps, and otherwise version 1.
  [[nodiscard]] std::string serialize() const;

  [[nodiscard]] bool has_timestamps() const { return first_timestamp != 0; }
  // A time range with less than a packet per minute spans separate captures or a step of the clock,
  // and says nothing about the time between.
  [[nodiscard]] bool has_continuous_range() const {
    return has_timestamps() &&
           (last_timestamp - first_timestamp) / header_count < 60 * kMicrosecondsPerSecond;
  }
  [[nodiscard]] bool has_same_first_header(const InputPosition& other) const;
  // Returns whether `other` is a later position, and no digest shows that it is in another input.
  [[nodiscard]] bool may_precede(const InputPosition& other) const;
  [[nodiscard]] bool has_same_headers(const InputPosition& other) const;

  std::uint64_t header_count = 0;
  std::string digest;          // Of all headers before the position.
  std::string prefix_digests;  // Short ones of the first 1, 16, 256, ..., 2^20 of them.
  CaptureTime first_timestamp = 0;
  CaptureTime last_timestamp = 0;
  // Of the last kTailPacketCounts headers and their timestamps.
  std::array<std::uint32_t, kTailPacketCounts.size()> tail_digests{};
};

// The last packets before a position.
class PacketTail {
 public:
  // `timestamps` has one element per header.
  void advance_past(std::span<const PacketHeader> headers, std::span<const CaptureTime> timestamps);

  [[nodiscard]] CaptureTime get_last_timestamp() const { return timestamps_.back(); }
  [[nodiscard]] std::uint32_t compute_digest(const AnonymizationKey& key,
                                             std::size_t packet_count) const;
  // Returns whether `position` ends with these packets, by the longest digest that both have.
  [[nodiscard]] bool is_tail_of(const AnonymizationKey& key, const InputPosition& position) const;

 private:
  std::uint64_t packet_count_ = 0;
  std::array<PacketHeader, kTailPacketCounts.back()> headers_{};
  std::array<CaptureTime, kTailPacketCounts.back()> timestamps_{};
};

// Computes the position after the headers that it is given, however they are divided among calls.
class InputCursor {
 public:
  // Starts at the first header.
  explicit InputCursor(const AnonymizationKey& key);

  // `timestamps` is empty, or has one element per header.
  void advance_past(std::span<const PacketHeader> headers, std::span<const CaptureTime> timestamps);

  [[nodiscard]] std::uint64_t get_header_count() const { return position_.header_count; }
  [[nodiscard]] const PacketTail& get_tail() const { return tail_; }
  [[nodiscard]] InputPosition compute_position() const;

 private:
  struct HashStateDeleter {
    void operator()(XXH3_state_s* state) const;
  };

  [[nodiscard]] AesKey compute_digest() const;

  AnonymizationKey key_;
  std::unique_ptr<XXH3_state_s, HashStateDeleter> hash_state_;
  InputPosition position_;  // Without the digests that compute_position() adds.
  PacketTail tail_;
  std::uint64_t next_prefix_count_ = 1;
};

}  // namespace trafmat
