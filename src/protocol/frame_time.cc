#include "protocol/frame_time.h"

#include <algorithm>

namespace trafmat {
namespace {

// The records of other logs have no frame times.
wire::FeedCheckpoint parse_checkpoint(const RecordMetadata& record) {
  wire::FeedCheckpoint checkpoint;
  return checkpoint.ParseFromString(record.checkpoint) ? checkpoint : wire::FeedCheckpoint();
}

UnixMicros select_frame_time(const wire::FeedCheckpoint& checkpoint, UnixMicros record_time) {
  return checkpoint.has_frame_time() ? checkpoint.frame_time() : record_time;
}

// Joins the runs that follow the two oldest steps.
void join_oldest_runs(google::protobuf::RepeatedPtrField<wire::ClockStep>& steps) {
  steps[0].set_min_time(std::min(steps[0].min_time(), steps[1].min_time()));
  steps[0].set_is_joined(true);
  steps[0].clear_return_time();
  steps[2].set_previous_max_time(
      std::max(steps[1].previous_max_time(), steps[2].previous_max_time()));
  steps.DeleteSubrange(1, 1);
}

}  // namespace

UnixMicros get_frame_time(const RecordMetadata& record) {
  return select_frame_time(parse_checkpoint(record), record.time);
}

std::vector<ClockRun> list_clock_runs(const RecordMetadata& last) {
  const wire::FeedCheckpoint checkpoint = parse_checkpoint(last);
  std::vector<ClockRun> runs(1);
  for (const wire::ClockStep& step : checkpoint.clock_steps()) {
    runs.back().sequences.end = step.sequence();
    runs.back().valid.end = step.valid_offset();
    runs.back().max_time = step.previous_max_time();
    if (runs.back().sequences.empty()) {
      runs.pop_back();
    }
    runs.push_back(
        {.sequences = {.begin = step.sequence()},
         .valid = {.begin = step.valid_offset()},
         .min_time = step.min_time(),
         .min_record_time = step.record_time(),
         .return_time = step.has_return_time() ? std::optional(step.return_time()) : std::nullopt,
         .is_sorted = !step.is_joined()});
  }
  runs.back().sequences.end = last.sequences.end;
  runs.back().valid.end = last.valid.end;
  runs.back().max_time = select_frame_time(checkpoint, last.time);
  return runs;
}

void record_frame_time(const RecordMetadata& previous, UnixMicros now, bool has_stepped_forward,
                       wire::FeedCheckpoint& checkpoint) {
  const UnixMicros previous_time = select_frame_time(checkpoint, previous.time);
  auto& steps = *checkpoint.mutable_clock_steps();
  UnixMicros time = std::max(now, previous_time);
  if (now + kMaxIgnoredClockStep < previous_time) {
    time = now;
    wire::ClockStep& step = *steps.Add();
    step.set_sequence(previous.sequences.end);
    step.set_valid_offset(previous.valid.end);
    step.set_previous_max_time(previous_time);
    step.set_min_time(now);
    step.set_record_time(previous.time);
    if (steps.size() > kMaxClockStepCount) {
      join_oldest_runs(steps);
    }
  } else if (has_stepped_forward && !steps.empty()) {
    wire::ClockStep& step = *steps.rbegin();
    if (previous_time < step.previous_max_time() && step.previous_max_time() <= now) {
      step.set_return_time(now);
    }
  }
  if (time < previous.time) {
    checkpoint.set_frame_time(time);
  } else {
    checkpoint.clear_frame_time();
  }
}

std::vector<TimeRange> list_following_periods(const RecordMetadata& last, UnixMicros now,
                                              UnixMicros max_published_time) {
  // The publisher writes a record for each interval with packets.
  constexpr UnixMicros kMaxPublicationDelay = 10'000'000;
  const UnixMicros time = get_frame_time(last);
  const UnixMicros future_end = std::max(time, max_published_time) + kMaxPublicationDelay;
  if (now + kMaxIgnoredClockStep < time) {
    // The clock has stepped back since `last`, to a time that no kept record states.
    return {{0, now}, {time, future_end}};
  }
  std::vector<TimeRange> periods = {{time, std::max(now, time + 1)}};
  if (now + kMaxIgnoredClockStep < max_published_time) {
    // The clock was ahead for no longer than has passed since `last`.
    periods.push_back({max_published_time - std::max<UnixMicros>(now - time, 0), future_end});
  }
  return periods;
}

}  // namespace trafmat
