#include "collector/admission/earlier_inputs.h"

#include <algorithm>
#include <utility>

#include "collector/admission/admission.h"
#include "collector/ledger/key_kernels.h"

namespace trafmat {
namespace {

// Whether one session delivers both inputs from its spool. They then have one clock reading, whose
// error cancels, so their times are compared without conversion.
bool shares_clock_reading(const InputDescription& description, const LedgerEntry& entry) {
  const std::optional<ClockOffset>& offset = description.clock_offset;
  return description.origin && description.origin->is_recovered && offset && entry.clock_offset &&
         offset->microseconds == entry.clock_offset->microseconds &&
         offset->round_trip_microseconds == entry.clock_offset->round_trip_microseconds;
}

}  // namespace

std::span<const RecordKey> EarlierInput::find_equal_keys(const RecordKey& key) const {
  return std::ranges::equal_range(
      keys->keys, std::pair(key.time, key.hash), {},
      [](const RecordKey& own) { return std::pair(own.time, own.hash); });
}

EarlierInputs::EarlierInputs(const InputLedger& ledger, const InputDescription& description)
    : is_hdr_(description.is_hdr), cut_width_(ledger.get_cut_width()) {
  inputs_.reserve(ledger.get_entries().size());
  for (const auto& [id, entry] : ledger.get_entries()) {
    if (entry->is_hdr != is_hdr_) {
      continue;
    }
    // Two running captures give one packet different times, so unequal keys prove nothing.
    const bool is_concurrent = description.is_live && entry->clock_offset.has_value();
    const bool compares_keys = !description.has_receive_times && !is_concurrent;
    inputs_.push_back({entry, compares_keys ? ledger.find_boundary_keys(id) : nullptr,
                       compares_keys && !entry->chain.prefix_digests.empty() &&
                           entry->chain.record_count <= Admission::kMaxComparedKeyCount});
    const CaptureTime period_end = entry->get_period().end;
    if (description.untimed_entry && description.untimed_entry->id == id) {
      // A record without a timestamp has the time 0.
      ranges_.push_back(
          {{1, description.untimed_entry->max_time}, kUnnamedInterface, &inputs_.back()});
    }
    // The interfaces of another path have other names.
    const auto add_delayed_range = [&](const CaptureRange& range) {
      const CaptureRange delayed =
          description.origin ? add_path_delay(range, *entry, *description.origin) : range;
      if (delayed != range) {
        ranges_.push_back({delayed, kUnnamedInterface, &inputs_.back(), true});
      }
    };
    for (const auto& [interface, ranges] : entry->ranges) {
      for (CaptureRange range : ranges.get_ranges()) {
        if (is_concurrent && description.has_receive_times &&
            (!entry->is_closed || range.end < period_end)) {
          range.end += kMaxArrivalDelay;
        }
        // A pipe's times can be those of either clock, and the leaders' clocks can differ.
        ranges_.push_back({range, interface, &inputs_.back()});
        add_delayed_range(range);
        if (shares_clock_reading(description, *entry)) {
          continue;
        }
        CaptureRange converted = entry->convert_range(range, description.clock_offset);
        converted.end = std::min(converted.end, description.session_time);
        if (!converted.is_empty() && converted != range) {
          ranges_.push_back({converted, interface, &inputs_.back(), true});
          add_delayed_range(converted);
        }
      }
    }
  }
  for (const CaptureRange& range : ledger.get_horizon().get_ranges()) {
    ranges_.push_back({range});
  }
}

void EarlierInputs::exclude_entry(const LedgerEntry& entry) {
  excluded_ids_.insert(entry.id);
  for (const EarlierInput& input : inputs_) {
    if (entry.contains_entry(*input.entry)) {
      excluded_ids_.insert(input.entry->id);
    }
  }
  intervals_.clear();
}

void EarlierInputs::ignore_clock_offsets() {
  std::erase_if(ranges_, [](const Range& range) { return range.is_converted; });
  intervals_.clear();
}

std::size_t EarlierInputs::count_uncovered_keys(std::span<const RecordKey> keys) {
  constexpr std::size_t kBlockKeyCount = 512;
  std::size_t index = 0;
  while (index < keys.size()) {
    const Interval& interval = find_interval(keys[index].time);
    if (!interval.ranges.empty()) {
      break;
    }
    const auto block = keys.subspan(index, std::min(keys.size() - index, kBlockKeyCount));
    const CaptureRange bounds = compute_key_bounds(block).times;
    if (interval.times.contains(bounds.begin) && interval.times.contains(bounds.end)) {
      index += block.size();
      continue;
    }
    while (interval.times.contains(keys[index].time)) {
      ++index;
    }
  }
  return index;
}

KeyLookup EarlierInputs::look_up_key(const RecordKey& key) {
  KeyLookup lookup;
  for (const auto& [times, interface, input, is_converted] : find_interval(key.time).ranges) {
    if (!may_be_same_interface(interface, key.interface)) {
      continue;
    }
    if (input == nullptr) {
      lookup.horizon_range = times;
    } else if (!input->keys || covers_key(input->keys->interior_ranges, key)) {
      (input->may_read_file ? lookup.unread_input : lookup.unknown_input) = input;
    } else if (std::ranges::any_of(input->find_equal_keys(key),
                                   [&](const RecordKey& other) { return key.matches(other); })) {
      lookup.matching_inputs.push_back(input);
    }
  }
  return lookup;
}

KeyLookup EarlierInputs::look_up_period(const CaptureRange& period) {
  KeyLookup lookup;
  for (const Range& range : ranges_) {
    if (!range.times.intersects(period) || is_excluded(range.input)) {
      continue;
    }
    if (range.input == nullptr) {
      lookup.horizon_range = range.times;
    } else {
      lookup.unknown_input = range.input;
    }
  }
  return lookup;
}

std::vector<std::shared_ptr<const LedgerEntry>> EarlierInputs::find_entries(const RecordKey& key) {
  std::vector<std::shared_ptr<const LedgerEntry>> entries;
  const auto check_input = [&](const EarlierInput* input) {
    if (input != nullptr && input->entry->first_key.matches(key) &&
        !input->entry->chain.prefix_digests.empty() &&
        std::ranges::count(entries, input->entry) == 0) {
      entries.push_back(input->entry);
    }
  };
  if (is_hdr_) {
    std::ranges::for_each(inputs_, [&](const EarlierInput& input) { check_input(&input); });
  } else {
    std::ranges::for_each(find_interval(key.time).ranges, check_input, &Range::input);
  }
  return entries;
}

bool EarlierInputs::set_file_keys(EarlierInput& input, std::vector<RecordKey> keys) {
  KeyChain chain;
  chain.add_keys(keys);
  // A conversion to pcap has the same chain, but no interfaces.
  if (chain != input.entry->chain || !keys.front().matches(input.entry->first_key)) {
    return false;
  }
  std::ranges::sort(keys);
  input.keys = std::make_shared<BoundaryKeys>(
      BoundaryKeys{.record_count = chain.record_count, .keys = std::move(keys)});
  return true;
}

void EarlierInputs::release_file_keys(CaptureTime time) {
  std::size_t key_count = 0;
  for (EarlierInput& input : inputs_) {
    if (input.keys && input.may_read_file && !input.entry->get_period().contains(time)) {
      key_count += input.keys->keys.size();
      if (key_count > Admission::kMaxComparedKeyCount) {
        input.keys = nullptr;
      }
    }
  }
}

const EarlierInputs::Interval& EarlierInputs::find_interval(CaptureTime time) {
  if (const auto cached = intervals_.lower_bound(time);
      cached != intervals_.end() && cached->second.times.contains(time)) {
    return cached->second;
  }
  Interval interval{.times = {0, UINT64_MAX}};
  for (const Range& range : ranges_) {
    if (is_excluded(range.input)) {
      continue;
    }
    CaptureRange bounds = range.times;
    if (time < range.times.begin) {
      bounds = {0, range.times.begin - 1};
    } else if (time > range.times.end) {
      bounds = {range.times.end + 1, UINT64_MAX};
    } else {
      interval.ranges.push_back(range);
    }
    interval.times = {std::max(interval.times.begin, bounds.begin),
                      std::min(interval.times.end, bounds.end)};
  }
  const CaptureTime end = interval.times.end;
  return intervals_[end] = std::move(interval);
}

}  // namespace trafmat
