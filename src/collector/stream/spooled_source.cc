#include "collector/stream/spooled_source.h"

#include <algorithm>
#include <utility>

namespace trafmat {

SpooledSource::SpooledSource(std::deque<wire::GroupDescriptor> chunks, std::uint64_t source_offset,
                             ChunkReader read_chunk)
    : descriptors_(std::move(chunks)),
      read_chunk_(std::move(read_chunk)),
      next_offset_(source_offset) {}

Status SpooledSource::load_chunk() {
  chunk_.reset();
  for (; !chunk_ && !descriptors_.empty(); descriptors_.pop_front()) {
    const wire::GroupDescriptor& descriptor = descriptors_.front();
    // The last chunk can have the end of the stream.
    if (!descriptor.has_extent() ||
        (descriptor.extent().source_end() < next_offset_ && descriptors_.size() > 1)) {
      continue;
    }
    Result<RecordChunk> chunk = read_chunk_(descriptor);
    if (chunk.ok()) {
      chunk_ = std::move(*chunk);
      batch_index_ = 0;
      batch_offset_ = descriptor.extent().source_end() - descriptor.header_count();
    } else if (chunk.error().code != ErrorCode::kCorrupt) {
      return read_status_ = chunk.error();
    }
  }
  return {};
}

Result<std::optional<SpooledSource::Part>> SpooledSource::start_next_part() {
  while (!is_part_ended_) {
    TRAFMAT_TRY(read_records());
  }
  if (!chunk_) {
    TRAFMAT_TRY(load_chunk());
  }
  if (!chunk_) {
    return std::optional<Part>();
  }
  const bool follows_gap = batch_offset_ > next_offset_;
  next_offset_ = std::max(next_offset_, batch_offset_);
  is_part_ended_ = false;
  Part part{chunk_->input, chunk_->is_live, chunk_->sampling_rate, next_offset_, follows_gap};
  part.detail_level = chunk_->detail_level;
  if (next_offset_ == 0 && !chunk_->batches.empty()) {
    std::vector<RecordKey> keys;
    compute_record_keys(chunk_->batches.front().expand_records(packets_).packets, part.input.format,
                        keys);
    part.first_key = keys.empty() ? std::nullopt : std::optional(keys.front());
  }
  return std::optional(std::move(part));
}

Result<RecordBatch> SpooledSource::read_records() {
  while (chunk_ && batch_offset_ <= next_offset_) {
    if (batch_index_ == chunk_->batches.size()) {
      TRAFMAT_TRY(load_chunk());
      continue;
    }
    RecordBatch batch = chunk_->batches[batch_index_++].expand_records(packets_);
    const std::uint64_t record_count = batch.get_record_count();
    const std::uint64_t omitted_count = next_offset_ - batch_offset_;
    batch_offset_ += record_count;
    has_stream_ended_ |= std::exchange(batch.is_end, false);
    is_interrupted_ |= std::exchange(batch.is_interrupted, false);
    if (omitted_count != 0) {
      batch.loss = {};
      batch.packets = batch.packets.subspan(std::min(omitted_count, batch.packets.size()));
      batch.headers = batch.headers.subspan(std::min(omitted_count, batch.headers.size()));
      batch.details = batch.details.subspan(std::min(omitted_count, batch.details.size()));
    }
    if (batch.get_record_count() != 0 || !batch.loss.is_empty()) {
      next_offset_ = batch_offset_;
      return batch;
    }
  }
  is_part_ended_ = true;
  return RecordBatch{.is_end = true, .is_interrupted = is_interrupted_};
}

}  // namespace trafmat
