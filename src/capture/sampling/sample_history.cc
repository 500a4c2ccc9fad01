#include "capture/sampling/sample_history.h"

#include <fmt/format.h>

#include <algorithm>

namespace trafmat {
namespace {

constexpr std::size_t kMaxCaptureCount = 8;
// Consecutive files overlap slightly if their timestamps come from several queues.
constexpr CaptureTime kMaxReorderTime = kMicrosecondsPerSecond / 10;

}  // namespace

SampleCaptureState SampleHistory::begin_capture(const CapturedPacket& first_packet,
                                                SampleCaptureState empty_state) {
  std::string key = get_capture_key(first_packet);
  if (const auto known = std::ranges::find(captures_, key, &Capture::key);
      known != captures_.end()) {
    return known->initial_state.clone();
  }
  const CaptureTime time_limit = first_packet.timestamp + kMaxReorderTime;
  SampleCaptureState state = std::move(empty_state);
  if (final_state_.decoder && final_state_.first_time <= time_limit) {
    state = std::move(final_state_);
    state.initial_batch = {};
    // An earlier capture may have the datagrams between the newest one and this one.
    const bool has_capture_between = state.last_time < max_time_ && max_time_ <= time_limit;
    if (!has_newest_ended_ || state.last_time > time_limit || has_capture_between) {
      state.decoder->reset_sequences();
      state.reassembler = {};
    }
    state.decoder->reset_statistics();
  } else {
    finish_input(state.initial_batch);
  }
  state.first_time = state.last_time = first_packet.timestamp;
  if (captures_.size() == kMaxCaptureCount) {
    captures_.pop_front();
  }
  captures_.push_back({std::move(key), state.clone()});
  final_state_ = state.clone();
  std::ignore = final_state_.decoder->take_loss();  // The caller's copy states it.
  has_newest_ended_ = false;
  return state;
}

void SampleHistory::finish_capture(const std::string& key, const SampleCaptureState& state) {
  if (!captures_.empty() && captures_.back().key == key) {
    final_state_ = state.clone();
    has_newest_ended_ = true;
    max_time_ = std::max(max_time_, state.last_time);
  }
}

void SampleHistory::finish_input(HeaderBatch& batch) {
  if (final_state_.decoder) {
    final_state_.decoder->finish_input(batch);
    batch.loss += final_state_.decoder->take_loss();
    batch.timestamps.resize(batch.headers.size(), final_state_.last_time);
  }
}

std::string SampleHistory::get_capture_key(const CapturedPacket& first_packet) {
  return fmt::format("{} {}", first_packet.timestamp, as_string_view(first_packet.bytes));
}

}  // namespace trafmat
