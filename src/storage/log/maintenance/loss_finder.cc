#include "storage/log/maintenance/loss_finder.h"

#include <algorithm>
#include <utility>

namespace trafmat {

namespace {

constexpr std::size_t kChunkBytes = std::size_t{4} << 20;
constexpr Duration kReadTimeout = std::chrono::seconds(20);

// Returns the first element of `records` that ends after `sequence`.
auto find_next_loss(std::vector<LostRecords>& records, std::uint64_t sequence) {
  return std::ranges::partition_point(
      records, [&](const LostRecords& lost) { return lost.sequences.end <= sequence; });
}

}  // namespace

LossFinder::LossFinder(LeaderContext& context, StoredSegment segment, Callback done)
    : environment_(context.environment),
      segment_(std::move(segment)),
      done_(std::move(done)),
      result_{.lost_records = segment_.lost_records} {
  list_records(0);
}

void LossFinder::list_records(std::uint64_t sequence) {
  if (node_index_ == segment_.nodes.size() || result_.lost_records.empty()) {
    return environment_.finish_with([done = done_, result = result_] { done(result); });
  }
  const NodeId node = segment_.nodes[node_index_];
  const auto lost = find_next_loss(result_.lost_records, sequence);
  if (lost == result_.lost_records.end()) {
    result_.examined_members.push_back({node, incarnation_.value_or(0)});
    return start_next_node();
  }
  const OffsetRange sequences{std::max(sequence, lost->sequences.begin), lost->sequences.end};
  environment_.call_replica(node,
                            {.operation = ReplicaOperation::kRead,
                             .segment = segment_.id,
                             .query = {.range = sequences,
                                       .sequence_limit = segment_.extent.sequences.end,
                                       .max_bytes = kChunkBytes,
                                       .with_payload = false,
                                       .lists_intact_records = true}},
                            kReadTimeout,
                            [this, sequences](const Result<ReplicaResponse>& response) {
                              handle_response(sequences, response);
                            });
}

void LossFinder::handle_response(OffsetRange sequences, const Result<ReplicaResponse>& response) {
  if (!response.ok() || incarnation_.value_or(response->incarnation) != response->incarnation) {
    result_.failed_nodes.push_back(segment_.nodes[node_index_]);
    return start_next_node();
  }
  incarnation_ = response->incarnation;
  for (const LogRecord& record : response->records) {
    if (!record.metadata.is_payload_lost) {
      remove_lost_record(record.metadata);
    } else if (!record.metadata.is_placeholder) {
      result_.intact_metadata.emplace(record.metadata.sequences.begin, record.metadata);
    }
  }
  list_records(response->records.empty() ? sequences.end
                                         : response->records.back().metadata.sequences.end);
}

void LossFinder::remove_lost_record(const RecordMetadata& record) {
  std::vector<LostRecords>& records = result_.lost_records;
  auto position = find_next_loss(records, record.sequences.begin);
  if (position == records.end() || !position->sequences.contains(record.sequences)) {
    return;
  }
  const LostRecords lost = *position;
  position = records.erase(position);
  for (const LostRecords remainder :
       {LostRecords{{record.sequences.end, lost.sequences.end}, {record.valid.end, lost.valid.end}},
        LostRecords{{lost.sequences.begin, record.sequences.begin},
                    {lost.valid.begin, record.valid.begin}}}) {
    if (!remainder.sequences.empty()) {
      position = records.insert(position, remainder);
    }
  }
  if (const NodeId node = segment_.nodes[node_index_]; !contains_node(result_.holders, node)) {
    result_.holders.push_back(node);
  }
}

void LossFinder::start_next_node() {
  ++node_index_;
  incarnation_.reset();
  list_records(0);
}

}  // namespace trafmat
