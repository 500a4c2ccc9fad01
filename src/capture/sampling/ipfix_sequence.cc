#include "capture/sampling/ipfix_sequence.h"

#include <algorithm>
#include <utility>

namespace trafmat {
namespace {

constexpr std::uint64_t kMaxReorderDistance = 64;      // In messages.
constexpr std::uint32_t kMaxMessageRecordCount = 512;  // In a jumbo frame.
constexpr std::uint32_t kMaxLeadingRecordCount = 1 << 16;
// A step to the start of a sequence from further before its end is a restart.
constexpr std::uint32_t kMaxWrappingGap = 1 << 24;
// A message whose export time is earlier by more is of an exporter that has lost its clock.
constexpr std::uint32_t kMaxDelaySeconds = 3600;

}  // namespace

std::optional<std::uint32_t> IpfixSequence::count_skipped(std::uint32_t sequence) const {
  if (!next_sequence_) {
    return std::nullopt;
  }
  const std::uint32_t count = sequence - *next_sequence_;
  return count <= (sequence < *next_sequence_ ? kMaxWrappingGap : INT32_MAX) ? std::optional(count)
                                                                             : std::nullopt;
}

bool IpfixSequence::fills_open_gap(std::uint32_t sequence) const {
  return std::ranges::any_of(gaps_,
                             [&](const Gap& gap) { return gap.contains_sequence(sequence); });
}

bool IpfixSequence::is_restart(const Message& message, bool has_data_sets) const {
  const std::uint32_t sequence = message.sequence;
  // An exporter that numbers its messages wrongly stays behind next_sequence_, but never steps
  // back.
  if (last_sequence_ &&
      (sequence >= *last_sequence_ || (export_time_ - message.export_time <= kMaxDelaySeconds &&
                                       (message.export_time != export_time_ || !has_data_sets)))) {
    return false;
  }
  if (!next_sequence_) {
    return sequence < first_sequence_ / 2 ||
           (sequence < first_sequence_ && message.export_time > export_time_);
  }
  const bool precedes_first_message =
      message_count_ <= kMaxReorderDistance && message.export_time <= export_time_ &&
      sequence < first_sequence_ && first_sequence_ - sequence <= kMaxLeadingRecordCount;
  // A restarted sequence begins at 0. It can have come further during a pause.
  const bool follows_pause = message.export_time > std::uint64_t{export_time_} + 1 &&
                             std::uint64_t{sequence} + kMaxMessageRecordCount < *next_sequence_;
  return (sequence < *next_sequence_ / 2 || follows_pause) && !count_skipped(sequence) &&
         !precedes_first_message && !fills_open_gap(sequence) &&
         std::ranges::none_of(closed_gaps_,
                              [&](const Gap& gap) { return gap.contains_sequence(sequence); });
}

bool IpfixSequence::is_old_message(const Message& message) const {
  const auto has_message = [&](const Gap& gap) { return gap.contains_sequence(message.sequence); };
  const bool has_earlier_time =
      message.export_time < export_time_ && export_time_ - message.export_time <= kMaxDelaySeconds;
  // An exporter that numbers its messages wrongly stays within one message of next_sequence_.
  const bool has_earlier_number =
      next_sequence_ && message.export_time <= export_time_ &&
      *next_sequence_ - message.sequence > kMaxMessageRecordCount &&
      (!last_sequence_ || static_cast<std::int32_t>(message.sequence - *last_sequence_) < 0) &&
      !is_restart(message, true);
  return next_sequence_ && (has_earlier_time || has_earlier_number) &&
         message.sequence - first_sequence_ < *next_sequence_ - first_sequence_ &&
         std::ranges::none_of(gaps_, has_message) &&
         std::ranges::none_of(closed_gaps_, has_message);
}

void IpfixSequence::restart_numbers(std::uint32_t sequence) {
  // Otherwise the feed may have those records, and has stated an unknown loss.
  const bool was_measured = next_sequence_.has_value();
  // Some exporters count from 1.
  const std::uint32_t first_sequence = first_sequence_ == 1 && sequence != 0 ? 1 : 0;
  *this = {};
  first_sequence_ = first_sequence;
  next_sequence_ = was_measured ? std::optional(first_sequence) : std::nullopt;
}

bool IpfixSequence::is_continued_by(std::uint32_t sequence, const IpfixSequence& other) const {
  const std::uint32_t skipped_count = count_skipped(sequence).value_or(UINT32_MAX);
  return skipped_count <= kMaxMessageRecordCount &&
         skipped_count < other.count_skipped(sequence).value_or(UINT32_MAX);
}

void IpfixSequence::reset_numbers() {
  IpfixSequence reset;
  reset.first_sequence_ = next_sequence_.value_or(first_sequence_);
  reset.export_time_ = export_time_;
  reset.sample_weight_ = sample_weight_;
  *this = std::move(reset);
}

void IpfixSequence::track_message(const Message& message, CaptureTime time,
                                  SampleStatistics& statistics, PacketLoss& loss) {
  const std::uint32_t expected = next_sequence_.value_or(message.sequence);
  const std::uint32_t skipped_count = message.sequence - expected;
  if (skipped_count > INT32_MAX && track_late_message(message)) {
    ++statistics.late_datagram_count;
    return;
  }
  if (!count_skipped(message.sequence)) {
    close_gaps(UINT64_MAX, loss);
    closed_gaps_.clear();
    first_sequence_ = message.sequence;
    message_count_ = 0;
  } else if (skipped_count != 0) {
    ++statistics.sequence_gap_count;
    statistics.missing_count += skipped_count;
    gaps_.push_back({expected, skipped_count, skipped_count, message_count_, time});
  }
  while (!gaps_.empty() && message_count_ - gaps_.front().message_count > kMaxReorderDistance) {
    close_oldest_gap(loss);
  }
  ++message_count_;
  next_sequence_ = message.sequence + message.record_count;
  last_sequence_ = message.sequence;
  export_time_ = message.export_time;
  undecoded_time_ = message.has_undecoded_records ? std::optional(time) : std::nullopt;
}

bool IpfixSequence::track_late_message(const Message& message) {
  if (message.export_time > export_time_) {
    return false;
  }
  const auto has_message = [&](const Gap& gap) {
    return std::uint64_t{message.sequence - gap.first_sequence} + message.record_count <= gap.size;
  };
  if (const auto gap = std::ranges::find_if(gaps_, has_message); gap != gaps_.end()) {
    gap->missing_count -= std::min(gap->missing_count, message.record_count);
    if (gap->missing_count == 0) {
      gaps_.erase(gap);
    }
    return true;
  }
  const bool precedes_first_message =
      message_count_ <= kMaxReorderDistance &&
      first_sequence_ - (message.sequence + message.record_count) <= kMaxLeadingRecordCount;
  // If a message without records does follow a restart, the next one shows that.
  return (message.record_count == 0 && !message.has_undecoded_records) || precedes_first_message ||
         std::ranges::any_of(closed_gaps_, has_message);
}

void IpfixSequence::close_gaps(CaptureTime end_time, PacketLoss& loss) {
  // The records that are missing after a restart, and those that then lack a template, are one
  // loss.
  const bool extends_initial_gap =
      sample_weight_ == 0 && message_count_ == 1 && !gaps_.empty() && gaps_.front().time < end_time;
  while (!gaps_.empty() && gaps_.front().time < end_time) {
    close_oldest_gap(loss);
  }
  if (undecoded_time_ && *undecoded_time_ < end_time) {
    loss.unknown_loss_count += extends_initial_gap ? 0 : 1;
    undecoded_time_.reset();
    first_sequence_ = std::exchange(next_sequence_, std::nullopt).value_or(first_sequence_);
  }
}

void IpfixSequence::close_oldest_gap(PacketLoss& loss) {
  loss += sample_weight_ != 0
              ? PacketLoss{std::uint64_t{gaps_.front().missing_count} * sample_weight_}
              : PacketLoss{.unknown_loss_count = 1};
  if (closed_gaps_.size() == kMaxReorderDistance) {
    closed_gaps_.erase(closed_gaps_.begin());
  }
  closed_gaps_.push_back(gaps_.front());
  gaps_.erase(gaps_.begin());
}

}  // namespace trafmat
