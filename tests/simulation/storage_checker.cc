#include "simulation/storage_checker.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <bit>

namespace trafmat::simulation {
namespace {

std::size_t count_domains(const Scenario& scenario, const std::vector<NodeId>& nodes) {
  std::uint32_t domains = 0;
  for (const NodeId node : nodes) {
    domains |= 1U << scenario.get_domain(node);
  }
  return std::popcount(domains);
}

}  // namespace

StorageChecker::StorageChecker(SimulatedCluster& cluster)
    : cluster_(cluster), is_enabled_(cluster.scenario.defect == Defect::kNone) {
  if (is_enabled_) {
    cluster.on_first_commit = [this](const LogRecord& record) { check_new_record(record); };
    cluster.etcd.add_listener([this](const LogHead& previous, const MetadataUpdate& update) {
      count_update(previous, update);
      check_closed_segments();
    });
  }
}

bool StorageChecker::try_admit_damage(NodeId node) {
  if (is_beyond_fault_model_ || cluster_.scenario.node_count == 1 ||
      (damaged_node_ != kNoNode && damaged_node_ != node && !is_damage_repaired())) {
    return false;
  }
  damaged_node_ = node;
  newest_damaged_segment_ = cluster_.etcd.get_head().newest_segment;
  return true;
}

void StorageChecker::check_closed_segments() {
  if (!is_enabled_) {
    return;
  }
  std::uint64_t sequence_end = cluster_.etcd.get_head().sequence_floor;
  for (const auto& [sequence, segment] : cluster_.etcd.get_closed_segments()) {
    cluster_.simulator.check_condition(sequence == sequence_end,
                                       "storage: the chain has a gap at sequence={}", sequence_end);
    cluster_.simulator.check_condition(
        has_quorum(segment.nodes, segment.id, segment.extent.sequences),
        "storage: the closed segment with epoch={} index={} lacks a quorum of copies",
        segment.id.epoch, segment.id.index);
    sequence_end = segment.extent.sequences.end;
  }
}

void StorageChecker::check_reconstruction() {
  if (!is_enabled_) {
    return;
  }
  std::uint64_t sequence = cluster_.etcd.get_head().sequence_floor;
  Epoch previous_epoch = 0;
  const ReconstructedLog log = reconstruct_without(kNoNode);
  check_discarded_records(log);
  if (cluster_.scenario.node_count > 1) {
    check_discarded_records(
        reconstruct_without(damaged_node_ == kNoNode ? cluster_.draw_node() : damaged_node_));
  }
  cluster_.simulator.check_condition(
      log.metadata.head.sequence_floor <= sequence,
      "storage: rebuilding etcd would raise the floor to sequence={}",
      log.metadata.head.sequence_floor);
  for (const StoredSegment& segment : log.metadata.closed_segments) {
    cluster_.simulator.check_condition(
        previous_epoch == 0 || previous_epoch == segment.id.epoch ||
            segment.extent.sequences.begin <= cluster_.history.get_end(),
        "storage: rebuilding etcd would attach segment {} to a discarded tail",
        format_segment_id(segment.id));
    previous_epoch = segment.id.epoch;
    const LogRecord* record = cluster_.history.find_record(sequence);
    while (record != nullptr && segment.extent.sequences.contains(sequence) &&
           segment.id.epoch == Payload::parse(*record).writer_epoch) {
      sequence = record->metadata.sequences.end;
      record = cluster_.history.find_record(sequence);
    }
  }
  cluster_.simulator.check_condition(sequence == cluster_.history.get_end(),
                                     "storage: rebuilding etcd would lose sequence={}", sequence);
}

std::optional<std::string> StorageChecker::find_incomplete_segment() const {
  for (const auto& [sequence, segment] : cluster_.etcd.get_closed_segments()) {
    std::vector<NodeId> nodes = segment.nodes;
    std::erase_if(
        nodes, [&](NodeId node) { return !has_copy(node, segment.id, segment.extent.sequences); });
    if (nodes != segment.nodes ||
        count_domains(cluster_.scenario, nodes) < cluster_.get_placement()->get_replica_count()) {
      return fmt::format("segment {} is listed on nodes {} and complete on {}",
                         format_segment_id(segment.id), segment.nodes, nodes);
    }
  }
  return std::nullopt;
}

std::optional<std::string> StorageChecker::find_obsolete_copy() const {
  const auto& closed_segments = cluster_.etcd.get_closed_segments();
  for (const NodeInfo& node : cluster_.get_placement()->nodes) {
    for (const auto& [id, file] : cluster_.get_disk(node.id).get_files()) {
      if (file.records.empty()) {
        continue;
      }
      const std::uint64_t sequence = file.records.front().metadata.sequences.begin;
      const auto entry = closed_segments.find(sequence);
      const bool is_redundant = entry != closed_segments.end() && entry->second.id == id &&
                                (node.is_draining || !contains_node(entry->second.nodes, node.id));
      if (is_redundant || sequence < cluster_.etcd.get_head().sequence_floor) {
        return fmt::format("node {} keeps an obsolete copy of segment {}", node.id,
                           format_segment_id(id));
      }
    }
  }
  return std::nullopt;
}

ReconstructedLog StorageChecker::reconstruct_without(NodeId missing_node) const {
  SegmentCopies copies;
  for (NodeId node = 0; node < cluster_.scenario.node_count; ++node) {
    for (const auto& [id, file] : cluster_.get_disk(node).get_files()) {
      if (node != missing_node) {
        copies[id][node] = file.describe_copy(id);
      }
    }
  }
  return reconstruct_log(copies);
}

void StorageChecker::check_discarded_records(const ReconstructedLog& log) {
  const std::vector<StoredSegment>& segments = log.metadata.closed_segments;
  if (segments.empty() || segments.back().id.epoch >= cluster_.history.get_confirmed_epoch()) {
    return;
  }
  const StoredSegment& last = segments.back();
  const LogRecord* record = cluster_.history.find_record(last.extent.sequences.end - 1);
  cluster_.simulator.check_condition(
      record != nullptr && Payload::parse(*record).writer_epoch == last.id.epoch &&
          record->metadata == log.metadata.head.last_closed_record &&
          record->metadata.valid.end == last.extent.valid.end,
      "storage: rebuilding etcd would restore discarded records of segment {} up to sequence={}",
      format_segment_id(last.id), last.extent.sequences.end);
}

void StorageChecker::check_new_record(const LogRecord& record) {
  const auto is_durable = [&](const OpenSegment& segment) {
    return has_quorum(segment.get_nodes(), segment.id, record.metadata.sequences,
                      segment.quorum.size);
  };
  cluster_.simulator.check_condition(
      std::ranges::any_of(cluster_.etcd.get_head().open_segments, is_durable),
      "storage: sequence={} committed without a quorum of copies", record.metadata.sequences.begin);
}

void StorageChecker::count_update(const LogHead& previous, const MetadataUpdate& update) {
  Simulator& simulator = cluster_.simulator;
  if (update.head.newest_segment.epoch == previous.newest_segment.epoch) {
    if (update.head.newest_segment != previous.newest_segment) {
      simulator.count_situation("roll");
      if (!previous.open_segments.empty() &&
          previous.open_segments.back().quorum != update.head.open_segments.back().quorum) {
        simulator.count_situation("roll to another write quorum");
      }
    } else if (update.head.open_segments == previous.open_segments &&
               !update.closed_segments.empty()) {
      simulator.count_situation("copy moved by repair");
    }
    return;
  }
  simulator.count_situation("takeover");
  if (update.closed_segments.size() > 1) {
    simulator.count_situation("takeover that adopts several segments");
  }
  std::uint64_t sequence_end = previous.last_closed_record.sequences.end;
  for (const OpenSegment& segment : previous.open_segments) {
    if (const OffsetRange range = get_stored_range(segment); !range.empty()) {
      if (range.begin != sequence_end) {
        simulator.count_situation(range.begin < sequence_end
                                      ? "takeover after a stalled roll"
                                      : "takeover with a gap between segments");
      }
      sequence_end = range.end;
    }
  }
}

bool StorageChecker::has_copy(NodeId node, SegmentId id, OffsetRange sequences) const {
  const SimulatedFile* file = cluster_.get_disk(node).find_file(id);
  return file != nullptr && file->get_intact_end() >= sequences.end &&
         file->records.front().metadata.sequences.begin <= sequences.begin;
}

bool StorageChecker::has_quorum(const std::vector<NodeId>& nodes, SegmentId id,
                                OffsetRange sequences, std::size_t min_copy_count) const {
  if (is_beyond_fault_model_) {
    return has_every_record(nodes, id, sequences);
  }
  std::vector<NodeId> holders = nodes;
  std::erase_if(holders, [&](NodeId node) {
    return node != damaged_node_ && !has_copy(node, id, sequences);
  });
  return holders.size() >= min_copy_count &&
         (are_domains_known_ ? count_domains(cluster_.scenario, holders) : holders.size()) >=
             std::min<std::size_t>(2, cluster_.scenario.node_count);
}

bool StorageChecker::has_every_record(const std::vector<NodeId>& nodes, SegmentId id,
                                      OffsetRange sequences) const {
  std::map<std::uint64_t, std::uint64_t> ends;  // Of the intact records, by their beginning.
  for (const NodeId node : nodes) {
    const SimulatedFile* file = cluster_.get_disk(node).find_file(id);
    for (std::size_t index = 0; file != nullptr && index < file->synced_count; ++index) {
      if (!file->corrupt_indexes.contains(index)) {
        const OffsetRange range = file->records[index].metadata.sequences;
        ends[range.begin] = range.end;
      }
    }
  }
  while (!sequences.empty() && ends.contains(sequences.begin)) {
    sequences.begin = ends[sequences.begin];
  }
  return sequences.empty();
}

bool StorageChecker::is_damage_repaired() const {
  const SimulatedDisk& disk = cluster_.get_disk(damaged_node_);
  const auto is_corrupt = [](const auto& entry) { return !entry.second.corrupt_indexes.empty(); };
  const auto is_affected = [&](const OpenSegment& segment) {
    const SimulatedFile* file = disk.find_file(segment.id);
    return segment.id <= newest_damaged_segment_ ||
           (contains_node(segment.get_nodes(), damaged_node_) &&
            (file == nullptr || file->describe_copy(segment.id).is_partly_restored()));
  };
  const std::vector<OpenSegment>& open_segments = cluster_.etcd.get_head().open_segments;
  return !open_segments.empty() && std::ranges::none_of(open_segments, is_affected) &&
         std::ranges::none_of(disk.get_files(), is_corrupt) && !find_incomplete_segment();
}

OffsetRange StorageChecker::get_stored_range(const OpenSegment& segment) const {
  OffsetRange longest;
  for (const Member& member : segment.members) {
    if (const SimulatedFile* file = cluster_.get_disk(member.node).find_file(segment.id)) {
      longest = std::ranges::max(longest, file->describe_copy(segment.id).extent.sequences, {},
                                 &OffsetRange::end);
    }
  }
  return longest;
}

}  // namespace trafmat::simulation
