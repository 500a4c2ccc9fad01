#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <mutex>
#include <optional>
#include <set>
#include <string>

#include "collector/stream/stream_delivery.h"
#include "collector/writer/spool.h"
#include "collector/writer/spool_progress.h"
#include "collector/writer_sink.h"

namespace trafmat {

// Sends what earlier processes have left in the spool of a writer: first the frames, and then the
// undecoded records of each stream. Only add_status() is thread-safe.
class SpoolDelivery {
 public:
  // `runtime` must outlive this object.
  SpoolDelivery(Runtime& runtime, OverlapPolicy policy, RecordSender send_records)
      : runtime_(runtime), policy_(policy), send_records_(std::move(send_records)) {}

  // Blocks until all is acknowledged. A stream that has no end stays open in the feed, so that the
  // next frame states its loss unless it is from a copy. Requires a spool.
  Status deliver_spool(WriterSink& sink, InputLedger& ledger);

  // Whether deliver_spool() has left such a stream.
  [[nodiscard]] bool has_unclosed_stream() const { return has_unclosed_stream_; }

  void add_status(FeedWriterStatus& status) const;

 private:
  // Returns the streams that stay in the spool.
  Result<std::set<std::uint64_t>> deliver_frames(WriterSink& sink, InputLedger& ledger,
                                                 std::vector<wire::GroupDescriptor> frames);
  Status deliver_stream(WriterSink& sink, InputLedger& ledger, std::uint64_t stream_id,
                        bool has_closed_marker, std::deque<wire::GroupDescriptor> chunks);
  // Deletes the files that it is done with from `chunks`. Returns whether the feed has the stream's
  // end.
  Result<bool> send_chunks(WriterSink& sink, InputLedger& ledger, std::uint64_t stream_id,
                           bool is_open, std::deque<wire::GroupDescriptor>& chunks);
  void add_warning(std::string warning);

  Runtime& runtime_;
  OverlapPolicy policy_;
  RecordSender send_records_;
  SpoolProgress progress_;
  bool has_unclosed_stream_ = false;

  mutable std::mutex mutex_;  // Guards the remaining members.
  std::set<std::string> warnings_;
  std::uint64_t unread_record_count_ = 0;  // Of the chunks.
  std::uint64_t sent_header_count_ = 0;    // From the chunks.
};

}  // namespace trafmat
