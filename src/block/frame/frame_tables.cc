#include "block/frame/frame_tables.h"

#include <algorithm>
#include <numeric>

#include "block/codec/slice.h"
#include "block/frame/frame_part.h"
#include "block/volume/volume_section.h"
#include "common/tile_runs.h"

namespace trafmat {
namespace {

constexpr std::uint8_t kFrameVersion = 2;
constexpr std::uint8_t kSplitFrameVersion = 3;
// Added to both in a frame that has the table of skipped counts.
constexpr std::uint8_t kSkippedTableVersionOffset = 2;
constexpr std::uint8_t kPartVersion = 2;

// Leaves room for sums of offsets.
constexpr std::uint64_t kMaxFirstSequence = std::uint64_t{1} << 63;

struct FrameHeader {
  KeyFingerprint key_fingerprint;
  std::uint64_t first_sequence;
  std::uint64_t first_valid_offset;
  std::array<std::uint32_t, std::tuple_size_v<StatusCounts>> status_counts;
  std::uint32_t batch_count;
};
static_assert(sizeof(FrameHeader) == 56, "a layout change needs a new kFrameVersion");

Status check_byte_count(std::string_view format_name, ByteSpan bytes) {
  if (bytes.size() > kMaxFrameBytes) {
    return make_error(ErrorCode::kInvalidArgument, "{} byte_count={} must be at most {}",
                      format_name, bytes.size(), kMaxFrameBytes);
  }
  return {};
}

Status parse_batches(ByteReader& reader, std::size_t batch_count, FrameView& frame) {
  if (batch_count == 0 || batch_count > kMaxFrameBatchCount) {
    return make_error(ErrorCode::kInvalidArgument, "frame batch_count={} must be in [1, {}]",
                      batch_count, kMaxFrameBatchCount);
  }
  frame.batches.reserve(batch_count);
  std::uint64_t sequence = frame.sequences.begin;
  for (std::size_t i = 0; i < batch_count; ++i) {
    TRAFMAT_ASSIGN(const std::uint32_t header_count, reader.read_value<std::uint32_t>());
    TRAFMAT_ASSIGN(const BatchDigest digest, reader.read_value<BatchDigest>());
    if (header_count == 0 || header_count > kMaxBatchHeaderCount) {
      return make_error(ErrorCode::kInvalidArgument, "batch header_count={} must be in [1, {}]",
                        header_count, kMaxBatchHeaderCount);
    }
    frame.batches.push_back({{sequence, sequence + header_count}, digest});
    sequence += header_count;
  }
  if (sequence != frame.sequences.end) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the batches end at sequence={}, but the frame ends at {}", sequence,
                      frame.sequences.end);
  }
  return {};
}

Status parse_boundaries(ByteReader& reader, FrameView& frame) {
  // The number of invalid headers before a boundary cannot decrease or exceed the frame's total.
  const std::uint64_t max_invalid_count = frame.sequences.size() - frame.valid.size();
  std::uint64_t invalid_count = 0;
  for (std::uint64_t offset = get_next_window_boundary(frame.valid.begin, kMinLevel);
       offset <= frame.valid.end; offset += get_window_size(kMinLevel)) {
    TRAFMAT_ASSIGN(const std::uint32_t header_count, reader.read_value<std::uint32_t>());
    const std::uint64_t valid_count = offset - frame.valid.begin;
    if (header_count < valid_count + invalid_count ||
        header_count > valid_count + max_invalid_count) {
      return make_error(ErrorCode::kInvalidArgument,
                        "header_count={} at valid_offset={} must be in [{}, {}]", header_count,
                        offset, valid_count + invalid_count, valid_count + max_invalid_count);
    }
    invalid_count = header_count - valid_count;
    frame.boundary_sequences.push_back(frame.sequences.begin + header_count);
  }
  return {};
}

Status parse_skipped_table(ByteReader& reader, FrameView& frame) {
  const SkippedCounts total = SkippedCounts::from_statuses(frame.status_counts);
  SkippedCounts counts;
  std::uint64_t offset = frame.valid.begin;
  for (const std::uint64_t sequence : frame.boundary_sequences) {
    offset = get_next_window_boundary(offset, kMinLevel);
    for (std::size_t reason = 0; reason < SkippedCounts::kReasonCount; ++reason) {
      TRAFMAT_ASSIGN(const std::uint32_t count, reader.read_value<std::uint32_t>());
      if (count < counts.values[reason] || count > total.values[reason]) {
        return make_error(ErrorCode::kInvalidArgument,
                          "skipped_count={} of status={} at valid_offset={} must be in [{}, {}]",
                          count, reason + 1, offset, counts.values[reason], total.values[reason]);
      }
      counts.values[reason] = count;
    }
    const std::uint64_t invalid_count =
        sequence - frame.sequences.begin - (offset - frame.valid.begin);
    if (counts.get_total() != invalid_count) {
      return make_error(ErrorCode::kInvalidArgument,
                        "the skipped counts at valid_offset={} sum to {} instead of {}", offset,
                        counts.get_total(), invalid_count);
    }
    frame.boundary_skipped_counts.push_back(counts);
  }
  return {};
}

Status locate_blocks(ByteReader& reader, OffsetRange valid, BlockScope scope,
                     std::vector<BlockView>& blocks, ByteSpan& volume) {
  for (std::uint64_t begin = valid.begin; begin < valid.end;) {
    TRAFMAT_ASSIGN(const ByteSpan bytes, reader.read_section());
    TRAFMAT_ASSIGN(const std::size_t fragment_count, ByteReader(bytes).read_value<std::uint8_t>());
    const OffsetRange remaining{begin, valid.end};
    const std::size_t max_count = std::min(kMaxFragmentCount, get_fragment_count(remaining));
    if (fragment_count == 0 || fragment_count > max_count) {
      return make_error(ErrorCode::kInvalidArgument, "block fragment_count={} must be in [1, {}]",
                        fragment_count, max_count);
    }
    const std::uint64_t end = get_fragment_range(remaining, fragment_count - 1).end;
    blocks.push_back({{begin, end}, bytes, scope});
    begin = end;
  }
  volume = reader.get_remaining_bytes();
  TRAFMAT_TRY(locate_volume_tables(volume, valid.empty() ? 0 : get_fragment_count(valid)));
  return {};
}

}  // namespace

void encode_frame_tables(const FrameView& frame, ByteWriter& writer) {
  FrameHeader header{.key_fingerprint = frame.key_fingerprint,
                     .first_sequence = frame.sequences.begin,
                     .first_valid_offset = frame.valid.begin,
                     .batch_count = static_cast<std::uint32_t>(frame.batches.size())};
  std::ranges::copy(frame.status_counts, header.status_counts.begin());
  const bool has_skipped_table =
      !frame.boundary_skipped_counts.empty() && frame.sequences.size() != frame.valid.size();
  writer.write_value<std::uint8_t>((frame.is_split ? kSplitFrameVersion : kFrameVersion) +
                                   (has_skipped_table ? kSkippedTableVersionOffset : 0));
  writer.write_value(header);
  for (const BatchEntry& batch : frame.batches) {
    writer.write_value<std::uint32_t>(batch.sequences.size());
    writer.write_value(batch.digest);
  }
  for (const std::uint64_t sequence : frame.boundary_sequences) {
    writer.write_value<std::uint32_t>(sequence - frame.sequences.begin);
  }
  if (has_skipped_table) {
    for (const SkippedCounts& counts : frame.boundary_skipped_counts) {
      for (const std::uint64_t count : counts.values) {
        writer.write_value<std::uint32_t>(count);
      }
    }
  }
}

Result<FrameView> FrameView::parse(ByteSpan bytes) {
  TRAFMAT_TRY(check_byte_count("frame", bytes));
  ByteReader reader(bytes);
  const std::uint8_t version =
      std::clamp<std::uint8_t>(bytes.empty() ? 0 : bytes.front(), kFrameVersion,
                               kSplitFrameVersion + kSkippedTableVersionOffset);
  TRAFMAT_TRY(reader.expect_version("frame", version));
  const bool has_skipped_table = version > kSplitFrameVersion;
  const bool is_split =
      version == kSplitFrameVersion + (has_skipped_table ? kSkippedTableVersionOffset : 0);
  TRAFMAT_ASSIGN(const FrameHeader header, reader.read_value<FrameHeader>());
  if (header.first_sequence > kMaxFirstSequence ||
      header.first_sequence < header.first_valid_offset) {
    return make_error(ErrorCode::kInvalidArgument,
                      "first_sequence={} must be in [first_valid_offset={}, 2^63]",
                      header.first_sequence, header.first_valid_offset);
  }

  FrameView frame{.key_fingerprint = header.key_fingerprint, .is_split = is_split};
  std::ranges::copy(header.status_counts, frame.status_counts.begin());
  const std::uint64_t header_count =
      std::reduce(frame.status_counts.begin(), frame.status_counts.end());
  if (header_count > kMaxFrameHeaderCount) {
    return make_error(ErrorCode::kInvalidArgument, "frame header_count={} must be at most {}",
                      header_count, kMaxFrameHeaderCount);
  }
  frame.sequences = {header.first_sequence, header.first_sequence + header_count};
  frame.valid = {header.first_valid_offset, header.first_valid_offset + frame.status_counts[0]};

  TRAFMAT_TRY(parse_batches(reader, header.batch_count, frame));
  TRAFMAT_TRY(parse_boundaries(reader, frame));
  if (has_skipped_table) {
    TRAFMAT_TRY(parse_skipped_table(reader, frame));
  } else if (frame.sequences.size() == frame.valid.size()) {
    frame.boundary_skipped_counts.resize(frame.boundary_sequences.size());
  }
  if (is_split && frame.valid.empty()) {
    return make_error(ErrorCode::kInvalidArgument, "a split frame must have a valid header");
  }
  TRAFMAT_TRY(is_split ? reader.expect_end()
                       : locate_blocks(reader, frame.valid, BlockScope::kFrame, frame.blocks,
                                       frame.volume));
  return frame;
}

void encode_part_header(const FrameView& frame, const TileSet& tiles, ByteWriter& writer) {
  writer.write_value(kPartVersion);
  writer.write_value(frame.key_fingerprint);
  writer.write_value<std::uint64_t>(frame.valid.begin);
  writer.write_value<std::uint32_t>(frame.valid.size());
  writer.write_section([&] { writer.write_bytes(as_byte_span(encode_tile_runs(tiles))); });
}

Result<PartView> PartView::parse(ByteSpan bytes) {
  TRAFMAT_TRY(check_byte_count("part", bytes));
  ByteReader reader(bytes);
  TRAFMAT_TRY(reader.expect_version("part", kPartVersion));
  PartView part;
  TRAFMAT_ASSIGN(part.key_fingerprint, reader.read_value<KeyFingerprint>());
  TRAFMAT_ASSIGN(const std::uint64_t first_offset, reader.read_value<std::uint64_t>());
  TRAFMAT_ASSIGN(const std::uint32_t valid_count, reader.read_value<std::uint32_t>());
  if (first_offset > kMaxFirstSequence || valid_count == 0 || valid_count > kMaxFrameHeaderCount) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "part first_valid_offset={} must be at most 2^63, and valid_count={} in [1, {}]",
        first_offset, valid_count, kMaxFrameHeaderCount);
  }
  part.valid = {first_offset, first_offset + valid_count};
  TRAFMAT_ASSIGN(const ByteSpan tile_runs, reader.read_section());
  TRAFMAT_ASSIGN(part.tiles, decode_tile_runs(as_string_view(tile_runs)));
  if (part.tiles.none()) {
    return make_error(ErrorCode::kInvalidArgument, "a part must have a tile");
  }
  TRAFMAT_TRY(locate_blocks(reader, part.valid, BlockScope::kPart, part.blocks, part.volume));
  return part;
}

}  // namespace trafmat
