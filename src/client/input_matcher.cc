#include "client/input_matcher.h"

#include <algorithm>

namespace trafmat {
namespace {

constexpr std::size_t kLongTailCount = kTailPacketCounts.back();
// A cursor of version 2 has no greatest timestamp, which can exceed its last one by this much.
constexpr CaptureTime kMaxReorderTime = kMicrosecondsPerSecond;

// A time range of version 2 with less than a packet per minute spans separate captures or a step
// of the clock, and says nothing about the time between.
bool has_continuous_range(const InputPosition& end) {
  return end.version > 2 ||
         (end.profile->last_timestamp - end.profile->first_timestamp) / end.header_count <
             60 * kMicrosecondsPerSecond;
}

}  // namespace

InputMatcher::InputMatcher(const AnonymizationKey& key, const Positions& starting,
                           const Positions& enclosing, const InputCursor& start, CaptureTime time,
                           bool has_one_header_per_record)
    : key_(key),
      cursor_(key),
      is_at_input_start_(start.get_header_count() == 0),
      has_one_header_per_record_(has_one_header_per_record),
      tail_(start.get_tail()),
      profile_(start.get_profile().value_or(CaptureProfile{})) {
  for (const InputPosition* end : starting) {
    // Unrelated captures that begin at time 0 often have the same first packet.
    starting_.push_back(
        {.end = end,
         .has_anchor = is_at_input_start_ && time != 0,
         .may_be_predecessor = end->profile && may_be_lagging_interface(*end->profile)});
  }
  for (const InputPosition* end : enclosing) {
    const CaptureProfile::TimeRange range = *end->profile->find_range(time);
    enclosing_.push_back({.end = end, .range = range, .first_range_end = range.end});
  }
}

void InputMatcher::remove_enclosing_inputs(
    const std::function<bool(const InputPosition&)>& is_unrelated) {
  std::erase_if(enclosing_, [&](const EnclosingInput& input) {
    return input.match_count == 0 && !input.has_anchors[0] && !input.has_anchors[1] &&
           is_unrelated(*input.end);
  });
}

void InputMatcher::advance_past(std::span<const PacketHeader> headers,
                                std::span<const CaptureTime> timestamps) {
  while (!headers.empty() && is_searching()) {
    const std::size_t count = find_step_size(headers.size(), timestamps);
    const auto step_timestamps = timestamps.first(std::min(count, timestamps.size()));
    add_packets(headers.first(count), step_timestamps);
    headers = headers.subspan(count);
    timestamps = timestamps.subspan(step_timestamps.size());
    if (!starting_.empty()) {
      const InputPosition position = cursor_.compute_position();
      std::erase_if(starting_,
                    [&](StartingInput& input) { return compare_starting_input(input, position); });
    }
    std::erase_if(enclosing_,
                  [&](EnclosingInput& input) { return compare_enclosing_input(input); });
  }
}

InputMatcher::Outcome InputMatcher::finish_search() {
  outcome_.compared_count = cursor_.get_header_count();
  for (const StartingInput& input : starting_) {
    const InputPosition* end = input.end;
    if (!input.has_differed && !may_match_by_chance(input) &&
        (!end->profile || !cursor_.get_profile() || has_passed_start(*end->profile) ||
         (outcome_.compared_count >= kLongTailCount &&
          cursor_.compute_position().has_diverse_tail()))) {
      outcome_.longer_input = end;
    }
  }
  for (const EnclosingInput& input : enclosing_) {
    decide_enclosing_input(input);
    const InputPosition& end = *input.end;
    if (input.match_count == 0 && !may_be_successor(input) && has_passed_start(*end.profile) &&
        has_continuous_range(end) && profile_.last_timestamp <= end.profile->get_max_time() &&
        outcome_.compared_count - outcome_.committed_count < end.header_count) {
      outcome_.containing_inputs.push_back(&end);
    }
  }
  return std::move(outcome_);
}

std::size_t InputMatcher::find_step_size(std::size_t max_count,
                                         std::span<const CaptureTime> timestamps) const {
  const auto end_step_at = [&](const auto& is_decisive) {
    const auto step = timestamps.first(std::min(max_count, timestamps.size()));
    if (const auto found = std::ranges::find_if(step, is_decisive); found != step.end()) {
      max_count = static_cast<std::size_t>(found - step.begin()) + 1;
    }
  };
  for (const StartingInput& input : starting_) {
    const PacketAnchor& anchor = input.end->head_anchor;
    if (!input.has_differed) {
      max_count = std::min(max_count, input.end->header_count - cursor_.get_header_count());
    }
    if (!input.has_anchor && anchor.is_set != 0) {
      end_step_at([&](CaptureTime time) { return time == anchor.timestamp; });
    }
  }
  for (const EnclosingInput& input : enclosing_) {
    const InputPosition& end = *input.end;
    // No tail of a burst proves an overlap within one timestamp.
    const bool may_match =
        end.has_diverse_tail() || !may_be_successor(input) || next_start_ != UINT64_MAX;
    end_step_at([&](CaptureTime time) {
      return !input.range.contains(time) || time == end.tail_anchors.back().timestamp ||
             (time == end.profile->last_timestamp &&
              (may_match || time != profile_.last_timestamp ||
               end.profile->max_backward_step != 0));
    });
  }
  return max_count;
}

void InputMatcher::add_packets(std::span<const PacketHeader> headers,
                               std::span<const CaptureTime> timestamps) {
  if (leading_headers_.size() == cursor_.get_header_count() &&
      std::ranges::any_of(enclosing_, [&](const EnclosingInput& input) {
        return leading_headers_.empty() || may_be_successor(input);
      })) {
    leading_headers_.insert(leading_headers_.end(), headers.begin(), headers.end());
  }
  if (!timestamps.empty()) {
    profile_.add_timestamps(timestamps, tail_.get_packet_count());
  }
  cursor_.advance_past(headers, timestamps);
  tail_.advance_past(headers, timestamps);
  last_header_ = headers.back();
}

bool InputMatcher::compare_starting_input(StartingInput& input, const InputPosition& position) {
  const InputPosition& end = *input.end;
  const bool is_timed = position.profile && end.profile;
  const bool is_timed_version_1 =
      position.profile && end.version == 1 && input.has_anchor &&
      position.get_first_header_digest() == end.get_first_header_digest();
  // Release 0.1.0 recorded no timestamps, and decoded some packets differently, so the packets of
  // such a capture are only counted.
  const bool is_counted = is_timed_version_1 && has_one_header_per_record_;
  if (!input.has_differed && position.header_count == end.header_count) {
    // A converted copy can round its timestamps differently.
    const bool needs_timestamps =
        is_timed && !(is_at_input_start_ && end.profile->first_timestamp != 0 &&
                      (end.has_diverse_tail() || end.version == 2));
    const bool is_same = position.has_same_headers(end) &&
                         (!needs_timestamps || position.tail_digests == end.tail_digests);
    if (is_same || is_counted) {
      outcome_.is_confirmed =
          is_same || (outcome_.is_confirmed && outcome_.committed_count == position.header_count);
      add_match({&end, position.header_count, true});
      std::erase_if(enclosing_, [&](const EnclosingInput& other) { return other.end == &end; });
      return true;
    }
  }
  input.has_differed |= !is_counted && !position.may_precede(end);
  if (!is_timed) {
    outcome_.has_diverged |= input.has_differed && is_timed_version_1;
    return input.has_differed;
  }
  const CaptureProfile& profile = *end.profile;
  input.has_anchor |= is_at_anchor(end.head_anchor);
  const std::uint64_t run_size = position.profile->first_run_size;
  input.has_differed |= profile.first_run_size != 0 && run_size < position.header_count &&
                        run_size != profile.first_run_size;
  if (!input.has_differed || profile.is_instantaneous()) {
    return input.has_differed;
  }
  if (!input.has_anchor) {
    return end.head_anchor.is_set == 0 || profile.find_range(profile_.last_timestamp) == nullptr ||
           profile_.last_timestamp > end.head_anchor.timestamp + profile.get_reorder_margin();
  }
  if (!has_passed_start(profile)) {
    return false;
  }
  (is_at_input_start_ ? outcome_.has_diverged : outcome_.is_interleaved) |=
      !may_match_by_chance(input);
  return true;
}

bool InputMatcher::compare_enclosing_input(EnclosingInput& input) {
  const InputPosition& end = *input.end;
  const CaptureTime time = profile_.last_timestamp;
  if (const CaptureProfile::TimeRange* range = end.profile->find_range(time)) {
    input.range = *range;
  } else if (end.version > 2 || profile_.get_min_time() >= input.range.end ||
             time > input.range.end + kMaxReorderTime) {
    decide_enclosing_input(input);
    return true;
  }
  for (std::size_t index = 0; index < input.has_anchors.size(); ++index) {
    input.has_anchors[index] = input.has_anchors[index] || is_at_anchor(end.tail_anchors[index]);
    const PacketAnchor& anchor = end.tail_anchors[index];
    input.has_anchor_times[index] |= anchor.is_set == 0 || anchor.timestamp == time;
  }
  if (!is_at_tail(end)) {
    return false;
  }
  ++input.match_count;
  input.matched_packet_count = cursor_.get_header_count();
  const CaptureTime margin = end.profile->get_reorder_margin();
  input.is_match_instantaneous =
      profile_.get_min_time() + margin >= time && profile_.get_max_time() <= time + margin;
  if (may_be_successor(input) || input.is_match_instantaneous
          ? input.matched_packet_count >= next_start_
          : end.version > 2 && tail_.get_packet_count() >= kLongTailCount) {
    add_match({&end, input.matched_packet_count});
    return true;
  }
  return false;
}

void InputMatcher::decide_enclosing_input(const EnclosingInput& input) {
  const InputPosition& end = *input.end;
  const CaptureTime earliest_time = profile_.get_min_time() + end.profile->get_reorder_margin();
  const std::uint64_t count = input.matched_packet_count;
  if (input.match_count == 0) {
    outcome_.is_interleaved |=
        input.has_anchors[0] && input.has_anchors[1] && earliest_time < input.first_range_end;
    if (earliest_time < input.first_range_end) {
      outcome_.overlapping_inputs.push_back(&end);
      if (input.has_anchor_times[0] && input.has_anchor_times[1]) {
        outcome_.simultaneous_inputs.push_back(&end);
      }
    }
  } else if (!input.is_match_instantaneous && (earliest_time < input.first_range_end ||
                                               !end.profile->find_range(end.profile->last_timestamp)
                                                    ->contains(input.first_range_end))) {
    if (input.match_count == 1) {
      add_match({&end, count});
    } else {
      outcome_.is_interleaved = true;
    }
  } else if (input.match_count == 1 && end.has_diverse_tail() && count >= kLongTailCount &&
             !has_period(count)) {
    add_match({&end, count});
  }
}

void InputMatcher::add_match(const Match& match) {
  outcome_.matches.push_back(match);
  outcome_.committed_count = std::max(outcome_.committed_count, match.packet_count);
}

bool InputMatcher::is_at_anchor(const PacketAnchor& anchor) const {
  return anchor.is_set != 0 && profile_.last_timestamp == anchor.timestamp &&
         compute_header_digest(key_, last_header_) == anchor.header_digest;
}

bool InputMatcher::is_at_tail(const InputPosition& end) const {
  const std::uint64_t run_size = end.profile->last_run_size;
  const bool has_whole_run = profile_.last_run_size < tail_.get_packet_count();
  const std::size_t index =
      std::min(tail_.get_packet_count(), end.header_count) >= kLongTailCount ? 1 : 0;
  return profile_.last_timestamp == end.profile->last_timestamp &&
         cursor_.get_header_count() < end.header_count &&
         (run_size == 0 || profile_.last_run_size == run_size ||
          (!has_whole_run && profile_.last_run_size < run_size)) &&
         (tail_.get_packet_count() == 1
              ? is_at_anchor(end.tail_anchors.front())
              : tail_.compute_digest(key_, kTailPacketCounts[index]) == end.tail_digests[index]);
}

bool InputMatcher::has_passed_start(const CaptureProfile& profile) const {
  return profile_.get_max_time() > profile.get_min_time() + profile.get_reorder_margin();
}

bool InputMatcher::may_be_successor(const EnclosingInput& input) const {
  return profile_.get_min_time() >=
             input.first_range_end -
                 std::min(input.first_range_end, input.end->profile->get_reorder_margin()) &&
         input.range.end == input.first_range_end;
}

bool InputMatcher::may_be_lagging_interface(const CaptureProfile& profile) const {
  const CaptureTime time = profile.first_timestamp;
  const bool is_continuous = profile_.last_timestamp <= time &&
                             time - profile_.last_timestamp <= CaptureProfile::kMaxContinuousStep;
  return !is_at_input_start_ && profile_.get_max_time() >= profile.get_max_time() &&
         profile_.get_max_time() > time && (is_continuous || profile.has_large_reordering());
}

bool InputMatcher::may_match_by_chance(const StartingInput& input) const {
  if (input.has_anchor) {
    return input.may_be_predecessor && tail_.count_distinct_headers() < kMinDiverseHeaderCount;
  }
  return input.may_be_predecessor ||
         (!is_at_input_start_ && input.end->profile && input.end->profile->has_large_reordering() &&
          profile_.get_max_time() > input.end->profile->get_max_time());
}

bool InputMatcher::has_period(std::uint64_t period) const {
  const auto later = std::span(leading_headers_).subspan(std::min(period, leading_headers_.size()));
  return !later.empty() &&
         std::ranges::equal(later, std::span(leading_headers_).first(later.size()));
}

}  // namespace trafmat
