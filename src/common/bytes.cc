#include "common/bytes.h"

#include <algorithm>

#include "common/check.h"

namespace trafmat {

SharedBytes SharedBytes::copy_from(ByteSpan bytes) {
  ByteBuffer buffer(bytes.size());
  std::ranges::copy(bytes, buffer.data());
  return std::move(buffer).share();
}

SharedBytes SharedBytes::from_string(std::string text) {
  auto owner = std::make_shared<const std::string>(std::move(text));
  const ByteSpan bytes = as_byte_span(*owner);
  return {std::move(owner), bytes};
}

SharedBytes SharedBytes::slice(std::size_t offset, std::size_t length) const {
  TRAFMAT_CHECK(offset <= size() && length <= size() - offset, "offset={} length={} size={}",
                offset, length, size());
  return {owner_, bytes_.subspan(offset, length)};
}

ByteBuffer::ByteBuffer(std::size_t size) : size_(size) {
  constexpr std::size_t kCacheLineSize = 64;
  const std::size_t alignment = size >= kMinPageAlignedSize ? kPageSize : kCacheLineSize;
  storage_.reset(static_cast<std::uint8_t*>(
      std::aligned_alloc(alignment, round_up(std::max<std::size_t>(size, 1), alignment))));
  TRAFMAT_CHECK(storage_ != nullptr, "cannot allocate size={} bytes", size);
}

void ByteBuffer::truncate(std::size_t new_size) {
  TRAFMAT_CHECK(new_size <= size(), "new_size={} size={}", new_size, size());
  size_ = new_size;
}

SharedBytes ByteBuffer::share() && {
  const ByteSpan bytes = span();
  return {std::shared_ptr<const void>(std::move(storage_)), bytes};
}

}  // namespace trafmat
