#pragma once

#include <array>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "anonymize/key.h"
#include "capture/decoding/decode_options.h"
#include "client/capture_profile.h"
#include "common/packet_header.h"
#include "common/packet_loss.h"

struct XXH3_state_s;

namespace trafmat {

// The numbers of last packets that a position has a digest of.
inline constexpr std::array<std::size_t, 2> kTailPacketCounts = {2, 32};
// A tail with this many different headers does not recur by chance.
inline constexpr std::uint8_t kMinDiverseHeaderCount = 8;

// A 128-bit hash of packets, or the digest that encrypt_hash() makes of it.
using CursorHash = std::array<std::uint8_t, 16>;
// One for each digest of an InputPosition.
using CursorHashes = std::array<CursorHash, 12>;

// Of FeedWriterStatus::cursor_key.
[[nodiscard]] AnonymizationKey parse_cursor_key(std::string_view bytes);
[[nodiscard]] CursorHash encrypt_hash(const AnonymizationKey& key, const CursorHash& hash);

// Where an input was read from. Input cursors store its bytes.
struct InputOrigin {
  // Hashes of the file's path less a compression suffix, of its inode, and of its directory's
  // inode. 0 for a stream.
  std::uint32_t path_id = 0;
  std::uint32_t inode_id = 0;
  std::uint32_t directory_id = 0;
  std::uint32_t is_compressed : 1 = 0;
  std::uint32_t directory_path_id : 31 = 0;  // Stays if the directory is created again.
  // Input::listing_change_time.
  std::int64_t listing_change_time = 0;
  // Of compute_listing_digest(), for listing_change_time.
  std::uint64_t listing_digest = 0;
  // The greatest timestamp of the captures that the feed got before this input.
  CaptureTime earlier_max_time = 0;
};

// One packet of a capture, by which it is found among other packets.
struct PacketAnchor {
  CaptureTime timestamp = 0;
  std::uint32_t header_digest = 0;
  std::uint32_t is_set = 0;
};

[[nodiscard]] std::uint32_t compute_header_digest(const AnonymizationKey& key,
                                                  const PacketHeader& header);

// A position in an input, as a feed's log records it. Every digest is keyed, because an unkeyed one
// would let a reader of the log confirm guesses of real addresses.
struct InputPosition {
  static constexpr char kVersion = 3;

  // Returns nullopt unless `serialized` is a result of serialize(), of this or an earlier version.
  static std::optional<InputPosition> parse_bytes(std::string_view serialized);

  // Returns at most kMaxInputCursorBytes, in kVersion.
  [[nodiscard]] std::string serialize() const;

  // Requires header_count.
  void set_digests(const CursorHashes& digests);

  // Of compute_header_digest(). Requires a header.
  [[nodiscard]] std::uint32_t get_first_header_digest() const;
  // Returns whether `other` is a later position, and no digest shows that it is in another input.
  [[nodiscard]] bool may_precede(const InputPosition& other) const;
  [[nodiscard]] bool has_same_headers(const InputPosition& other) const;
  // Returns whether both are known to have different values of --decapsulate or --mtu.
  [[nodiscard]] bool has_other_decoding(const InputPosition& other) const {
    return !decoding_steps.empty() && !other.decoding_steps.empty() &&
           decoding_steps != other.decoding_steps;
  }
  // Whether the last headers vary too much to recur by chance, as those of a burst would.
  [[nodiscard]] bool has_diverse_tail() const {
    return distinct_tail_count >= kMinDiverseHeaderCount;
  }

  char version = kVersion;
  std::uint64_t header_count = 0;
  std::string digest;          // Of all headers before the position.
  std::string prefix_digests;  // Short ones of the first 1, 16, 256, ..., 2^20 of them.

  // Since version 2, if the input has timestamps. Version 2 has only the first and the last one.
  std::optional<CaptureProfile> profile;
  // Of the last kTailPacketCounts headers and their timestamps.
  std::array<std::uint32_t, kTailPacketCounts.size()> tail_digests{};

  // Since version 3.
  InputOrigin origin;
  bool is_file_end = false;  // Whether a file with timestamps had no further packet to send.
  std::uint8_t distinct_tail_count = 0;  // The different ones among the last 32 headers.
  // The losses that the feed has from before the first header, and from after the position.
  PacketLoss leading_loss;
  PacketLoss trailing_loss;
  // With timestamps: the first packet that differs from the first in both header and timestamp,
  // the last packet, and a recent one that differs from the last in both.
  PacketAnchor head_anchor;
  std::array<PacketAnchor, 2> tail_anchors;
  // How the packets of a capture were decoded. Empty for other inputs and in earlier versions.
  std::vector<DecodingStep> decoding_steps;
  std::string sample_cursor;  // Of SampleResumer, for a capture of sFlow or IPFIX.
};

// The last packets before a position.
class PacketTail {
 public:
  // `timestamps` is empty, or has one element per header.
  void advance_past(std::span<const PacketHeader> headers, std::span<const CaptureTime> timestamps);

  [[nodiscard]] std::uint64_t get_packet_count() const { return packet_count_; }
  [[nodiscard]] std::uint8_t count_distinct_headers() const;
  [[nodiscard]] CursorHash compute_hash(std::size_t packet_count) const;
  [[nodiscard]] std::uint32_t compute_digest(const AnonymizationKey& key,
                                             std::size_t packet_count) const;

 private:
  std::uint64_t packet_count_ = 0;
  std::array<PacketHeader, kTailPacketCounts.back()> headers_{};
  std::array<CaptureTime, kTailPacketCounts.back()> timestamps_{};
};

// Computes the position after the headers that it is given. Only the choice of tail_anchors depends
// on how they are divided among calls.
class InputCursor {
 public:
  // Starts at the first header.
  explicit InputCursor(const AnonymizationKey& key);

  // `timestamps` is empty in every call, or has one element per header.
  void advance_past(std::span<const PacketHeader> headers, std::span<const CaptureTime> timestamps);

  [[nodiscard]] std::uint64_t get_header_count() const { return position_.header_count; }
  [[nodiscard]] const std::optional<CaptureProfile>& get_profile() const {
    return position_.profile;
  }
  [[nodiscard]] const PacketTail& get_tail() const { return tail_; }
  // Without an origin and losses.
  [[nodiscard]] InputPosition compute_position() const;
  // Those of the digests of compute_position().
  [[nodiscard]] CursorHashes compute_hashes() const;

 private:
  struct HashStateDeleter {
    void operator()(XXH3_state_s* state) const;
  };

  struct Packet {
    [[nodiscard]] bool differs_from(const Packet& other) const {
      return header != other.header && timestamp != other.timestamp;
    }

    PacketHeader header{};
    CaptureTime timestamp = 0;
  };

  void update_anchors(std::span<const PacketHeader> headers,
                      std::span<const CaptureTime> timestamps);

  AnonymizationKey key_;
  std::unique_ptr<XXH3_state_s, HashStateDeleter> hash_state_;
  InputPosition position_;  // Without what compute_position() adds.
  CursorHashes hashes_{};   // Without what compute_hashes() adds.
  // Of the last compute_position(). Most stay the same.
  mutable CursorHashes encrypted_hashes_{};
  mutable CursorHashes digests_{};
  PacketTail tail_;
  Packet first_packet_;
  Packet last_packet_;
  std::optional<Packet> recent_packet_;  // Differs from last_packet_.
  std::uint64_t next_prefix_count_ = 1;
};

}  // namespace trafmat
