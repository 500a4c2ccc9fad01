#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <vector>

#include "common/weighted_semaphore.h"
#include "control/cluster_view.h"
#include "control/placement/failure_domains.h"
#include "storage/parts/manifest.h"
#include "storage/parts/part_locator.h"
#include "storage/parts/part_read_queue.h"

namespace trafmat {

// Reads a part from the manifest's node, or from one of its successors. If none has it, or the node
// is late and the retry budget allows, it computes the part from the others of its group. Confined
// to `executor`.
class PartFetcher {
 public:
  PartFetcher(ServiceContext& context, ClusterView& cluster, const Executor& executor,
              Duration repair_delay);

  // Verifies the manifest's checksum. Fails with kExpired, with kDataLoss if every node has
  // answered and too few parts are intact, with kTimeout once its work is cancelled, or with
  // kUnavailable.
  Task<Result<SharedBytes>> fetch_part(std::shared_ptr<const Manifest> manifest,
                                       std::uint32_t index);

 private:
  struct Member;
  struct Read;

  struct NodeProgress {
    std::size_t pending_count = 0;
    TimePoint time;  // Of its last answer, or of the request that ended an idle period.
  };

  Task<Result<SharedBytes>> complete_read(std::shared_ptr<Read> read);
  // Starts enough requests that the read can complete without the nodes that are stalled.
  void start_members(const Executor& executor, const std::shared_ptr<Read>& read);
  // Lets `read` fetch the rest of its group, and charges `byte_count` until it ends.
  Task<bool> allow_reconstruction(std::shared_ptr<Read> read, std::size_t byte_count);
  // Whether `node` has answered none of its pending reads for kMaxPartDelay, or is suspected.
  [[nodiscard]] bool is_late(NodeId node);
  Task<> fetch_member(std::shared_ptr<Read> read, Member& member);
  // Whether the failure of `home` is too recent for repair to have relocated its parts.
  [[nodiscard]] bool has_just_failed(NodeId home) const;
  [[nodiscard]] std::vector<NodeId> find_successors(const Manifest& manifest, std::uint32_t index);
  Task<bool> read_from_node(Read& read, Member& member, NodeId node);
  Task<Result<SharedBytes>> reconstruct_target(const Read& read);

  ServiceContext& context_;
  ClusterView& cluster_;
  const Duration repair_delay_;
  RetryBudget& budget_;
  WeightedSemaphore reconstruction_bytes_;
  PartLocator locator_;
  PartReadQueue reads_;
  PlacementPtr domain_placement_;
  FailureDomains domains_;  // Of domain_placement_.
  std::map<NodeId, NodeProgress> progress_;
};

// Whether `part` has the size and checksum that `entry` states.
[[nodiscard]] bool matches_entry(ByteSpan part, const ManifestEntry& entry);

}  // namespace trafmat
