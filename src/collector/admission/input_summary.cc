#include "collector/admission/input_summary.h"

#include <algorithm>

namespace trafmat {
namespace {

constexpr std::size_t kKeysPerEnd = BoundaryKeys::kKeysPerEnd;

std::uint64_t compute_sequence_width(std::span<const RecordKey> keys) {
  std::vector<RecordKey> sorted_keys(keys.begin(), keys.end());
  std::ranges::sort(sorted_keys);
  std::vector<std::size_t> left_counts(keys.size());  // At each key's first index in sorted_keys.
  std::uint64_t shared_count = 0;
  std::uint64_t width = 0;
  for (const RecordKey& key : keys) {
    const auto equal_keys = std::ranges::equal_range(sorted_keys, key);
    std::size_t& left_count = left_counts[equal_keys.begin() - sorted_keys.begin()];
    shared_count -= std::min(left_count, equal_keys.size() - left_count);
    ++left_count;
    shared_count += std::min(left_count, equal_keys.size() - left_count);
    width = std::max(width, shared_count);
  }
  return width;
}

}  // namespace

std::uint64_t compute_cut_width(std::span<const RecordKey> keys) {
  return keys.size() <= kKeysPerEnd ? compute_sequence_width(keys)
                                    : std::max(compute_sequence_width(keys.first(kKeysPerEnd)),
                                               compute_sequence_width(keys.last(kKeysPerEnd)));
}

InputSummary::InputSummary(const LedgerEntry& entry)
    : has_times_(!entry.is_hdr),
      is_continued_(true),
      first_key_(entry.first_key),
      chain_(entry.chain) {
  for (const auto& [id, ranges] : entry.ranges) {
    interfaces_[id].ranges = ranges;
  }
}

void InputSummary::add_keys(std::span<const RecordKey> keys) {
  if (chain_.record_count == 0 && !keys.empty()) {
    first_key_ = keys.front();
  }
  chain_.add_keys(keys);
  while (has_times_ && !keys.empty()) {
    const InterfaceId id = keys.front().interface;
    const auto end =
        std::ranges::find_if(keys, [&](const RecordKey& key) { return key.interface != id; });
    get_interface(id).add_keys({keys.begin(), end});
    keys = {end, keys.end()};
  }
}

void InputSummary::add_period(const TimeRange& period, std::uint64_t record_count) {
  interfaces_[kUnnamedInterface].ranges.add_range(period);
  chain_.record_count += record_count;
}

InterfaceRanges InputSummary::get_ranges() const {
  InterfaceRanges ranges;
  for (const auto& [id, interface] : interfaces_) {
    ranges.emplace(id, interface.ranges);
  }
  return ranges;
}

std::optional<BoundaryKeys> InputSummary::compute_boundary_keys() const {
  if (!has_times_ || is_continued_) {
    return std::nullopt;
  }
  BoundaryKeys boundary{.record_count = chain_.record_count};
  for (const auto& [id, original] : interfaces_) {
    Interface interface = original;
    interface.shorten_tail(kKeysPerEnd);
    const std::size_t begin = boundary.keys.size();
    std::ranges::copy(interface.head_keys, std::back_inserter(boundary.keys));
    std::ranges::copy(interface.tail_keys, std::back_inserter(boundary.keys));
    boundary.cut_width =
        std::max(boundary.cut_width, compute_cut_width(std::span(boundary.keys).subspan(begin)));
    boundary.interior_ranges.emplace(id, interface.interior_ranges);
  }
  std::ranges::sort(boundary.keys);
  return boundary;
}

InputSummary::Interface& InputSummary::get_interface(InterfaceId id) {
  const bool has_capacity = interfaces_.size() < kMaxInterfaceCount || interfaces_.contains(id);
  return interfaces_[has_capacity ? id : kUnnamedInterface];
}

void InputSummary::Interface::add_keys(std::span<const RecordKey> keys) {
  ranges.add_times(keys);
  const std::size_t head_count = std::min(keys.size(), kKeysPerEnd - head_keys.size());
  head_keys.insert(head_keys.end(), keys.begin(), keys.first(head_count).end());
  keys = keys.subspan(head_count);
  if (keys.size() >= kKeysPerEnd) {
    shorten_tail(0);
    interior_ranges.add_times(keys.first(keys.size() - kKeysPerEnd));
    keys = keys.last(kKeysPerEnd);
  } else if (tail_keys.size() >= 2 * kKeysPerEnd) {
    shorten_tail(kKeysPerEnd);
  }
  tail_keys.insert(tail_keys.end(), keys.begin(), keys.end());
}

void InputSummary::Interface::shorten_tail(std::size_t key_count) {
  const auto end =
      tail_keys.end() - static_cast<std::ptrdiff_t>(std::min(key_count, tail_keys.size()));
  interior_ranges.add_times({tail_keys.begin(), end});
  tail_keys.erase(tail_keys.begin(), end);
}

}  // namespace trafmat
