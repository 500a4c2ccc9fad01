#include "server/backup/restore_layout.h"

#include <algorithm>
#include <limits>
#include <map>

#include "storage/parts/repair_planner.h"

namespace trafmat {
namespace {

constexpr std::size_t kCopyCount = kFullTolerance + 1;
// Retention deletes whole segments. A log does not exceed its limits by much, so this share of its
// size and of its age is also a small share of each limit.
constexpr int kMinSegmentsPerLog = 16;
constexpr std::uint64_t kMinSegmentBytes = std::uint64_t{1} << 20;
constexpr UnixMicros kMinSegmentMicros = 1'000'000;
// Stands for the backup in a plan of repairs.
constexpr NodeId kBackupHolder = std::numeric_limits<NodeId>::max();

}  // namespace

void RecordTotals::add_record(const LogRecord& record) {
  times = {stored_bytes == 0 ? record.metadata.time : times.from, record.metadata.time};
  record_bytes += record.count_data_bytes();
  stored_bytes += record.count_data_bytes() + record.metadata.part_bytes;
}

RestoreLayout::RestoreLayout(const wire::BackupManifest& manifest,
                             const std::vector<NodeId>& nodes) {
  for (const NodeId node : nodes) {
    nodes_.push_back({.id = node});
  }
  std::map<NodeId, DomainId> domains;
  for (const auto& node : manifest.nodes()) {
    if (node.failure_domain() != node.id()) {
      domains[node.id()] = node.failure_domain();
    }
  }
  if (FailureDomains original(std::move(domains));
      original.count_domains(nodes) >= kMinDomainCount) {
    domains_ = std::move(original);
  }
  if (manifest.segment_bytes() != 0) {
    log_config_.segment_bytes = manifest.segment_bytes();
  }
}

bool RestoreLayout::is_segment_full(const RecordTotals& segment, UnixMicros next_time,
                                    const RecordTotals& log, std::uint64_t preceding_bytes) const {
  return segment.record_bytes >= log_config_.segment_bytes ||
         segment.stored_bytes >= choose_max_stored_bytes(log_config_, preceding_bytes) ||
         segment.stored_bytes >=
             std::max(log.stored_bytes / kMinSegmentsPerLog, kMinSegmentBytes) ||
         next_time - segment.times.from >
             std::max((log.times.to - log.times.from) / kMinSegmentsPerLog, kMinSegmentMicros);
}

std::vector<NodeId> RestoreLayout::select_segment_holders(LogId log, std::uint64_t index) const {
  std::vector<NodeId> nodes(nodes_.size());
  for (std::size_t position = 0; position < nodes.size(); ++position) {
    nodes[position] = nodes_[(((log + index) * kCopyCount) + position) % nodes.size()].id;
  }
  nodes = domains_.select_nodes(std::move(nodes), kCopyCount);
  nodes.resize(std::min(nodes.size(), kCopyCount));
  return nodes;
}

const std::vector<std::vector<NodeId>>& RestoreLayout::select_part_holders(
    const Manifest& manifest) {
  if (planned_manifest_ && planned_manifest_->get_part_id(0) == manifest.get_part_id(0)) {
    return part_holders_;
  }
  planned_manifest_ = std::make_shared<const Manifest>(manifest);
  part_holders_.assign(manifest.parts.size(), {});
  // As if each part were on its original node, and a draining node had all of them.
  std::map<NodeId, HolderListing> holders = {{kBackupHolder, {.role = HolderRole::kDraining}}};
  for (const NodeInfo& node : nodes_) {
    holders[node.id] = {.role = HolderRole::kPermanent, .target = &node};
  }
  for (std::uint32_t index = 0; index < manifest.parts.size(); ++index) {
    const PartInfo part{.id = manifest.get_part_id(index), .is_relocated = true};
    holders[kBackupHolder].parts.push_back(part);
    if (const auto home = holders.find(manifest.parts[index].node); home != holders.end()) {
      home->second.parts.push_back(part);
      part_holders_[index].push_back(home->first);
    }
  }
  const RepairPlan plan = plan_repairs(std::span(&planned_manifest_, 1), holders, domains_,
                                       static_cast<int>(std::min(nodes_.size(), kCopyCount)) - 1,
                                       [](const Manifest&) { return false; });
  for (const PartRepair& repair : plan.repairs) {
    part_holders_[repair.index].push_back(repair.target);
  }
  return part_holders_;
}

}  // namespace trafmat
