#include "client/input_cursor.h"

#include <xxh_x86dispatch.h>

#include <algorithm>

namespace trafmat {
namespace {

// Version 1: the version byte, an 8-byte header count, a 16-byte digest and the prefix digests.
// Version 2: the version byte, a 7-byte header count, an 8-byte digest, the first and the last
// timestamp, the tail digests and the prefix digests.
constexpr char kUntimedVersion = 1;
constexpr char kTimedVersion = 2;
constexpr std::size_t kUntimedFixedBytes = 25;
constexpr std::size_t kTimedFixedBytes = 40;
constexpr std::size_t kTimedCountBytes = 7;
constexpr std::size_t kTimedDigestBytes = 8;
constexpr std::size_t kPrefixDigestBytes = 4;
constexpr std::uint64_t kPrefixRatio = 16;
constexpr std::uint64_t kMaxPrefixCount = std::uint64_t{1} << 20;

template <typename T>
void append_field(const T& field, std::string& output, std::size_t size = sizeof(T)) {
  output.append(reinterpret_cast<const char*>(&field), size);
}

template <typename T>
void take_field(std::string_view& input, T& field, std::size_t size = sizeof(T)) {
  input.remove_prefix(input.copy(reinterpret_cast<char*>(&field), size));
}

AesKey encrypt_hash(const AnonymizationKey& key, XXH128_hash_t hash) {
  XXH128_canonical_t canonical;
  XXH128_canonicalFromHash(&canonical, hash);
  return derive_key(key, as_string_view(canonical.digest));
}

// Shifts the last of `values` into `tail`.
template <typename T, std::size_t Size>
void shift_in(std::span<const T> values, std::array<T, Size>& tail) {
  values = values.last(std::min(values.size(), Size));
  std::ranges::copy(values, std::copy(tail.begin() + values.size(), tail.end(), tail.begin()));
}

}  // namespace

std::optional<InputPosition> InputPosition::parse_bytes(std::string_view serialized) {
  const bool is_timed = serialized.starts_with(kTimedVersion);
  if (serialized.size() < (is_timed ? kTimedFixedBytes : kUntimedFixedBytes) ||
      (!is_timed && serialized[0] != kUntimedVersion)) {
    return std::nullopt;
  }
  serialized.remove_prefix(1);
  InputPosition position;
  take_field(serialized, position.header_count,
             is_timed ? kTimedCountBytes : sizeof(std::uint64_t));
  position.digest = serialized.substr(0, is_timed ? kTimedDigestBytes : sizeof(AesKey));
  serialized.remove_prefix(position.digest.size());
  if (is_timed) {
    take_field(serialized, position.first_timestamp);
    take_field(serialized, position.last_timestamp);
    take_field(serialized, position.tail_digests);
  }
  position.prefix_digests = serialized;
  return position.has_timestamps() == is_timed ? std::optional(position) : std::nullopt;
}

std::string InputPosition::serialize() const {
  std::string serialized(1, has_timestamps() ? kTimedVersion : kUntimedVersion);
  if (!has_timestamps()) {
    append_field(header_count, serialized);
    return serialized + digest + prefix_digests;
  }
  append_field(header_count, serialized, kTimedCountBytes);
  serialized += digest.substr(0, kTimedDigestBytes);
  append_field(first_timestamp, serialized);
  append_field(last_timestamp, serialized);
  append_field(tail_digests, serialized);
  return serialized + prefix_digests;
}

bool InputPosition::has_same_first_header(const InputPosition& other) const {
  return prefix_digests.substr(0, kPrefixDigestBytes) ==
         other.prefix_digests.substr(0, kPrefixDigestBytes);
}

bool InputPosition::may_precede(const InputPosition& other) const {
  return other.header_count > header_count && other.prefix_digests.starts_with(prefix_digests);
}

bool InputPosition::has_same_headers(const InputPosition& other) const {
  return header_count == other.header_count &&
         (digest.starts_with(other.digest) || other.digest.starts_with(digest));
}

void PacketTail::advance_past(std::span<const PacketHeader> headers,
                              std::span<const CaptureTime> timestamps) {
  if (!timestamps.empty()) {
    packet_count_ += headers.size();
    shift_in(headers, headers_);
    shift_in(timestamps, timestamps_);
  }
}

std::uint32_t PacketTail::compute_digest(const AnonymizationKey& key,
                                         std::size_t packet_count) const {
  const auto headers = std::span(headers_).last(packet_count);
  const auto timestamps = std::span(timestamps_).last(packet_count);
  const XXH128_hash_t hash =
      XXH3_128bits_withSeed(headers.data(), headers.size_bytes(),
                            XXH3_64bits(timestamps.data(), timestamps.size_bytes()));
  return load_unaligned<std::uint32_t>(encrypt_hash(key, hash).data());
}

bool PacketTail::is_tail_of(const AnonymizationKey& key, const InputPosition& position) const {
  const std::size_t index =
      std::min(packet_count_, position.header_count) >= kTailPacketCounts.back() ? 1 : 0;
  return get_last_timestamp() == position.last_timestamp &&
         compute_digest(key, kTailPacketCounts[index]) == position.tail_digests[index];
}

InputCursor::InputCursor(const AnonymizationKey& key) : key_(key), hash_state_(XXH3_createState()) {
  TRAFMAT_CHECK(XXH3_128bits_reset(hash_state_.get()) == XXH_OK);
}

void InputCursor::advance_past(std::span<const PacketHeader> headers,
                               std::span<const CaptureTime> timestamps) {
  if (position_.header_count == 0 && !timestamps.empty()) {
    position_.first_timestamp = timestamps.front();
  }
  tail_.advance_past(headers, timestamps);
  while (!headers.empty()) {
    const auto part = headers.first(
        std::min<std::uint64_t>(headers.size(), next_prefix_count_ - position_.header_count));
    XXH3_128bits_update(hash_state_.get(), part.data(), part.size_bytes());
    position_.header_count += part.size();
    headers = headers.subspan(part.size());
    if (position_.header_count == next_prefix_count_) {
      append_field(compute_digest(), position_.prefix_digests, kPrefixDigestBytes);
      next_prefix_count_ =
          next_prefix_count_ < kMaxPrefixCount ? next_prefix_count_ * kPrefixRatio : UINT64_MAX;
    }
  }
}

InputPosition InputCursor::compute_position() const {
  InputPosition position = position_;
  append_field(compute_digest(), position.digest);
  if (position.has_timestamps()) {
    position.last_timestamp = tail_.get_last_timestamp();
    std::ranges::transform(kTailPacketCounts, position.tail_digests.begin(),
                           [&](std::size_t count) { return tail_.compute_digest(key_, count); });
  }
  return position;
}

AesKey InputCursor::compute_digest() const {
  return encrypt_hash(key_, XXH3_128bits_digest(hash_state_.get()));
}

void InputCursor::HashStateDeleter::operator()(XXH3_state_s* state) const { XXH3_freeState(state); }

}  // namespace trafmat
