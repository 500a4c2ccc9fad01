#pragma once

#include <cstddef>
#include <deque>
#include <memory>
#include <optional>
#include <set>
#include <string>

#include "capture/sampling/fragment_reassembler.h"
#include "capture/sampling/sample_decoder.h"

namespace trafmat {

// What a capture of sFlow or IPFIX has shown of its exporters so far.
struct SampleCaptureState {
  [[nodiscard]] SampleCaptureState clone() const {
    return {decoder->clone(), reassembler, initial_batch, first_time, last_time};
  }

  std::unique_ptr<SampleDecoder> decoder;
  FragmentReassembler reassembler;
  HeaderBatch
      initial_batch;  // What the previous capture left open, if this one does not follow it.
  // Of the packets of the current capture.
  CaptureTime first_time = 0;
  CaptureTime last_time = 0;
};

// Passes the exporters' templates, rates and sequence numbers from each capture to the next one of
// a rotation. A recent capture that is read again begins with the same state as before, so that it
// gives the same headers. Not thread-safe.
class SampleHistory {
 public:
  // Returns the state for the capture that begins with `first_packet`. That is `empty_state` if
  // the capture is older than the previous one.
  [[nodiscard]] SampleCaptureState begin_capture(const CapturedPacket& first_packet,
                                                 SampleCaptureState empty_state);

  // Records the state at the end of the capture with the key of get_capture_key().
  void finish_capture(const std::string& key, const SampleCaptureState& state);

  // Records the state at a read error. The next capture keeps its templates, rates and held
  // records, but not its sequence numbers.
  void abort_capture(const std::string& key, const SampleCaptureState& state);

  // Returns the loss that finish_input() would add.
  [[nodiscard]] PacketLoss compute_open_loss() const;

  // Closes the open gaps without a loss, if the newest capture began at `first_time`.
  void discard_open_gaps(CaptureTime first_time);

  // Identifies the captures whose backlog this history has continued. The caller maintains it.
  [[nodiscard]] std::set<std::uint64_t>& get_capture_digests() { return capture_digests_; }

  // Whether the command has another capture to read after the current one.
  void set_has_pending_capture(bool has_pending) { has_pending_capture_ = has_pending; }
  [[nodiscard]] bool has_pending_capture() const { return has_pending_capture_; }

  // Adds to `batch` what the newest capture left open. Call it if no capture follows.
  void finish_input(HeaderBatch& batch);

  // Those of the captures that are opened from now on, in ascending order.
  void set_resume_points(std::vector<SampleResumePoint> points) {
    resume_points_ = std::move(points);
  }
  [[nodiscard]] const std::vector<SampleResumePoint>& get_resume_points() const {
    return resume_points_;
  }

  // Applies to the captures that are opened from now on.
  void set_index(std::shared_ptr<const SampleIndex> index) { index_ = std::move(index); }
  [[nodiscard]] const std::shared_ptr<const SampleIndex>& get_index() const { return index_; }
  // Makes the capture that begins at `first_time` be decoded with `index`, which may be null.
  void set_decoder_index(CaptureTime first_time, std::shared_ptr<const SampleIndex> index) {
    decoder_index_time_ = first_time;
    decoder_index_ = std::move(index);
  }
  void ignore_stored_state(CaptureTime first_time) { set_decoder_index(first_time, nullptr); }
  void reset_decoder_index() { decoder_index_time_.reset(); }
  // Returns the index for the decoder of the capture that begins at `first_time`, or null.
  [[nodiscard]] std::shared_ptr<const SampleIndex> get_decoder_index(CaptureTime first_time) const {
    return decoder_index_time_ == first_time ? decoder_index_ : index_;
  }

  // Returns whether an input in the index has continued `state` before `next_time`.
  [[nodiscard]] SampleIndex::Continuation find_continuation(const SampleCaptureState& state,
                                                            CaptureTime next_time) const;

  [[nodiscard]] static std::string get_capture_key(const CapturedPacket& first_packet);

 private:
  struct Capture {
    std::string key;
    SampleCaptureState initial_state;
  };

  std::deque<Capture> captures_;    // The most recent ones, oldest first.
  SampleCaptureState final_state_;  // Of the newest one, or its initial state until it ends.
  bool has_newest_ended_ = false;
  CaptureTime max_time_ = 0;  // Of all captures.
  // Of the keys that were removed from captures_, oldest first.
  std::deque<std::size_t> evicted_key_hashes_;
  // Those captures are read again as a separate stream, which leaves final_state_ unchanged.
  std::unique_ptr<SampleHistory> reread_history_;
  std::vector<SampleResumePoint> resume_points_;
  std::shared_ptr<const SampleIndex> index_;  // May be null.
  // Of set_decoder_index().
  std::optional<CaptureTime> decoder_index_time_;
  std::shared_ptr<const SampleIndex> decoder_index_;
  std::set<std::uint64_t> capture_digests_;
  bool has_pending_capture_ = false;
};

}  // namespace trafmat
