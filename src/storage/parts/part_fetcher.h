#pragma once

#include <cstdint>
#include <map>
#include <memory>

#include "common/weighted_semaphore.h"
#include "control/cluster_view.h"
#include "storage/parts/manifest.h"
#include "storage/parts/part_locator.h"

namespace trafmat {

// Reads a part from the node that holds it. If none does, or that node has stopped answering, it
// computes the part from the others of its group. Confined to one executor.
class PartFetcher {
 public:
  PartFetcher(ServiceContext& context, ClusterView& cluster);

  // Verifies the manifest's checksum. Fails with kExpired, with kDataLoss if every node has
  // answered and too few parts are intact, or with kUnavailable.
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
  // Whether `node` has answered none of its pending reads for kMaxPartDelay.
  [[nodiscard]] bool is_stalled(NodeId node) const;
  Task<> fetch_member(std::shared_ptr<Read> read, Member& member);
  Task<bool> read_from_node(Read& read, Member& member, NodeId node);
  Task<Result<SharedBytes>> reconstruct_target(const Read& read);

  ServiceContext& context_;
  ClusterView& cluster_;
  WeightedSemaphore reconstruction_bytes_;
  PartLocator locator_{cluster_};
  std::map<NodeId, NodeProgress> progress_;
};

// Whether `part` has the size and checksum that `entry` states.
[[nodiscard]] bool matches_entry(ByteSpan part, const ManifestEntry& entry);

}  // namespace trafmat
