#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <vector>

#include "storage/log/leader/leader_context.h"

namespace trafmat {

struct LossSearchResult {
  std::vector<LostRecords> lost_records;  // Sorted, and not adjacent.
  std::vector<NodeId> holders;            // They have a record that no earlier node had.
  std::vector<Member> examined_members;   // They have no record of `lost_records`.
  std::vector<NodeId> failed_nodes;       // They did not answer, or restarted.
  // Of the records whose payload some node lacks, by first sequence number.
  std::map<std::uint64_t, RecordMetadata> intact_metadata;
};

// Reads the copies of a closed segment to find the records that none of them has intact.
class LossFinder {
 public:
  using Callback = std::function<void(LossSearchResult)>;  // May destroy the LossFinder.

  // Searches segment.nodes, in order, for the records of segment.lost_records.
  LossFinder(LeaderContext& context, StoredSegment segment, Callback done);

 private:
  // Continues on the current node, with the lost records that follow `sequence`.
  void list_records(std::uint64_t sequence);
  void handle_response(OffsetRange sequences, const Result<ReplicaResponse>& response);
  void remove_lost_record(const RecordMetadata& record);
  void start_next_node();

  ScopedEnvironment environment_;
  StoredSegment segment_;
  Callback done_;
  std::size_t node_index_ = 0;
  std::optional<Incarnation> incarnation_;  // Of the current node.
  LossSearchResult result_;
};

}  // namespace trafmat
