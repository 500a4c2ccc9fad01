#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "capture/input.h"
#include "capture/record_buffer.h"
#include "collector/writer/spool.h"

namespace trafmat {

// The limits of one chunk. A single batch may exceed the second.
inline constexpr std::size_t kMaxChunkRecordCount = std::size_t{1} << 21;
inline constexpr std::size_t kMaxChunkBytes = std::size_t{32} << 20;

// Consecutive reads of a stream, with all that is needed to decode them.
struct RecordChunk {
  Input input;                      // Only its name, kind, format and options.
  bool is_live = false;             // See StreamDelivery.
  std::uint32_t sampling_rate = 0;  // Of the command that read the records, as for Resampler.
  std::vector<RecordBuffer> batches;
  std::optional<DetailLevel> detail_level;  // Of that command. Absent up to release 0.4.0.
};

// Returns a compressed form with real addresses, except that those of invalid headers become 0.
[[nodiscard]] std::string serialize_chunk(const RecordChunk& chunk);
// Returns kCorrupt if `bytes` is malformed.
Result<RecordChunk> parse_chunk(std::string_view bytes);

// Describes the file of the chunk that has the stream's records [source_begin, source_end).
[[nodiscard]] wire::GroupDescriptor make_chunk_descriptor(std::uint64_t stream_id,
                                                          std::uint64_t index,
                                                          std::uint64_t source_begin,
                                                          std::uint64_t source_end);
// Encrypts a result of serialize_chunk() with a random nonce, and stores it.
Status write_chunk(Spool& spool, wire::GroupDescriptor descriptor, std::string_view bytes);
Result<RecordChunk> read_chunk(const Spool& spool, const wire::GroupDescriptor& descriptor);

}  // namespace trafmat
