#include "ingest/untimed_record_search.h"

#include <algorithm>
#include <string>

#include "protocol/ingest.pb.h"

namespace trafmat {
namespace {

bool is_untimed_record(const RecordMetadata& metadata, const wire::LegacyCheckpoint& checkpoint) {
  if (!checkpoint.is_from_session() || checkpoint.is_from_live_input()) {
    return checkpoint.is_from_live_input();
  }
  if (metadata.sequences.size() <= 1 && metadata.valid.empty()) {
    return false;  // A single invalid header only carries a loss.
  }
  if (!checkpoint.is_from_input() || checkpoint.inputs().empty()) {
    // Release 0.3.0, the first with collector ids, omitted the cursor only for a .hdr pipe.
    return checkpoint.newest_session().collector_id() == 0;
  }
  // The cursor of a file or a pipe begins with its version, and that of a spool with a digit.
  const std::string& cursor = checkpoint.inputs().rbegin()->cursor();
  return cursor.empty() || cursor.front() < 1 || cursor.front() > 3;
}

}  // namespace

std::uint64_t UntimedRecordSearch::get_unread_sequence_end() const {
  // The distance doubles until a record differs, and then halves.
  return is_at_session_boundary() ? session_begin_
                                  : session_begin_ - std::min(session_end_ - session_begin_,
                                                              (session_begin_ - other_end_) / 2);
}

void UntimedRecordSearch::add_record(const RecordMetadata& metadata) {
  wire::LegacyCheckpoint checkpoint;
  if (!checkpoint.ParseFromString(metadata.checkpoint)) {
    skip_lost_record();
    return;
  }
  const SessionKey session{checkpoint.newest_session().epoch(),
                           checkpoint.newest_session().number(), checkpoint.is_from_session()};
  const bool is_untimed = is_untimed_record(metadata, checkpoint);
  if (!is_at_session_boundary()) {
    if (session == session_ && !is_untimed) {
      session_begin_ = metadata.sequences.begin;
    } else {
      other_end_ = metadata.sequences.end;
    }
  } else if (is_untimed || ++session_count_ > kMaxSessionCount) {
    time_ = metadata.time;
    session_begin_ = 0;
  } else {
    session_ = session;
    session_begin_ = metadata.sequences.begin;
    session_end_ = metadata.sequences.end;
    other_end_ = 0;
  }
}

void UntimedRecordSearch::skip_lost_record() {
  if (is_at_session_boundary()) {
    session_begin_ = 0;
  } else {
    other_end_ = get_unread_sequence_end();
  }
}

}  // namespace trafmat
