#include "collector/admission/key_comparison.h"

#include <algorithm>

#include "collector/admission/admission.h"
#include "collector/admission/file_relations.h"
#include "collector/admission/input_summary.h"

namespace trafmat {
namespace {

using Cause = Ambiguity::Cause;

// The records of both sides within the period that they have in common. Each is ascending.
struct CommonPeriod {
  [[nodiscard]] CaptureRange get_times() const {
    CaptureRange times;
    for (const auto* keys : {&own_keys, &earlier_keys}) {
      if (!keys->empty()) {
        times.extend_to({keys->front().time, keys->back().time});
      }
    }
    return times;
  }

  // A copy can begin or end among the different records of one microsecond. A capture without
  // timestamps has the time 0 throughout.
  [[nodiscard]] bool has_equal_keys() const {
    std::vector<RecordKey> unshared_keys;
    std::ranges::set_symmetric_difference(own_keys, earlier_keys,
                                          std::back_inserter(unshared_keys));
    const CaptureRange times = get_times();
    return std::ranges::all_of(unshared_keys, [&](const RecordKey& key) {
      return key.time != 0 && (key.time == times.begin || key.time == times.end) &&
             !std::ranges::binary_search(shared_keys, key);
    });
  }

  std::vector<RecordKey> own_keys;
  std::vector<RecordKey> earlier_keys;
  std::vector<RecordKey> shared_keys;  // Each as often as both sides have it.
  bool ignores_interfaces = false;     // Because one side does not name them.
};

std::vector<RecordKey> select_keys(std::span<const RecordKey> keys, const InterfaceRanges& ranges) {
  std::vector<RecordKey> selected_keys;
  std::ranges::copy_if(keys, std::back_inserter(selected_keys),
                       [&](const RecordKey& key) { return covers_key(ranges, key); });
  return selected_keys;
}

CommonPeriod find_common_period(std::span<const RecordKey> keys, const InterfaceRanges& ranges,
                                const EarlierInput& input) {
  CommonPeriod period{select_keys(keys, input.entry->ranges),
                      select_keys(input.keys->keys, ranges)};
  const auto has_unnamed_key = [](const std::vector<RecordKey>& side) {
    return std::ranges::count(side, kUnnamedInterface, &RecordKey::interface) != 0;
  };
  period.ignores_interfaces =
      has_unnamed_key(period.own_keys) || has_unnamed_key(period.earlier_keys);
  for (auto* side : {&period.own_keys, &period.earlier_keys}) {
    for (RecordKey& key : *side) {
      key.interface = period.ignores_interfaces ? kUnnamedInterface : key.interface;
    }
    std::ranges::sort(*side);
  }
  std::ranges::set_intersection(period.own_keys, period.earlier_keys,
                                std::back_inserter(period.shared_keys));
  return period;
}

bool intersect_ranges(const InterfaceRanges& left, const InterfaceRanges& right) {
  for (const auto& [left_interface, left_ranges] : left) {
    for (const auto& [right_interface, right_ranges] : right) {
      if (may_be_same_interface(left_interface, right_interface) &&
          std::ranges::any_of(left_ranges.get_ranges(), [&](const CaptureRange& range) {
            return right_ranges.intersects(range);
          })) {
        return true;
      }
    }
  }
  return false;
}

// Returns the number of keys of the interface that has the most. A rotation cuts each interface.
std::uint64_t count_interface_keys(std::span<const RecordKey> keys) {
  std::map<InterfaceId, std::uint64_t> counts;
  std::uint64_t max_count = 0;
  for (const RecordKey& key : keys) {
    max_count = std::max(max_count, ++counts[key.interface]);
  }
  return max_count;
}

// Orders the verdicts of several inputs on one record.
int get_precedence(const Verdict& verdict) {
  if (!verdict.ambiguity) {
    return verdict.is_present ? 3 : 0;
  }
  return verdict.ambiguity->cause == Cause::kRotation ? 1 : 2;
}

}  // namespace

Verdict get_unmatched_verdict(const KeyLookup& lookup, const CaptureRange& times) {
  if (const LedgerEntry* entry = lookup.covering_entry) {
    const CaptureRange period{times.begin, std::max(times.begin, entry->get_period().end)};
    return {.ambiguity = Ambiguity{Cause::kHandover, entry, period}};
  }
  if (lookup.unknown_input != nullptr) {
    const LedgerEntry& entry = *lookup.unknown_input->entry;
    const CaptureRange period{times.begin, std::max(times.begin, entry.get_period().end)};
    return {.ambiguity = Ambiguity{Cause::kUnavailableKeys, &entry, period}};
  }
  if (lookup.similar_input != nullptr) {
    const LedgerEntry& entry = *lookup.similar_input->entry;
    const CaptureRange period{times.begin, std::max(times.begin, entry.get_period().end)};
    return {.ambiguity = Ambiguity{Cause::kSimilarKeys, &entry, period}};
  }
  if (!lookup.horizon_range.is_empty()) {
    return {.ambiguity =
                Ambiguity{Cause::kHorizon, nullptr, {times.begin, lookup.horizon_range.end}}};
  }
  return {};
}

EarlierInput* KeyComparison::add_key(const RecordKey& key, EarlierInputs& inputs, bool may_end) {
  const KeyLookup lookup = inputs.look_up_key(key);
  if (lookup.unread_input != nullptr) {
    return lookup.unread_input;
  }
  keys_.push_back(key);
  has_matching_key_.push_back(!lookup.matching_inputs.empty());
  for (EarlierInput* input : lookup.matching_inputs) {
    if (verdicts_.try_emplace(input).second) {
      period_.extend_to(input->entry->get_period());
    }
  }
  outside_count_ = period_.contains(key.time) ? 0 : outside_count_ + 1;
  const CaptureTime distance = key.time < period_.begin
                                   ? period_.begin - key.time
                                   : key.time - std::min(key.time, period_.end);
  has_ended_ =
      may_end && (outside_count_ >= kMaxReorderedRecordCount || distance > kMaxReorderedTime ||
                  keys_.size() >= Admission::kMaxComparedKeyCount);
  return nullptr;
}

EarlierInput* KeyComparison::evaluate_matches(const std::optional<FileIdentity>& file,
                                              std::uint64_t ledger_cut_width,
                                              const std::set<EntryId>& shorter_ids,
                                              bool has_lagging_records) {
  InputSummary summary(true);
  summary.add_keys(keys_);
  const InterfaceRanges ranges = summary.get_ranges();
  const std::uint64_t cut_width = std::max(ledger_cut_width, compute_cut_width(keys_));
  const std::uint64_t max_chance_count = get_max_chance_count(cut_width);

  std::map<EarlierInput*, CommonPeriod> periods;
  std::vector<RecordKey> all_shared_keys;
  bool has_few_matches = true;
  for (const auto& [input, verdict] : verdicts_) {
    const CommonPeriod& period = periods[input] = find_common_period(keys_, ranges, *input);
    if (has_few_matches) {
      std::vector<RecordKey> merged_keys;
      std::ranges::set_union(all_shared_keys, period.shared_keys, std::back_inserter(merged_keys));
      all_shared_keys = std::move(merged_keys);
      has_few_matches = count_interface_keys(all_shared_keys) <= max_chance_count;
    }
  }

  for (auto& [input, verdict] : verdicts_) {
    const CommonPeriod& period = periods[input];
    const LedgerEntry& entry = *input->entry;
    const bool is_shorter = shorter_ids.contains(entry.id);
    const bool may_be_chance =
        (has_few_matches ||
         (cut_width > 0 && count_interface_keys(period.shared_keys) <= max_chance_count)) &&
        !(is_shorter && is_same_file(file, entry));
    std::optional<Cause> cause;
    if (may_be_chance) {
      cause = has_few_matches && !is_shorter && is_in_same_directory(file, entry)
                  ? Cause::kRotation
                  : Cause::kFewEqualKeys;
    } else if (intersect_ranges(ranges, input->keys->interior_ranges)) {
      if (input->may_read_file) {
        return input;
      }
      cause = Cause::kUnavailableKeys;
    } else if (!period.has_equal_keys() || keys_.size() >= Admission::kMaxComparedKeyCount) {
      cause = Cause::kPartlyEqualKeys;
    } else if (period.ignores_interfaces && !is_shorter &&
               (has_lagging_records || entry.has_lagging_records || cut_width > 0)) {
      cause = Cause::kUnnamedInterfaces;
    }
    verdict = cause ? Verdict{.ambiguity = Ambiguity{*cause, &entry, period.get_times()}}
                    : Verdict{.is_present = true};
    std::vector<RecordKey>& unshared_keys = unshared_keys_[input] = {};
    // A filter, or the buffers of unnamed interfaces, explain unshared keys without any skew.
    if (cause && cause != Cause::kRotation && period.own_keys.size() > period.shared_keys.size() &&
        !(period.ignores_interfaces && (has_lagging_records || entry.has_lagging_records))) {
      std::ranges::set_difference(period.earlier_keys, period.shared_keys,
                                  std::back_inserter(unshared_keys));
    }
  }
  return nullptr;
}

Verdict KeyComparison::get_verdict(std::size_t index, EarlierInputs& inputs) const {
  const RecordKey& key = keys_[index];
  KeyLookup lookup = inputs.look_up_key(key);
  if (unshared_keys_.contains(lookup.similar_input) &&
      get_precedence(verdicts_.at(lookup.similar_input)) != 1) {
    lookup.similar_input = nullptr;
  }
  Verdict verdict = get_unmatched_verdict(lookup, {key.time, key.time});
  for (EarlierInput* input : lookup.matching_inputs) {
    verdict = std::ranges::max(verdict, verdicts_.at(input), {}, get_precedence);
  }
  // An input with some equal keys can be a second capture, whose other keys have other times.
  for (const auto& [input, keys] : unshared_keys_) {
    if (get_precedence(verdict) == 0 && has_similar_key(keys, key, kMaxTimestampSkew)) {
      verdict = verdicts_.at(input);
    }
  }
  return verdict;
}

}  // namespace trafmat
