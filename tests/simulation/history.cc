#include "simulation/history.h"

#include <numeric>

#include "ingest/feed_checkpoint.h"

namespace trafmat::simulation {

void History::add_appended_record(const LogRecord& record) {
  const Epoch epoch = Payload::parse(record).writer_epoch;
  const std::uint64_t sequence = record.metadata.sequences.begin;
  simulator_.check_condition(appended_.try_emplace({epoch, sequence}, record).second,
                             "safety: epoch={} has two records at sequence={}", epoch, sequence);
}

void History::add_committed_record(const LogRecord& record) {
  const RecordMetadata& metadata = record.metadata;
  const std::uint64_t sequence = metadata.sequences.begin;
  if (sequence != get_end()) {
    return check_committed(record);
  }
  const Payload payload = Payload::parse(record);
  simulator_.trace_event("commit [{}, {}) epoch={}", sequence, metadata.sequences.end,
                         payload.writer_epoch);
  simulator_.check_condition(
      payload.writer_epoch == writer_epoch_,
      "safety: epoch={} committed sequence={} after the takeover by epoch={}", payload.writer_epoch,
      sequence, writer_epoch_);
  simulator_.check_condition(
      metadata.valid.begin == last_record_.valid.end && metadata.time >= last_record_.time,
      "safety: the valid offset or time of sequence={} does not continue the log", sequence);
  const StatusCounts counts = parse_status_counts(metadata.checkpoint).value();
  simulator_.check_condition(
      counts[0] == metadata.valid.end &&
          std::reduce(counts.begin(), counts.end()) == metadata.sequences.end,
      "safety: sequence={} does not count each header once", sequence);
  if (payload.session_number != 0) {
    const std::pair session(payload.session_epoch, payload.session_number);
    simulator_.check_condition(session >= std::exchange(newest_session_, session),
                               "safety: a fenced session committed sequence={}", sequence);
  }
  committed_[metadata.sequences.end] = record;
  last_record_ = metadata;
  simulator_.count_situation("committed record");
}

void History::add_metadata_update(const LogHead& previous, const MetadataUpdate& update) {
  const LogHead& head = update.head;
  for (const StoredSegment& segment : update.closed_segments) {
    add_closed_segment(segment);
  }
  if (head.newest_segment.epoch != previous.newest_segment.epoch) {
    writer_epoch_ = head.newest_segment.epoch;
    simulator_.check_condition(
        head.last_closed_record == last_record_,
        "safety: the takeover by epoch={} lost committed records: sequence_end={} instead of {}",
        head.epoch, head.last_closed_record.sequences.end, get_end());
  }
  check_floor(previous, head);
}

void History::check_committed(const LogRecord& record) {
  const LogRecord* expected = find_record(record.metadata.sequences.begin);
  simulator_.check_condition(expected != nullptr && expected->metadata == record.metadata &&
                                 Payload::parse(*expected) == Payload::parse(record),
                             "safety: sequence={} of epoch={} is not the committed record",
                             record.metadata.sequences.begin, Payload::parse(record).writer_epoch);
}

const LogRecord* History::find_record(std::uint64_t sequence) const {
  const auto entry = committed_.upper_bound(sequence);
  return entry == committed_.end() ? nullptr : &entry->second;
}

void History::add_closed_segment(const StoredSegment& segment) {
  const SegmentExtent& stated = segment.extent;
  SegmentExtent actual;
  for (auto entry = appended_.lower_bound({segment.id.epoch, stated.sequences.begin});
       entry != appended_.end() && entry->first < std::pair(segment.id.epoch, stated.sequences.end);
       ++entry) {
    add_committed_record(entry->second);
    actual.add_record(entry->second);
  }
  simulator_.check_condition(
      !stated.empty() && stated.sequences == actual.sequences && stated.valid == actual.valid &&
          stated.first_time == actual.first_time && stated.last_time >= actual.last_time,
      "safety: the extent of segment {} does not describe its records",
      format_segment_id(segment.id));
}

void History::check_floor(const LogHead& previous, const LogHead& head) {
  if (head.valid_floor == previous.valid_floor && head.sequence_floor == previous.sequence_floor) {
    return;
  }
  simulator_.count_situation("retention floor advanced");
  const RetentionLimits limits = scenario_.config.feed_retention;
  const LogRecord* oldest = find_record(head.sequence_floor);
  const bool keeps_windows =
      oldest != nullptr &&
      (scenario_.log == kPublisherLog ||
       (head.valid_floor == align_to_window(head.valid_floor, kMaxLevel) &&
        head.valid_floor + get_window_size(kMaxLevel) <= last_record_.valid.end &&
        oldest->metadata.valid.begin < head.valid_floor));
  simulator_.check_condition(
      (limits.max_bytes != 0 || limits.max_age != 0s) && keeps_windows &&
          head.valid_floor >= previous.valid_floor &&
          head.sequence_floor >= previous.sequence_floor,
      "safety: valid_floor={} sequence_floor={} violates the retention rules", head.valid_floor,
      head.sequence_floor);
}

}  // namespace trafmat::simulation
