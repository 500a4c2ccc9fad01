#pragma once

#include <cstdint>
#include <memory>
#include <mutex>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "capture/input.h"
#include "capture/sampling/resampler.h"
#include "client/collector_client.h"
#include "client/exporter_cache.h"
#include "client/input_resumer.h"

namespace trafmat {

class BatchSubmitter;

struct InputReport {
  Input input;
  InputStatistics statistics;
};

struct CollectionStatus {
  // Headers that the feed had from earlier inputs or runs.
  std::uint64_t resumed_header_count = 0;
  StatusCounts status_counts{};            // Of the headers that this run has submitted.
  std::uint64_t dropped_header_count = 0;  // Of a live input, while the buffer was full.
  // What a running capture has read while it waits for its lookup: its first read, and the rest.
  std::uint64_t unsubmitted_header_count = 0;
  std::uint64_t undecoded_byte_count = 0;
  InputReport current;  // The input that is being read, or was read last.
  ResamplingStatistics resampling;
  // Of the newest session, but with the first sequence and the acknowledgements of all.
  FeedWriterStatus writer;
};

// Sends inputs to one feed, one after another, without the packets that the feed already has.
class InputCollector {
 public:
  // The feed's credential, and the file that it is read from again. Both may be empty.
  struct Token {
    std::string value;
    std::string path;
  };

  // Setting `stop` ends the input early. `sampling_rate` is as for Resampler. With `replays`, every
  // packet is sent. The references must outlive this object.
  InputCollector(Runtime& runtime, CollectorClient& client, const StopFlag& stop,
                 std::uint32_t sampling_rate, bool replays)
      : runtime_(runtime),
        client_(client),
        stop_(stop),
        resampler_(sampling_rate, std::random_device()()),
        replays_(replays) {}

  // Flushes the previous writer, and starts one that continues its session. The first call fences
  // the feed's previous collector in the background, so it may precede the first input.
  Status start_writer(FeedWriterConfig config, const Token& token);

  // Blocks until `input` has ended and is acknowledged. After a read error, it still waits for the
  // acknowledgement of the preceding headers. Each call has a writer of its own.
  Status collect_input(Input input, FeedWriterConfig config, const Token& token);

  // Adds a loss of unknown size to the feed after collect_input() has returned `error`, unless an
  // earlier run did so for the same error in the same file. Blocks until it is acknowledged.
  Status record_unread_packets(const Error& error, FeedWriterConfig config, const Token& token);

  // Thread-safe.
  [[nodiscard]] CollectionStatus get_status() const;

 private:
  // Implements collect_input(), except for spooling or reporting what a failed writer has lost.
  // `stated_loss` is InputResumer::get_open_loss() of the previous input.
  Status send_input(FeedWriterConfig config, const Token& token, PacketLoss stated_loss);
  // Each sets source_ and writer_.
  Status start_live_input(FeedWriterConfig config, const Token& token);
  Status start_resumable_input(FeedWriterConfig config, const Token& token);

  // Returns whether the feed ends with the loss of a deleted file from the directory of input_, and
  // no file other than input_ was to be read next then.
  bool is_deletion_stated();

  Status open_writer(FeedWriterConfig config, const Token& token);
  // Starts a writer without aliases, which delivers the spool. input_ is its resumed_capture.
  Status start_spool_writer(FeedWriterConfig config, const Token& token,
                            std::uint64_t input_capture);
  Status submit_remaining_headers();
  // Sets socket_resumer_ from the feed's cursors, if the session is open and they arrive within
  // `lookup_timeout`.
  void start_socket_resumer(const SamplePosition& position, Duration lookup_timeout);
  // Waits for the session before that. If it does not open in time, returns the result of
  // load_cached_index().
  std::shared_ptr<const SampleIndex> load_socket_index(const SamplePosition& position,
                                                       Duration session_timeout);
  // Returns null without exporter_cache_, and with replays_.
  [[nodiscard]] std::shared_ptr<const SampleIndex> load_cached_index(
      const SamplePosition& position) const;
  // Passes the new ranges of a read without socket_resumer_ to the writer and unmeasured_ranges_.
  void defer_gap_measurement(const SamplePosition& position);
  // Moves socket_resumer_ to the last read, and returns the loss that precedes the socket. It stays
  // null until the session provides the cursor key and the feed's cursors.
  PacketLoss advance_socket_resumer();
  // Delivers an input that ended before its session opened, and then states a gap before it that
  // its first frame has not stated.
  Status submit_unmeasured_gap(BatchSubmitter& submitter);
  // Adds the sequence numbers to the cursor of a socket or pipe, unless it has a sample cursor.
  [[nodiscard]] std::string add_sequence_numbers(std::string cursor) const;
  void update_input_statistics();

  Runtime& runtime_;
  CollectorClient& client_;
  const StopFlag& stop_;
  Resampler resampler_;
  bool replays_;
  TimePoint start_time_ = Clock::now();
  std::unique_ptr<ExporterCache> exporter_cache_;  // Null without a spool.

  Input input_;
  CollectionStatus initial_status_;  // Before input_.
  std::unique_ptr<HeaderSource> source_;
  InputResumer* resumer_ = nullptr;  // Equals source_, unless the input is live.
  // Whether input_ is a pipe that began without a session. socket_resumer_ then measures its gap.
  bool is_unsequenced_pipe_ = false;
  std::unique_ptr<SampleResumer> socket_resumer_;
  std::vector<SequenceRange> unmeasured_ranges_;  // The final new_ranges before socket_resumer_.
  std::vector<SequenceRange> deferred_ranges_;    // The last newest_ranges before it.
  // The last accepted argument of SessionWriter::set_unmeasured_samples().
  std::shared_ptr<const SamplePosition> delegated_samples_;
  bool has_read_headers_ = false;
  bool is_socket_gap_stated_ = false;
  bool has_opened_spool_ = false;        // By any writer of this command.
  bool has_aliases_ = false;             // Whether the session records the input's position.
  CaptureTime max_first_timestamp_ = 0;  // Of the earlier inputs.
  std::uint64_t capture_alias_ = 0;      // Identifies input_ as a running capture.
  std::uint64_t running_capture_ = 0;    // The same, if input_ is the pipe of one, and otherwise 0.
  bool is_capture_marked_ = false;       // Whether a resumed input began with a run marker.
  TimePoint statistics_time_;

  mutable std::mutex mutex_;  // Guards the remaining members, but only assignments of writer_.
  CollectionStatus status_;   // Its `writer` is that of the previous sessions.
  std::shared_ptr<const ReadAheadBuffer> read_ahead_;
  std::unique_ptr<SessionWriter> writer_;
};

}  // namespace trafmat
