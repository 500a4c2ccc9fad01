#include "collector/admission/input_summary.h"

#include <algorithm>
#include <set>
#include <utility>

#include "collector/ledger/key_kernels.h"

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

bool has_backward_step(CaptureTime previous_time, std::span<const RecordKey> keys) {
  constexpr CaptureTime kMaxQueueDelay = kMicrosecondsPerSecond / 1000;
  return std::ranges::any_of(keys, [&](const RecordKey& key) {
    return key.time + kMaxQueueDelay < std::exchange(previous_time, key.time);
  });
}

std::uint64_t compute_tail_digest(std::span<const RecordKey> keys) {
  constexpr std::size_t kDistinctKeyCount = 8;
  std::set<RecordKey> distinct_keys;
  for (std::size_t count = 1; count <= std::min(keys.size(), kMaxTailKeyCount); ++count) {
    distinct_keys.insert(keys[keys.size() - count]);
    if (distinct_keys.size() == kDistinctKeyCount) {
      return sum_key_hashes(keys.last(count), 0);
    }
  }
  return 0;
}

InputSummary::InputSummary(const LedgerEntry& entry)
    : has_times_(!entry.is_hdr),
      is_continued_(true),
      has_lagging_records_(entry.has_lagging_records),
      first_key_(entry.first_key),
      chain_(entry.chain) {
  for (const auto& [id, ranges] : entry.ranges) {
    interfaces_[id].body_ranges = ranges;
  }
}

void InputSummary::add_keys(std::span<const RecordKey> keys) {
  if (chain_.record_count == 0 && !keys.empty()) {
    first_key_ = keys.front();
  }
  chain_.add_keys(keys);
  if (!has_times_) {
    keys = keys.last(std::min(keys.size(), kMaxTailKeyCount));
    hdr_tail_.insert(hdr_tail_.end(), keys.begin(), keys.end());
    const auto kept_count = std::min<std::ptrdiff_t>(std::ssize(hdr_tail_), kMaxTailKeyCount);
    hdr_tail_.erase(hdr_tail_.begin(), hdr_tail_.end() - kept_count);
    return;
  }
  has_lagging_records_ = has_lagging_records_ || has_backward_step(last_time_, keys);
  last_time_ = keys.empty() ? last_time_ : keys.back().time;
  const bool has_one_interface = compute_key_bounds(keys).has_one_interface;
  while (!keys.empty()) {
    const InterfaceId id = keys.front().interface;
    const auto end =
        has_one_interface
            ? keys.end()
            : std::ranges::find_if(keys, [&](const RecordKey& key) { return key.interface != id; });
    get_interface(id).add_keys({keys.begin(), end});
    keys = {end, keys.end()};
  }
}

void InputSummary::add_period(const CaptureRange& period, std::uint64_t record_count) {
  interfaces_[kUnnamedInterface].body_ranges.add_range(period);
  chain_.record_count += record_count;
}

InterfaceRanges InputSummary::get_ranges() const {
  InterfaceRanges ranges;
  for (const auto& [id, interface] : interfaces_) {
    CaptureRanges& all_ranges = ranges[id] = interface.body_ranges;
    for (const CaptureRange& range : interface.head_ranges.get_ranges()) {
      all_ranges.add_range(range);
    }
  }
  return ranges;
}

std::optional<BoundaryKeys> InputSummary::compute_boundary_keys() const {
  if (!has_times_ || is_continued_) {
    return std::nullopt;
  }
  BoundaryKeys boundary{.record_count = chain_.record_count};
  for (const auto& [id, interface] : interfaces_) {
    const auto last_keys =
        std::span(interface.tail_keys).last(std::min(kKeysPerEnd, interface.tail_keys.size()));
    CaptureRanges& interior_ranges = boundary.interior_ranges[id] = interface.interior_ranges;
    interior_ranges.add_times(
        std::span(interface.tail_keys).first(interface.tail_keys.size() - last_keys.size()));
    const std::size_t begin = boundary.keys.size();
    std::ranges::copy(interface.head_keys, std::back_inserter(boundary.keys));
    std::ranges::copy(last_keys, std::back_inserter(boundary.keys));
    boundary.cut_width =
        std::max(boundary.cut_width, compute_cut_width(std::span(boundary.keys).subspan(begin)));
  }
  std::ranges::sort(boundary.keys);
  return boundary;
}

InputSummary::Interface& InputSummary::get_interface(InterfaceId id) {
  const bool has_capacity = interfaces_.size() < kMaxInterfaceCount || interfaces_.contains(id);
  return interfaces_[has_capacity ? id : kUnnamedInterface];
}

void InputSummary::Interface::add_keys(std::span<const RecordKey> keys) {
  if (head_keys.size() < kKeysPerEnd) {
    const auto first_keys = keys.first(std::min(keys.size(), kKeysPerEnd - head_keys.size()));
    head_ranges.add_times(first_keys);
    head_keys.insert(head_keys.end(), first_keys.begin(), first_keys.end());
    keys = keys.subspan(first_keys.size());
  }
  std::size_t tail_size = tail_keys.size();
  for (std::span rest = keys; !rest.empty();) {
    const std::size_t key_count = std::min(rest.size(), kKeysPerEnd - (tail_size % kKeysPerEnd));
    body_ranges.add_times(rest.first(key_count));
    rest = rest.subspan(key_count);
    tail_size += key_count;
    if (tail_size % kKeysPerEnd == 0) {
      std::swap(interior_ranges, block_ranges);
      block_ranges = body_ranges;
      tail_size = kKeysPerEnd;
    }
  }
  keys = keys.last(std::min(keys.size(), tail_size));
  tail_keys.erase(tail_keys.begin(),
                  tail_keys.end() - static_cast<std::ptrdiff_t>(tail_size - keys.size()));
  tail_keys.insert(tail_keys.end(), keys.begin(), keys.end());
}

}  // namespace trafmat
