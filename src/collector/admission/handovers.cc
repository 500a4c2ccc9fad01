#include "collector/admission/handovers.h"

#include <algorithm>
#include <tuple>
#include <utility>

#include "collector/admission/file_relations.h"
#include "collector/admission/key_comparison.h"

namespace trafmat {
namespace {

// The first record of a follower's next directory can be this late, although no earlier one was.
constexpr CaptureTime kMaxRecordLag = kMaxTimestampSkew + (kMicrosecondsPerSecond / 20);

ObservationPoint get_observation_point(const InputDescription& description) {
  return description.origin ? description.origin->observation_point
                            : ObservationPoint{description.followed_point_id};
}

bool is_socket(const LedgerEntry& entry) { return !entry.totals.exporter_ranges.ranges.empty(); }

}  // namespace

bool has_other_observation_point(const LedgerEntry& entry, const InputDescription& description) {
  if (entry.is_hdr || (!description.origin && description.followed_point_id == 0) ||
      std::ranges::count(entry.stream_ids, description.stream_id) != 0) {
    return false;
  }
  return entry.may_be_followed()
             ? !is_in_same_directory(description.file, entry)
             : (entry.clock_offset || entry.observation_point.id != 0) &&
                   entry.observation_point != get_observation_point(description);
}

Handovers::Handovers(const InputLedger& ledger, const InputDescription& description)
    : ledger_(ledger), description_(description) {
  if (description.is_hdr || (!description.origin && description.followed_point_id == 0)) {
    return;
  }
  std::vector<std::pair<std::shared_ptr<const LedgerEntry>, CaptureRange>> other_entries;
  std::vector<const LedgerEntry*> own_entries;
  for (const auto& [id, entry] : ledger.get_entries()) {
    if (has_other_observation_point(*entry, description)) {
      other_entries.emplace_back(entry, entry->get_period());
    } else if (!description.origin && !entry->is_hdr &&
               entry->observation_point.id == description.followed_point_id) {
      own_entries.push_back(entry.get());
      own_periods_.push_back(entry->get_period());
    }
  }
  std::ranges::sort(other_entries, {}, [](const auto& item) {
    const ObservationPoint& point = item.first->observation_point;
    return std::tuple(point.id, point.endpoint, item.second.begin);
  });
  for (const auto& [entry, period] : other_entries) {
    if (!period.is_empty()) {
      add_entry(entry, period);
    }
  }
  for (const Predecessor& predecessor : predecessors_) {
    if (predecessor.last_entry->may_be_followed()) {
      unproven_predecessors_.push_back(
          {predecessor.entries, predecessor.last_entry, predecessor.period, predecessor.max_lag});
    }
  }
  // Of the files of release 0.4.0, only an unclosed one shows a follower.
  std::erase_if(predecessors_, [](const Predecessor& predecessor) {
    return std::ranges::all_of(predecessor.entries, [](const auto& entry) {
      return entry->may_be_followed() && entry->is_closed;
    });
  });
  for (const LedgerEntry* entry : own_entries) {
    for (const ContainedEntry& contained : entry->contained_entries) {
      if (const LedgerEntry* original = ledger.find_entry(contained.id)) {
        exclude_capture(*original);
      }
    }
  }
}

void Handovers::add_entry(const std::shared_ptr<const LedgerEntry>& entry,
                          const CaptureRange& period) {
  if (predecessors_.empty() || entry->clock_offset ||
      predecessors_.back().last_entry->observation_point != entry->observation_point ||
      !predecessors_.back().period.widen(CaptureRanges::kMinPause).intersects(period)) {
    predecessors_.emplace_back();
  }
  Predecessor& predecessor = predecessors_.back();
  predecessor.entries.push_back(entry);
  if (period.end >= predecessor.period.end) {
    predecessor.last_entry = entry.get();
  }
  predecessor.period.extend_to(period);
  const bool has_stream = entry->clock_offset || description_.origin;
  predecessor.max_lag = std::max(predecessor.max_lag, entry->has_lagging_records ? kMaxReorderedTime
                                                      : has_stream               ? kMaxTimestampSkew
                                                                                 : kMaxRecordLag);
  if (entry->clock_offset && description_.origin) {
    const PathDelays delays = get_path_delays(*entry, *description_.origin);
    predecessor.leading_delay = delays.leading;
    predecessor.trailing_delay = delays.trailing;
  } else if (description_.has_receive_times || entry->has_receive_times() ||
             (entry->clock_offset && !entry->is_closed)) {
    predecessor.leading_delay = predecessor.trailing_delay = kMaxPathDelay;
  }
  predecessor.is_second_capture = predecessor.trailing_delay != 0;
  if (!description_.has_receive_times && !entry->has_receive_times()) {
    predecessor.undecided_times = predecessor.period.widen(kMaxPathDelay, kMaxMeasuredDelay);
  } else if (description_.has_receive_times && entry->has_receive_times() && !is_socket(*entry) &&
             predecessor.is_second_capture) {
    predecessor.search.emplace(entry->tail_sample);
  }
}

void Handovers::exclude_capture(const LedgerEntry& entry) {
  converts_clocks_ = false;
  const auto has_entry = [&](const Predecessor& predecessor) {
    return std::ranges::any_of(predecessor.entries, [&](const auto& other) {
      return other->id == entry.id || entry.contains_entry(*other);
    });
  };
  std::erase_if(predecessors_, has_entry);
  std::erase_if(unproven_predecessors_, has_entry);
}

bool Handovers::detect_repetition(std::span<const RecordKey> keys, CaptureRange period) {
  if (unproven_predecessors_.empty()) {
    return false;
  }
  for (const RecordKey& key : keys) {
    period.extend_to({key.time, key.time});
  }
  const bool has_repetition = std::ranges::any_of(
      unproven_predecessors_,
      [&](Predecessor& predecessor) { return may_repeat_last_packets(predecessor, keys, period); });
  if (has_repetition) {
    unproven_predecessors_.clear();
  }
  return has_repetition;
}

bool Handovers::may_repeat_last_packets(Predecessor& predecessor, std::span<const RecordKey> keys,
                                        const CaptureRange& period) const {
  const CaptureRange end_time{predecessor.period.end, predecessor.period.end};
  const CaptureRange search_times = end_time.widen(kMaxMeasuredDelay);
  predecessor.is_second_capture |= has_overlap(predecessor, period);
  if (!search_times.intersects(period)) {
    return false;
  }
  if (description_.has_receive_times || !ledger_.find_boundary_keys(predecessor.last_entry->id)) {
    return end_time.widen(kMaxPathDelay).intersects(period);
  }
  if (!predecessor.search) {
    predecessor.search.emplace(get_tail_sample(predecessor));
  }
  for (const RecordKey& key : keys) {
    if (search_times.contains(key.time)) {
      predecessor.search->add_key(key);
    }
  }
  // As in decide_trailing_keys(), a longer delay needs an overlap.
  const bool is_concurrent =
      predecessor.is_second_capture || std::ranges::any_of(own_periods_, [&](const auto& other) {
        return has_overlap(predecessor, other);
      });
  return predecessor.search->measure_delay(is_concurrent ? kMaxMeasuredDelay : kMaxPathDelay)
      .has_value();
}

std::vector<Handovers::Range> Handovers::get_ranges() const {
  std::vector<Range> ranges;
  for (const Predecessor& predecessor : predecessors_) {
    if (!predecessor.undecided_times.is_empty()) {
      ranges.push_back({predecessor.undecided_times, predecessor.last_entry});
    }
    const auto add_range = [&](const CaptureRange& range, const LedgerEntry& entry) {
      if (!range.is_empty()) {
        const CaptureRange times =
            range.widen(predecessor.leading_delay, predecessor.trailing_delay);
        ranges.push_back({times, &entry, true});
      }
    };
    if (!predecessor.is_second_capture && predecessor.leading_delay == 0) {
      continue;
    }
    for (const auto& entry : predecessor.entries) {
      for (const auto& [interface, interface_ranges] : entry->ranges) {
        for (const CaptureRange& range : interface_ranges.get_ranges()) {
          // A pipe's times can be those of either clock, and the leaders' clocks can differ.
          add_range(range, *entry);
          if (converts_clocks_ && entry->clock_offset) {
            CaptureRange converted = entry->convert_range(range, description_.clock_offset);
            converted.end = std::min(converted.end, description_.session_time);
            add_range(converted, *entry);
          }
        }
      }
    }
  }
  return ranges;
}

bool Handovers::has_overlap(const Predecessor& predecessor, const CaptureRange& period) {
  const CaptureRange inner = predecessor.period.narrow(predecessor.max_lag);
  // `inner` is empty if the predecessor is short. Then `period` must extend beyond both its ends.
  return !period.is_empty() && period.begin < inner.end && period.end > inner.begin;
}

CaptureTime Handovers::get_search_begin(const Predecessor& predecessor) {
  // A second capture can have the last packets earlier.
  const CaptureTime min_lag = predecessor.is_second_capture ? kMaxPathDelay : 0;
  return predecessor.period.narrow(std::max(predecessor.max_lag, min_lag)).end;
}

bool Handovers::decide_keys(std::span<const RecordKey> keys, CaptureTime first_time,
                            bool is_final) {
  const CaptureTime time = keys.front().time;
  const auto predecessor = std::ranges::find_if(
      predecessors_, [&](const Predecessor& item) { return item.undecided_times.contains(time); });
  TRAFMAT_CHECK(predecessor != predecessors_.end());
  first_time = std::min(first_time, time);
  const bool is_decided = time < get_search_begin(*predecessor)
                              ? decide_leading_keys(*predecessor, keys, first_time, is_final)
                              : decide_trailing_keys(*predecessor, keys, first_time, is_final);
  if (is_decided) {
    predecessor->scanned_count = 0;
    predecessor->search.reset();
  }
  return is_decided;
}

bool Handovers::decide_leading_keys(Predecessor& predecessor, std::span<const RecordKey> keys,
                                    CaptureTime first_time, bool is_final) {
  const auto overlaps = [&](const CaptureRange& period) {
    return has_overlap(predecessor, period);
  };
  const auto new_keys = keys.subspan(std::exchange(predecessor.scanned_count, keys.size()));
  bool is_second_capture =
      predecessor.is_second_capture || std::ranges::any_of(own_periods_, overlaps) ||
      std::ranges::any_of(new_keys,
                          [&](const RecordKey& key) { return overlaps({first_time, key.time}); });
  if (!is_second_capture && !is_final) {
    return false;
  }
  // The input ends or pauses before the predecessor, and can still have its first packet.
  const RecordKey& first_key = predecessor.entries.front()->first_key;
  const auto first_match = std::ranges::find(keys, first_key.hash, &RecordKey::hash);
  is_second_capture |= std::ranges::count(keys, first_key.hash, &RecordKey::hash) == 1 &&
                       first_match->time + kMaxTimestampSkew < first_key.time;
  const CaptureRange inner = predecessor.period.narrow(predecessor.max_lag);
  if (is_second_capture) {
    predecessor.is_second_capture = true;
    predecessor.leading_delay = predecessor.trailing_delay = kMaxPathDelay;
  }
  predecessor.undecided_times.begin =
      is_second_capture ? get_search_begin(predecessor) : std::min(inner.end, inner.begin + 1);
  return true;
}

bool Handovers::decide_trailing_keys(Predecessor& predecessor, std::span<const RecordKey> keys,
                                     CaptureTime first_time, bool is_final) {
  const CaptureTime time = keys.front().time;
  const CaptureTime end = predecessor.period.end;
  const CaptureTime margin_end = predecessor.period.widen(kMaxPathDelay).end;
  const bool is_concurrent = has_overlap(predecessor, {first_time, time}) ||
                             std::ranges::any_of(own_periods_, [&](const CaptureRange& period) {
                               return has_overlap(predecessor, period);
                             });
  predecessor.is_second_capture |= is_concurrent;
  // Without a handover, a longer delay cannot be told from traffic that recurs each second.
  const CaptureTime max_delay = predecessor.is_second_capture ? kMaxMeasuredDelay : kMaxPathDelay;
  std::vector<RecordKey> sample;
  if (!predecessor.search && (is_concurrent || time <= margin_end)) {
    sample = get_tail_sample(predecessor);
  }
  if (!sample.empty()) {
    predecessor.search.emplace(std::move(sample));
  }

  std::optional<CaptureTime> delay;
  CaptureTime& search_end = predecessor.search_end;
  search_end = std::max(search_end, CaptureRange{0, std::max(end, time)}.widen(kMaxPathDelay).end);
  std::size_t& count = predecessor.scanned_count;
  for (CaptureTime scanned_end = 0; predecessor.search && scanned_end < search_end;) {
    for (; count < keys.size() && keys[count].time <= search_end; ++count) {
      predecessor.search->add_key(keys[count]);
    }
    if (count == keys.size() && !is_final) {
      return false;
    }
    scanned_end = search_end;
    delay = predecessor.search->measure_delay(max_delay);
    // Periodic traffic has the same packets again after twice the delay.
    if (delay && !predecessor.is_second_capture) {
      search_end =
          std::max(search_end, predecessor.period.widen((2 * *delay) + kMaxDelayJitter).end);
    }
  }
  predecessor.undecided_times = {};
  predecessor.is_second_capture |= delay.has_value();
  if (!predecessor.is_second_capture) {
    return true;
  }
  const CaptureTime max_packet_delay = delay.value_or(0) + kMaxDelayJitter;
  predecessor.leading_delay = kMaxPathDelay;
  predecessor.trailing_delay = std::max(kMaxPathDelay, max_packet_delay);
  // The keys must reach beyond all repetitions.
  const CaptureTime repeated_time = predecessor.period.widen(max_packet_delay).end;
  if (delay && count > 0 &&
      (count < keys.size() ? search_end : keys.back().time) >= repeated_time) {
    if (const auto last_time =
            find_last_repetition(predecessor, keys.first(count), repeated_time)) {
      predecessor.trailing_delay =
          std::min(predecessor.trailing_delay, *last_time - std::min(*last_time, end));
    }
  }
  return true;
}

std::vector<RecordKey> Handovers::get_tail_sample(const Predecessor& predecessor) const {
  const CaptureTime begin =
      predecessor.period.end - std::min(predecessor.period.end, kMaxMeasuredDelay);
  const auto get_entry_sample = [&](const LedgerEntry& entry) {
    // Release 0.4.0 stored no sample.
    const auto boundary =
        entry.tail_sample.empty() ? ledger_.find_boundary_keys(entry.id) : nullptr;
    if (!boundary) {
      return entry.tail_sample;
    }
    TailSampler sampler;
    sampler.add_keys(boundary->keys);
    return sampler.get_sample();
  };
  std::vector<RecordKey> sample;
  for (const auto& entry : predecessor.entries) {
    if (entry.get() != predecessor.last_entry && entry->get_period().end >= begin) {
      // One key for each interval suffices, however short the files are.
      for (const RecordKey& key : get_entry_sample(*entry)) {
        if (key.time >= (sample.empty() ? begin : sample.back().time + kMaxDelayJitter)) {
          sample.push_back(key);
        }
      }
    }
  }
  std::ranges::copy(get_entry_sample(*predecessor.last_entry), std::back_inserter(sample));
  return sample;
}

std::optional<CaptureTime> Handovers::find_last_repetition(const Predecessor& predecessor,
                                                           std::span<const RecordKey> keys,
                                                           CaptureTime repeated_time) const {
  const CaptureRange last_times =
      CaptureRange{predecessor.period.end, predecessor.period.end}.widen(kMaxDelayJitter);
  std::vector<std::uint32_t> hashes;
  for (const auto& entry : predecessor.entries) {
    if (entry->get_period().intersects(last_times)) {
      const auto boundary = ledger_.find_boundary_keys(entry->id);
      if (!boundary) {
        return std::nullopt;
      }
      std::ranges::transform(boundary->keys, std::back_inserter(hashes), &RecordKey::hash);
    }
  }
  std::ranges::sort(hashes);
  CaptureTime last_time = 0;
  for (const RecordKey& key : keys) {
    const std::size_t count = std::ranges::equal_range(hashes, key.hash).size();
    if (count == 1 || (count > 1 && key.time <= repeated_time)) {
      last_time = std::max(last_time, key.time);
    }
  }
  return last_time != 0 ? std::optional(last_time) : std::nullopt;
}

const LedgerEntry* Handovers::add_headers(std::span<const PacketHeader> headers,
                                          const CaptureRange& period) {
  const LedgerEntry* covering_entry = nullptr;
  for (Predecessor& predecessor : predecessors_) {
    if (!predecessor.search && predecessor.trailing_delay <= kMaxPathDelay) {
      continue;
    }
    const LedgerEntry& entry = *predecessor.last_entry;
    const CaptureTime raw_end = predecessor.period.end;
    const CaptureTime end = entry.convert_range({raw_end, raw_end}, description_.clock_offset).end;
    const CaptureRange last_times{end, end};
    if (predecessor.search && period.begin > last_times.widen(kMaxPathDelay).end) {
      const auto delay = predecessor.search->measure_delay(kMaxMeasuredDelay);
      predecessor.trailing_delay =
          std::max(kMaxPathDelay, delay.value_or(0) + (2 * kMaxDelayJitter));
      predecessor.search.reset();
    }
    if (predecessor.search) {
      for (std::size_t index = 0; period.end >= end && index < headers.size(); ++index) {
        RecordKey key = make_link_key(headers, index, period);
        key.time += raw_end - end;
        predecessor.search->add_key(key);
      }
    } else if (predecessor.trailing_delay > kMaxPathDelay &&
               last_times.widen(predecessor.trailing_delay).intersects(period)) {
      covering_entry = &entry;
    } else {
      predecessor.trailing_delay = kMaxPathDelay;  // A backward step of the clock repeats nothing.
    }
  }
  return covering_entry;
}

}  // namespace trafmat
