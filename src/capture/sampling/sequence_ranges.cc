#include "capture/sampling/sequence_ranges.h"

#include <algorithm>
#include <tuple>

namespace trafmat {
namespace {

constexpr std::uint64_t kMaxReorderDistance = 64;  // In datagrams.
constexpr std::uint32_t kMaxLeadingDistance = 1 << 16;
constexpr std::size_t kMaxRangeCount = std::size_t{1} << 14;

}  // namespace

void SequenceRanges::add_range(const SequenceRange& range, bool is_late) {
  const auto found = entries_.find(range.id);
  if (found == entries_.end()) [[unlikely]] {
    if (entries_.size() < kMaxRangeCount) {
      entries_.emplace(range.id, Entry{range, datagram_count_, datagram_count_});
      new_ids_.push_back(range.id);
    }
    return;
  }
  Entry& entry = found->second;
  SequenceRange& total = entry.range;
  if (range.begin != total.end) [[unlikely]] {
    entry.jump_datagram_index = datagram_count_;
    if (range.datagram_range_id == 0 && range.begin - total.end <= kMaxLeadingDistance) {
      newest_gaps_[gap_count_++ % newest_gaps_.size()] = {range.id, total.end,
                                                          range.begin - total.end};
    }
    if (const auto datagrams = entries_.find(range.datagram_range_id);
        datagrams != entries_.end()) {
      total.is_regular &= datagrams->second.jump_datagram_index > entry.last_datagram_index;
    }
    if (!is_begin_final(entry) && total.begin - range.begin <= kMaxLeadingDistance) {
      total.begin = range.begin;
    }
  }
  total.is_uniform &= range.datagram_range_id == 0 || (total.weight == 0) == (range.weight == 0);
  total.weight = range.weight != 0 ? range.weight : total.weight;
  if (!is_late || static_cast<std::int32_t>(range.end - total.end) > 0) {
    total.end = range.end;
    total.last_uptime_ms = range.last_uptime_ms;
    total.is_end_known = range.is_end_known;
  }
  total.drops = range.drops;
  entry.last_datagram_index = datagram_count_;
}

bool SequenceRanges::precedes_range(std::uint64_t id, std::uint32_t sequence) const {
  const auto entry = entries_.find(id);
  return entry == entries_.end() ||
         static_cast<std::int32_t>(entry->second.range.begin - sequence) > 0;
}

std::vector<SequenceRange> SequenceRanges::list_exporter_ranges() const {
  std::vector<SequenceRange> ranges;
  for (const auto& [id, entry] : entries_) {
    if (entry.range.datagram_range_id == 0) {
      ranges.push_back(entry.range);
    }
  }
  return ranges;
}

std::vector<SequenceRange> SequenceRanges::get_newest_ranges(std::size_t max_count) const {
  std::vector<const Entry*> entries;
  entries.reserve(entries_.size());
  std::size_t exporter_count = 0;
  for (const auto& [id, entry] : entries_) {
    exporter_count += entry.range.datagram_range_id == 0 ? 1 : 0;
    if (max_count != 0 || entry.range.datagram_range_id == 0) {
      entries.push_back(&entry);
    }
  }
  std::vector<SequenceRange> ranges(std::max(std::min(exporter_count, kMaxNewestExporterCount),
                                             std::min(max_count, entries.size())));
  const auto end = entries.begin() + std::ssize(ranges);
  std::ranges::nth_element(entries, end, std::greater(), [](const Entry* entry) {
    return std::tuple(entry->range.datagram_range_id == 0, entry->last_datagram_index,
                      entry->range.id);
  });
  std::transform(entries.begin(), end, ranges.begin(),
                 [](const Entry* entry) { return entry->range; });
  return ranges;
}

std::vector<SequenceRange> SequenceRanges::take_new_ranges(bool is_at_end) {
  std::vector<SequenceRange> ranges;
  std::erase_if(new_ids_, [&](std::uint64_t id) {
    Entry& entry = entries_.at(id);
    entry.range.is_begin_final = is_at_end || is_begin_final(entry);
    ranges.push_back(entry.range);
    return entry.range.is_begin_final;
  });
  return ranges;
}

bool SequenceRanges::is_begin_final(const Entry& entry) const {
  return datagram_count_ - entry.first_datagram_index > kMaxReorderDistance;
}

}  // namespace trafmat
