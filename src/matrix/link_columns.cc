#include "matrix/link_columns.h"

#include <algorithm>
#include <utility>

#include "common/bytes.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "matrix/link_columns.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "matrix/vector_ops-inl.h"

HWY_BEFORE_NAMESPACE();
namespace trafmat::HWY_NAMESPACE {
namespace {

// The compiler vectorizes this loop for each target.
void copy_keys_kernel(LinkColumns links, LinkKey* HWY_RESTRICT keys) {
  for (std::size_t index = 0; index < links.size; ++index) {
    keys[index] = links.get_key(index);
  }
}

std::size_t remove_empty_links_kernel(const MutableLinkColumns& columns, std::size_t size) {
  const WordTag d;
  const MutableLinkColumns links = columns;
  MutableLinkColumns output = columns;
  visit_vectors(size, [&](std::size_t index, WordMask in_range) HWY_ATTR {
    const Words sources = hn::Load(d, links.sources + index);
    const Words destinations = hn::Load(d, links.destinations + index);
    const Words counts = hn::Load(d, links.counts + index);
    const WordMask is_kept = hn::And(in_range, hn::Ne(counts, hn::Zero(d)));
    append_selected(sources, is_kept, output.sources);
    append_selected(destinations, is_kept, output.destinations);
    append_selected(counts, is_kept, output.counts);
  });
  return output.counts - links.counts;
}

}  // namespace
}  // namespace trafmat::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace trafmat {
namespace {

HWY_EXPORT(copy_keys_kernel);
HWY_EXPORT(remove_empty_links_kernel);

constexpr std::size_t kLineBytes = 64;
constexpr std::size_t kLineSize = kLineBytes / sizeof(std::uint32_t);

}  // namespace

void ColumnBuffer::grow_storage(std::size_t min_capacity) {
  // The columns start a third of a page apart. At equal page offsets, a load from one would wait
  // for a store to another.
  constexpr std::size_t kPageSize = 64 * kLineSize;
  capacity_ = round_up(std::max(min_capacity, capacity_ * 3 / 2), kPageSize) + 21 * kLineSize;
  std::size_t byte_count = (3 * capacity_ + kLineSize) * sizeof(std::uint32_t);
  const auto old_storage = std::exchange(
      storage_, std::make_unique_for_overwrite<std::uint32_t[]>(3 * capacity_ + kLineSize));
  void* address = storage_.get();
  auto* const first = static_cast<std::uint32_t*>(std::align(kLineBytes, 1, address, byte_count));
  const MutableLinkColumns old =
      std::exchange(columns_, {first, first + capacity_, first + 2 * capacity_});
  std::copy_n(old.sources, size_, columns_.sources);
  std::copy_n(old.destinations, size_, columns_.destinations);
  std::copy_n(old.counts, size_, columns_.counts);
}

void copy_keys(const LinkColumns& links, LinkKey* keys) {
  HWY_DYNAMIC_DISPATCH(copy_keys_kernel)(links, keys);
}

void copy_columns(const LinkColumns& links, MutableLinkSpan output) {
  copy_keys(links, output.keys);
  std::copy_n(links.counts, links.size, output.counts);
}

void append_columns(const LinkColumns& links, LayerBuilder& builder) {
  if (links.size > 0) {
    copy_columns(links, builder.reserve_links(links.size));
    builder.commit_links(links.size);
  }
}

void remove_empty_links(ColumnBuffer& links) {
  links.set_size(
      HWY_DYNAMIC_DISPATCH(remove_empty_links_kernel)(links.get_mutable_links(), links.size()));
}

}  // namespace trafmat
#endif
