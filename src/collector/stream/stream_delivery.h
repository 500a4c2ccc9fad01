#pragma once

#include <cstdint>
#include <functional>
#include <optional>

#include "capture/input.h"
#include "capture/record_source.h"
#include "collector/feed_sink.h"
#include "collector/input_sender.h"
#include "collector/writer/feed_writer.h"
#include "collector/writer/host_clock.h"

namespace trafmat {

// The records of one stream, for an InputSender.
struct StreamDelivery {
  const Input& input;  // Of a recovered stream: only its name, kind, format and options.
  RecordSource& source;
  FeedSink& sink;  // Adds stream_id to the lists of each commit.
  std::uint64_t stream_id = 0;
  // Whether the stream is continuous: an interface, a socket, or the pipe of a running capture.
  bool is_live = false;
  bool is_recovered = false;  // From the spool of an earlier process.
  // If not 0, the first record directly follows the last one of this entry.
  std::uint64_t continued_entry_id = 0;
  ClockOffset clock_offset;  // Of this host.
};

// Runs an InputSender until the source ends. An error is the sink's.
using RecordSender = std::function<Result<InputOutcome>(const StreamDelivery&)>;

// Requires FeedWriterStatus::is_open.
[[nodiscard]] inline ClockOffset get_clock_offset(const FeedWriterStatus& status) {
  return {status.clock.offset_microseconds, status.clock.round_trip_microseconds,
          get_host_clock_id()};
}

}  // namespace trafmat
