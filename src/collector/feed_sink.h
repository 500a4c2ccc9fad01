#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "capture/decoding/captured_packet.h"
#include "common/packet_details.h"
#include "common/packet_header.h"
#include "common/packet_loss.h"
#include "common/result.h"
#include "protocol/ingest.pb.h"

namespace trafmat {

// The records of one commit. A spooled frame is compared with the ledger by them.
struct InputExtent {
  std::uint64_t entry_id = 0;  // 0 if the commit advances no entry.
  // The entry's record count before and after the commit.
  std::uint64_t entry_begin = 0;
  std::uint64_t entry_end = 0;
  // Of the sent records. 0 if there are none, or if they have no capture time.
  CaptureTime min_time = 0;
  CaptureTime max_time = 0;
  // The number of the source's records that are sent, skipped or discarded after the commit.
  std::uint64_t source_end = 0;
};

// What becomes durable atomically. The spans need to be valid only during submit_commit().
struct FeedCommit {
  std::span<const PacketHeader> headers;          // May be empty.
  std::span<const std::uint32_t> sampling_rates;  // Empty, or one for each header.
  PacketLoss loss;                                // In packets on the wire. Precedes `headers`.
  std::vector<wire::LedgerUpdate> ledger_updates;
  InputExtent extent;
  // An open stream that a commit with headers has in neither list becomes one unknown loss.
  std::vector<std::uint64_t> open_streams;
  std::vector<std::uint64_t> closed_streams;
  // Whether another commit follows without waiting for input, as within a complete file. The sink
  // then holds the headers, so that it can merge small reads and the input's close with them.
  bool has_successor = false;
  // Whether flush() must add a carrier header if no frame can take ledger_updates. A loss always
  // gets one.
  bool requires_frame = false;
  // Whether a loss that no frame can take gets its carrier header at once, without waiting for
  // flush() or the next header.
  bool is_loss_urgent = false;
  // The lowest rate of a sampled input, or 0. It is the unit of a loss that precedes all headers.
  std::uint32_t min_sampling_rate = 0;
  DetailSpan details;  // Of `headers`.
};

// The end of a feed. An error is permanent. Not thread-safe.
class FeedSink {
 public:
  virtual ~FeedSink() = default;

  // Blocks while the buffer is full. Every record of the log needs a header, so a commit without
  // one joins the frame that is being built or, if there is none, the next commit.
  virtual Status submit_commit(const FeedCommit& commit) = 0;

  // Blocks until all headers, losses and closes are acknowledged, and the ledger updates that
  // require a frame. Other trailing updates accompany a close, and stay pending.
  virtual Status flush() = 0;
};

}  // namespace trafmat
