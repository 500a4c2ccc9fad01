#include "simulation/part_leader.h"

#include <algorithm>
#include <utility>

#include "block/frame/parity.h"
#include "storage/parts/receipts.h"

namespace trafmat::simulation {
namespace {

constexpr Duration kCallTimeout = 5s;

// As PartFetcher does, reads the part or the rest of its group from running nodes.
bool can_fetch_part(const PartCluster& cluster, const Manifest& manifest, std::uint32_t index) {
  const std::uint32_t group = manifest.grouping.get_group(index);
  const std::vector<std::uint32_t> members = manifest.grouping.list_members(group);
  const std::vector<std::set<NodeId>> copies = cluster.find_copies(manifest, group);
  const auto is_readable = [&](const std::set<NodeId>& nodes) {
    return std::ranges::any_of(nodes,
                               [&](NodeId node) { return cluster.nodes[node].holder.has_value(); });
  };
  return is_readable(copies[std::ranges::find(members, index) - members.begin()]) ||
         std::ranges::count_if(copies, is_readable) + kParityPartCount >= members.size();
}

}  // namespace

PartLeader::PartLeader(PartCluster& cluster, NodeId node, Epoch epoch, PlacementPtr placement)
    : cluster_(cluster),
      node_(node),
      placement_(std::move(placement)),
      limiter_(cluster.scenario.config.repair_bytes_per_second) {
  auditor_.emplace(0, epoch, cluster.scenario.config, placement_,
                   static_cast<AuditEnvironment&>(*this), limiter_);
}

void PartLeader::submit_frame(OffsetRange valid, const wire::FrameReceipts& receipts) {
  if (valid.begin !=
      (pending_.empty() ? cluster_.get_committed_end() : pending_.back().valid.end)) {
    return cluster_.simulator.count_situation("frame of a superseded writer");
  }
  if (!are_receipts_current(0, valid, receipts, *placement_) &&
      cluster_.defect != PartDefect::kUncheckedIncarnation) {
    return cluster_.simulator.count_situation("outdated receipt");
  }
  SimulatedRecord& record = pending_.emplace_back(SimulatedRecord{valid});
  if (receipts.receipts_size() > 0) {
    record.manifest =
        std::make_shared<const Manifest>(build_manifest(0, {.valid = valid}, receipts).value());
  }
  schedule_callback(cluster_.simulator.draw_duration(10 * cluster_.scenario.disk_latency),
                    [this] { commit_oldest_record(); });
}

void PartLeader::commit_oldest_record() {
  if (pending_.empty()) {
    return;
  }
  const SimulatedRecord& record = cluster_.records.emplace_back(std::move(pending_.front()));
  pending_.pop_front();
  cluster_.simulator.trace_event("commit [{}, {})", record.valid.begin, record.valid.end);
  if (record.manifest && !final_extent_) {
    auditor_->add_manifest(*record.manifest);
  }
}

void PartLeader::end_epoch() {
  final_extent_ = get_extent();
  while (!pending_.empty() && cluster_.simulator.draw_boolean(0.7)) {
    cluster_.simulator.count_situation("adopted record");
    commit_oldest_record();
  }
  pending_.clear();
}

void PartLeader::set_placement(PlacementPtr placement) {
  if (placement->version > placement_->version) {
    placement_ = std::move(placement);
    auditor_->set_placement(placement_);
  }
}

LogStatus PartLeader::get_status() const {
  LogStatus status;
  auditor_->add_status(status);
  return status;
}

LogExtent PartLeader::get_extent() const {
  const std::uint64_t committed_end = cluster_.get_committed_end();
  const std::uint64_t appended_end = pending_.empty() ? committed_end : pending_.back().valid.end;
  return final_extent_.value_or(
      LogExtent{cluster_.floor,
                cluster_.defect == PartDefect::kEarlyCollection ? appended_end : committed_end,
                appended_end});
}

void PartLeader::schedule_callback(Duration delay, std::function<void()> callback) {
  cluster_.simulator.schedule_event(delay, guard_callback(std::move(callback)));
}

void PartLeader::read_manifests(OffsetRange range,
                                std::function<void(Result<ManifestBatch>)> done) {
  Simulator& simulator = cluster_.simulator;
  std::vector<ManifestPtr> manifests = cluster_.list_manifests(range);
  if (const std::size_t limit = cluster_.scenario.config.segment_batch_size;
      manifests.size() > limit) {
    manifests.resize(limit);
    range.end = manifests.back()->valid.end;
  }
  simulator.trace_event("node {} reads [{}, {})", node_, range.begin, range.end);
  cluster_.read_manifest_count += final_extent_ ? 0 : manifests.size();
  Result<ManifestBatch> batch = ManifestBatch{range, {range.begin}, std::move(manifests)};
  if (range.begin < cluster_.floor ||
      simulator.draw_boolean(cluster_.scenario.message_fault_probability)) {
    batch = Error{ErrorCode::kUnavailable, "no copy is readable"};
  }
  schedule_callback(simulator.draw_duration(cluster_.scenario.disk_latency),
                    [done = std::move(done), batch] { done(batch); });
}

void PartLeader::call_holder(NodeId node, AuditRequest request,
                             std::function<void(Result<AuditResponse>)> done) {
  cluster_.network.send_request<AuditResponse>(
      node_, node, kCallTimeout,
      [&cluster = cluster_, node,
       request = std::move(request)](const Responder<AuditResponse>& respond) {
        std::optional<PartHolder>& holder = cluster.nodes[node].holder;
        const Result<AuditResponse> response =
            holder ? holder->handle_request(request) : Error{ErrorCode::kUnavailable, "down"};
        if (holder && !request.removals.empty()) {
          cluster.simulator.trace_event("node {} removes {} parts: {}", node,
                                        request.removals.size(), response.ok());
          cluster.simulator.count_situation(response ? "removal" : "outdated removal");
          cluster.removed_part_count += response ? request.removals.size() : 0;
        }
        respond(response);
      },
      guard_callback(std::move(done)));
}

void PartLeader::repair_part(const PartRepair& repair, std::function<void(Status)> done) {
  cluster_.network.send_request<void>(
      node_, repair.target, kCallTimeout,
      [&cluster = cluster_, repair](const Responder<void>& respond) {
        const Manifest& manifest = *repair.manifest;
        PartNodeState& target = cluster.nodes[repair.target];
        if (!target.holder || !can_fetch_part(cluster, manifest, repair.index)) {
          return respond(Error{ErrorCode::kUnavailable, "down"});
        }
        cluster.simulator.trace_event("node {} repairs part {} at {}", repair.target, repair.index,
                                      manifest.valid.begin);
        cluster.simulator.count_situation("repair");
        respond(target.store_part({.id = manifest.get_part_id(repair.index),
                                   .valid_end = manifest.valid.end,
                                   .byte_count = manifest.parts[repair.index].byte_count,
                                   .is_relocated = true}));
      },
      guard_callback(std::move(done)));
}

}  // namespace trafmat::simulation
