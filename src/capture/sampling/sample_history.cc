#include "capture/sampling/sample_history.h"

#include <fmt/format.h>

#include <algorithm>
#include <functional>

namespace trafmat {
namespace {

constexpr std::size_t kMaxCaptureCount = 8;
constexpr std::size_t kMaxEvictedKeyCount = std::size_t{1} << 18;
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
  if (std::ranges::find(evicted_key_hashes_, std::hash<std::string>{}(key)) !=
      evicted_key_hashes_.end()) {
    if (!reread_history_) {
      reread_history_ = std::make_unique<SampleHistory>();
    }
    SampleCaptureState state = reread_history_->begin_capture(first_packet, std::move(empty_state));
    state.initial_batch = {};  // The first read has reported it.
    return state;
  }
  const CaptureTime time_limit = first_packet.timestamp + kMaxReorderTime;
  SampleCaptureState state = std::move(empty_state);
  if (final_state_.decoder && final_state_.first_time <= time_limit) {
    state = std::move(final_state_);
    state.initial_batch = {};
    // An earlier capture may have the datagrams between the newest one and this one.
    const bool has_capture_between = state.last_time < max_time_ && max_time_ <= time_limit;
    if (const SampleIndex::Continuation continuation =
            find_continuation(state, first_packet.timestamp);
        continuation != SampleIndex::Continuation::kNone) {
      state.decoder->skip_input(continuation == SampleIndex::Continuation::kWithBacklog);
      state.reassembler = {};
    } else if (!has_newest_ended_ || state.last_time > time_limit || has_capture_between) {
      state.decoder->reset_sequences();
      state.reassembler = {};
    }
    state.decoder->reset_statistics();
  } else {
    finish_input(state.initial_batch);
  }
  state.first_time = state.last_time = first_packet.timestamp;
  if (captures_.size() == kMaxCaptureCount) {
    if (evicted_key_hashes_.size() == kMaxEvictedKeyCount) {
      evicted_key_hashes_.pop_front();
    }
    evicted_key_hashes_.push_back(std::hash<std::string>{}(captures_.front().key));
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
    // The last read of this capture reports them.
    final_state_.decoder->get_sequence_ranges().discard_new_ranges();
    has_newest_ended_ = true;
    max_time_ = std::max(max_time_, state.last_time);
  } else if (reread_history_) {
    reread_history_->finish_capture(key, state);
  }
}

void SampleHistory::abort_capture(const std::string& key, const SampleCaptureState& state) {
  if (!captures_.empty() && captures_.back().key == key) {
    finish_capture(key, state);
    has_newest_ended_ = false;
  }
}

PacketLoss SampleHistory::compute_open_loss() const {
  if (!final_state_.decoder) {
    return {};
  }
  const std::unique_ptr<SampleDecoder> decoder = final_state_.decoder->clone();
  HeaderBatch batch;
  decoder->finish_input(batch);
  batch.loss += decoder->take_loss();
  return batch.loss;
}

void SampleHistory::discard_open_gaps(CaptureTime first_time) {
  if (final_state_.decoder && final_state_.first_time == first_time) {
    final_state_.decoder->discard_gaps();
  }
}

void SampleHistory::finish_input(HeaderBatch& batch) {
  if (final_state_.decoder) {
    final_state_.decoder->finish_input(batch);
    batch.loss += final_state_.decoder->take_loss();
    batch.timestamps.resize(batch.headers.size(), final_state_.last_time);
  }
}

SampleIndex::Continuation SampleHistory::find_continuation(const SampleCaptureState& state,
                                                           CaptureTime next_time) const {
  return index_ ? index_->find_continuation(
                      state.decoder->get_sequence_ranges().list_exporter_ranges(), state.last_time,
                      next_time)
                : SampleIndex::Continuation::kNone;
}

std::string SampleHistory::get_capture_key(const CapturedPacket& first_packet) {
  return fmt::format("{} {}", first_packet.timestamp, as_string_view(first_packet.bytes));
}

}  // namespace trafmat
