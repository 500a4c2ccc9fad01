#include "simulation/part_cluster.h"

#include <algorithm>
#include <utility>

namespace trafmat::simulation {

void PartNodeState::start_process(Incarnation next_incarnation) {
  incarnation = next_incarnation;
  summary = {.is_full = summary.is_full};
  holder.emplace(incarnation, *this);
}

Status PartNodeState::store_part(const PartInfo& info) {
  if (summary.is_full) {
    return Error{ErrorCode::kDiskFull, "the disk refuses writes"};
  }
  index.add_part({info});
  corrupt_parts.erase(info.id);
  if (!info.is_relocated) {
    summary.oldest_written_offset = std::min(summary.oldest_written_offset, info.id.valid_begin);
  }
  return {};
}

void PartNodeState::scrub_parts() {
  for (const PartId& id : std::exchange(corrupt_parts, {})) {
    summary.corrupt_count += index.find_part(id) ? 1 : 0;
    index.remove_part(id);
  }
}

bool PartNodeState::has_readable_part(const PartId& id, bool is_home) const {
  const std::optional<LocatedPart> part = index.find_part(id);
  return part && (is_home || part->info.is_relocated) && !corrupt_parts.contains(id);
}

InventorySummary PartNodeState::take_summary(FeedId feed) {
  summary.oldest_offset = index.get_oldest_offset(feed);
  const InventorySummary result = summary;
  summary.oldest_written_offset = UINT64_MAX;
  return result;
}

void PartNodeState::remove_parts(std::span<const PartId> ids) {
  for (const PartId& id : ids) {
    index.remove_part(id);
  }
}

PartCluster::PartCluster(Simulator& run, PartDefect planted_defect, ClusterShape shape)
    : simulator(run),
      defect(planted_defect),
      scenario(draw_scenario(run, Defect::kNone, shape)),
      network(run, scenario),
      nodes(shape != ClusterShape::kSmall ? scenario.node_count
                                          : run.draw_element<NodeId>({5, 5, 6, 7, 12})),
      has_addresses(shape == ClusterShape::kSmall || run.draw_boolean(0.5)) {
  for (PartNodeState& node : nodes) {
    node.start_process(1);
  }
  publish_placement();
}

void PartCluster::publish_placement() {
  Placement next{.version = placement->version + 1};
  for (NodeId id = 0; id < nodes.size(); ++id) {
    next.nodes.push_back({.id = id,
                          .incarnation = nodes[id].incarnation,
                          .is_up = nodes[id].holder.has_value(),
                          .is_draining = draining_nodes.contains(id)});
    if (has_addresses) {
      scenario.locate_node(next.nodes.back());
    }
  }
  placement = std::make_shared<const Placement>(std::move(next));
  is_placement_current = true;
}

std::vector<ManifestPtr> PartCluster::list_manifests(OffsetRange valid) const {
  std::vector<ManifestPtr> manifests;
  for (const SimulatedRecord& record : records) {
    if (record.manifest && !intersect_ranges(record.valid, valid).empty()) {
      manifests.push_back(record.manifest);
    }
  }
  return manifests;
}

std::vector<std::set<NodeId>> PartCluster::find_copies(const Manifest& manifest,
                                                       std::uint32_t group) const {
  std::vector<std::set<NodeId>> copies;
  for (const std::uint32_t index : manifest.grouping.list_members(group)) {
    copies.emplace_back();
    for (NodeId node = 0; node < nodes.size(); ++node) {
      if (nodes[node].has_readable_part(manifest.get_part_id(index),
                                        manifest.parts[index].node == node)) {
        copies.back().insert(node);
      }
    }
  }
  return copies;
}

}  // namespace trafmat::simulation
