#include "matrix/top_selector.h"

#include <algorithm>
#include <span>
#include <utility>

namespace trafmat {
namespace {

constexpr auto kRankingOrder = [](RankedKey left, RankedKey right) { return left.precedes(right); };

// As std::nth_element in ranking order, but its partition step has no unpredictable branch.
void select_entry(std::span<RankedKey> entries, std::size_t rank) {
  for (std::uint32_t seed = 1; entries.size() > 1;) {
    seed *= 0x9E3779B1;
    std::swap(entries[entries.size() * seed >> 32], entries.back());
    const RankedKey pivot = entries.back();
    std::size_t pivot_rank = 0;
    for (RankedKey& slot : entries) {
      const RankedKey entry = slot;
      slot = entries[pivot_rank];
      entries[pivot_rank] = entry;
      pivot_rank += entry.precedes(pivot) ? 1 : 0;
    }
    if (rank > pivot_rank) {
      entries = entries.subspan(pivot_rank + 1);
      rank -= pivot_rank + 1;
    } else {
      entries = entries.first(rank == pivot_rank ? 0 : pivot_rank);
    }
  }
}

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
  discard_excess_entries();  // Later forks start from the exact threshold.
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
    select_entry(entries_, top_count_ - 1);
    entries_.resize(top_count_);
    threshold_ = entries_.back();
  }
}

}  // namespace trafmat
