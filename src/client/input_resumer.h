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
#include "client/input_excerpt.h"
#include "client/input_matcher.h"
#include "client/sample_resumer.h"

namespace trafmat {

// Reads a file or a pipe, and leaves out the packets that a feed already has, with their losses.
// Where it cannot tell, a read fails with kConflict. Use it in this order: set_aliases(), open a
// writer with them, start_resuming(), and then read.
class InputResumer final : public HeaderSource {
 public:
  // Opens the input at its start. It is called again for a stream with Input::rewinder, and for a
  // file whose packets turn out to be new after more than `max_held_header_count` were compared.
  using SourceOpener = std::function<Result<std::unique_ptr<HeaderSource>>(const Input&)>;

  InputResumer(Input input, SourceOpener open_source, const StopFlag& stop,
               std::size_t max_held_header_count = std::size_t{1} << 22);

  // Blocks until the first packet arrives, which identifies the input.
  Status set_aliases(FeedWriterConfig& config);

  // With `replays`, every packet is new.
  void start_resuming(const FeedWriterStatus& session, bool replays = false);
  // Replaces start_resuming() for a running capture that cannot wait for a session. Every packet is
  // new, and the cursors are those of serialize_deferred_cursor(). If `session` is open, a capture
  // of samples continues its input_cursors, and its own cursors have its sequence numbers.
  // Otherwise it is decoded with the result of `load_index`, unless it follows another capture.
  void start_buffering(const FeedWriterStatus& session, const SampleIndexLoader& load_index = {});
  // Returns whether `session` has a capture of samples with the same first record.
  [[nodiscard]] bool has_earlier_sample_read(const FeedWriterStatus& session) const;

  Result<std::span<const PacketHeader>> read_headers() override;
  PacketLoss take_loss() override { return std::exchange(loss_, {}); }
  [[nodiscard]] std::span<const std::uint32_t> get_sampling_rates() const override {
    return output_.sampling_rates;
  }
  [[nodiscard]] std::shared_ptr<const SamplePosition> get_sample_position() const override {
    return sample_position_;
  }
  InputStatistics get_statistics() override;

  // Returns the input cursor after the next `header_count` headers of the last read.
  std::string advance_cursor(std::size_t header_count);

  // As in SampleResumer, at the end of the input.
  [[nodiscard]] bool is_cursor_outdated() const {
    return sample_position_ && has_cursor_key_ && sample_resumer_->is_cursor_outdated();
  }

  // 0 if the input has no timestamps.
  [[nodiscard]] CaptureTime get_first_timestamp() const { return first_timestamp_.value_or(0); }
  // The headers that were read from the source but not returned yet.
  [[nodiscard]] std::uint64_t count_pending_headers() const;
  // The number of packets that were left out so far.
  [[nodiscard]] std::uint64_t get_resumed_count() const { return resumed_count_; }
  // Whether the input began with all packets of an earlier one.
  [[nodiscard]] bool has_resumed_own_input() const { return own_end_ != nullptr; }
  // After a read without headers: whether that was the end of the input, and not only a stop. A
  // followed file ends at its current size.
  [[nodiscard]] bool has_read_all_packets() const;
  // Whether it begins like an earlier pipe.
  [[nodiscard]] bool has_earlier_stream() const;
  // Returns the loss that the feed has from the end of this capture of samples, but that was left
  // open this time. The next capture reports it, so pass it to that one's add_stated_loss().
  [[nodiscard]] PacketLoss get_open_loss() const { return open_loss_; }
  void add_stated_loss(PacketLoss loss) { trailing_loss_ += loss; }
  // Whether the first read will state a loss for files that were deleted before this run.
  [[nodiscard]] bool follows_missing_files() const { return follows_missing_files_; }
  // Call it before the first read if the feed already has that loss.
  void ignore_missing_files() { follows_missing_files_ = false; }

 private:
  // Consecutive headers of one read.
  struct BatchView {
    // Removes and returns up to `count` headers.
    BatchView take_prefix(std::uint64_t count);

    std::span<const PacketHeader> headers;
    std::span<const std::uint32_t> sampling_rates;
    std::span<const CaptureTime> timestamps;
    PacketLoss loss;                                        // Precedes the headers.
    std::shared_ptr<const HeaderBatch> owner;               // If null, the source owns the memory.
    std::shared_ptr<const SamplePosition> sample_position;  // After the whole read.
  };

  struct EarlierInput {
    InputPosition end;
    std::uint64_t min_start = 0;    // It does not begin before this header.
    bool has_first_header = false;  // Whether the header at min_start is its first one.
    bool is_matched = false;
    bool has_same_start = false;      // Whether it has the first timestamp of set_aliases().
    bool has_other_decoding = false;  // So only its timestamps can be compared.
  };

  // Sets sample_resumer_ if this is a capture of samples.
  void start_sample_resumer(const FeedWriterStatus& session, bool replays);
  // Appends one read to pending_, which has no headers at the end of the input.
  Status fetch_batch();
  // Returns whether the feed has the whole content of input_.lost_capture.
  [[nodiscard]] bool is_lost_capture_committed(const FeedWriterStatus& session) const;
  // Returns whether `end` was read from this file, by its path or inode.
  [[nodiscard]] bool is_same_file(const InputPosition& end) const;
  // Returns whether `end` shows that its run had sent this file, which has not changed since.
  [[nodiscard]] bool is_listed_before(const InputPosition& end) const;
  // Returns whether `end` shows that its run has not sent this file without timestamps.
  [[nodiscard]] bool is_listed_after(const InputPosition& end) const;
  // Compares this file's name with that of the file of `end`. Returns 0 if the latter is gone.
  [[nodiscard]] int compare_names(const InputPosition& end) const;
  // Returns whether files between that of `end` and this one were deleted before this run, and
  // are not among earlier_inputs_.
  [[nodiscard]] bool follows_gap(const InputPosition& end) const;
  // Removes the containing and longer inputs whose files show that this one is no excerpt of them.
  // `start` is the number of headers before the compared ones.
  void remove_unrelated_inputs(InputMatcher::Outcome& outcome, std::uint64_t start) const;
  // Removes the overlaps that only the digest of two packets confirms, if the earlier input's file
  // lacks one of their packets.
  void remove_chance_matches(InputMatcher::Outcome& outcome, std::uint64_t start) const;
  // Has the packets of pending_ from the input's header `start` on. With `exact_count`, it has that
  // many, and allows no rounding error.
  [[nodiscard]] ExcerptDetector make_excerpt_detector(
      std::uint64_t start, std::optional<std::uint64_t> exact_count = {}) const;
  // As in ExcerptDetector, but 1 if the files cannot be compared.
  [[nodiscard]] double compute_shared_fraction(const InputPosition& end,
                                               const ExcerptDetector& detector) const;
  // Returns whether the source has read all bytes that a followed file has so far.
  [[nodiscard]] bool is_at_file_end() const;
  // Returns the index in `batch` of the next packet at which an earlier input may begin.
  [[nodiscard]] std::size_t find_match_start(const BatchView& batch) const;
  // Returns how many next packets have the same timestamp, and whether another one follows them.
  // Stops counting soon after `max_count`.
  Result<std::pair<std::uint64_t, bool>> count_next_run(std::uint64_t max_count);
  // Adds `earlier`, which begins at the next packet's timestamp, to `starting` if it may begin at
  // that packet. Returns whether it may have begun before.
  Result<bool> select_starting_input(EarlierInput& earlier, InputMatcher::Positions& starting);
  // Returns the packet at `index` in pending_.
  [[nodiscard]] BatchView get_pending_packet(std::uint64_t index) const;
  // Skips the next packets that the feed has, and returns whether there were any.
  Result<bool> skip_committed_packets();
  // The samples of a capture depend on the templates, rates and ports that earlier captures showed,
  // so a capture of samples resumes by its records. Call it before the first header.
  Status skip_committed_records(SampleResumer& samples);
  // Returns the end of the input with this first record or timestamp and the most headers, or null.
  [[nodiscard]] const InputPosition* find_longest_earlier_read() const;
  // Returns whether the first read lacked the exporters' state that the feed has, and can be
  // repeated.
  [[nodiscard]] bool needs_stored_templates() const;
  // Ignores the stored state if this is a copy of a pipe that began without a session, and that
  // state changes the samples that the feed has from it or a pipe is too long to compare them. Call
  // it before the second read.
  Status select_exporter_state();
  // If this file is such a copy and still has other samples, decodes it with the state of
  // cursors_before_pipe_, provided that this gives exactly the samples of unsequenced_pipe_.
  Status select_state_before_pipe();
  // After rewind_source(), returns whether the input has the headers of `end` consecutively.
  Result<bool> contains_headers(const InputPosition& end);
  [[nodiscard]] bool can_rewind_source() const;
  // Makes the next fetch_batch() begin at the start. Fails unless can_rewind_source().
  Status rewind_source();
  Result<InputMatcher> make_matcher();
  Result<InputMatcher::Outcome> run_matcher(InputMatcher matcher);
  // Reads the file again with `options`, after rewind_source(). Returns the position after up to
  // `header_count` headers.
  Result<InputPosition> read_position(DecodeOptions options, std::uint64_t header_count);
  // Makes the source decode the packets that the feed has from this file as the earlier runs did.
  // Call it before the first header.
  Status adopt_earlier_decoding();
  // Reads the file again to compare a match that only the count of release 0.1.0 gave.
  Status verify_first_release_match(const InputMatcher::Outcome& outcome);
  // Returns whether the file of `end` has the pending packets of its time ranges.
  [[nodiscard]] bool is_filtered_copy(const InputPosition& end) const;
  // Fails if the next `count` packets, which no cursor describes, enter the period of one of
  // later_inputs_ with packets of its file.
  Status check_later_inputs(std::size_t count);
  Status check_outcome(const InputMatcher::Outcome& outcome) const;
  // Handles an input of which no cursor has a packet. Returns whether it skipped the input.
  Result<bool> check_unmatched_input();
  // Returns whether this is a .hdr file whose earlier records were overwritten as by `shred`.
  [[nodiscard]] bool is_shredded_file() const;
  // Adds the part of `loss` that the feed does not have to loss_.
  void state_loss(PacketLoss loss);
  // Discards headers until cursor_ is at `header_count`, from the start if it is past that.
  Status seek_to(std::uint64_t header_count);

  Input input_;
  SourceOpener open_source_;
  const StopFlag& stop_;
  std::size_t max_held_header_count_;
  std::unique_ptr<HeaderSource> source_;
  std::optional<CaptureTime> first_timestamp_;
  InputOrigin origin_;
  std::shared_ptr<const std::vector<FileId>> recorded_ids_;  // Of Input::get_listing, in origin_.
  std::int64_t file_time_ = 0;                               // As in FeedWriterConfig.

  AnonymizationKey key_;
  std::vector<EarlierInput> earlier_inputs_;               // Newest first.
  std::multimap<CaptureTime, EarlierInput*> start_times_;  // Of those that have timestamps.
  // Those of this directory that begin after this file, and were not yet compared with it.
  std::vector<const EarlierInput*> later_inputs_;
  const InputPosition* own_end_ = nullptr;  // The newest one that this input begins with.
  // The feed can have packets before this time that no cursor describes.
  CaptureTime unindexed_end_time_ = 0;
  bool is_sent_by_listing_ = false;  // Whether its cursor may be missing, but it was sent.
  bool may_have_expired_ = false;    // Whether it has no timestamps, and may have lost its cursor.
  bool may_be_overwritten_ = false;  // Whether its inode is known to have had a content before.
  bool follows_missing_files_ = false;
  std::optional<Error> refusal_;  // Of any further new packet.

  // Only for a capture of samples.
  std::unique_ptr<SampleResumer> sample_resumer_;
  std::shared_ptr<const SamplePosition> sample_position_;  // Of the last output_.
  bool rereads_start_ = false;  // The result of needs_stored_templates() before the session.
  // A pipe that began without a session, and no later than the first sample of the first read.
  std::optional<InputPosition> unsequenced_pipe_;
  std::vector<std::string> cursors_before_pipe_;          // Those that were committed before it.
  std::shared_ptr<const SamplePosition> first_position_;  // Set with unsequenced_pipe_.

  std::optional<InputCursor> cursor_;  // Before output_, which precedes pending_.
  BatchView output_;
  std::deque<BatchView> pending_;
  PacketLoss loss_;
  PacketLoss leading_loss_;         // As in InputPosition.
  PacketLoss trailing_loss_;        // Likewise, for the position before pending_.
  bool has_trailing_loss_ = false;  // Whether the feed has any loss at that position.
  PacketLoss open_loss_;
  std::uint64_t resumed_count_ = 0;
  bool follows_new_packet_ = false;
  bool defers_cursors_ = false;
  bool has_cursor_key_ = true;
  bool has_selected_decoding_ = false;
};

}  // namespace trafmat
