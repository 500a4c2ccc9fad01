#pragma once

#include <optional>
#include <string>

#include "simulation/simulated_cluster.h"
#include "storage/log/recovery/chain_reconstruction.h"

namespace trafmat::simulation {

// Compares all disks with etcd and the History, and so finds a missing copy before a further fault
// turns it into a loss. It also enforces the fault model: one damaged disk until it is repaired.
class StorageChecker {
 public:
  // With an injected defect nothing is checked, so that only an effect on clients reveals it.
  explicit StorageChecker(SimulatedCluster& cluster);

  // Returns whether the disk of `node` may lose data now, and if so expects that it does.
  [[nodiscard]] bool try_admit_damage(NodeId node);

  // While the leader may not know the scenario's domains, a quorum is not checked against them.
  void set_domains_known(bool are_known) { are_domains_known_ = are_known; }

  // The last damaged disk has been repaired, and no longer counts as a copy.
  void expect_intact_disks() { damaged_node_ = kNoNode; }
  // From now on no damage is admitted, and one intact copy of each record counts as a quorum.
  void expect_damage_on_all_disks() { is_beyond_fault_model_ = true; }

  // Every closed segment is durable on a quorum.
  void check_closed_segments();
  // Rebuilding etcd from the disks at this instant would keep every committed record, and restore
  // none that a confirmed leader has discarded.
  void check_reconstruction();

  // Each returns a description of the first one, or nullopt.
  [[nodiscard]] std::optional<std::string> find_incomplete_segment() const;
  [[nodiscard]] std::optional<std::string> find_obsolete_copy() const;

 private:
  [[nodiscard]] ReconstructedLog reconstruct_without(NodeId missing_node) const;
  void check_discarded_records(const ReconstructedLog& log);
  void check_new_record(const LogRecord& record);
  void count_update(const LogHead& previous, const MetadataUpdate& update);
  [[nodiscard]] bool has_copy(NodeId node, SegmentId id, OffsetRange sequences) const;
  // The damaged disk counts as a copy.
  [[nodiscard]] bool has_quorum(const std::vector<NodeId>& nodes, SegmentId id,
                                OffsetRange sequences, std::size_t min_copy_count = 0) const;
  [[nodiscard]] bool has_every_record(const std::vector<NodeId>& nodes, SegmentId id,
                                      OffsetRange sequences) const;
  [[nodiscard]] bool is_damage_repaired() const;
  // The sequence numbers of the longest copy.
  [[nodiscard]] OffsetRange get_stored_range(const OpenSegment& segment) const;

  SimulatedCluster& cluster_;
  bool is_enabled_;
  bool is_beyond_fault_model_ = false;
  bool are_domains_known_ = true;
  NodeId damaged_node_ = kNoNode;
  SegmentId newest_damaged_segment_;
};

}  // namespace trafmat::simulation
