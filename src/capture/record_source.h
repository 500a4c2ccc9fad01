#pragma once

#include <chrono>
#include <cstddef>
#include <span>

#include "capture/decoding/captured_packet.h"
#include "capture/input_statistics.h"
#include "common/packet_details.h"
#include "common/packet_header.h"
#include "common/packet_loss.h"
#include "common/result.h"

namespace trafmat {

// Returns the wall-clock time.
[[nodiscard]] inline CaptureTime get_capture_time() {
  return static_cast<CaptureTime>(std::chrono::system_clock::now().time_since_epoch() /
                                  std::chrono::microseconds(1));
}

// The result of one read. At most one of `packets` and `headers` is non-empty, and each of their
// elements is one record.
struct RecordBatch {
  [[nodiscard]] std::size_t get_record_count() const { return packets.size() + headers.size(); }
  [[nodiscard]] bool is_idle() const {
    return get_record_count() == 0 && loss.is_empty() && !is_end;
  }

  // Of a capture. A socket's datagrams are raw IP packets with their receive time.
  std::span<const CapturedPacket> packets;
  // Of a .hdr stream or an interface.
  std::span<const PacketHeader> headers;
  // Drops that the input reports, in packets on the wire. They precede the records.
  PacketLoss loss;
  // The period in which an interface captured `headers`. Otherwise 0.
  CaptureTime min_time = 0;
  CaptureTime max_time = 0;
  bool is_end = false;  // Set only in a batch without records, which may have a loss.
  DetailSpan details;   // Of `headers`.
  // With is_end: the traffic of a pipe may continue. A stop request has ended it, or only the pace
  // of its timestamps has shown that it is a running capture.
  bool is_interrupted = false;
};

// An input before decoding, so that its record offsets depend on no decoding option. Not
// thread-safe.
class RecordSource {
 public:
  virtual ~RecordSource() = default;

  // Returns the next batch, which is valid until the next call. All records and losses before a
  // malformed record precede its error. Must not be called after an error or the end.
  //
  // A growing file, an interface and a socket return an idle batch after about
  // kStopPollMilliseconds without a record. A pipe blocks until it has one, or until it is stopped.
  virtual Result<RecordBatch> read_records() = 0;

  [[nodiscard]] virtual InputStatistics get_statistics() = 0;
};

}  // namespace trafmat
