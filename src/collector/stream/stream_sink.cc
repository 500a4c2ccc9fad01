#include "collector/stream/stream_sink.h"

#include "collector/writer/spool_progress.h"

namespace trafmat {

Status StreamSink::submit_commit(const FeedCommit& commit) {
  FeedCommit extended = commit;
  std::erase(extended.open_streams, options_.stream_id);
  std::erase(extended.closed_streams, options_.stream_id);
  if (options_.is_open) {
    extended.open_streams.push_back(options_.stream_id);
  }
  extended.extent.source_end += options_.source_begin;
  if (options_.has_spool && extended.extent.source_end >= last_extent_.source_end) {
    if (extended.extent.entry_id != 0 || extended.extent.source_end > last_extent_.source_end) {
      last_extent_ = extended.extent;
    }
    wire::SpoolPosition position;
    position.set_offset(last_extent_.source_end);
    position.set_entry_id(last_extent_.entry_id);
    position.set_entry_end(last_extent_.entry_end);
    extended.ledger_updates.push_back(SpoolProgress::make_update(options_.stream_id, position));
    extended.requires_frame &= !commit.ledger_updates.empty();
  }
  return sink_.submit_commit(extended);
}

}  // namespace trafmat
