#include "ingest/legacy_input_reader.h"

#include <ranges>
#include <set>
#include <utility>

namespace trafmat {

LegacyInputReader::LegacyInputReader(const wire::LegacyRecords& records)
    : unread_sequence_end_(records.sequence_end()), search_(records.sequence_end()) {
  inputs_.set_omitted_time(records.time());
}

void LegacyInputReader::add_record(const RecordMetadata& metadata) {
  if (unread_sequence_end_ == 0) {
    search_.add_record(metadata);
    inputs_.set_untimed_record_time(search_.get_time());
    return;
  }
  wire::LegacyCheckpoint checkpoint;
  if (!checkpoint.ParseFromString(metadata.checkpoint) ||
      checkpoint.older_inputs_sequence_end() >= unread_sequence_end_) {
    unread_sequence_end_ = 0;
    return;
  }
  if (inputs_.inputs().empty()) {
    // A single invalid header only carries a loss.
    const bool has_packets = metadata.sequences.size() > 1 || !metadata.valid.empty();
    inputs_.set_ends_without_cursor(has_packets && !checkpoint.is_from_input());
  }
  for (const wire::InputProgress& input : std::views::reverse(checkpoint.inputs())) {
    *inputs_.add_inputs() = input;
    cursor_bytes_ += input.cursor().size();
  }
  unread_sequence_end_ = checkpoint.older_inputs_sequence_end();
  // Releases before 0.3.0 did not store older_inputs_time.
  const UnixMicros older_time =
      checkpoint.older_inputs_time() != 0 ? checkpoint.older_inputs_time() : metadata.time;
  inputs_.set_omitted_time(unread_sequence_end_ != 0 ? older_time : 0);
  if (inputs_.inputs_size() >= kMaxInputCount || cursor_bytes_ >= kMaxCursorBytes) {
    unread_sequence_end_ = 0;
  }
}

void LegacyInputReader::skip_lost_record() {
  if (std::exchange(unread_sequence_end_, 0) == 0) {
    search_.skip_lost_record();
  }
}

void LegacyInputReader::find_cursors(const wire::OpenSessionRequest& request,
                                     wire::OpenSessionResponse& response) const {
  std::set<std::uint64_t> unmatched(request.input_aliases().begin(), request.input_aliases().end());
  for (const wire::InputProgress& input : inputs_.inputs()) {
    std::size_t match_count = 0;
    for (const std::uint64_t alias : input.aliases()) {
      match_count += unmatched.erase(alias);
    }
    if (match_count != 0) {
      response.add_input_cursors(input.cursor());
    }
  }
  response.set_omitted_inputs_time(inputs_.omitted_time());
}

}  // namespace trafmat
