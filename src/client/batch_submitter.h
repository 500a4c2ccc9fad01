#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <span>
#include <string>
#include <vector>

#include "capture/sampling/resampler.h"
#include "client/session_writer.h"
#include "common/runtime.h"

namespace trafmat {

// Turns the reads of one input into the annotated batches of a writer. Every call blocks while the
// writer's buffer is full, except that a live input is dropped, and counted as lost, while the
// cluster acknowledges nothing. Not thread-safe.
class BatchSubmitter {
 public:
  // Is given consecutive headers of the input, and returns the cursor after them.
  using CursorFunction = std::function<std::string(std::span<const PacketHeader>)>;

  struct Options {
    bool is_live = false;
    bool is_regular_file = false;   // Its reads do not wait, so a batch may wait for the next one.
    CursorFunction advance_cursor;  // Empty if the input cannot be resumed.
    // If it returns true at the end of the input, the cursor is recorded even without a header.
    std::function<bool()> is_cursor_outdated;
    // Whether the first samples wait for the session, which has the sampling rate of the feed.
    bool waits_for_session = true;
  };

  // The references must outlive this object.
  BatchSubmitter(Runtime& runtime, SessionWriter& writer, Resampler& resampler, Options options)
      : runtime_(runtime), writer_(writer), resampler_(resampler), options_(std::move(options)) {}

  // The arguments are the results of one read of a HeaderSource. `headers` may be empty.
  Status add_read(std::span<const PacketHeader> headers, std::span<const std::uint32_t> rates,
                  PacketLoss preceding_loss);

  // Submits the held batch and the loss that follows it.
  // `min_sampling_rate` is the input's, or 0 if it has none. It sets the unit of a loss that
  // precedes all headers.
  // `is_file_end` sets InputPosition::is_file_end in the cursor of a held batch.
  Status finish_input(std::uint32_t min_sampling_rate = 0, bool is_file_end = false);

  // Submits a loss that belongs to no input's headers, with `cursor` as its position.
  Status submit_loss(PacketLoss loss, std::string cursor);

  // Of the submitted headers.
  [[nodiscard]] const StatusCounts& get_status_counts() const { return status_counts_; }
  // The headers that the buffer had no room for.
  [[nodiscard]] std::uint64_t get_dropped_count() const { return dropped_count_; }

 private:
  Status choose_sampling_rate(std::span<const std::uint32_t> rates);
  // `cursor` follows the `headers`, which may be empty.
  Status add_headers(std::span<const PacketHeader> headers, std::string cursor);
  Status submit_held_batch();
  Status submit_batch(std::span<const PacketHeader> headers);

  Runtime& runtime_;
  SessionWriter& writer_;
  Resampler& resampler_;
  Options options_;

  std::vector<PacketHeader> held_headers_;
  // Of the next submitted batch.
  std::string cursor_;
  PacketLoss preceding_loss_;
  PacketLoss following_loss_;
  bool has_discarded_cursor_ = false;  // Whether the newest one followed only thinned headers.

  StatusCounts status_counts_{};
  std::uint64_t dropped_count_ = 0;
};

}  // namespace trafmat
