#include "matrix/heavy_links.h"

#include <algorithm>
#include <array>

#include "matrix/large_values.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "matrix/heavy_links.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "matrix/vector_ops-inl.h"

HWY_BEFORE_NAMESPACE();
namespace trafmat::HWY_NAMESPACE {
namespace {

// Copies the links with more than `threshold` packets, and returns their number.
std::size_t copy_heavy_links(LinkColumns links, std::uint32_t threshold,
                             MutableLinkColumns output) {
  constexpr std::size_t kStepSize = 512;
  const WordTag d;
  std::array<std::uint32_t, kStepSize + kLinkPadding> buffer;
  std::size_t link_count = 0;
  for (std::size_t begin = 0; begin < links.size; begin += kStepSize) {
    const auto match_links = [&](std::size_t index, WordMask in_range) HWY_ATTR {
      const Words counts = hn::LoadU(d, links.counts + begin + index);
      return MaskedWords{hn::Add(hn::Iota(d, 0), hn::Set(d, begin + index)),
                         hn::And(in_range, hn::Gt(counts, hn::Set(d, threshold)))};
    };
    for (const std::uint32_t index :
         select_words(std::min(kStepSize, links.size - begin), buffer.data(), match_links)) {
      output.sources[link_count] = links.sources[index];
      output.destinations[link_count] = links.destinations[index];
      output.counts[link_count++] = links.counts[index];
    }
  }
  return link_count;
}

}  // namespace
}  // namespace trafmat::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace trafmat {

HWY_EXPORT(copy_heavy_links);

void HeavyLinks::add_links(const LinkColumns& links) {
  const std::size_t added_count =
      HWY_DYNAMIC_DISPATCH(copy_heavy_links)(links, threshold_, links_.reserve_links(links.size));
  links_.set_size(links_.size() + added_count);
  if (links_.size() >= 2 * link_count_) {
    discard_excess_links();
  }
}

void HeavyLinks::add_link(LinkKey key, std::uint32_t packets) {
  using Column = std::array<std::uint32_t, 1 + kLinkPadding>;
  add_links({Column{get_source(key)}.data(), Column{get_destination(key)}.data(),
             Column{packets}.data(), 1});
}

void HeavyLinks::merge_links(const HeavyLinks& other) {
  add_links(other.links_.get_links());
  discarded_bound_ = std::max(discarded_bound_, other.discarded_bound_);
}

HeavyLinks HeavyLinks::fork_links() const {
  HeavyLinks fork(link_count_);
  fork.threshold_ = threshold_;
  return fork;
}

std::vector<RankedKey> HeavyLinks::extract_links() {
  if (links_.size() > link_count_) {
    discard_excess_links();
  }
  const LinkColumns links = links_.get_links();
  std::vector<RankedKey> entries(links.size);
  for (std::size_t index = 0; index < links.size; ++index) {
    entries[index] = {links.get_key(index), links.counts[index]};
  }
  return entries;
}

void HeavyLinks::discard_excess_links() {
  const auto [sources, destinations, counts] = links_.get_mutable_links();
  std::size_t size = 0;
  std::size_t discarded_begin = 0;
  const auto discard_until = [&](std::size_t end) {
    for (const std::uint32_t count : std::span(counts + discarded_begin, counts + end)) {
      discarded_bound_ = std::max(discarded_bound_, count);
    }
    discarded_begin = end + 1;
  };
  threshold_ = UINT32_MAX;
  for (const std::uint32_t index : find_large_values({counts, links_.size()}, link_count_)) {
    discard_until(index);
    threshold_ = std::min(threshold_, counts[index]);
    sources[size] = sources[index];
    destinations[size] = destinations[index];
    counts[size++] = counts[index];
  }
  discard_until(links_.size());
  discarded_bound_ = std::max(discarded_bound_, threshold_);
  links_.set_size(size);
}

}  // namespace trafmat
#endif
