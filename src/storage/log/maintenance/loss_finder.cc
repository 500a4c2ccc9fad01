#include "storage/log/maintenance/loss_finder.h"

#include <algorithm>
#include <utility>

namespace trafmat {

namespace {

constexpr std::size_t kChunkBytes = std::size_t{1} << 20;
constexpr Duration kReadTimeout = std::chrono::seconds(20);

}  // namespace

LossFinder::LossFinder(LeaderContext& context, StoredSegment segment, std::uint64_t stored_end,
                       Callback done)
    : environment_(context.environment),
      segment_(std::move(segment)),
      stored_end_(stored_end),
      done_(std::move(done)),
      unread_{segment_.extent.sequences, segment_.extent.valid} {
  environment_.schedule_callback(Duration::zero(), [this] { read_next_records(); });
}

void LossFinder::read_records(OffsetRange sequences, std::size_t node_index,
                              ReadCallback next_step) {
  if (node_index == segment_.nodes.size() || sequences.begin >= stored_end_) {
    return next_step({});
  }
  environment_.call_replica(
      segment_.nodes[node_index],
      {.operation = ReplicaOperation::kRead,
       .segment = segment_.id,
       .query = {.range = sequences,
                 .sequence_limit = segment_.extent.sequences.end,
                 .max_bytes = kChunkBytes}},
      kReadTimeout,
      [=, this, next_step = std::move(next_step)](const Result<ReplicaResponse>& response) {
        if (response.ok() &&
            response->records.front().metadata.sequences.contains(sequences.begin)) {
          return next_step(response->records);
        }
        if (!response.ok() && response.error().code != ErrorCode::kCorrupt &&
            response.error().code != ErrorCode::kNotFound) {
          return finish_search(response.error());
        }
        read_records(sequences, node_index + 1, next_step);
      });
}

void LossFinder::read_next_records() {
  if (unread_.sequences.empty()) {
    return finish_search(losses_);
  }
  read_records(unread_.sequences, 0, [this](const std::vector<LogRecord>& records) {
    if (records.empty()) {
      losses_.push_back(unread_);
      return search_loss_end(unread_.sequences.begin, 1);
    }
    unread_.sequences.begin = records.back().metadata.sequences.end;
    unread_.valid.begin = records.back().metadata.valid.end;
    read_next_records();
  });
}

// An exponential and then a binary search, because a corrupt header does not state its record's
// end.
void LossFinder::search_loss_end(std::uint64_t lost_sequence, std::uint64_t step) {
  const LostRecords& lost = losses_.back();
  if (lost_sequence + 1 >= lost.sequences.end) {
    unread_.sequences.begin = lost.sequences.end;
    unread_.valid.begin = lost.valid.end;
    return read_next_records();
  }
  step = std::min(step, (lost.sequences.end - lost_sequence) / 2);
  const std::uint64_t sequence = lost_sequence + step;
  read_records({sequence, sequence + 1}, 0, [=, this](const std::vector<LogRecord>& records) {
    if (!records.empty()) {
      const RecordMetadata& metadata = records.front().metadata;
      if (metadata.sequences.begin <= lost_sequence) {
        return finish_search(
            make_error(ErrorCode::kUnavailable, "sequence={} is readable again", lost_sequence));
      }
      losses_.back().sequences.end = metadata.sequences.begin;
      losses_.back().valid.end = metadata.valid.begin;
    }
    search_loss_end(records.empty() ? sequence : lost_sequence, 2 * step);
  });
}

void LossFinder::finish_search(Result<std::vector<LostRecords>> result) {
  environment_.finish_with([done = done_, result = std::move(result)] { done(result); });
}

}  // namespace trafmat
