#include "storage/log/replica/copy_reader.h"

#include <algorithm>
#include <optional>
#include <string>
#include <utility>

#include "common/notifier.h"
#include "storage/log/leader/node_selector.h"
#include "storage/log/replica/replica_service.h"

namespace trafmat {
namespace {

// Long, because a repeated read only adds load to a slow disk.
constexpr Duration kReadTimeout = std::chrono::seconds(20);
constexpr Duration kHedgeDelay = std::chrono::milliseconds(150);
// When all disks are slow, extra reads help nobody. So only this many reads ask a second copy after
// kHedgeDelay, and the others after kMaxHedgeDelay.
constexpr std::size_t kMaxHedgedCount = 4;
constexpr Duration kMaxHedgeDelay = std::chrono::seconds(5);
// A node whose read was overtaken is asked last for this long.
constexpr Duration kSlowPeriod = std::chrono::seconds(5);

}  // namespace

struct CopyReader::Read {
  ReplicaRequest request;
  std::vector<NodeId> pending_nodes;  // In the order of their requests.
  std::optional<std::vector<LogRecord>> records;
  std::string failures;
  std::vector<NodeId> damaged_nodes;  // Those that have the record corrupt, or lack it.
  bool has_stated_loss = false;       // A copy has the record as lost.
  Notifier changed;
};

Task<Result<std::vector<LogRecord>>> CopyReader::read_records(StoredSegment segment,
                                                              SegmentReadRequest query,
                                                              bool is_large) {
  const Executor executor = co_await asio::this_coro::executor;
  query.sequence_limit = segment.extent.sequences.end;
  const auto read = std::make_shared<Read>();
  read->request = {.operation = ReplicaOperation::kRead, .segment = segment.id, .query = query};
  read->request.is_urgent = query.is_urgent();
  sort_copies(segment.nodes);

  bool is_hedged = false;
  auto next_node = segment.nodes.begin();
  TimePoint request_time;
  while (!read->records && (next_node != segment.nodes.end() || !read->pending_nodes.empty())) {
    const std::uint64_t version = read->changed.get_version();
    const Duration hedge_delay =
        !is_large && (is_hedged || hedged_count_ < kMaxHedgedCount) ? kHedgeDelay : kMaxHedgeDelay;
    if (next_node != segment.nodes.end() &&
        (read->pending_nodes.empty() || Clock::now() >= request_time + hedge_delay)) {
      if (!read->pending_nodes.empty() && !std::exchange(is_hedged, true)) {
        ++hedged_count_;
      }
      request_time = Clock::now();
      read->pending_nodes.push_back(*next_node);
      spawn_task(executor, read_copy(read, *next_node++));
    }
    co_await read->changed.wait_for_change(version, Clock::now() + kHedgeDelay);
  }
  hedged_count_ -= is_hedged ? 1 : 0;
  if (read->records) {
    co_return std::move(*read->records);
  }
  const bool is_lost =
      (!segment.nodes.empty() && read->damaged_nodes.size() == segment.nodes.size()) ||
      (read->has_stated_loss && segment.is_record_lost(query));
  co_return make_error(is_lost ? ErrorCode::kDataLoss : ErrorCode::kUnavailable,
                       "no copy of segment {} is readable{}", format_segment_id(segment.id),
                       read->failures);
}

void CopyReader::sort_copies(std::vector<NodeId>& nodes) {
  const PlacementPtr placement = cluster_.get_placement();
  sort_by_proximity(nodes, cluster_.get_node_id(), *placement);
  for (const NodeId node : std::vector(nodes)) {
    if (cluster_.get_peer_health().get_state(node, PeerService::kLogRead, Clock::now()) !=
            PeerState::kHealthy ||
        (node != cluster_.get_node_id() && !placement->is_node_up(node))) {
      std::erase(nodes, node);
      nodes.push_back(node);
    }
  }
}

Task<> CopyReader::read_copy(std::shared_ptr<Read> read, NodeId node) {
  Result<ReplicaResponse> response =
      co_await send_replica_request(cluster_, node, read->request, kReadTimeout);
  const auto position = std::ranges::find(read->pending_nodes, node);
  if (!response.ok()) {
    read->failures += fmt::format("; node {}: {}", node, response.error().message);
    const ErrorCode code = response.error().code;
    read->has_stated_loss = read->has_stated_loss || code == ErrorCode::kDataLoss;
    if (code == ErrorCode::kCorrupt || code == ErrorCode::kNotFound ||
        code == ErrorCode::kDataLoss) {
      read->damaged_nodes.push_back(node);
    }
  } else if (!read->records) {
    read->records = std::move(response->records);
    for (const NodeId overtaken : std::span(read->pending_nodes.begin(), position)) {
      cluster_.get_peer_health().avoid_peer(overtaken, PeerService::kLogRead,
                                            Clock::now() + kSlowPeriod);
    }
  }
  read->pending_nodes.erase(position);
  read->changed.notify_all();
}

}  // namespace trafmat
