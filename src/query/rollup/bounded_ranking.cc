#include "query/rollup/bounded_ranking.h"

#include <algorithm>
#include <functional>
#include <tuple>

namespace trafmat {
namespace {

// Calls `visit(left_value, right_value)` for each address that either lists, in increasing order.
template <typename Visitor>
void join_rankings(const BoundedRanking& left, const BoundedRanking& right, Visitor visit) {
  auto left_entry = left.entries.begin();
  auto right_entry = right.entries.begin();
  while (left_entry != left.entries.end() || right_entry != right.entries.end()) {
    if (right_entry == right.entries.end() ||
        (left_entry != left.entries.end() && left_entry->address < right_entry->address)) {
      visit(*left_entry, BoundedValue{left_entry->address, 0, right.max_unlisted_value});
      ++left_entry;
    } else if (left_entry == left.entries.end() || right_entry->address < left_entry->address) {
      visit(BoundedValue{right_entry->address, 0, left.max_unlisted_value}, *right_entry);
      ++right_entry;
    } else {
      visit(*left_entry++, *right_entry++);
    }
  }
}

// Marks the `count` entries with the highest keys. Requires more entries than that.
template <typename Key>
void mark_highest(std::span<const BoundedValue> entries, std::size_t count, Key get_key,
                  std::vector<bool>& marks) {
  std::vector<std::remove_cvref_t<std::invoke_result_t<Key, const BoundedValue&>>> keys(
      entries.size());
  std::ranges::transform(entries, keys.begin(), get_key);
  const auto first_unmarked = keys.begin() + static_cast<std::ptrdiff_t>(count);
  std::ranges::nth_element(keys, first_unmarked, std::ranges::greater());
  const auto threshold = *first_unmarked;
  std::ptrdiff_t tie_count = std::count(keys.begin(), first_unmarked, threshold);
  for (std::size_t index = 0; index < entries.size(); ++index) {
    const auto key = std::invoke(get_key, entries[index]);
    if (key > threshold || (key == threshold && tie_count-- > 0)) {
      marks[index] = true;
    }
  }
}

__uint128_t get_tightness(const BoundedValue& entry) {
  return __uint128_t{~entry.max_error} << 64 | entry.value;
}

void remove_unmarked(const std::vector<bool>& marks, BoundedRanking& ranking) {
  std::vector<BoundedValue> kept;
  kept.reserve(std::count(marks.begin(), marks.end(), true));
  for (std::size_t index = 0; const BoundedValue& entry : ranking.entries) {
    if (marks[index++]) {
      kept.push_back(entry);
    } else {
      ranking.max_unlisted_value = std::max(ranking.max_unlisted_value, entry.get_upper_bound());
    }
  }
  ranking.entries = std::move(kept);
}

bool precedes(std::uint64_t value, std::uint32_t address, const BoundedValue& other) {
  return std::tuple(value, other.address) > std::tuple(other.value, address);
}

}  // namespace

BoundedRanking& BoundedRanking::operator+=(const BoundedRanking& other) {
  std::vector<BoundedValue> sums;
  sums.reserve(entries.size() + other.entries.size());
  join_rankings(*this, other, [&](const BoundedValue& left, const BoundedValue& right) {
    sums.push_back({left.address, left.value + right.value, left.max_error + right.max_error});
  });
  entries = std::move(sums);
  max_unlisted_value += other.max_unlisted_value;
  return *this;
}

void BoundedRanking::truncate_entries(std::size_t entry_count,
                                      std::span<const std::uint32_t> preferred) {
  if (entries.size() > entry_count) {
    std::vector<bool> is_kept(entries.size());
    const auto get_priority = [&](const BoundedValue& entry) {
      return std::ranges::binary_search(preferred, entry.address) ? UINT64_MAX : entry.value;
    };
    mark_highest(entries, entry_count, get_priority, is_kept);
    remove_unmarked(is_kept, *this);
  }
  entries.shrink_to_fit();
}

void BoundedRanking::accumulate_ranking(const BoundedRanking& other, std::size_t capacity) {
  *this += other;
  if (entries.size() > 3 * capacity) {
    std::vector<bool> is_kept(entries.size());
    mark_highest(entries, capacity, &BoundedValue::value, is_kept);
    mark_highest(entries, capacity / 2, &BoundedValue::get_upper_bound, is_kept);
    mark_highest(entries, capacity / 4, get_tightness, is_kept);
    remove_unmarked(is_kept, *this);
  }
  entries.shrink_to_fit();
}

std::vector<std::uint32_t> BoundedRanking::list_addresses() const {
  std::vector<std::uint32_t> addresses(entries.size());
  std::ranges::transform(entries, addresses.begin(), &BoundedValue::address);
  return addresses;
}

std::vector<std::uint32_t> BoundedRanking::list_tightest_addresses(std::size_t count) const {
  BoundedRanking tightest = *this;
  if (entries.size() > count) {
    std::vector<bool> is_kept(entries.size());
    mark_highest(entries, count, get_tightness, is_kept);
    remove_unmarked(is_kept, tightest);
  }
  return tightest.list_addresses();
}

void BoundedRanking::add_unranked_value(std::uint64_t value) {
  *this += {.max_unlisted_value = value};
}

void BoundedRanking::remove_addresses(std::span<const std::uint32_t> addresses) {
  std::erase_if(entries, [&](const BoundedValue& entry) {
    return std::ranges::binary_search(addresses, entry.address);
  });
}

void BoundedRanking::set_exact_values(std::span<const std::uint32_t> addresses,
                                      std::span<const std::uint64_t> values) {
  remove_addresses(addresses);
  for (std::size_t index = 0; index < addresses.size(); ++index) {
    if (values[index] != 0 || max_unlisted_value != 0) {
      entries.push_back({addresses[index], values[index]});
    }
  }
  std::ranges::sort(entries, {}, &BoundedValue::address);
}

BoundedValue BoundedRanking::find_value(std::uint32_t address) const {
  const auto entry = std::ranges::lower_bound(entries, address, {}, &BoundedValue::address);
  return entry != entries.end() && entry->address == address
             ? *entry
             : BoundedValue{address, 0, max_unlisted_value};
}

std::size_t count_memory_bytes(const BoundedRankings& rankings) {
  std::size_t byte_count = sizeof(rankings);
  for (const BoundedRanking& ranking : rankings) {
    byte_count += ranking.entries.capacity() * sizeof(BoundedValue);
  }
  return byte_count;
}

bool is_rollup_prefix_length(std::uint32_t prefix_length) {
  return std::ranges::count(kRollupPrefixLengths, prefix_length) != 0;
}

std::size_t get_ranking_index(Axis axis, std::uint32_t prefix_length, Weight weight) {
  const std::size_t level =
      std::ranges::find(kRollupPrefixLengths, prefix_length) - kRollupPrefixLengths.begin();
  return (weight == Weight::kBytes ? kRankingsPerWeight : 0) + (level * kAxes.size()) + axis;
}

TopValues select_top_values(const BoundedRanking& ranking, std::size_t top_count) {
  std::vector<BoundedValue> entries = ranking.entries;
  std::ranges::sort(entries, [](const BoundedValue& left, const BoundedValue& right) {
    return precedes(left.value, left.address, right);
  });
  const auto ranked_end =
      entries.begin() +
      std::min(static_cast<std::ptrdiff_t>(top_count),
               std::ranges::count_if(entries, [](const auto& entry) { return entry.value != 0; }));
  TopValues top{.entries = {entries.begin(), ranked_end}};
  // A short ranking is exact only if every other address has nothing.
  const BoundedValue last = top.entries.size() == top_count ? top.entries.back() : BoundedValue{};
  top.is_exact =
      std::ranges::all_of(top.entries, [](const auto& entry) { return entry.max_error == 0; }) &&
      ranking.max_unlisted_value < std::max<std::uint64_t>(last.value, 1) &&
      std::none_of(
          ranked_end, entries.end(),
          [&](const BoundedValue& entry) {
            return precedes(entry.get_upper_bound(), entry.address, last);
          });
  return top;
}

BoundedRanking subtract_ranking(const BoundedRanking& current, const BoundedRanking& previous) {
  BoundedRanking increases{.max_unlisted_value = current.max_unlisted_value};
  join_rankings(current, previous, [&](const BoundedValue& left, const BoundedValue& right) {
    if (left.get_upper_bound() > right.value) {
      const std::uint64_t value = left.value - std::min(left.value, right.get_upper_bound());
      increases.entries.push_back(
          {left.address, value, left.get_upper_bound() - right.value - value});
    }
  });
  return increases;
}

}  // namespace trafmat
