#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <vector>

#include "anonymize/key.h"
#include "common/bytes.h"
#include "common/cut.h"
#include "common/packet_header.h"
#include "common/result.h"
#include "common/skipped_counts.h"
#include "common/tile_set.h"
#include "matrix/layer.h"

// A frame is the unit of commit: whole batches of one feed, aggregated and anonymized.
// block/frame/frame_tables.h gives the byte layout. Every function here is thread-safe, accepts
// arbitrary bytes and reports malformed ones as kInvalidArgument.
namespace trafmat {

// A block holds the frame's packets in one or two windows of this level. Frames are smallest per
// packet when they end at, or shortly after, a multiple of 2^kBlockLevel valid packets.
inline constexpr int kBlockLevel = 20;

inline constexpr std::size_t kMaxFrameHeaderCount = std::size_t{1} << 23;
inline constexpr std::size_t kMaxFrameBatchCount = std::size_t{1} << 16;
// No frame within the two limits above is larger.
inline constexpr std::size_t kMaxFrameBytes = std::size_t{96} << 20;

// A keyed pseudorandom function of a batch's raw bytes.
using BatchDigest = std::array<std::uint8_t, 16>;

struct BatchEntry {
  OffsetRange sequences;  // Never empty.
  BatchDigest digest{};

  bool operator==(const BatchEntry&) const = default;
};

enum class BlockScope : std::uint8_t {
  kFrame,  // The block holds every packet of its range.
  kPart,   // It holds those of one tile set; see block/frame/frame_part.h.
};

struct BlockView {
  OffsetRange valid;  // Never empty, and crosses at most one multiple of 2^kBlockLevel.
  ByteSpan bytes;
  BlockScope scope = BlockScope::kFrame;
};

// The tables of an encoded frame. `blocks` points into the parsed bytes, which must outlive it.
struct FrameView {
  // Checks that the tables agree with each other and with bytes.size(), without reading the
  // blocks. Takes O(batches + boundaries) time.
  static Result<FrameView> parse(ByteSpan bytes);

  KeyFingerprint key_fingerprint = 0;
  OffsetRange sequences;            // Never empty.
  OffsetRange valid;                // Empty if every header is invalid.
  StatusCounts status_counts{};     // Sums to sequences.size(); element 0 is valid.size().
  std::vector<BatchEntry> batches;  // Partitions `sequences`, in order.
  std::vector<std::uint64_t> boundary_sequences;  // As in RecordMetadata.
  // The frame's invalid headers before each boundary. Empty if a release up to 0.3.0 built the
  // frame and it has any.
  std::vector<SkippedCounts> boundary_skipped_counts;
  std::vector<BlockView> blocks;  // Partitions `valid`, in order, unless is_split.
  bool is_split = false;  // If so, `valid` is not empty, and the blocks are in the frame's parts.
  ByteSpan volume;        // Empty unless the blocks are here and a packet has details.
};

// Checks every block: links are strictly increasing, counts are positive, and the counts of each
// window of kMinLevel sum to its overlap with frame.valid. After success, decode_frame succeeds
// for every permitted range. The caller compares key_fingerprint. Takes O(links) time. Like
// decode_frame, it refuses a split frame.
Status validate_frame(const FrameView& frame);

enum class DecodedLayers : std::uint8_t {
  kPerWindow,
  kAnyTerms,  // The windows of a block may share a layer, which is much cheaper than their merge.
};

// Returns one layer per window of kBlockLevel that overlaps `range`, in offset order. Their sum is
// the matrix of intersect_ranges(range, frame.valid). Returns kInvalidArgument unless each end of
// that intersection is a multiple of 2^kMinLevel or an end of frame.valid. Needs no prior
// validate_frame: each returned layer is sorted and has the exact packet total of its range.
// The layers are then restricted to `tiles`. Takes O(links of the overlapping blocks) time.
Result<std::vector<LayerPtr>> decode_frame(const FrameView& frame, OffsetRange range,
                                           const TileSet& tiles = get_all_tiles(),
                                           DecodedLayers form = DecodedLayers::kPerWindow);

}  // namespace trafmat
