#include "log/recovery.h"

#include <algorithm>
#include <set>
#include <utility>

#include "cluster/placement_changes.h"
#include "common/file.h"
#include "common/runtime.h"
#include "log/chain_reconstruction.h"
#include "log/metadata_store.h"
#include "log/replica_service.h"
#include "log/wire_format.h"
#include "protocol/query.pb.h"

namespace trafmat {

namespace {

constexpr std::uint32_t kInventoryVersion = 2;
constexpr std::size_t kMaxInventoryBytes = std::size_t{1} << 30;
constexpr UnixMicros kForcedTakeoverMicros = 60'000'000;

// Retirement is permanent, so an uncommitted record proves it too.
std::vector<FeedId> read_retired_feeds(SegmentStore& store) {
  std::vector<SegmentInfo> segments = store.list_segments();
  Runtime runtime(1);
  wire::PublisherRecord newest;
  for (; !segments.empty() && segments.back().id.log == kPublisherLog; segments.pop_back()) {
    const SegmentInfo& segment = segments.back();
    const auto records = runtime.run_blocking(
        store.read_records(segment.id, {.range = segment.last_record.sequences}));
    if (records.ok() && !records->empty() &&
        newest.ParseFromArray(records->back().payload.data(),
                              static_cast<int>(records->back().payload.size()))) {
      break;
    }
  }
  store.stop();
  runtime.stop();
  std::vector<FeedId> feeds;
  for (const auto& entry : newest.frontier().feeds()) {
    if (entry.is_retired()) {
      feeds.push_back(entry.feed());
    }
  }
  return feeds;
}

// Adds the nodes and feeds that joined after the cluster was created.
Status add_inventory(Placement& placement, const DiskInventory& inventory) {
  if (placement.find_node(inventory.node) == nullptr) {
    placement.nodes.push_back({.id = inventory.node});
    std::ranges::sort(placement.nodes, {}, &NodeInfo::id);
  }
  for (const CopyState& copy : inventory.copies) {
    if (copy.id.log != kPublisherLog) {
      TRAFMAT_TRY(apply_feed_addition(placement, copy.id.log));
    }
  }
  return {};
}

}  // namespace

Result<DiskInventory> scan_disk(NodeId node, const std::filesystem::path& segment_directory,
                                std::uint64_t key_fingerprint) {
  TRAFMAT_ASSIGN(const auto store,
                 SegmentStore::open({.directory = segment_directory,
                                     .identity = {.key_fingerprint = key_fingerprint}}));
  return DiskInventory{node, store->get_identity(), list_stored_copies(*store),
                       read_retired_feeds(*store)};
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
  for (const wire::log::CopyState& copy : message.copies()) {
    inventory.copies.push_back(from_wire(copy));
  }
  inventory.retired_feeds.assign(message.retired_feeds().begin(), message.retired_feeds().end());
  return inventory;
}

Result<RecoveryPlan> plan_recovery(const std::vector<DiskInventory>& inventories,
                                   InitialClusterSize initial_size) {
  Placement placement = create_initial_placement(initial_size.node_count, initial_size.feed_count);
  std::map<LogId, SegmentCopies> copies;
  std::set<NodeId> nodes_with_data;
  StoreIdentity identity;
  for (const DiskInventory& inventory : inventories) {
    TRAFMAT_TRY(add_inventory(placement, inventory));
    if (inventory.copies.empty()) {
      continue;
    }
    if (!nodes_with_data.empty() && inventory.identity != identity) {
      return make_error(ErrorCode::kConflict, "nodes {} and {} belong to different clusters",
                        *nodes_with_data.begin(), inventory.node);
    }
    identity = inventory.identity;
    nodes_with_data.insert(inventory.node);
    for (const CopyState& copy : inventory.copies) {
      copies[copy.id.log][copy.id][inventory.node] = copy;
    }
  }
  for (const DiskInventory& inventory : inventories) {
    for (const FeedId feed : inventory.retired_feeds) {
      if (placement.find_feed(feed) == nullptr) {
        TRAFMAT_TRY(apply_feed_addition(placement, feed));
      }
      TRAFMAT_TRY(apply_feed_retirement(placement, feed));
    }
  }
  if (nodes_with_data.empty()) {
    return make_error(ErrorCode::kNotFound, "none of the {} disks has a segment",
                      inventories.size());
  }

  RecoveryPlan plan{.cluster = {identity.cluster_id, identity.key_fingerprint, placement}};
  if (placement.nodes.size() - nodes_with_data.size() > 1) {
    plan.risks.push_back(fmt::format("only {} of {} nodes supplied segments",
                                     nodes_with_data.size(), placement.nodes.size()));
  }
  for (const auto& [log, log_copies] : copies) {
    ReconstructedLog reconstructed = reconstruct_log(log_copies);
    for (const OffsetRange range : reconstructed.omitted) {
      plan.risks.push_back(
          fmt::format("the sequence numbers [{}, {}) of log {} are missing or separated by a gap",
                      range.begin, range.end, format_log_id(log)));
    }
    plan.logs[log] = std::move(reconstructed.metadata);
  }
  return plan;
}

Task<Status> apply_recovery(EtcdClient& etcd, RecoveryPlan plan) {
  const Error conflict{ErrorCode::kConflict,
                       "etcd already holds a cluster; recovery needs an etcd without data"};
  TRAFMAT_CO_ASSIGN(const auto existing, co_await read_cluster_record(etcd));
  if (existing) {
    co_return conflict;
  }
  for (auto& [log, metadata] : plan.logs) {
    TRAFMAT_CO_TRY(co_await overwrite_log_metadata(etcd, log, std::move(metadata)));
  }
  TRAFMAT_CO_ASSIGN(const bool is_stored, co_await replace_cluster_record(etcd, plan.cluster));
  co_return is_stored ? Status{} : conflict;
}

Task<Status> force_takeover(EtcdClient& etcd, LogId log) {
  while (true) {
    TRAFMAT_CO_ASSIGN(const VersionedHead current, co_await load_log_head(etcd, log));
    if (current.revision == 0) {
      co_return make_error(ErrorCode::kNotFound, "log {} does not exist", format_log_id(log));
    }
    MetadataUpdate update{log, current.revision, current.head};
    ++update.head.version;
    update.head.forced_takeover_deadline = get_unix_micros() + kForcedTakeoverMicros;
    TRAFMAT_CO_ASSIGN(const auto revision, co_await update_log_metadata(etcd, std::move(update)));
    if (revision) {
      co_return Status{};
    }
  }
}

}  // namespace trafmat
