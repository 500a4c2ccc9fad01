#include "collector/admission/earlier_inputs.h"

#include <algorithm>
#include <utility>

#include "collector/admission/admission.h"
#include "collector/ledger/key_kernels.h"

namespace trafmat {
namespace {

// Returns the period of `entry` on the interfaces that can be that of `key`.
CaptureRange get_interface_period(const LedgerEntry& entry, const RecordKey& key) {
  CaptureRange period;
  for (const auto& [interface, ranges] : entry.ranges) {
    if (may_be_same_interface(interface, key.interface) && !ranges.get_ranges().empty()) {
      period.extend_to({ranges.get_ranges().front().begin, ranges.get_ranges().back().end});
    }
  }
  return period;
}

// Whether another socket can have given the packet of `key` a time of `ranges`.
bool is_near_ranges(const InterfaceRanges& ranges, const RecordKey& key) {
  return std::ranges::any_of(ranges, [&](const auto& item) {
    return may_be_same_interface(item.first, key.interface) &&
           item.second.intersects(CaptureRange{key.time, key.time}.widen(kUsualTimestampSkew));
  });
}

// Whether the live input of `entry` can have run beside the input of `description`. A pipe of the
// same host that had reached its end has not.
bool is_concurrent_stream(const LedgerEntry& entry, const InputDescription& description) {
  const bool has_ended = entry.is_closed && !entry.totals.is_interrupted &&
                         !entry.has_receive_times() && !description.has_receive_times &&
                         entry.has_same_clock(description.clock_offset);
  return description.is_live && entry.clock_offset && !has_ended;
}

}  // namespace

std::span<const RecordKey> EarlierInput::find_equal_keys(const RecordKey& key) const {
  return std::ranges::equal_range(
      keys->keys, std::pair(key.time, key.hash), {},
      [](const RecordKey& own) { return std::pair(own.time, own.hash); });
}

bool EarlierInput::confirm_second_capture(const RecordKey& key) {
  if (!is_second_capture && sorted_hashes.size() != keys->keys.size()) {
    sorted_hashes.resize(keys->keys.size());
    std::ranges::transform(keys->keys, sorted_hashes.begin(), &RecordKey::hash);
    std::ranges::sort(sorted_hashes);
  }
  is_second_capture |= std::ranges::equal_range(sorted_hashes, key.hash).size() == 1;
  return is_second_capture;
}

bool has_similar_key(std::span<const RecordKey> keys, const RecordKey& key, CaptureTime max_skew) {
  const CaptureRange times = CaptureRange{key.time, key.time}.widen(max_skew);
  for (auto other = std::ranges::lower_bound(keys, times.begin, {}, &RecordKey::time);
       other != keys.end() && other->time <= times.end; ++other) {
    if (other->hash == key.hash && may_be_same_interface(other->interface, key.interface)) {
      return true;
    }
  }
  return false;
}

EarlierInputs::EarlierInputs(const InputLedger& ledger, const InputDescription& description)
    : is_hdr_(description.is_hdr), cut_width_(ledger.get_cut_width()) {
  inputs_.reserve(ledger.get_entries().size());
  for (const auto& [id, entry] : ledger.get_entries()) {
    if (entry->is_hdr != is_hdr_) {
      continue;
    }
    // Two running captures give one packet different times, so unequal keys prove nothing.
    const bool compares_keys =
        !description.has_receive_times && !is_concurrent_stream(*entry, description);
    inputs_.push_back({entry, compares_keys ? ledger.find_boundary_keys(id) : nullptr,
                       compares_keys && !entry->chain.prefix_digests.empty() &&
                           entry->chain.record_count <= Admission::kMaxComparedKeyCount});
    if (description.untimed_entry && description.untimed_entry->id == id) {
      // A record without a timestamp has the time 0.
      ranges_.push_back(
          {{1, description.untimed_entry->max_time}, kUnnamedInterface, &inputs_.back()});
      if (const UntimedEntry& untimed = *description.untimed_entry;
          untimed.max_later_time > untimed.max_time) {
        is_start_time_ = untimed.is_start_time;
        ranges_.push_back({.times = {untimed.max_time + 1, untimed.max_later_time},
                           .input = &inputs_.back(),
                           .needs_start_time = true});
      }
    }
    add_entry_ranges(inputs_.back(), description);
  }
  for (const CaptureRange& range : ledger.get_horizon().get_ranges()) {
    ranges_.push_back({range});
  }
}

void EarlierInputs::set_handover_ranges(std::span<const Handovers::Range> ranges) {
  std::erase_if(ranges_, [](const Range& range) { return range.handover.has_value(); });
  for (const Handovers::Range& range : ranges) {
    ranges_.push_back({.times = range.times, .handover = range});
  }
  intervals_.clear();
}

void EarlierInputs::add_entry_ranges(EarlierInput& input, const InputDescription& description) {
  const LedgerEntry& entry = *input.entry;
  const CaptureRange period = entry.get_period();
  for (const auto& [interface, ranges] : entry.ranges) {
    for (CaptureRange range : ranges.get_ranges()) {
      if (entry.clock_offset && description.is_live && description.has_receive_times &&
          (!entry.is_closed || range.end < period.end)) {
        range.end += kMaxArrivalDelay;
      }
      // Another socket stamps the first and the last packet of a range differently. Beyond the ends
      // of a capture are the adjoining files of its rotation, so there only a key can show that.
      const CaptureRange skewed = range.widen(kUsualTimestampSkew);
      if (!entry.has_receive_times()) {
        range.extend_to({std::max(skewed.begin, period.begin), std::min(skewed.end, period.end)});
        if (input.keys && range != skewed) {
          ranges_.push_back(
              {.times = skewed, .interface = interface, .input = &input, .is_margin = true});
        }
      } else if (!description.has_receive_times) {
        range.begin = skewed.begin;
      }
      // A pipe's times can be those of either clock, and the leaders' clocks can differ.
      ranges_.push_back({range, interface, &input});
      CaptureRange converted = entry.convert_range(range, description.clock_offset);
      converted.end = std::min(converted.end, description.session_time);
      if (!converted.is_empty() && converted != range) {
        ranges_.push_back({converted, interface, &input, true});
      }
    }
  }
}

bool EarlierInputs::may_be_second_capture(const LedgerEntry& entry, const RecordKey& key) const {
  // The buffers of unnamed interfaces make the files of a rotation overlap by any time.
  if (entry.has_lagging_records && key.interface == kUnnamedInterface) {
    return false;
  }
  const CaptureRange period = get_interface_period(entry, key);
  // Reordering makes them overlap by less than this.
  const CaptureTime margin = kMaxTimestampSkew;
  const CaptureTime end = period.end - std::min(period.end, margin);
  const bool begins_within = first_key_.interface == key.interface &&
                             period.widen(kUsualTimestampSkew).contains(first_key_.time) &&
                             first_key_.time < end;
  return begins_within || (key.time - std::min(key.time, margin) > period.begin && key.time < end);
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
  const std::vector<Range>& ranges = find_interval(key.time).ranges;
  for (const Range& range : ranges) {
    if (range.handover && range.handover->is_decided) {
      lookup.covering_entry = range.handover->entry;
    } else if (range.handover) {
      lookup.needs_handover_decision = true;
    }
  }
  // The keys of a second capture prove nothing.
  if (lookup.covering_entry != nullptr) {
    return lookup;
  }
  for (const auto& [times, interface, input, is_converted, is_margin, needs_start_time, handover] :
       ranges) {
    has_start_time_ = has_start_time_ || (needs_start_time && is_start_time_(key.time));
    if (handover || (needs_start_time && !has_start_time_) ||
        !may_be_same_interface(interface, key.interface)) {
      continue;
    }
    if (input == nullptr) {
      lookup.horizon_range = times;
    } else if (!is_margin && (!input->keys || covers_key(input->keys->interior_ranges, key))) {
      (input->may_read_file ? lookup.unread_input : lookup.unknown_input) = input;
    } else if (!is_margin &&
               std::ranges::any_of(input->find_equal_keys(key),
                                   [&](const RecordKey& other) { return key.matches(other); })) {
      lookup.matching_inputs.push_back(input);
    } else if (input->keys && may_be_second_capture(*input->entry, key) &&
               input->find_equal_keys(key).empty()) {
      if (has_similar_key(input->keys->keys, key, kUsualTimestampSkew) &&
          input->confirm_second_capture(key)) {
        lookup.similar_input = input;
      } else if (is_near_ranges(input->keys->interior_ranges, key)) {
        (input->may_read_file ? lookup.unread_input : lookup.unknown_input) = input;
      }
    }
  }
  return lookup;
}

KeyLookup EarlierInputs::look_up_period(const CaptureRange& period) {
  KeyLookup lookup;
  for (const Range& range : ranges_) {
    if (range.is_margin || !range.times.intersects(period) || is_excluded(range.input)) {
      continue;
    }
    if (range.handover) {
      lookup.covering_entry = range.handover->entry;
    } else if (range.input == nullptr) {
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
        input.sorted_hashes = std::vector<std::uint32_t>();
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
