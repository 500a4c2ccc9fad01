#include "storage/log/recovery/recovery.h"

#include <fmt/format.h>

#include <algorithm>
#include <ranges>
#include <set>
#include <utility>

#include "common/file.h"
#include "common/runtime.h"
#include "control/placement/placement_changes.h"
#include "protocol/frame_time.h"
#include "protocol/query.pb.h"
#include "storage/log/leader/leader_host.h"
#include "storage/log/metadata/metadata_store.h"
#include "storage/log/recovery/chain_reconstruction.h"
#include "storage/log/replica/replica_service.h"
#include "storage/log/wire_format.h"

namespace trafmat {

namespace {

constexpr std::uint32_t kInventoryVersion = 6;
constexpr std::size_t kMaxInventoryBytes = std::size_t{1} << 30;
// Leaders compare the deadline with their own clocks, so the command enforces the timeout itself.
constexpr UnixMicros kNoDeadline = std::numeric_limits<UnixMicros>::max();
constexpr Duration kHeadPollInterval = std::chrono::milliseconds(50);
constexpr Epoch kRecoveryEpochGap = 1'000'000'000;
// A log with a more recent record may have had further ones in flight when its disks were copied.
constexpr UnixMicros kMinIdleMicros = 60'000'000;

// Returns the epoch of a recovered log whose disks end at `disk_epoch`. A missing disk may have
// later epochs, also those of an earlier recovery from the same disks, and they must not be reused.
Epoch select_recovered_epoch(Epoch disk_epoch, UnixMicros now) {
  return std::cmp_greater(now, disk_epoch) ? static_cast<Epoch>(now)
                                           : disk_epoch + kRecoveryEpochGap;
}

// Sets published_feeds and retired_feeds of `inventory`. Retirement is permanent, so an uncommitted
// record proves it too.
void read_published_feeds(SegmentStore& store, DiskInventory& inventory) {
  std::vector<SegmentInfo> segments = store.list_segments();
  Runtime runtime(1);
  wire::PublisherRecord newest;
  for (; !segments.empty() && segments.back().id.log == kPublisherLog; segments.pop_back()) {
    const SegmentInfo& segment = segments.back();
    const auto records = runtime.run_blocking(
        store.read_records(segment.id, {.range = segment.last_record.sequences}));
    if (!records.ok() || records->empty() ||
        (segment.last_record.is_payload_lost && segment.last_record.checkpoint.empty())) {
      continue;
    }
    // A record with a checkpoint lists only the retired feeds in its payload.
    const LogRecord& record = records->back();
    const std::string_view bytes = record.metadata.checkpoint.empty()
                                       ? as_string_view(record.payload.span())
                                       : std::string_view(record.metadata.checkpoint);
    if (newest.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) {
      break;
    }
  }
  store.stop();
  runtime.stop();
  for (const auto& entry : newest.frontier().feeds()) {
    inventory.published_feeds.push_back(entry.feed());
    if (entry.is_retired()) {
      inventory.retired_feeds.push_back(entry.feed());
    }
  }
}

bool has_saved_addition(FeedId feed, const std::vector<DiskInventory>& inventories) {
  const auto is_addition = [feed](const FeedInfo& saved) {
    return saved.id == feed && !saved.is_initial;
  };
  return std::ranges::any_of(inventories, [&](const DiskInventory& inventory) {
    return inventory.membership && std::ranges::any_of(inventory.membership->feeds, is_addition);
  });
}

bool is_feed_published(FeedId feed, const std::vector<DiskInventory>& inventories) {
  return std::ranges::any_of(inventories, [feed](const DiskInventory& inventory) {
    return std::ranges::find(inventory.published_feeds, feed) != inventory.published_feeds.end();
  });
}

// Fails unless the disks have segments, and all belong to one cluster.
Result<StoreIdentity> find_identity(const std::vector<DiskInventory>& inventories) {
  // If all file headers of a disk are corrupt, only its membership file names its cluster.
  const auto has_identity = [](const DiskInventory& inventory) {
    return !inventory.copies.empty() &&
           (inventory.identity.cluster_id != 0 || !inventory.membership);
  };
  const auto first = std::ranges::find_if(inventories, has_identity);
  if (first == inventories.end()) {
    return make_error(ErrorCode::kNotFound, "none of the {} disks has a segment",
                      inventories.size());
  }
  for (const DiskInventory& inventory : inventories) {
    if ((has_identity(inventory) && inventory.identity != first->identity) ||
        (inventory.membership && inventory.membership->cluster_id != first->identity.cluster_id)) {
      return make_error(ErrorCode::kConflict, "nodes {} and {} belong to different clusters",
                        first->node, inventory.node);
    }
  }
  return first->identity;
}

bool has_records(const DiskInventory& inventory) {
  return std::ranges::any_of(
      inventory.copies, [](const CopyState& copy) { return !copy.get_stored_extent().empty(); });
}

bool is_newly_restored(const DiskInventory& inventory) {
  return inventory.membership && inventory.membership->is_newly_restored();
}

// Fails unless every disk is consistent with the latest restore that any of them has seen.
Status check_restores(const std::vector<DiskInventory>& inventories) {
  const EtcdHistory* restored = nullptr;
  for (const DiskInventory& inventory : inventories) {
    if (inventory.membership &&
        (restored == nullptr ||
         inventory.membership->history.restore_epoch > restored->restore_epoch)) {
      restored = &inventory.membership->history;
    }
  }
  std::set<NodeId> abandoned_nodes;
  std::set<NodeId> started_nodes;
  bool has_later_restore = false;
  for (const DiskInventory& inventory : inventories) {
    if (restored != nullptr && is_disk_abandoned(inventory, *restored)) {
      abandoned_nodes.insert(inventory.node);
      has_later_restore |= is_newly_restored(inventory);
    } else if (inventory.membership) {
      started_nodes.insert(inventory.node);
    }
  }
  if (has_later_restore) {
    return make_error(
        ErrorCode::kConflict,
        "the disks of nodes {} continue the restore of time={}, but those of nodes {} "
        "are from another one; erase the disks that you do not mean to continue",
        fmt::join(started_nodes, ", "),
        format_time(static_cast<UnixMicros>(restored->restore_epoch)),
        fmt::join(abandoned_nodes, ", "));
  }
  if (abandoned_nodes.empty()) {
    return {};
  }
  return make_error(ErrorCode::kConflict,
                    "the disks of nodes {} missed the restore of a backup at time={}, and continue "
                    "different histories of the cluster; leave them out, and erase them",
                    fmt::join(abandoned_nodes, ", "),
                    format_time(static_cast<UnixMicros>(restored->restore_epoch)));
}

Status check_histories(const std::vector<DiskInventory>& inventories) {
  std::map<std::uint64_t, const DiskInventory*> disks_by_branch;
  for (const DiskInventory& inventory : inventories) {
    if (has_records(inventory) && inventory.has_history()) {
      disks_by_branch.emplace(inventory.membership->history.branches.back().id, &inventory);
    }
  }
  for (const auto& [first_id, first] : disks_by_branch) {
    for (const auto& [second_id, second] : disks_by_branch) {
      if (first_id < second_id &&
          are_histories_conflicting(first->membership->history, second->membership->history)) {
        return make_error(ErrorCode::kConflict,
                          "nodes {} and {} continue different histories of the cluster, as after "
                          "the restore of a backup on some hosts; leave out the disks of the "
                          "abandoned history, and erase them",
                          std::min(first->node, second->node), std::max(first->node, second->node));
      }
    }
  }
  return {};
}

// Whether another disk has seen a later process of the node than `inventory` has.
bool is_outdated(const DiskInventory& inventory, const std::vector<DiskInventory>& inventories) {
  const std::optional<SavedMembership>& saved = inventory.membership;
  return saved && std::ranges::any_of(inventories, [&](const DiskInventory& other) {
           const std::optional<SavedMembership>& later = other.membership;
           return later && later->placement_version > saved->placement_version &&
                  later->node_incarnations.contains(inventory.node) &&
                  saved->predates_process(inventory.node,
                                          later->node_incarnations.at(inventory.node)) &&
                  later->history.continues_history(saved->history);
         });
}

Status check_files_are_current(const std::vector<DiskInventory>& inventories) {
  std::set<NodeId> outdated;
  for (const DiskInventory& inventory : inventories) {
    if (inventory.is_from_file && is_outdated(inventory, inventories)) {
      outdated.insert(inventory.node);
    }
  }
  if (outdated.empty()) {
    return {};
  }
  return make_error(ErrorCode::kConflict,
                    "nodes {} have run since their inventories were written; write those again, or "
                    "leave out that of a disk that is an old copy",
                    fmt::join(outdated, ", "));
}

void restore_nodes(Placement& placement, const std::vector<DiskInventory>& inventories) {
  for (const DiskInventory& inventory : inventories) {
    const std::optional<SavedMembership>& saved = inventory.membership;
    if (saved && saved->placement_version >= placement.version) {
      // Versions keep increasing, so that a later recovery also finds the newest membership.
      placement.version = saved->placement_version + 1;
      placement.nodes.clear();
      for (const NodeId node : saved->nodes) {
        placement.nodes.push_back(
            {.id = node, .is_draining = std::ranges::count(saved->draining_nodes, node) != 0});
      }
    }
  }
  // A node may have joined and stored records before any disk saved the membership.
  for (const DiskInventory& inventory : inventories) {
    if (!inventory.membership && !inventory.copies.empty() &&
        placement.find_node(inventory.node) == nullptr) {
      placement.nodes.push_back({.id = inventory.node});
      std::ranges::sort(placement.nodes, {}, &NodeInfo::id);
    }
  }
}

// A disk that missed a raise has a lower version.
FeatureVersion find_feature_version(const std::vector<DiskInventory>& inventories) {
  FeatureVersion version = kFirstFeatureVersion;
  for (const DiskInventory& inventory : inventories) {
    if (inventory.membership) {
      version = std::max(version, inventory.membership->feature_version);
    }
  }
  return version;
}

Epoch get_accepted_loss_epoch(const DiskInventory& inventory) {
  return inventory.membership ? inventory.membership->history.accepted_loss_epoch : 0;
}

Epoch find_accepted_loss_epoch(const std::vector<DiskInventory>& inventories) {
  return get_accepted_loss_epoch(
      *std::ranges::max_element(inventories, {}, get_accepted_loss_epoch));
}

// Returns the epoch of the latest recovery that may have discarded feeds, or 0. Until the cluster
// has stored a record after it, a recovery can still be repeated with more disks.
Epoch find_feed_loss_epoch(const std::vector<DiskInventory>& inventories) {
  const Epoch epoch = find_accepted_loss_epoch(inventories);
  for (const DiskInventory& inventory : inventories) {
    for (const CopyState& copy : inventory.copies) {
      if (copy.id.epoch >= epoch && !copy.extent.empty()) {
        return epoch;
      }
    }
  }
  return 0;
}

// Whether the node has not joined since the recovery of `loss_epoch`, so that the feeds that only
// its disk has are those that the recovery discarded.
bool predates_feed_loss(const DiskInventory& inventory, Epoch loss_epoch) {
  return get_accepted_loss_epoch(inventory) < loss_epoch;
}

// Returns the lowest epoch of a segment in `inventory` that proves the addition of its feed.
Epoch get_min_added_epoch(const DiskInventory& inventory, Epoch loss_epoch) {
  if (predates_feed_loss(inventory, loss_epoch)) {
    return loss_epoch;
  }
  return inventory.membership ? inventory.membership->history.added_feed_epoch : 0;
}

// Replaces the configured feeds by those that any disk has saved since the latest accepted loss.
// Only such a loss undoes an addition or a retirement.
void restore_saved_feeds(Placement& placement, const std::vector<DiskInventory>& inventories) {
  std::map<FeedId, FeedInfo> feeds;
  bool has_saved_feeds = false;
  const Epoch loss_epoch = find_feed_loss_epoch(inventories);
  for (const DiskInventory& inventory : inventories) {
    if (inventory.membership && inventory.membership->incarnation != 0 &&
        !predates_feed_loss(inventory, loss_epoch)) {
      has_saved_feeds = true;
      for (const FeedInfo& feed : inventory.membership->feeds) {
        feeds.try_emplace(feed.id, feed).first->second.is_retired |= feed.is_retired;
      }
    }
  }
  if (has_saved_feeds) {
    placement.feeds.clear();
    for (const auto& [id, feed] : feeds) {
      placement.feeds.push_back(feed);
    }
  }
}

// Whether inventory.retired_feeds predates a recovery.
bool has_discarded_publisher_record(const DiskInventory& inventory, Epoch loss_epoch) {
  Epoch newest_epoch = 0;
  for (const CopyState& copy : inventory.copies) {
    if (copy.id.log == kPublisherLog && !copy.extent.empty()) {
      newest_epoch = std::max(newest_epoch, copy.id.epoch);
    }
  }
  return newest_epoch < get_min_added_epoch(inventory, loss_epoch);
}

// Adds and retires feeds according to the segments, for disks whose saved list of feeds is missing
// or outdated. A disk that missed a recovery also has segments of the feeds that it discarded.
Status restore_feeds(Placement& placement, const std::vector<DiskInventory>& inventories) {
  const Epoch loss_epoch = find_feed_loss_epoch(inventories);
  for (const DiskInventory& inventory : inventories) {
    const Epoch min_epoch = get_min_added_epoch(inventory, loss_epoch);
    for (const CopyState& copy : inventory.copies) {
      if (is_feed_log(copy.id.log) && placement.find_feed(copy.id.log) == nullptr &&
          copy.id.epoch >= min_epoch) {
        TRAFMAT_TRY(apply_feed_addition(placement, copy.id.log));
      }
    }
  }
  for (const DiskInventory& inventory : inventories) {
    if (has_discarded_publisher_record(inventory, loss_epoch)) {
      continue;
    }
    for (const FeedId feed : inventory.retired_feeds) {
      if (placement.find_feed(feed) == nullptr) {
        TRAFMAT_TRY(apply_feed_addition(placement, feed));
      }
      TRAFMAT_TRY(apply_feed_retirement(placement, feed));
    }
  }
  return {};
}

// A disk that replaces a lost one counts as present only once its copies are repaired.
std::set<NodeId> list_missing_disks(const Placement& placement,
                                    const std::vector<DiskInventory>& inventories) {
  std::set<NodeId> nodes;
  for (const NodeInfo& node : placement.nodes) {
    nodes.insert(node.id);
  }
  for (const DiskInventory& inventory : inventories) {
    // Release 0.2.0 also marked the first disk of each node.
    const std::optional<SavedMembership>& saved = inventory.membership;
    const bool is_complete = saved && saved->incarnation != 0
                                 ? !saved->is_repair_pending
                                 : has_records(inventory) || (saved && !saved->is_repair_pending);
    if (is_complete && !is_outdated(inventory, inventories)) {
      nodes.erase(inventory.node);
    }
    // A restore gives draining nodes no data.
    if (is_newly_restored(inventory)) {
      std::ranges::for_each(saved->draining_nodes, [&](NodeId node) { nodes.erase(node); });
    }
  }
  return nodes;
}

// Only a disk that a node left as it is shows that the cluster did not continue past the copies.
Status check_disks_are_current(const std::vector<DiskInventory>& inventories,
                               const std::set<NodeId>& missing) {
  std::set<NodeId> copied_nodes;
  for (const DiskInventory& inventory : inventories) {
    if (inventory.is_copied) {
      copied_nodes.insert(inventory.node);
    } else if (has_records(inventory) && !missing.contains(inventory.node)) {
      return {};
    }
  }
  if (copied_nodes.empty()) {
    return {};
  }
  return make_error(ErrorCode::kConflict,
                    "the data directories of nodes {} are copies, as from a backup, so they can "
                    "lack batches and revocations; add --restore. If they were only moved, pass "
                    "their own credentials.json with the highest revision as --credentials",
                    fmt::join(copied_nodes, ", "));
}

EtcdHistory restore_history(const Placement& placement,
                            const std::vector<DiskInventory>& inventories) {
  std::vector<EtcdHistory> disk_histories;
  std::set<NodeId> present_nodes;
  for (const DiskInventory& inventory : inventories) {
    if (inventory.membership) {
      disk_histories.push_back(inventory.membership->history);
      present_nodes.insert(inventory.node);
    }
  }
  EtcdHistory history = create_recovered_history(disk_histories);
  for (const NodeInfo& node : placement.nodes) {
    if (!present_nodes.contains(node.id)) {
      history.missing_nodes.push_back(node.id);
    }
  }
  return history;
}

UnixMicros find_newest_record_time(const DiskInventory& inventory) {
  UnixMicros time = 0;
  for (const CopyState& copy : inventory.copies) {
    time = std::max(time, copy.last_record.time);
  }
  return time;
}

// The time of each disk's newest record, in any log. The disk was copied no earlier.
using DiskTimes = std::map<NodeId, UnixMicros>;

// Returns the earliest time of a record of the log of `head` that its backup can lack. The disks
// may be snapshots of different times, so only those of its newest segment show that it was idle.
UnixMicros find_backup_end_time(const LogHead& head, const SegmentCopies& copies,
                                const DiskTimes& disk_times) {
  UnixMicros copy_time = 0;
  if (const auto newest = copies.find(head.newest_segment); newest != copies.end()) {
    for (const auto& [node, copy] : newest->second) {
      copy_time = std::max(copy_time, disk_times.at(node));
    }
  }
  const UnixMicros last_time = get_frame_time(head.last_closed_record);
  // After a backward step of the clock, the times of records prove nothing about those of frames.
  return copy_time - last_time < kMinIdleMicros || last_time < head.last_closed_record.time
             ? last_time
             : copy_time + 1;
}

// Returns, by feed, the earliest time of a frame that the backup of `trafmat restore` can lack. Its
// segments state that as their last lost period. Empty for other disks.
std::map<LogId, UnixMicros> find_stated_end_times(const std::vector<DiskInventory>& inventories,
                                                  const std::map<LogId, LogMetadata>& logs,
                                                  UnixMicros loss_time) {
  std::map<LogId, UnixMicros> times;
  if (std::ranges::all_of(inventories, [](const DiskInventory& inventory) {
        return is_newly_restored(inventory) || inventory.copies.empty();
      })) {
    for (const auto& [log, metadata] : logs) {
      // The backup's clock may have been ahead.
      const std::vector<TimeRange>& periods = metadata.head.lost_periods;
      if (is_feed_log(log) && !periods.empty() && periods.back().from < loss_time) {
        times[log] = periods.back().from;
      }
    }
  }
  return times;
}

void record_restore(EtcdHistory& history, const std::vector<DiskInventory>& inventories) {
  history.restore_epoch = std::max(history.added_feed_epoch, history.restore_epoch + 1);
  history.restored_revisions.clear();
  history.restored_record_times.clear();
  for (const DiskInventory& inventory : inventories) {
    if (inventory.has_history()) {
      const EtcdHistory& disk = inventory.membership->history;
      EtcdRevision& revision = history.restored_revisions[disk.branches.back().id];
      revision = std::max(revision, disk.revision);
    } else if (inventory.membership || has_records(inventory)) {
      history.restored_record_times[inventory.node] = find_newest_record_time(inventory);
    }
  }
}

Error make_occupied_error() {
  return {ErrorCode::kConflict,
          "etcd already holds a cluster; recovery needs an etcd without data"};
}

// Returns whether the head was still `current`.
Task<Result<bool>> set_forced_deadline(EtcdClient& etcd, LogId log, VersionedHead current,
                                       UnixMicros deadline) {
  MetadataUpdate update{log, current.revision, std::move(current.head)};
  ++update.head.version;
  update.head.forced_takeover_deadline = deadline;
  TRAFMAT_CO_ASSIGN(const auto revision, co_await update_log_metadata(etcd, std::move(update)));
  co_return revision.has_value();
}

}  // namespace

Result<DiskInventory> scan_disk(NodeId node, const std::filesystem::path& segment_directory,
                                const std::filesystem::path& membership_file,
                                std::uint64_t key_fingerprint) {
  if (std::error_code ignored; !std::filesystem::exists(segment_directory, ignored)) {
    return DiskInventory{.node = node};
  }
  std::optional<SavedMembership> membership = read_membership(membership_file);
  TRAFMAT_TRY(check_disk_feature_version(membership));
  TRAFMAT_ASSIGN(const auto store,
                 SegmentStore::open({.directory = segment_directory,
                                     .identity = {.key_fingerprint = key_fingerprint},
                                     .keeps_temporary_files = true}));
  DiskInventory inventory{node, store->get_identity(), list_stored_copies(*store)};
  read_published_feeds(*store, inventory);
  inventory.membership = std::move(membership);
  inventory.part_floors = read_part_floors(*store);
  return inventory;
}

bool is_disk_abandoned(const DiskInventory& inventory, const EtcdHistory& history) {
  if (inventory.has_history()) {
    return !history.shares_restore(inventory.membership->history);
  }
  // Every epoch since a restore is at least its restore_epoch.
  const auto follows_restore = [&](const CopyState& copy) {
    return copy.id.epoch >= history.restore_epoch;
  };
  if (history.restore_epoch == 0 || (!inventory.membership && !has_records(inventory)) ||
      std::ranges::any_of(inventory.copies, follows_restore)) {
    return false;
  }
  const auto restored = history.restored_record_times.find(inventory.node);
  return restored == history.restored_record_times.end() ||
         find_newest_record_time(inventory) > restored->second;
}

Status write_inventory(const std::filesystem::path& path, const DiskInventory& inventory) {
  wire::log::DiskInventory message;
  message.set_format_version(kInventoryVersion);
  message.set_node(inventory.node);
  message.set_cluster_id(inventory.identity.cluster_id);
  message.set_key_fingerprint(inventory.identity.key_fingerprint);
  for (const CopyState& copy : inventory.copies) {
    *message.add_copies() = to_wire(copy);
  }
  message.mutable_retired_feeds()->Add(inventory.retired_feeds.begin(),
                                       inventory.retired_feeds.end());
  message.mutable_published_feeds()->Add(inventory.published_feeds.begin(),
                                         inventory.published_feeds.end());
  if (inventory.membership) {
    *message.mutable_membership() = to_wire(*inventory.membership);
  }
  message.mutable_part_floors()->insert(inventory.part_floors.begin(), inventory.part_floors.end());
  message.mutable_tables()->insert(inventory.tables.begin(), inventory.tables.end());
  message.set_is_copied(inventory.is_copied);
  message.set_copy_count(inventory.copies.size());
  return write_file_atomically(path, message.SerializeAsString());
}

Result<DiskInventory> read_inventory(const std::filesystem::path& path) {
  TRAFMAT_ASSIGN(const std::string bytes, read_file(path, kMaxInventoryBytes));
  wire::log::DiskInventory message;
  if (!message.ParseFromString(bytes) || message.format_version() != kInventoryVersion ||
      !message.has_copy_count() ||
      std::cmp_not_equal(message.copy_count(), message.copies_size())) {
    return make_error(ErrorCode::kInvalidArgument, "{} is not a complete inventory of version {}",
                      path.string(), kInventoryVersion);
  }
  DiskInventory inventory{message.node(), {message.cluster_id(), message.key_fingerprint()}};
  inventory.is_from_file = true;
  inventory.is_copied = message.is_copied();
  for (const wire::log::CopyState& copy : message.copies()) {
    inventory.copies.push_back(from_wire(copy));
  }
  inventory.retired_feeds.assign(message.retired_feeds().begin(), message.retired_feeds().end());
  inventory.published_feeds.assign(message.published_feeds().begin(),
                                   message.published_feeds().end());
  inventory.part_floors.insert(message.part_floors().begin(), message.part_floors().end());
  inventory.tables.insert(message.tables().begin(), message.tables().end());
  if (message.has_membership()) {
    inventory.membership = from_wire(message.membership());
  }
  return inventory;
}

Result<RecoveryPlan> plan_recovery(const std::vector<DiskInventory>& inventories,
                                   InitialClusterSize initial_size, DiskOrigin origin) {
  Placement placement = create_initial_placement(initial_size.node_count, initial_size.feed_count);
  placement.feature_version = find_feature_version(inventories);
  TRAFMAT_TRY(check_feature_version("the cluster", placement.feature_version));
  TRAFMAT_ASSIGN(const StoreIdentity identity, find_identity(inventories));
  TRAFMAT_TRY(check_restores(inventories));
  TRAFMAT_TRY(check_files_are_current(inventories));
  TRAFMAT_TRY(check_histories(inventories));
  restore_nodes(placement, inventories);
  restore_saved_feeds(placement, inventories);
  TRAFMAT_TRY(restore_feeds(placement, inventories));
  RecoveryPlan plan{.cluster = {identity.cluster_id, identity.key_fingerprint, placement}};
  plan.history = restore_history(placement, inventories);
  const std::set<NodeId> missing = list_missing_disks(placement, inventories);
  if (origin == DiskOrigin::kCurrent) {
    TRAFMAT_TRY(check_disks_are_current(inventories, missing));
  }
  if (missing.size() > 1) {
    plan.risks.push_back(fmt::format(
        "only {} of {} nodes supplied their disks; those of nodes {} are missing or erased, or are "
        "old copies",
        placement.nodes.size() - missing.size(), placement.nodes.size(), fmt::join(missing, ", ")));
  }
  // Records since an accepted loss can lie below the floors of a disk that missed it.
  const Epoch earlier_loss_epoch = find_feed_loss_epoch(inventories);
  std::map<LogId, SegmentCopies> copies;
  for (const DiskInventory& inventory : inventories) {
    for (const CopyState& copy : inventory.copies) {
      if (is_floor_marker(copy.id) && predates_feed_loss(inventory, earlier_loss_epoch)) {
        continue;
      }
      if (!is_feed_log(copy.id.log) || placement.find_feed(copy.id.log) != nullptr) {
        copies[copy.id.log][copy.id][inventory.node] = copy;
      }
    }
  }
  // The publisher writes no record while nothing changes, so an old copy of its log looks complete.
  std::set<LogId> truncated_logs = {kPublisherLog};
  for (const auto& [log, log_copies] : copies) {
    ReconstructedLog reconstructed =
        reconstruct_log(log_copies, placement.feature_version >= kSegmentLossFeatureVersion);
    for (const OffsetRange range : reconstructed.omitted) {
      plan.risks.push_back(
          fmt::format("the sequence numbers [{}, {}) of log {} are missing or separated by a gap",
                      range.begin, range.end, format_log_id(log)));
      if (range.end > reconstructed.metadata.head.last_closed_record.sequences.end) {
        truncated_logs.insert(log);
      }
    }
    plan.logs[log] = std::move(reconstructed.metadata);
  }
  // An added feed accepts no frame before a record of the publisher lists it. In 0.2.0, which saved
  // no addition, it did.
  for (const FeedInfo& feed : placement.feeds) {
    if (has_saved_addition(feed.id, inventories) && !is_feed_published(feed.id, inventories) &&
        plan.logs[feed.id].head.last_closed_record.sequences.end != 0) {
      plan.risks.push_back(
          fmt::format("the publisher's records that list feed={} are missing", feed.id));
    }
  }
  const UnixMicros now = get_unix_micros();
  const bool may_lose_feeds = origin == DiskOrigin::kBackup || missing.size() > 1;
  plan.initial_head.epoch = select_recovered_epoch(0, now);
  plan.history.added_feed_epoch = plan.initial_head.epoch;
  if (origin == DiskOrigin::kBackup) {
    record_restore(plan.history, inventories);
  }
  DiskTimes disk_times;
  for (const DiskInventory& inventory : inventories) {
    disk_times[inventory.node] = find_newest_record_time(inventory);
  }
  // The recovery's clock may be behind that of the nodes.
  const UnixMicros loss_time = std::max(now, std::ranges::max(disk_times | std::views::values) + 1);
  const auto stated_end_times = find_stated_end_times(inventories, plan.logs, loss_time);
  if (may_lose_feeds) {
    // An added feed accepts no frame before a record of the publisher lists it.
    UnixMicros begin_time = plan.logs[kPublisherLog].head.last_closed_record.time + 1;
    if (!stated_end_times.empty()) {
      begin_time = std::max(begin_time, std::ranges::min(stated_end_times | std::views::values));
    }
    add_time_range({begin_time, loss_time}, kMaxLostPeriodCount, plan.history.lost_periods);
  }
  plan.initial_head.lost_periods = plan.history.lost_periods;
  // The first takeover of an added feed discards its segments from before an accepted loss. Any
  // other segment with records still proves that its disk is ahead of etcd.
  // loss_epoch never decreases, even if the clock does, because it orders the disks' histories.
  const Epoch loss_epoch =
      std::max(may_lose_feeds ? plan.initial_head.epoch : 0, find_accepted_loss_epoch(inventories));
  plan.history.accepted_loss_epoch = loss_epoch;
  if (loss_epoch != 0) {
    // A feed that is added later may have existed before that loss.
    plan.initial_head.record_truncation();
    plan.initial_head.newest_segment.epoch = std::min(loss_epoch, plan.initial_head.epoch) - 1;
  }
  for (const LogId log : list_logs(placement)) {
    LogHead& head = plan.logs[log].head;
    head.epoch = select_recovered_epoch(head.epoch, now);
    if (may_lose_feeds || truncated_logs.contains(log)) {
      head.record_truncation();
    }
    // The records of a backup were committed, and it remains as their further copy.
    if (origin == DiskOrigin::kCurrent) {
      if (auto tail = find_unreplicated_tail(copies[log], plan.logs[log].closed_segments,
                                             !missing.empty() || !plan.risks.empty())) {
        // A longer copy moves the end of a recorded truncation, but not a feed's lost period.
        if (missing.size() == 1 &&
            (is_feed_log(log) ? head.truncations.empty()
                              : placement.feature_version >= kSegmentLossFeatureVersion)) {
          tail->add_member(*missing.begin());
        }
        plan.tails[log] = std::move(*tail);
      }
    }
    if (!is_feed_log(log)) {
      continue;
    }
    if (missing.size() > 1 || truncated_logs.contains(log)) {
      head.add_lost_period({get_frame_time(head.last_closed_record), loss_time});
    } else if (stated_end_times.contains(log)) {
      head.add_lost_period({stated_end_times.at(log), loss_time});
    } else if (origin == DiskOrigin::kBackup) {
      head.add_lost_period({find_backup_end_time(head, copies[log], disk_times), loss_time});
    }
  }
  // Parts are deleted at the valid floor, which can be past the start of the oldest segment.
  for (const DiskInventory& inventory : inventories) {
    if (predates_feed_loss(inventory, earlier_loss_epoch)) {
      continue;
    }
    for (const auto& [feed, floor] : inventory.part_floors) {
      if (const auto log = plan.logs.find(feed); log != plan.logs.end()) {
        log->second.head.raise_valid_floor(floor);
      }
    }
  }
  return plan;
}

Task<Status> check_etcd_is_empty(EtcdClient& etcd) {
  TRAFMAT_CO_ASSIGN(const auto existing, co_await read_cluster_record(etcd));
  co_return existing ? make_occupied_error() : Status{};
}

Task<Status> apply_recovery(EtcdClient& etcd, RecoveryPlan plan) {
  TRAFMAT_CO_TRY(co_await mark_cluster_lost(etcd, plan.cluster.cluster_id));
  TRAFMAT_CO_TRY(co_await check_etcd_is_empty(etcd));
  for (const auto& [log, tail] : plan.tails) {
    tail.reopen_segments(plan.logs.at(log));
  }
  for (auto& [log, metadata] : plan.logs) {
    TRAFMAT_CO_TRY(co_await overwrite_log_metadata(etcd, log, std::move(metadata)));
  }
  TRAFMAT_CO_TRY(co_await store_initial_head(etcd, plan.initial_head));
  for (const auto& [key, table] : plan.tables) {
    EtcdTransaction transaction{.puts = {{key, table}}};
    TRAFMAT_CO_TRY(co_await etcd.commit_transaction(std::move(transaction)));
  }
  TRAFMAT_CO_TRY(co_await store_recovered_history(etcd, plan.history));
  TRAFMAT_CO_ASSIGN(const bool is_stored, co_await replace_cluster_record(etcd, plan.cluster));
  co_return is_stored ? Status{} : make_occupied_error();
}

Task<Status> remove_outdated_floors(EtcdClient& etcd, SegmentStore& store) {
  std::vector<SegmentId> files;
  for (const CopyState& segment : list_stored_copies(store)) {
    if (is_floor_marker(segment.id)) {
      TRAFMAT_CO_ASSIGN(const VersionedHead current, co_await load_log_head(etcd, segment.id.log));
      if (segment.id.index > current.head.sequence_floor ||
          segment.header.valid_floor > current.head.valid_floor) {
        files.push_back(segment.id);
      }
    }
  }
  bool has_outdated_part_floor = false;
  for (const auto& [feed, floor] : read_part_floors(store)) {
    TRAFMAT_CO_ASSIGN(const VersionedHead current, co_await load_log_head(etcd, feed));
    has_outdated_part_floor |= floor > current.head.valid_floor;
  }
  for (const SegmentInfo& file : store.list_part_files()) {
    if (has_outdated_part_floor && file.id == make_floor_file_id(file.id.index)) {
      files.push_back(file.id);
    }
  }
  for (const SegmentId file : files) {
    TRAFMAT_CO_TRY(co_await store.remove_segment(file).wait());
  }
  co_return Status{};
}

Task<Result<bool>> force_takeover(EtcdClient& etcd, LogId log, Duration idle_timeout) {
  const TimePoint start_time = Clock::now();
  const TimePoint retry_deadline = start_time + kForcedTakeoverTimeout;
  TimePoint idle_deadline = start_time + idle_timeout;
  EtcdRevision first_revision = 0;
  bool was_taking_over = false;
  bool was_forced = false;
  for (;; co_await sleep_for(kHeadPollInterval)) {
    Result<VersionedHead> loaded = co_await load_log_head(etcd, log);
    if (should_retry_request(loaded, retry_deadline)) {
      idle_deadline = Clock::now() + idle_timeout;  // No takeover can begin without etcd.
      continue;
    }
    TRAFMAT_CO_ASSIGN(const VersionedHead current, std::move(loaded));
    const LogHead& head = current.head;
    if (current.revision == 0) {
      co_return make_error(ErrorCode::kNotFound, "log {} does not exist", format_log_id(log));
    }
    if (!head.disk_conflict.empty()) {
      co_return make_error(ErrorCode::kConflict, "log {}: {}", format_log_id(log),
                           head.disk_conflict);
    }
    first_revision = first_revision == 0 ? current.revision : first_revision;
    if (head.epoch == head.newest_segment.epoch) {
      if (was_taking_over || Clock::now() >= idle_deadline) {
        co_return was_forced;
      }
      continue;
    }
    was_taking_over = true;
    const bool is_requested = head.forced_takeover_deadline == kNoDeadline;
    was_forced |= is_requested;
    if (Clock::now() >= retry_deadline) {
      if (is_requested) {
        TRAFMAT_CO_TRY(co_await set_forced_deadline(etcd, log, current, 0));
      }
      co_return make_error(ErrorCode::kTimeout,
                           "log {} has not resumed within {} s; see `trafmat status`",
                           format_log_id(log), to_seconds(kForcedTakeoverTimeout));
    }
    // A leader accepts the request only shortly after its own failure.
    if (head.awaits_lost_copies && !is_requested && current.revision != first_revision) {
      const Result<bool> is_set = co_await set_forced_deadline(etcd, log, current, kNoDeadline);
      if (!is_set && !should_retry_request(is_set, retry_deadline)) {
        co_return is_set.error();
      }
      was_forced |= !is_set || *is_set;  // A write without an answer may have been applied.
    }
  }
}

Task<Result<bool>> accept_log_losses(EtcdClient& etcd, LogId log) {
  constexpr Duration kAcceptanceTimeout = std::chrono::seconds(5);
  const TimePoint retry_deadline = Clock::now() + kForcedTakeoverTimeout;
  std::optional<LogHead> initial;  // Before the first request.
  for (TimePoint deadline = TimePoint::max();; co_await sleep_for(kHeadPollInterval)) {
    Result<VersionedHead> loaded = co_await load_log_head(etcd, log);
    if (should_retry_request(loaded, retry_deadline)) {
      deadline = Clock::now() + kAcceptanceTimeout;  // The leader needs etcd too.
      continue;
    }
    TRAFMAT_CO_ASSIGN(VersionedHead current, std::move(loaded));
    if (initial && current.head.acceptance_epoch != initial->acceptance_epoch) {
      co_return true;
    }
    // A leader discards a request whose age it cannot bound, so that one is repeated.
    const bool is_withdrawn = initial && current.head.has_acceptance_request();
    if (is_withdrawn && Clock::now() < deadline) {
      continue;
    }
    MetadataUpdate update{log, current.revision, current.head};
    ++update.head.version;
    update.head.acceptable_sequence_end = kAcceptanceRequest;
    if (is_withdrawn) {
      update.head.acceptable_sequence_end =
          initial->has_acceptance_request() ? 0 : initial->acceptable_sequence_end;
    }
    const auto revision = co_await update_log_metadata(etcd, std::move(update));
    if (!revision && !should_retry_request(revision, retry_deadline)) {
      co_return revision.error();
    }
    const bool is_applied = revision && revision->has_value();
    if (is_applied && is_withdrawn) {
      co_return false;
    }
    // A write without an answer may have been applied.
    if (is_applied || (!revision && !is_withdrawn)) {
      initial = initial.value_or(current.head);
      deadline = Clock::now() + kAcceptanceTimeout;
    }
  }
}

}  // namespace trafmat
