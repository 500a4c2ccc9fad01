#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <optional>
#include <vector>

#include "capture/record_source.h"
#include "collector/ledger/record_key.h"
#include "collector/stream/record_chunk.h"

namespace trafmat {

// Reads the chunks that an earlier process has spooled for one stream. A missing or damaged chunk
// divides them into parts, and each part is one input. Not thread-safe.
class SpooledSource final : public RecordSource {
 public:
  // Returns kCorrupt for a damaged chunk.
  using ChunkReader = std::function<Result<RecordChunk>(const wire::GroupDescriptor&)>;

  // Omits the records before `source_offset`. `chunks` is ordered by index.
  SpooledSource(std::deque<wire::GroupDescriptor> chunks, std::uint64_t source_offset,
                ChunkReader read_chunk);

  struct Part {
    Input input;
    bool is_live = false;
    std::uint32_t sampling_rate = 0;  // See RecordChunk.
    std::uint64_t source_begin = 0;
    bool follows_gap = false;
    std::optional<RecordKey> first_key;  // Set if the part begins with a capture's first packet.
    std::optional<DetailLevel> detail_level;  // See RecordChunk.
  };

  // Omits the rest of the current part. Returns nullopt after the last one.
  Result<std::optional<Part>> start_next_part();

  Result<RecordBatch> read_records() override;
  [[nodiscard]] InputStatistics get_statistics() override { return {}; }

  // The error of read_records(), if it has failed.
  [[nodiscard]] Status get_read_status() const { return read_status_; }
  // Whether the end of the stream was read.
  [[nodiscard]] bool has_stream_ended() const { return has_stream_ended_; }

 private:
  // Sets chunk_ to the next one that is intact and not omitted, if there is one.
  Status load_chunk();

  std::deque<wire::GroupDescriptor> descriptors_;  // Of the chunks after chunk_.
  ChunkReader read_chunk_;
  std::uint64_t next_offset_;  // Of the next record to return.
  std::optional<RecordChunk> chunk_;
  std::size_t batch_index_ = 0;
  std::uint64_t batch_offset_ = 0;  // Of the batch at batch_index_.
  Status read_status_;
  bool is_part_ended_ = true;
  bool is_interrupted_ = false;  // See RecordBatch.
  bool has_stream_ended_ = false;
  std::vector<CapturedPacket> packets_;
};

}  // namespace trafmat
