#include "client/input_matcher.h"

#include <algorithm>

namespace trafmat {
namespace {

// Timestamps of several queues or interfaces interleave, so an input's last packet can follow
// newer ones, within these limits.
constexpr std::uint64_t kMaxReorderedPacketCount = std::uint64_t{1} << 16;
constexpr CaptureTime kMaxReorderTime = kMicrosecondsPerSecond;

}  // namespace

InputMatcher::InputMatcher(const AnonymizationKey& key, std::vector<InputPosition> starting,
                           const std::vector<InputPosition>& enclosing, const PacketTail& tail,
                           bool has_one_header_per_record)
    : key_(key),
      starting_(std::move(starting)),
      cursor_(key),
      tail_(tail),
      has_one_header_per_record_(has_one_header_per_record) {
  std::ranges::sort(starting_, {}, &InputPosition::header_count);
  for (const InputPosition& end : enclosing) {
    enclosing_.push_back({end});
  }
}

void InputMatcher::advance_past(std::span<const PacketHeader> headers,
                                std::span<const CaptureTime> timestamps) {
  while (!headers.empty() && is_searching()) {
    const std::size_t count = find_step_size(headers.size(), timestamps);
    const auto step_timestamps = timestamps.first(std::min(count, timestamps.size()));
    cursor_.advance_past(headers.first(count), step_timestamps);
    tail_.advance_past(headers.first(count), step_timestamps);
    headers = headers.subspan(count);
    timestamps = timestamps.subspan(step_timestamps.size());
    compare_starting_inputs();
    compare_enclosing_inputs();
  }
}

InputMatcher::Outcome InputMatcher::get_outcome() const {
  Outcome outcome{committed_count_, cursor_.get_header_count(), 0,
                  has_diverged_ && committed_count_ == 0};
  outcome.is_confirmed = is_confirmed_;
  if (cursor_.get_header_count() > committed_count_) {
    outcome.longer_input_count = starting_.empty() ? 0 : starting_.front().header_count;
    // An input that the feed has a part of was accepted beside those that enclose it.
    outcome.ends_within_range =
        !has_starting_match_ && std::ranges::any_of(enclosing_, [&](const EnclosingInput& input) {
          return input.later_packet_count == 0 && input.end.has_continuous_range() &&
                 outcome.compared_count - committed_count_ < input.end.header_count;
        });
  }
  return outcome;
}

std::size_t InputMatcher::find_step_size(std::size_t max_count,
                                         std::span<const CaptureTime> timestamps) {
  if (!starting_.empty()) {
    max_count = std::min(max_count, starting_.front().header_count - cursor_.get_header_count());
  }
  for (const EnclosingInput& input : enclosing_) {
    const auto step = timestamps.first(max_count);
    const auto later = std::ranges::find_if(
        step, [&](CaptureTime time) { return time >= input.end.last_timestamp; });
    max_count = std::min<std::size_t>(max_count, later - step.begin() + 1);
  }
  return max_count;
}

void InputMatcher::compare_starting_inputs() {
  if (starting_.empty()) {
    return;
  }
  const InputPosition position = cursor_.compute_position();
  std::erase_if(starting_, [&](const InputPosition& end) {
    const bool is_same_capture = position.has_timestamps() && position.has_same_first_header(end);
    // Release 0.1.0 recorded no timestamps, and decoded some packets differently, so the packets of
    // such a capture are only counted.
    const bool is_counted = is_same_capture && !end.has_timestamps() && has_one_header_per_record_;
    if (position.has_same_headers(end) ||
        (is_counted && position.header_count == end.header_count)) {
      committed_count_ = position.header_count;
      has_starting_match_ = true;
      is_confirmed_ = position.has_same_headers(end);
      return true;
    }
    if (is_counted || position.may_precede(end)) {
      return false;
    }
    has_diverged_ |= is_same_capture;
    return true;
  });
}

void InputMatcher::compare_enclosing_inputs() {
  const CaptureTime time = tail_.get_last_timestamp();
  for (EnclosingInput& input : enclosing_) {
    input.later_packet_count += time >= input.end.last_timestamp ? 1 : 0;
  }
  std::erase_if(enclosing_, [&](const EnclosingInput& input) {
    if (tail_.is_tail_of(key_, input.end)) {
      committed_count_ = cursor_.get_header_count();
      return true;
    }
    // A rotated file often begins with its predecessor's last timestamp, and must not wait.
    const bool has_overlap = input.later_packet_count < cursor_.get_header_count();
    return time > input.end.last_timestamp + (has_overlap ? kMaxReorderTime : 0) ||
           input.later_packet_count > kMaxReorderedPacketCount;
  });
}

}  // namespace trafmat
