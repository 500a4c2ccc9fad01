#include "client/input_resumer.h"

#include <algorithm>

#include "client/input_aliases.h"

namespace trafmat {
namespace {

constexpr std::string_view kReplayAdvice = "if these are other packets, send them with --replay";
// Consecutive files overlap slightly if their timestamps come from several queues.
constexpr CaptureTime kMaxRotationOverlap = kMicrosecondsPerSecond / 10;

template <typename T>
std::span<const T> take_elements(std::span<const T>& elements, std::uint64_t max_count) {
  const auto prefix = elements.first(std::min<std::uint64_t>(elements.size(), max_count));
  elements = elements.subspan(prefix.size());
  return prefix;
}

}  // namespace

InputResumer::BatchView InputResumer::BatchView::take_prefix(std::uint64_t count) {
  return {take_elements(headers, count), take_elements(sampling_rates, count),
          take_elements(timestamps, count), std::exchange(loss, {}), owner};
}

InputResumer::InputResumer(Input input, SourceOpener open_source, const StopFlag& stop,
                           std::size_t max_held_header_count)
    : input_(std::move(input)),
      open_source_(std::move(open_source)),
      stop_(stop),
      max_held_header_count_(max_held_header_count) {}

Status InputResumer::set_aliases(FeedWriterConfig& config) {
  TRAFMAT_TRY(fetch_batch());
  const std::span<const CaptureTime> timestamps = pending_.front().timestamps;
  first_timestamp_ = timestamps.empty() ? 0 : timestamps.front();
  return set_input_aliases(input_, first_timestamp_, source_->get_statistics(), config);
}

void InputResumer::start_resuming(const FeedWriterStatus& session) {
  std::ranges::copy(as_byte_span(session.cursor_key)
                        .first(std::min(session.cursor_key.size(), key_.bytes.size())),
                    key_.bytes.begin());
  cursor_.emplace(key_);
  for (const std::string& serialized : session.input_cursors) {
    const std::optional<InputPosition> end = InputPosition::parse_bytes(serialized);
    // One without timestamps was found by an alias of this input's start.
    if (end && end->header_count != 0) {
      earlier_inputs_.emplace(end->has_timestamps() ? end->first_timestamp : first_timestamp_,
                              *end);
    }
  }
}

Result<std::span<const PacketHeader>> InputResumer::read_headers() {
  const BatchView rest = output_.take_prefix(UINT64_MAX);
  cursor_->advance_past(rest.headers, rest.timestamps);
  for (bool has_skipped = true; has_skipped;) {
    if (pending_.empty()) {
      TRAFMAT_TRY(fetch_batch());
    }
    if (pending_.front().headers.empty() ||
        (follows_new_packet_ && find_match_start(pending_.front()) != 0)) {
      break;
    }
    TRAFMAT_ASSIGN(has_skipped, skip_committed_packets());
    follows_new_packet_ = !has_skipped;
  }
  BatchView& batch = pending_.front();
  output_ = batch.take_prefix(std::max<std::size_t>(find_match_start(batch), 1));
  // A loss at the end was committed with the packet before it.
  if (follows_new_packet_ || cursor_->get_header_count() == 0) {
    loss_ += output_.loss;
  }
  if (batch.headers.empty() && !output_.headers.empty()) {
    pending_.pop_front();
  }
  return output_.headers;
}

InputStatistics InputResumer::get_statistics() {
  InputStatistics statistics = source_ ? source_->get_statistics() : InputStatistics{};
  statistics.is_resumed_by_count = is_resumed_by_count_;
  if (cursor_ && resumed_count_ == 0) {
    const CaptureTime last_timestamp = cursor_->get_tail().get_last_timestamp();
    statistics.shares_period = std::ranges::any_of(earlier_inputs_, [&](const auto& entry) {
      const InputPosition& end = entry.second;
      return end.has_continuous_range() &&
             std::max(first_timestamp_, end.first_timestamp) + kMaxRotationOverlap <
                 std::min(last_timestamp, end.last_timestamp);
    });
  }
  return statistics;
}

std::string InputResumer::advance_cursor(std::size_t header_count) {
  cursor_->advance_past(take_elements(output_.headers, header_count),
                        take_elements(output_.timestamps, header_count));
  return cursor_->compute_position().serialize();
}

Status InputResumer::fetch_batch() {
  if (!source_) {
    TRAFMAT_ASSIGN(source_, open_source_());
  }
  if (!pending_.empty() && !pending_.back().owner) {
    BatchView& view = pending_.back();
    const auto copy = std::make_shared<HeaderBatch>(
        HeaderBatch::copy_from(view.headers, view.sampling_rates, view.timestamps));
    view = {copy->headers, copy->sampling_rates, copy->timestamps, view.loss, copy};
  }
  const Result<std::span<const PacketHeader>> headers = source_->read_headers();
  if (!headers.ok()) {
    loss_ += follows_new_packet_ ? source_->take_loss() : PacketLoss{};
    return headers.error();
  }
  pending_.push_back(
      {*headers, source_->get_sampling_rates(), source_->get_timestamps(), source_->take_loss()});
  return {};
}

std::size_t InputResumer::find_match_start(const BatchView& batch) const {
  if (earlier_inputs_.empty() || first_timestamp_ == 0) {
    return batch.headers.size();
  }
  // Each timestamp is looked up only if it leaves the interval between two inputs' starts.
  CaptureTime free_begin = 0;
  CaptureTime free_end = 0;
  const auto is_start = [&](CaptureTime time) {
    if (time >= free_begin && time < free_end) [[likely]] {
      return false;
    }
    const auto next = earlier_inputs_.lower_bound(time);
    free_begin = next == earlier_inputs_.begin() ? 0 : std::prev(next)->first + 1;
    free_end = next == earlier_inputs_.end() ? UINT64_MAX : next->first;
    return free_end == time && time != first_timestamp_;
  };
  return static_cast<std::size_t>(std::ranges::find_if(batch.timestamps, is_start) -
                                  batch.timestamps.begin());
}

Result<bool> InputResumer::skip_committed_packets() {
  const std::uint64_t start = cursor_->get_header_count();
  if (first_timestamp_ == 0 && start != 0) {
    return false;
  }
  const CaptureTime time = first_timestamp_ == 0 ? 0 : pending_.front().timestamps.front();
  TRAFMAT_ASSIGN(const InputMatcher::Outcome outcome, run_matcher(make_matcher(time)));
  TRAFMAT_TRY(check_outcome(outcome, start));
  TRAFMAT_TRY(seek_to(start + outcome.committed_count));
  is_resumed_by_count_ |= !outcome.is_confirmed;
  resumed_count_ += outcome.committed_count;
  return outcome.committed_count != 0;
}

InputMatcher InputResumer::make_matcher(CaptureTime time) const {
  std::vector<InputPosition> starting;
  std::vector<InputPosition> enclosing;
  const bool is_at_start = cursor_->get_header_count() == 0;
  for (const auto& [first_time, end] : earlier_inputs_) {
    if (first_time == time && (is_at_start || time != first_timestamp_)) {
      starting.push_back(end);
    } else if (!follows_new_packet_ && first_time < time && time <= end.last_timestamp &&
               (is_at_start || first_time > first_timestamp_)) {
      enclosing.push_back(end);  // Later on, only an input that began among the skipped packets.
    }
  }
  return {key_, std::move(starting), enclosing, cursor_->get_tail(),
          input_.format == InputFormat::kPcap && input_.options.mtu == 0};
}

Result<InputMatcher::Outcome> InputResumer::run_matcher(InputMatcher matcher) {
  std::uint64_t held_count = 0;
  for (std::size_t index = 0; matcher.is_searching(); ++index) {
    // So many packets almost always turn out to be committed.
    for (; held_count > max_held_header_count_; --index, pending_.pop_front()) {
      cursor_->advance_past(pending_.front().headers, pending_.front().timestamps);
      held_count -= pending_.front().headers.size();
    }
    if (index == pending_.size()) {
      TRAFMAT_TRY(fetch_batch());
    }
    if (stop_) {
      return make_error(ErrorCode::kUnavailable,
                        "interrupted while checking the committed headers");
    }
    if (pending_[index].headers.empty()) {
      break;
    }
    matcher.advance_past(pending_[index].headers, pending_[index].timestamps);
    held_count += pending_[index].headers.size();
  }
  return matcher.get_outcome();
}

Status InputResumer::check_outcome(const InputMatcher::Outcome& outcome,
                                   std::uint64_t start) const {
  const std::string name = input_.get_display_name();
  if (outcome.longer_input_count != 0) {
    return make_error(ErrorCode::kConflict,
                      "{} has shrunk to {} of the {} packets that the feed has from it; {}", name,
                      outcome.compared_count, outcome.longer_input_count, kReplayAdvice);
  }
  if (outcome.has_diverged && start == 0) {
    return make_error(ErrorCode::kConflict,
                      "{} begins with the same packet and timestamp as an input that the feed has, "
                      "but continues differently, as a filtered or merged copy does; {}",
                      name, kReplayAdvice);
  }
  if (outcome.ends_within_range) {
    return make_error(ErrorCode::kConflict,
                      "{} ends within the time range of an input that the feed has, as an excerpt "
                      "of it does; {}",
                      name, kReplayAdvice);
  }
  return {};
}

Status InputResumer::seek_to(std::uint64_t header_count) {
  if (cursor_->get_header_count() > header_count) {
    if (input_.kind != InputKind::kFile) {
      return make_error(ErrorCode::kConflict,
                        "{} resembled an input that the feed has for over {} packets, and cannot "
                        "be read again; save it to a file, or {}",
                        input_.get_display_name(), max_held_header_count_, kReplayAdvice);
    }
    pending_.clear();
    source_.reset();
    cursor_.emplace(key_);
  }
  while (pending_.empty() || cursor_->get_header_count() < header_count) {
    if (pending_.empty()) {
      TRAFMAT_TRY(fetch_batch());
    } else if (pending_.front().headers.empty()) {
      return make_error(ErrorCode::kConflict, "{} shrank while it was read", input_.name);
    } else {
      const BatchView skipped =
          pending_.front().take_prefix(header_count - cursor_->get_header_count());
      cursor_->advance_past(skipped.headers, skipped.timestamps);
      if (pending_.front().headers.empty()) {
        pending_.pop_front();
      }
    }
  }
  return {};
}

}  // namespace trafmat
