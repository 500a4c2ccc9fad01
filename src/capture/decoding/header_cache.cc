#include "capture/decoding/header_cache.h"

#include <utility>
#include <vector>

#include "capture/header_batch.h"

namespace trafmat {
namespace {

class CachedSource final : public BatchSource {
 public:
  // The last of `batches` has no headers.
  CachedSource(std::vector<HeaderBatch> batches, const InputStatistics& statistics,
               const StopFlag& stop)
      : batches_(std::move(batches)), statistics_(statistics), stop_(stop) {}

  Result<std::span<const PacketHeader>> read_headers() override {
    batch_.clear_headers();
    if (!stop_ && next_index_ < batches_.size()) {
      batches_[next_index_].loss += batch_.loss;
      batch_ = std::move(batches_[next_index_++]);
      statistics_.progress =
          static_cast<double>(next_index_) / static_cast<double>(batches_.size());
    }
    return batch_.headers;
  }

  InputStatistics get_statistics() override { return statistics_; }

 private:
  std::vector<HeaderBatch> batches_;
  std::size_t next_index_ = 0;
  InputStatistics statistics_;
  const StopFlag& stop_;
};

}  // namespace

Result<std::unique_ptr<HeaderSource>> cache_headers(HeaderSource& source, std::uint64_t max_bytes,
                                                    const StopFlag& stop) {
  std::vector<HeaderBatch> batches;
  std::uint64_t byte_count = 0;
  for (bool has_more = true; has_more;) {
    TRAFMAT_ASSIGN(const std::span<const PacketHeader> headers, source.read_headers());
    HeaderBatch batch =
        HeaderBatch::copy_from(headers, source.get_sampling_rates(), source.get_timestamps());
    batch.loss = source.take_loss();
    batch.sample_position = source.get_sample_position();
    has_more = !batch.headers.empty();
    byte_count += batch.get_byte_count();
    if (byte_count <= max_bytes) {
      batches.push_back(std::move(batch));
    } else {
      batches.clear();
    }
  }
  if (byte_count > max_bytes) {
    return std::unique_ptr<HeaderSource>();
  }
  return std::make_unique<CachedSource>(std::move(batches), source.get_statistics(), stop);
}

}  // namespace trafmat
