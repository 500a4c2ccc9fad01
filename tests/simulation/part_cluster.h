#pragma once

#include <memory>
#include <optional>
#include <set>
#include <vector>

#include "simulation/simulated_network.h"
#include "storage/files/part_index.h"
#include "storage/parts/free_space_table.h"
#include "storage/parts/part_holder.h"
#include "storage/parts/repair_planner.h"

// The nodes and the log of the simulation of parts. The log is a correct one, since its own
// simulation covers it.
namespace trafmat::simulation {

enum class PartDefect : std::uint8_t {
  kNone,
  kUnwrittenParity,       // A frame is acknowledged with only k durable parts per group.
  kEarlyCollection,       // The audit takes records in flight for committed ones without manifests.
  kUncheckedIncarnation,  // The leader accepts receipts from before a restart.
};

// One node's disk, and the process that runs on it.
class PartNodeState final : public PartInventory {
 public:
  void start_process(Incarnation next_incarnation);
  Status store_part(const PartInfo& info);
  // Makes the process notice the corrupt parts.
  void scrub_parts();
  // Whether a reader of the manifest would get the part from this disk.
  [[nodiscard]] bool has_readable_part(const PartId& id, bool is_home) const;

  [[nodiscard]] std::vector<PartInfo> list_parts(FeedId feed, OffsetRange valid) const override {
    return index.list_parts(feed, valid);
  }
  [[nodiscard]] std::vector<FeedId> list_feeds() const override { return index.list_feeds(); }
  [[nodiscard]] InventorySummary take_summary(FeedId feed) override;
  void set_committed_end(FeedId, std::uint64_t) override {}
  void remove_parts(std::span<const PartId> ids) override;
  void set_floor(FeedId feed, std::uint64_t floor) override { index.raise_floor(feed, floor); }

  PartIndex index;
  PartIndex snapshot;  // What an old disk has.
  std::set<PartId> corrupt_parts;
  Incarnation incarnation = 0;
  std::optional<PartHolder> holder;  // Set while the process runs.
  InventorySummary summary;
  TimePoint nearly_full_end;
};

struct SimulatedRecord {
  OffsetRange valid;
  ManifestPtr manifest;  // Null for a whole frame.
};

struct PartCluster {
  PartCluster(Simulator& run, PartDefect planted_defect, ClusterShape shape);

  // Makes the placement state the truth.
  void publish_placement();
  [[nodiscard]] std::uint64_t get_committed_end() const {
    return records.empty() ? 0 : records.back().valid.end;
  }
  // Returns the committed manifests that intersect `valid`.
  [[nodiscard]] std::vector<ManifestPtr> list_manifests(OffsetRange valid) const;
  // Returns, for each part of `group`, the nodes from which it can be read.
  [[nodiscard]] std::vector<std::set<NodeId>> find_copies(const Manifest& manifest,
                                                          std::uint32_t group) const;

  Simulator& simulator;
  const PartDefect defect;
  const Scenario scenario;
  SimulatedNetwork network;
  std::vector<PartNodeState> nodes;
  std::set<NodeId> draining_nodes;
  FreeSpaceTable free_space;  // Shared by the writers.
  PlacementPtr placement = std::make_shared<Placement>();
  bool is_placement_current = false;
  bool has_addresses;                    // Without them, the placement shows no hosts.
  std::vector<SimulatedRecord> records;  // The committed ones.
  std::uint64_t floor = 0;
  std::uint64_t read_manifest_count = 0;  // By leaders that were not replaced yet.
  std::uint64_t removed_part_count = 0;
};

}  // namespace trafmat::simulation
