#include "capture/files/input_buffer.h"

#include <cstring>

namespace trafmat {
namespace {

// Small enough that records are parsed from the L2 cache.
constexpr std::size_t kInitialCapacity = std::size_t{256} << 10;

}  // namespace

InputBuffer::InputBuffer(std::unique_ptr<ByteSource> source)
    : source_(std::move(source)), storage_(kInitialCapacity) {}

Result<bool> InputBuffer::read_more() {
  if (is_at_end_) {
    return false;
  }
  const ByteSpan unconsumed = get_bytes();
  if (unconsumed.size() == storage_.size()) {
    ByteBuffer larger(2 * storage_.size());
    std::memcpy(larger.data(), unconsumed.data(), unconsumed.size());
    storage_ = std::move(larger);
  } else if (begin_ != 0) {
    std::memmove(storage_.data(), unconsumed.data(), unconsumed.size());
  }
  begin_ = 0;
  end_ = unconsumed.size();
  TRAFMAT_ASSIGN(const std::size_t count, source_->read_bytes(storage_.span().subspan(end_)));
  end_ += count;
  read_byte_count_ += count;
  is_at_end_ = count == 0;
  return !is_at_end_;
}

Result<bool> InputBuffer::read_at_least(std::size_t count) {
  while (get_bytes().size() < count && !is_at_end_) {
    TRAFMAT_TRY(read_more());
  }
  return get_bytes().size() >= count;
}

InputStatistics InputBuffer::get_statistics() const {
  InputStatistics statistics = source_->get_statistics();
  statistics.content_byte_count = read_byte_count_;
  statistics.is_truncated = is_at_end_ && begin_ != end_;
  return statistics;
}

}  // namespace trafmat
