#pragma once

#include <cstdint>
#include <memory>
#include <mutex>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "capture/input.h"
#include "capture/resampler.h"
#include "client/collector_client.h"
#include "client/input_cursor.h"

namespace trafmat {

struct CollectionStatus {
  // Leading headers of the file that an earlier run had committed.
  std::uint64_t resumed_header_count = 0;
  StatusCounts status_counts{};            // Of the headers that this run has submitted.
  std::uint64_t dropped_header_count = 0;  // Of a live input, while the buffer was full.
  InputStatistics input;
  ResamplingStatistics resampling;
  FeedWriterStatus writer;
};

// Sends one input to one feed. A file that the feed's log already holds a prefix of is resumed
// after that prefix; any other input is appended.
class InputCollector {
 public:
  // The feed's credential, and the file that it is read from again. Both may be empty.
  struct Token {
    std::string value;
    std::string path;
  };

  // Setting `stop` ends the input early. `sampling_rate` is as for Resampler. The references must
  // outlive this object.
  InputCollector(Runtime& runtime, CollectorClient& client, Input input, const StopFlag& stop,
                 std::uint32_t sampling_rate = 0)
      : runtime_(runtime),
        client_(client),
        input_(std::move(input)),
        stop_(stop),
        resampler_(sampling_rate) {}

  // Blocks until the input has ended and is acknowledged. After a read error, it still waits for
  // the acknowledgement of the preceding headers. Call it once.
  Status collect_input(FeedWriterConfig config, const Token& token);

  // Thread-safe.
  [[nodiscard]] CollectionStatus get_status() const;

 private:
  Status open_source();
  Status open_writer(FeedWriterConfig config, const Token& token);
  Status skip_committed_prefix();
  // Returns the header count of the last of the serialized `candidates` that is a position in the
  // file, or 0. Reads the file at least that far. Returns kConflict if the file has shrunk.
  Result<std::uint64_t> find_committed_count(std::vector<std::string> candidates,
                                             InputCursor& cursor);
  // Moves `cursor` toward `header_count` by at most one read. Returns false at the end of the file.
  Result<bool> skip_headers(InputCursor& cursor, std::uint64_t header_count);
  // Refills an empty pending_headers_. Returns false at the end of the input.
  Result<bool> fetch_headers();
  Status submit_remaining_headers();
  void update_input_statistics();

  Runtime& runtime_;
  CollectorClient& client_;
  Input input_;
  const StopFlag& stop_;
  Resampler resampler_;

  std::unique_ptr<HeaderSource> source_;
  std::span<const PacketHeader> pending_headers_;  // Read but not yet submitted or skipped.
  PacketLoss pending_loss_;                        // Precedes pending_headers_.
  std::optional<InputCursor> cursor_;              // Set for a file.
  TimePoint statistics_time_;

  mutable std::mutex mutex_;  // Guards status_ and the assignment of writer_.
  CollectionStatus status_;
  std::unique_ptr<SessionWriter> writer_;
};

}  // namespace trafmat
