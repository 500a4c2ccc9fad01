#pragma once

#include <vector>

#include "control/cluster_view.h"
#include "storage/files/segment_store.h"
#include "storage/log/replica/replica.h"
#include "storage/log/replica/transfer_memory.h"

namespace trafmat {

// Sends `request` before returning, like ClusterView::call.
Task<Result<ReplicaResponse>> send_replica_request(ClusterView& cluster, NodeId node,
                                                   const ReplicaRequest& request, Duration timeout);

[[nodiscard]] std::vector<CopyState> list_stored_copies(const SegmentStore& store);

// Runs this node's Replica over a SegmentStore and serves it by RPC. Confined to `executor`.
class ReplicaService final : private ReplicaDisk {
 public:
  ReplicaService(Executor executor, ClusterView& cluster, SegmentStore& store,
                 const TransferMemory& transfer_memory);

  Task<Result<ReplicaResponse>> execute_request(ReplicaRequest request);

  [[nodiscard]] const Replica& get_replica() const { return replica_; }
  [[nodiscard]] SegmentStore& get_store() { return store_; }
  // As Replica::mark_copy_intact. A copy that is damaged in the store lacks records, and stays
  // corrupt.
  void mark_copy_intact(SegmentId id);

 private:
  [[nodiscard]] bool is_full() const override { return store_.is_full(); }
  [[nodiscard]] DiskSpace get_space() const override;
  void create_segment(SegmentId id, SegmentHeader header, Callback done) override;
  void append_records(SegmentId id, std::vector<LogRecord> records, bool use_reserve,
                      Callback done) override;
  void replace_segment(SegmentId id, SegmentHeader header, OffsetRange sequences,
                       std::vector<LogRecord> records, bool closes_file, bool use_reserve,
                       Callback done) override;
  void close_segment(SegmentId id, Callback done) override;
  void remove_segment(SegmentId id, Callback done) override;
  void read_records(SegmentId id, SegmentReadRequest query, ReadCallback done) override;

  Executor executor_;
  SegmentStore& store_;
  Replica replica_;
};

}  // namespace trafmat
