#include "matrix/top_selector.h"

#include <algorithm>
#include <utility>

namespace trafmat {
namespace {

constexpr auto kRankingOrder = [](RankedKey left, RankedKey right) { return left.precedes(right); };

}  // namespace

TopSelector TopSelector::fork_selector() const {
  TopSelector selector(top_count_);
  selector.threshold_ = threshold_;
  return selector;
}

void TopSelector::merge_selector(const TopSelector& other) {
  for (const RankedKey entry : other.entries_) {
    offer_entry(entry);
  }
}

std::vector<RankedKey> TopSelector::get_sorted_entries() const {
  std::vector<RankedKey> entries = get_entries();
  std::ranges::sort(entries, kRankingOrder);
  return entries;
}

std::vector<RankedKey> TopSelector::get_entries() const {
  TopSelector selector = *this;
  selector.discard_excess_entries();
  return std::move(selector.entries_);
}

void TopSelector::insert_entry(RankedKey entry) {
  entries_.push_back(entry);
  if (entries_.size() >= 2 * top_count_) {
    discard_excess_entries();
  }
}

void TopSelector::discard_excess_entries() {
  if (entries_.size() > top_count_) {
    std::ranges::nth_element(entries_, entries_.begin() + (top_count_ - 1), kRankingOrder);
    entries_.resize(top_count_);
    threshold_ = entries_.back();
  }
}

}  // namespace trafmat
