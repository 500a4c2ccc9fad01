#include "capture/header_cache.h"

#include <utility>
#include <vector>

namespace trafmat {
namespace {

using HeaderChunk = std::vector<PacketHeader>;

class CachedSource final : public HeaderSource {
 public:
  CachedSource(std::vector<HeaderChunk> chunks, const InputStatistics& statistics,
               const StopFlag& stop)
      : chunks_(std::move(chunks)), statistics_(statistics), stop_(stop) {}

  Result<std::span<const PacketHeader>> read_headers() override {
    if (stop_ || next_index_ == chunks_.size()) {
      return std::span<const PacketHeader>();
    }
    current_chunk_ = std::move(chunks_[next_index_++]);
    statistics_.progress = static_cast<double>(next_index_) / static_cast<double>(chunks_.size());
    return current_chunk_;
  }

  InputStatistics get_statistics() override { return statistics_; }

 private:
  std::vector<HeaderChunk> chunks_;
  std::size_t next_index_ = 0;
  HeaderChunk current_chunk_;
  InputStatistics statistics_;
  const StopFlag& stop_;
};

}  // namespace

Result<std::unique_ptr<HeaderSource>> cache_headers(HeaderSource& source, std::uint64_t max_bytes,
                                                    const StopFlag& stop) {
  std::vector<HeaderChunk> chunks;
  std::uint64_t byte_count = 0;
  while (true) {
    TRAFMAT_ASSIGN(const std::span<const PacketHeader> headers, source.read_headers());
    if (headers.empty()) {
      break;
    }
    byte_count += headers.size_bytes();
    if (byte_count <= max_bytes) {
      chunks.emplace_back(headers.begin(), headers.end());
    } else {
      chunks.clear();
    }
  }
  if (byte_count > max_bytes) {
    return std::unique_ptr<HeaderSource>();
  }
  return std::make_unique<CachedSource>(std::move(chunks), source.get_statistics(), stop);
}

}  // namespace trafmat
