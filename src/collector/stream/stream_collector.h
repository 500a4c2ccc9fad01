#pragma once

#include <atomic>
#include <cstdint>
#include <functional>
#include <memory>
#include <mutex>

#include "capture/input.h"
#include "collector/ledger/input_ledger.h"
#include "collector/stream/spool_delivery.h"
#include "collector/stream/stream_delivery.h"
#include "collector/writer_sink.h"

namespace trafmat {

class RecordQueue;

// Collects pipes, interfaces and sockets, and delivers what earlier processes have spooled. Only
// add_status() is thread-safe.
class StreamCollector {
 public:
  struct Callbacks {
    // Starts the writer unless it is running. Does not block.
    std::function<Result<WriterSink*>()> start_writer;
    // Blocks until the session is open. The first call ends with deliver_spool().
    std::function<Result<InputLedger*>()> wait_for_ledger;
    RecordSender send_records;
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
  struct Stream {
    const Input& input;
    std::uint64_t id = 0;
    RecordQueue& queue;
    WriterSink& sink;
    bool has_leader_intent = false;
    bool is_submitted = false;  // Whether the writer has all that will be sent.
    bool is_closed = false;     // Whether nothing is missing after that.
  };

  Result<InputOutcome> send_stream(Stream& stream);
  // Call it once all frames of the stream are acknowledged or spooled.
  void finish_spooled_stream(Stream& stream);
  void spool_failed_stream(Stream& stream);

  Runtime& runtime_;
  const StopFlag& stop_;
  Callbacks callbacks_;
  SpoolDelivery spool_delivery_;

  std::atomic<bool> is_intent_pending_ = false;

  mutable std::mutex mutex_;            // Guards the remaining members.
  std::shared_ptr<RecordQueue> queue_;  // Of the newest stream.
  bool needs_marker_update_ = false;    // Whether the spool has yet to record that stream's end.
};

}  // namespace trafmat
