#include "client/input_cursor.h"

#include <xxh_x86dispatch.h>

#include <algorithm>
#include <bit>
#include <type_traits>

namespace trafmat {
namespace {

// Version 1: the version byte, an 8-byte header count, a 16-byte digest and the prefix digests.
// Version 2: the version byte, a 7-byte header count, an 8-byte digest, the first and the last
// timestamp, the tail digests and the prefix digests.
// Version 3: the version byte, the count and the digest of version 1, one byte of flags,
// the fields of visit_version_3_fields(), the 1-byte number of decoding
// steps, those steps, the 2-byte size of the sample cursor, its bytes, and the prefix digests.
constexpr std::size_t kVersion2CountBytes = 7;
constexpr std::size_t kVersion2DigestBytes = 8;
constexpr std::uint8_t kTimestampsFlag = 1;
constexpr std::uint8_t kFileEndFlag = 2;  // Only with kTimestampsFlag.
constexpr std::size_t kPrefixDigestBytes = 4;
constexpr std::uint64_t kPrefixRatio = 16;
constexpr std::uint64_t kMaxPrefixCount = std::uint64_t{1} << 20;

// Returns how many prefixes of `header_count` headers have a digest.
constexpr std::size_t count_prefixes(std::uint64_t header_count) {
  constexpr std::size_t kRatioBits = std::countr_zero(kPrefixRatio);
  return (std::bit_width(std::min(header_count, kMaxPrefixCount)) + kRatioBits - 1) / kRatioBits;
}

// The first indexes in CursorHashes. Index 0 is that of all headers.
constexpr std::size_t kPrefixIndex = 1;
constexpr std::size_t kTailIndex = kPrefixIndex + count_prefixes(kMaxPrefixCount);
constexpr std::size_t kHeadAnchorIndex = kTailIndex + kTailPacketCounts.size();
constexpr std::size_t kTailAnchorIndex = kHeadAnchorIndex + 1;
static_assert(kTailAnchorIndex + 2 == CursorHashes().size());

template <typename T>
void append_field(const T& field, std::string& output, std::size_t size = sizeof(T)) {
  static_assert(std::has_unique_object_representations_v<T>);
  output.append(reinterpret_cast<const char*>(&field), size);
}

void visit_version_3_fields(auto& position, const auto& visit) {
  visit(position.origin);
  visit(position.distinct_tail_count);
  visit(position.leading_loss);
  visit(position.trailing_loss);
  if (position.profile) {
    visit(*position.profile);
    visit(position.tail_digests);
    visit(position.head_anchor);
    visit(position.tail_anchors);
  }
}

CursorHash convert_hash(XXH128_hash_t hash) {
  XXH128_canonical_t canonical;
  XXH128_canonicalFromHash(&canonical, hash);
  return std::to_array(canonical.digest);
}

CursorHash hash_header(const PacketHeader& header) {
  return convert_hash(XXH3_128bits(&header, sizeof(header)));
}

std::uint32_t shorten_digest(const CursorHash& digest) {
  return load_unaligned<std::uint32_t>(digest.data());
}

// Shifts the last of `values` into `tail`.
template <typename T, std::size_t Size>
void shift_in(std::span<const T> values, std::array<T, Size>& tail) {
  values = values.last(std::min(values.size(), Size));
  std::ranges::copy(values, std::shift_left(tail.begin(), tail.end(), std::ssize(values)));
}

}  // namespace

AnonymizationKey parse_cursor_key(std::string_view bytes) {
  AnonymizationKey key{};
  std::ranges::copy(as_byte_span(bytes.substr(0, key.bytes.size())), key.bytes.begin());
  return key;
}

CursorHash encrypt_hash(const AnonymizationKey& key, const CursorHash& hash) {
  return derive_key(key, as_string_view(hash));
}

std::uint32_t compute_header_digest(const AnonymizationKey& key, const PacketHeader& header) {
  return shorten_digest(encrypt_hash(key, hash_header(header)));
}

std::optional<InputPosition> InputPosition::parse_bytes(std::string_view serialized) {
  bool is_complete = true;
  const auto take_bytes = [&](void* field, std::size_t size) {
    is_complete &= serialized.size() >= size;
    serialized.remove_prefix(serialized.copy(static_cast<char*>(field), size));
  };
  const auto take_field = [&](auto& field) { take_bytes(&field, sizeof(field)); };
  InputPosition position;
  take_field(position.version);
  const bool is_version_2 = position.version == 2;
  take_bytes(&position.header_count, is_version_2 ? kVersion2CountBytes : sizeof(std::uint64_t));
  position.digest.resize(is_version_2 ? kVersion2DigestBytes : sizeof(AesKey));
  take_bytes(position.digest.data(), position.digest.size());
  if (is_version_2) {
    CaptureProfile& profile = position.profile.emplace();
    take_field(profile.first_timestamp);
    take_field(profile.last_timestamp);
    take_field(position.tail_digests);
    const auto [begin, end] = std::minmax(profile.first_timestamp, profile.last_timestamp);
    profile.ranges.front() = {begin, end};
  } else if (position.version == kVersion) {
    std::uint8_t flags = 0;
    take_field(flags);
    if ((flags & kTimestampsFlag) != 0) {
      position.profile.emplace();
    }
    position.is_file_end = (flags & kFileEndFlag) != 0;
    visit_version_3_fields(position, take_field);
    std::uint8_t step_count = 0;
    take_field(step_count);
    position.decoding_steps.resize(step_count);
    std::ranges::for_each(position.decoding_steps, take_field);
    std::uint16_t sample_cursor_size = 0;
    take_field(sample_cursor_size);
    position.sample_cursor.resize(sample_cursor_size);
    take_bytes(position.sample_cursor.data(), sample_cursor_size);
  }
  position.prefix_digests = serialized;
  is_complete &= position.header_count == 0 || serialized.size() >= kPrefixDigestBytes;
  return is_complete && position.version >= 1 && position.version <= kVersion
             ? std::optional(position)
             : std::nullopt;
}

std::string InputPosition::serialize() const {
  std::string serialized(1, kVersion);
  append_field(header_count, serialized);
  serialized += digest;
  serialized.append(sizeof(AesKey) - digest.size(), 0);  // That of version 2 is shorter.
  const std::uint8_t end_flag = is_file_end ? kFileEndFlag : 0;
  append_field(static_cast<std::uint8_t>(profile ? kTimestampsFlag | end_flag : 0), serialized);
  visit_version_3_fields(*this, [&](const auto& field) { append_field(field, serialized); });
  append_field(static_cast<std::uint8_t>(decoding_steps.size()), serialized);
  for (const DecodingStep& step : decoding_steps) {
    append_field(step, serialized);
  }
  append_field(static_cast<std::uint16_t>(sample_cursor.size()), serialized);
  return serialized + sample_cursor + prefix_digests;
}

void InputPosition::set_digests(const CursorHashes& digests) {
  digest = as_string_view(digests.front());
  prefix_digests.clear();
  for (std::size_t index = 0; index < count_prefixes(header_count); ++index) {
    append_field(digests[kPrefixIndex + index], prefix_digests, kPrefixDigestBytes);
  }
  if (!profile) {
    return;
  }
  std::ranges::transform(std::span(digests).subspan(kTailIndex, tail_digests.size()),
                         tail_digests.begin(), shorten_digest);
  head_anchor.header_digest = shorten_digest(digests[kHeadAnchorIndex]);
  for (std::size_t index = 0; index < tail_anchors.size(); ++index) {
    tail_anchors[index].header_digest = shorten_digest(digests[kTailAnchorIndex + index]);
  }
}

std::uint32_t InputPosition::get_first_header_digest() const {
  return load_unaligned<std::uint32_t>(as_byte_span(prefix_digests).data());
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
  packet_count_ += headers.size();
  shift_in(headers, headers_);
  shift_in(timestamps, timestamps_);
}

std::uint8_t PacketTail::count_distinct_headers() const {
  const auto headers = std::span(headers_).last(std::min(packet_count_, headers_.size()));
  std::uint8_t count = 0;
  for (auto header = headers.begin(); header != headers.end(); ++header) {
    count += std::find(headers.begin(), header, *header) == header ? 1 : 0;
  }
  return count;
}

std::uint32_t PacketTail::compute_digest(const AnonymizationKey& key,
                                         std::size_t packet_count) const {
  return shorten_digest(encrypt_hash(key, compute_hash(packet_count)));
}

CursorHash PacketTail::compute_hash(std::size_t packet_count) const {
  const auto headers = std::span(headers_).last(packet_count);
  const auto timestamps = std::span(timestamps_).last(packet_count);
  return convert_hash(
      XXH3_128bits_withSeed(headers.data(), headers.size_bytes(),
                            XXH3_64bits(timestamps.data(), timestamps.size_bytes())));
}

InputCursor::InputCursor(const AnonymizationKey& key) : key_(key), hash_state_(XXH3_createState()) {
  TRAFMAT_CHECK(XXH3_128bits_reset(hash_state_.get()) == XXH_OK);
}

void InputCursor::advance_past(std::span<const PacketHeader> headers,
                               std::span<const CaptureTime> timestamps) {
  if (!timestamps.empty()) {
    if (!position_.profile) {
      position_.profile.emplace();
      first_packet_ = last_packet_ = {headers.front(), timestamps.front()};
    }
    position_.profile->add_timestamps(timestamps, position_.header_count);
    update_anchors(headers, timestamps);
  }
  tail_.advance_past(headers, timestamps);
  while (!headers.empty()) {
    const auto part = headers.first(
        std::min<std::uint64_t>(headers.size(), next_prefix_count_ - position_.header_count));
    XXH3_128bits_update(hash_state_.get(), part.data(), part.size_bytes());
    position_.header_count += part.size();
    headers = headers.subspan(part.size());
    if (position_.header_count == next_prefix_count_) {
      hashes_[kPrefixIndex + count_prefixes(next_prefix_count_) - 1] =
          convert_hash(XXH3_128bits_digest(hash_state_.get()));
      next_prefix_count_ =
          next_prefix_count_ < kMaxPrefixCount ? next_prefix_count_ * kPrefixRatio : UINT64_MAX;
    }
  }
}

InputPosition InputCursor::compute_position() const {
  InputPosition position = position_;
  position.distinct_tail_count = tail_.count_distinct_headers();
  if (position.profile) {
    position.tail_anchors.front() = {.timestamp = last_packet_.timestamp, .is_set = 1};
  }
  if (recent_packet_) {
    position.tail_anchors.back() = {.timestamp = recent_packet_->timestamp, .is_set = 1};
  }
  const CursorHashes hashes = compute_hashes();
  for (std::size_t index = 0; index < hashes.size(); ++index) {
    if (std::exchange(encrypted_hashes_[index], hashes[index]) != hashes[index]) {
      digests_[index] = encrypt_hash(key_, hashes[index]);
    }
  }
  position.set_digests(digests_);
  return position;
}

CursorHashes InputCursor::compute_hashes() const {
  CursorHashes hashes = hashes_;
  hashes.front() = convert_hash(XXH3_128bits_digest(hash_state_.get()));
  if (position_.profile) {
    std::ranges::transform(kTailPacketCounts, &hashes[kTailIndex],
                           [&](std::size_t count) { return tail_.compute_hash(count); });
    hashes[kTailAnchorIndex] = hash_header(last_packet_.header);
    hashes[kTailAnchorIndex + 1] = hash_header(recent_packet_.value_or(Packet{}).header);
  }
  return hashes;
}

void InputCursor::update_anchors(std::span<const PacketHeader> headers,
                                 std::span<const CaptureTime> timestamps) {
  const auto get_packet = [&](std::size_t index) {
    return Packet{headers[index], timestamps[index]};
  };
  for (std::size_t index = 0; position_.head_anchor.is_set == 0 && index < headers.size();
       ++index) {
    if (get_packet(index).differs_from(first_packet_)) {
      position_.head_anchor = {.timestamp = timestamps[index], .is_set = 1};
      hashes_[kHeadAnchorIndex] = hash_header(headers[index]);
    }
  }
  const Packet previous = std::exchange(last_packet_, get_packet(headers.size() - 1));
  for (std::size_t index = headers.size(); index-- > 0;) {
    if (get_packet(index).differs_from(last_packet_)) {
      recent_packet_ = get_packet(index);
      return;
    }
  }
  if (previous.differs_from(last_packet_)) {
    recent_packet_ = previous;
  } else if (recent_packet_ && !recent_packet_->differs_from(last_packet_)) {
    recent_packet_.reset();
  }
}

void InputCursor::HashStateDeleter::operator()(XXH3_state_s* state) const { XXH3_freeState(state); }

}  // namespace trafmat
