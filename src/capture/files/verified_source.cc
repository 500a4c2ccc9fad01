#include "capture/files/verified_source.h"

#include <algorithm>
#include <vector>

#include "capture/record_buffer.h"
#include "capture/stream_source.h"

namespace trafmat {
namespace {

// Keeps copies of strings. Page faults cost more than the copying, so the strings are packed into
// large blocks.
class StringArena {
 public:
  // The result is valid until this object is destroyed or replaced.
  std::string_view add_string(std::string_view text) {
    if (text.size() > free_bytes_.size()) {
      add_block(text.size());
    }
    const std::span copy = free_bytes_.first(text.size());
    std::ranges::copy(as_byte_span(text), copy.begin());
    free_bytes_ = free_bytes_.subspan(text.size());
    return as_string_view(copy);
  }

 private:
  static constexpr std::size_t kBlockBytes = std::size_t{8} << 20;
  static constexpr std::size_t kFirstBlockBytes = std::size_t{1} << 20;

  void add_block(std::size_t min_bytes) {
    const std::size_t block_bytes = blocks_.empty() ? kFirstBlockBytes : kBlockBytes;
    free_bytes_ = blocks_.emplace_back(std::max(min_bytes, block_bytes)).span();
  }

  std::vector<ByteBuffer> blocks_;
  std::span<std::uint8_t> free_bytes_;  // Of the last block.
};

class VerifiedSource final : public RecordSource {
 public:
  VerifiedSource(ByteSourceFactory open_bytes, InputFormat format, std::string file_name,
                 DecodeOptions options, std::uint64_t max_cached_bytes, const StopFlag& stop)
      : open_bytes_(std::move(open_bytes)),
        format_(format),
        file_name_(std::move(file_name)),
        options_(std::move(options)),
        max_cached_bytes_(max_cached_bytes),
        stop_(stop) {}

  Status open_source() {
    TRAFMAT_ASSIGN(auto bytes, open_bytes_());
    source_ = make_stream_source(std::move(bytes), format_, file_name_, {}, options_);
    return {};
  }

  Result<RecordBatch> read_records() override {
    while (phase_ == Phase::kDetecting || phase_ == Phase::kVerifying) {
      Result<RecordBatch> batch = source_->read_records();
      if (batch.ok() && batch->is_idle()) {
        return batch;
      }
      if (phase_ == Phase::kDetecting && !source_->get_statistics().is_compressed) {
        phase_ = Phase::kReadingFile;
        return batch;
      }
      if (stop_) {
        return RecordBatch{.is_end = true};
      }
      TRAFMAT_TRY(continue_verification(batch));
    }
    if (phase_ == Phase::kReadingFile) {
      return source_->read_records();
    }
    if (stop_) {
      return RecordBatch{.is_end = true};
    }
    return RecordBuffer::expand_bytes(cache_[next_index_++], packets_);
  }

  InputStatistics get_statistics() override {
    InputStatistics statistics = source_->get_statistics();
    if (phase_ == Phase::kVerifying) {
      statistics.progress = 0;
    } else if (phase_ == Phase::kReadingCache) {
      statistics.progress = static_cast<double>(next_index_) / static_cast<double>(cache_.size());
    }
    return statistics;
  }

 private:
  enum class Phase : std::uint8_t { kDetecting, kVerifying, kReadingCache, kReadingFile };

  Status continue_verification(const Result<RecordBatch>& batch) {
    phase_ = Phase::kVerifying;
    if (!batch.ok()) {
      if (batch.error().code != ErrorCode::kInvalidArgument) {
        return batch.error();
      }
      // If the checksums hold, the records before a malformed one count.
      TRAFMAT_ASSIGN(auto bytes, open_bytes_());
      TRAFMAT_TRY(verify_stream_checksums(std::move(bytes), format_, file_name_));
      return start_second_pass();
    }
    if (cached_bytes_ <= max_cached_bytes_) {
      const RecordBuffer buffer(*batch, format_, options_);
      cached_bytes_ += cache_.emplace_back(arena_.add_string(buffer.get_bytes())).size();
    }
    if (cached_bytes_ > max_cached_bytes_) {
      clear_cache();
      return batch->is_end ? start_second_pass() : Status{};
    }
    if (batch->is_end) {
      phase_ = Phase::kReadingCache;
    }
    return {};
  }

  void clear_cache() {
    cache_.clear();
    arena_ = {};
  }

  Status start_second_pass() {
    clear_cache();
    phase_ = Phase::kReadingFile;
    return open_source();
  }

  ByteSourceFactory open_bytes_;
  InputFormat format_;
  std::string file_name_;
  DecodeOptions options_;
  std::uint64_t max_cached_bytes_;
  const StopFlag& stop_;

  Phase phase_ = Phase::kDetecting;
  std::unique_ptr<RecordSource> source_;
  StringArena arena_;
  std::vector<std::string_view> cache_;  // Bytes of RecordBuffers, in arena_.
  std::uint64_t cached_bytes_ = 0;
  std::size_t next_index_ = 0;  // In cache_.
  std::vector<CapturedPacket> packets_;
};

}  // namespace

Result<std::unique_ptr<RecordSource>> open_verified_source(
    ByteSourceFactory open_bytes, InputFormat format, const std::string& file_name,
    const DecodeOptions& options, std::uint64_t max_cached_bytes, const StopFlag& stop) {
  auto source = std::make_unique<VerifiedSource>(std::move(open_bytes), format, file_name, options,
                                                 max_cached_bytes, stop);
  TRAFMAT_TRY(source->open_source());
  return source;
}

}  // namespace trafmat
