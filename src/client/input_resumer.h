#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "capture/header_batch.h"
#include "capture/input.h"
#include "client/feed_writer.h"
#include "client/input_matcher.h"

namespace trafmat {

// Reads a file or a pipe, and leaves out the packets that a feed already has, with their losses.
// Where it cannot tell, a read fails with kConflict. Use it in this order: set_aliases(), open a
// writer with them, start_resuming(), and then read.
class InputResumer final : public HeaderSource {
 public:
  // Opens the input at its start: once for a stream, and again for a file whose packets turn out to
  // be new after more than `max_held_header_count` of them were compared.
  using SourceOpener = std::function<Result<std::unique_ptr<HeaderSource>>()>;

  InputResumer(Input input, SourceOpener open_source, const StopFlag& stop,
               std::size_t max_held_header_count = std::size_t{1} << 22);

  // Blocks until the first packet arrives, which identifies the input.
  Status set_aliases(FeedWriterConfig& config);

  // Without `session.input_cursors`, every packet is new.
  void start_resuming(const FeedWriterStatus& session);

  Result<std::span<const PacketHeader>> read_headers() override;
  PacketLoss take_loss() override { return std::exchange(loss_, {}); }
  [[nodiscard]] std::span<const std::uint32_t> get_sampling_rates() const override {
    return output_.sampling_rates;
  }
  InputStatistics get_statistics() override;

  // Returns the input cursor after the next `header_count` headers of the last read.
  std::string advance_cursor(std::size_t header_count);

  // 0 if the input has no timestamps.
  [[nodiscard]] CaptureTime get_first_timestamp() const { return first_timestamp_; }
  // The number of packets that were left out so far.
  [[nodiscard]] std::uint64_t get_resumed_count() const { return resumed_count_; }

 private:
  // Consecutive headers of one read.
  struct BatchView {
    // Removes and returns up to `count` headers.
    BatchView take_prefix(std::uint64_t count);

    std::span<const PacketHeader> headers;
    std::span<const std::uint32_t> sampling_rates;
    std::span<const CaptureTime> timestamps;
    PacketLoss loss;                           // Precedes the headers.
    std::shared_ptr<const HeaderBatch> owner;  // If null, the source owns the memory.
  };

  // Appends one read to pending_, which has no headers at the end of the input.
  Status fetch_batch();
  // Returns the index in `batch` of the next packet at which an earlier input may be found.
  [[nodiscard]] std::size_t find_match_start(const BatchView& batch) const;
  // Skips the next packets that the feed has, and returns whether there were any.
  Result<bool> skip_committed_packets();
  [[nodiscard]] InputMatcher make_matcher(CaptureTime time) const;
  Result<InputMatcher::Outcome> run_matcher(InputMatcher matcher);
  Status check_outcome(const InputMatcher::Outcome& outcome, std::uint64_t start) const;
  // Discards headers until cursor_ is at `header_count`, from the start if it is past that.
  Status seek_to(std::uint64_t header_count);

  Input input_;
  SourceOpener open_source_;
  const StopFlag& stop_;
  std::size_t max_held_header_count_;
  std::unique_ptr<HeaderSource> source_;
  CaptureTime first_timestamp_ = 0;

  AnonymizationKey key_;
  std::multimap<CaptureTime, InputPosition> earlier_inputs_;  // By first timestamp.
  std::optional<InputCursor> cursor_;  // Before output_, which precedes pending_.
  BatchView output_;
  std::deque<BatchView> pending_;
  PacketLoss loss_;
  std::uint64_t resumed_count_ = 0;
  bool follows_new_packet_ = false;
  bool is_resumed_by_count_ = false;
};

}  // namespace trafmat
