#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <vector>

#include "common/fair_queue.h"
#include "common/future.h"
#include "control/cluster_view.h"
#include "storage/files/part_types.h"

namespace trafmat {

// Reads parts from other nodes, with a few requests in flight per node and many parts in each. The
// backlog of a slow node therefore waits in the reader, which drops what is no longer needed.
// Confined to `executor`.
class PartReadQueue {
 public:
  struct Request {
    PartId id;
    std::uint64_t valid_end = 0;  // Of the part's frame.
    std::size_t byte_count = 0;
    Future<bool> cancellation;  // If it is ready before the read is sent, the read fails.
  };

  PartReadQueue(ClusterView& cluster, Executor executor)
      : cluster_(cluster), executor_(std::move(executor)) {}

  // Does not verify the part. A call that fails also fails the reads that are queued for `node`.
  Task<Result<SharedBytes>> read_part(NodeId node, Request request);

 private:
  static constexpr std::size_t kMaxBatchBytes = std::size_t{1} << 20;

  struct Read {
    Request request;
    WorkAttributes work;
    Future<Result<SharedBytes>> result;
  };

  struct Peer {
    FairQueue<Read> reads{kMaxBatchBytes};
    std::size_t sender_count = 0;
    bool has_starting_sender = false;
  };

  void start_sender(NodeId node);
  Task<> send_batches(NodeId node);
  [[nodiscard]] static std::vector<Read> take_batch(Peer& peer);
  Task<Status> send_batch(NodeId node, const std::vector<Read>& batch);

  ClusterView& cluster_;
  const Executor executor_;
  std::map<NodeId, Peer> peers_;
};

}  // namespace trafmat
