#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <mutex>
#include <optional>

#include "capture/input.h"
#include "capture/record_source.h"
#include "collector/input_sender.h"
#include "collector/ledger/input_ledger.h"
#include "collector/writer_sink.h"

namespace trafmat {

class RecordQueue;

// The records of one stream, for an InputSender.
struct StreamDelivery {
  const Input& input;  // Of a recovered stream: only its name, kind, format and options.
  RecordSource& source;
  FeedSink& sink;  // Adds stream_id to the lists of each commit.
  std::uint64_t stream_id = 0;
  // Whether ambiguous records are discarded with a loss instead of refused, and time before the
  // first record is unobserved. Unset for a pipe, whose first record decides that.
  std::optional<bool> is_live;
  bool is_recovered = false;  // From the spool of an earlier process.
  // If not 0, the first record directly follows the last one of this entry.
  std::uint64_t continued_entry_id = 0;
};

// Collects pipes, interfaces and sockets, and delivers what earlier processes have spooled. Only
// add_status() is thread-safe.
class StreamCollector {
 public:
  struct Callbacks {
    // Starts the writer unless it is running. Does not block.
    std::function<Result<WriterSink*>()> start_writer;
    // Blocks until the session is open. The first call ends with deliver_spool().
    std::function<Result<InputLedger*>()> wait_for_ledger;
    // Runs an InputSender until the source ends. An error is the sink's.
    std::function<Result<InputOutcome>(const StreamDelivery&)> send_records;
  };

  // Setting `stop` ends a stream. The references must outlive this object.
  StreamCollector(Runtime& runtime, const StopFlag& stop, OverlapPolicy policy,
                  Callbacks callbacks);
  ~StreamCollector();

  // Blocks until the frames and records of earlier processes are acknowledged. Call it once, when
  // the session is open, before any other commit.
  Status deliver_spool(WriterSink& sink, InputLedger& ledger);

  // Blocks until `input`, which is no regular file, has ended and is acknowledged. An interface or
  // a socket is opened before the writer starts, so that an unusable one fences no collector. An
  // error is the writer's, or that of opening the input.
  Result<InputOutcome> collect_stream(const Input& input);

  // Adds the records that wait for the ledger or the writer to the buffered and spooled counts, and
  // sets is_spool_pending, spool_error and spool_warnings accordingly.
  void add_status(FeedWriterStatus& status) const;

 private:
  Runtime& runtime_;
  const StopFlag& stop_;
  OverlapPolicy policy_;
  Callbacks callbacks_;
};

}  // namespace trafmat
