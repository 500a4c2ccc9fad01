#include "server/backup/backup_restorer.h"

#include <fmt/format.h>
#include <xxhash.h>

#include <algorithm>
#include <deque>
#include <memory>

#include "block/frame/parity.h"
#include "common/file.h"
#include "common/runtime.h"
#include "control/placement/failure_domains.h"
#include "server/data_directory.h"
#include "storage/files/part_store.h"
#include "storage/log/recovery/saved_membership.h"
#include "storage/log/wire_format.h"

namespace trafmat {
namespace {

using Path = std::filesystem::path;

constexpr std::size_t kCopyCount = 3;
constexpr std::size_t kMaxPendingBytes = std::size_t{64} << 20;

// `recover` continues above the segments' epoch whatever its clock is, and the publisher and the
// rollups accept no epoch below those that their records name.
SegmentId make_restored_id(const BackupLog& log, int index) {
  return {log.id(), std::max<Epoch>(log.epoch(), 1), static_cast<std::uint64_t>(index)};
}

// The files differ from those of the original cluster under equal names, so they get a cluster id
// of their own. Its etcd and its disks then refuse them, as do those of a different restore.
std::uint64_t derive_cluster_id(const wire::BackupManifest& manifest,
                                const std::vector<NodeId>& nodes) {
  const std::string text = fmt::format("{} {}", manifest.time(), fmt::join(nodes, ","));
  return XXH3_64bits_withSeed(text.data(), text.size(), manifest.key_fingerprint()) | 1;
}

// One node's data directory. Its segments get their final name last, so that an interrupted restore
// leaves an empty disk.
struct RestoredDisk {
  DataDirectory directory;
  Path partial_path;
  std::unique_ptr<SegmentStore> segments;
  std::unique_ptr<PartStore> parts;
};

class BackupRestorer {
 public:
  BackupRestorer(const BackupDirectory& directory, const wire::BackupManifest& manifest,
                 std::vector<NodeId> nodes)
      : directory_(directory), manifest_(manifest), nodes_(std::move(nodes)) {
    std::map<NodeId, DomainId> domains;
    for (const auto& node : manifest.nodes()) {
      if (node.failure_domain() != node.id()) {
        domains[node.id()] = node.failure_domain();
      }
    }
    domains_ = FailureDomains(std::move(domains));
  }
  BackupRestorer(const BackupRestorer&) = delete;
  BackupRestorer& operator=(const BackupRestorer&) = delete;
  ~BackupRestorer() { stop_stores(); }

  Status open_disk(NodeId node, const Path& path) {
    RestoredDisk& disk = disks_[node];
    TRAFMAT_ASSIGN(disk.directory, DataDirectory::open(path, node));
    disk.partial_path = path / "segments.partial";
    std::error_code error;
    std::filesystem::remove_all(disk.partial_path, error);
    TRAFMAT_ASSIGN(disk.segments,
                   SegmentStore::open({.directory = disk.partial_path,
                                       .identity = {cluster_id_, manifest_.key_fingerprint()}}));
    // The floors tell `recover` and the node which parts have expired.
    PartFloors floors;
    for (const BackupLog& log : manifest_.logs()) {
      if (log.is_feed() && log.valid_floor() > 0) {
        floors[log.id()] = log.valid_floor();
      }
    }
    if (!floors.empty()) {
      TRAFMAT_TRY(runtime_.run_blocking(
          disk.segments->create_segment(make_floor_file_id(0), encode_part_floors(floors)).wait()));
    }
    const PartStoreLimits limits{.max_uncommitted_bytes = UINT64_MAX,
                                 .max_pending_bytes = UINT64_MAX};
    TRAFMAT_ASSIGN(disk.parts, runtime_.run_blocking(PartStore::open(
                                   *disk.segments, runtime_.get_next_executor(), limits)));
    return {};
  }

  Status restore_log(const BackupLog& log) {
    const SegmentHeader header{.commit_end = log.sequence_end(),
                               .lost_periods = decode_time_ranges(log.lost_periods())};
    // An empty segment shows `recover` that its feed had no frame.
    if (log.files().empty()) {
      create_segment(select_holders(log, 0), make_restored_id(log, 0), header);
    }
    for (int index = 0; index < log.files_size(); ++index) {
      TRAFMAT_TRY(restore_file(log, index, header));
    }
    return {};
  }

  Status finish_disks(const std::string& audit_records) {
    TRAFMAT_TRY(wait_for_writes(0));
    stop_stores();
    // A birth time that no directory has makes `recover` require --restore.
    SavedMembership membership{
        .cluster_id = cluster_id_,
        .placement_version = 1,
        .nodes = nodes_,
        .history = {.recovery_count = 1,
                    .lost_periods = decode_time_ranges(manifest_.lost_periods())},
        .incarnation = 1,
        .directory_birth_time = 1,
        .feature_version = manifest_.feature_version()};
    for (const BackupLog& log : manifest_.logs()) {
      if (log.is_feed()) {
        membership.feeds.push_back(
            {.id = log.id(), .is_retired = log.is_retired(), .is_initial = log.is_initial()});
      }
    }
    for (auto& [node, disk] : disks_) {
      DataDirectory& directory = disk.directory;
      TRAFMAT_TRY(directory.set_cluster_id(cluster_id_));
      TRAFMAT_TRY(write_file_atomically(directory.get_credentials_file(), manifest_.credentials()));
      TRAFMAT_TRY(write_file_atomically(directory.get_feed_names_file(), manifest_.feed_names()));
      // Records from after the backup stay, if the directory still has them.
      const Result<std::string> existing = read_file(directory.get_audit_file(), SIZE_MAX / 2);
      TRAFMAT_TRY(write_file_atomically(directory.get_audit_file(),
                                        audit_records + (existing ? *existing : "")));
      TRAFMAT_TRY(write_membership(directory.get_membership_file(), membership));
      if (::rename(disk.partial_path.c_str(), directory.get_segment_directory().c_str()) != 0) {
        return make_system_error(errno, "rename " + disk.partial_path.string());
      }
      TRAFMAT_TRY(sync_directory(disk.partial_path.parent_path()));
    }
    return {};
  }

 private:
  struct PendingWrite {
    Future<Status> result;
    std::size_t byte_count = 0;
  };

  // Returns `count` nodes from a position that `seed` selects, spread over the failure domains.
  [[nodiscard]] std::vector<NodeId> select_nodes(std::uint64_t seed, std::size_t count) const {
    std::vector<NodeId> nodes = nodes_;
    std::ranges::rotate(nodes, nodes.begin() + static_cast<std::ptrdiff_t>(seed % nodes.size()));
    nodes = domains_.select_nodes(std::move(nodes), count);
    nodes.resize(std::min(nodes.size(), count));
    return nodes;
  }

  [[nodiscard]] std::vector<SegmentStore*> select_holders(const BackupLog& log, int index) const {
    std::vector<SegmentStore*> stores;
    for (const NodeId node :
         select_nodes((std::uint64_t{log.id()} + index) * kCopyCount, kCopyCount)) {
      if (const auto disk = disks_.find(node); disk != disks_.end()) {
        stores.push_back(disk->second.segments.get());
      }
    }
    return stores;
  }

  // A part whose node has left goes to the node with the fewest parts of its group. The audit then
  // finds it, and adds copies if the group is too wide for the cluster.
  [[nodiscard]] std::vector<NodeId> select_part_holders(const Manifest& manifest,
                                                        std::uint32_t group) const {
    std::vector<NodeId> holders;
    for (const std::uint32_t index : manifest.grouping.list_members(group)) {
      holders.push_back(manifest.parts[index].node);
    }
    for (NodeId& holder : holders) {
      if (!std::ranges::binary_search(nodes_, holder)) {
        holder = std::ranges::min(select_nodes(manifest.attempt, nodes_.size()), {},
                                  [&](NodeId node) { return std::ranges::count(holders, node); });
      }
    }
    return holders;
  }

  // A node needs its own data parts, and all of a group for which it has parity.
  [[nodiscard]] bool needs_part(const Manifest& manifest, std::uint32_t index) const {
    const std::uint32_t group = manifest.grouping.get_group(index);
    const std::vector<std::uint32_t> members = manifest.grouping.list_members(group);
    const std::vector<NodeId> holders = select_part_holders(manifest, group);
    for (std::size_t position = 0; position < members.size(); ++position) {
      if (disks_.contains(holders[position]) &&
          (members[position] == index || manifest.grouping.is_parity(members[position]))) {
        return true;
      }
    }
    return false;
  }

  void create_segment(const std::vector<SegmentStore*>& stores, SegmentId id,
                      const SegmentHeader& header) {
    for (SegmentStore* store : stores) {
      add_write(store->create_segment(id, to_wire(header).SerializeAsString()), 0);
    }
  }

  Status restore_file(const BackupLog& log, int index, const SegmentHeader& header) {
    const std::vector<SegmentStore*> stores = select_holders(log, index);
    const SegmentId id = make_restored_id(log, index);
    create_segment(stores, id, header);
    bool needs_floor_marker = index == 0;
    const auto restore_record = [&](const BackupRecord& entry) -> Status {
      const RecordMetadata& metadata = entry.record.metadata;
      if (metadata.sequences.end <= log.sequence_floor()) {
        return {};
      }
      if (std::exchange(needs_floor_marker, false) && metadata.sequences.begin > 0) {
        create_segment(stores, make_floor_marker(log.id(), metadata.sequences.begin),
                       {.valid_floor = log.valid_floor()});
      }
      for (SegmentStore* store : stores) {
        const Future<Status> result;
        store->append_records(id, {entry.record}, /*use_reserve=*/false,
                              [result](const Status& status) { result.set_value(status); });
        add_write(result, entry.record.count_data_bytes());
      }
      if (entry.manifest && metadata.valid.end > log.valid_floor()) {
        for (std::uint32_t group = 0; group < entry.manifest->grouping.group_count; ++group) {
          restore_group(*entry.manifest, group, entry.parts);
        }
      }
      return wait_for_writes(kMaxPendingBytes);
    };
    TRAFMAT_TRY(directory_.read_records(
        log, log.files(index), std::bind_front(&BackupRestorer::needs_part, this), restore_record));
    for (SegmentStore* store : stores) {
      add_write(store->close_segment(id), 0);
    }
    return {};
  }

  void restore_group(const Manifest& manifest, std::uint32_t group,
                     const std::vector<SharedBytes>& data_parts) {
    const std::vector<std::uint32_t> members = manifest.grouping.list_members(group);
    std::vector<SharedBytes> parts;
    for (const std::uint32_t index : std::span(members).first(members.size() - kParityPartCount)) {
      parts.push_back(data_parts[index]);
    }
    if (std::ranges::none_of(parts, &SharedBytes::empty)) {
      std::ranges::copy(compute_parity(parts), std::back_inserter(parts));
    }
    const std::vector<NodeId> holders = select_part_holders(manifest, group);
    for (std::size_t position = 0; position < parts.size(); ++position) {
      const std::uint32_t index = members[position];
      const auto disk = disks_.find(holders[position]);
      if (disk != disks_.end() && !parts[position].empty()) {
        const PartInfo info{.id = manifest.get_part_id(index),
                            .valid_end = manifest.valid.end,
                            .byte_count = manifest.parts[index].byte_count,
                            .is_parity = manifest.grouping.is_parity(index),
                            .is_relocated = disk->first != manifest.parts[index].node};
        add_write(disk->second.parts->write_part(info, parts[position]), info.byte_count);
      }
    }
  }

  void add_write(Future<Status> result, std::size_t byte_count) {
    pending_writes_.push_back({std::move(result), byte_count + kPageSize});
    pending_bytes_ += pending_writes_.back().byte_count;
  }

  Status wait_for_writes(std::size_t max_pending_bytes) {
    for (; pending_bytes_ > max_pending_bytes; pending_writes_.pop_front()) {
      const auto& [result, byte_count] = pending_writes_.front();
      TRAFMAT_TRY(result.is_ready() ? result.get_value() : runtime_.run_blocking(result.wait()));
      pending_bytes_ -= byte_count;
    }
    return {};
  }

  void stop_stores() {
    for (const auto& [node, disk] : disks_) {
      if (disk.segments) {
        disk.segments->stop();
      }
    }
    runtime_.stop();
  }

  const BackupDirectory& directory_;
  const wire::BackupManifest& manifest_;
  const std::vector<NodeId> nodes_;
  const std::uint64_t cluster_id_ = derive_cluster_id(manifest_, nodes_);
  FailureDomains domains_;
  Runtime runtime_{1};
  std::map<NodeId, RestoredDisk> disks_;
  std::deque<PendingWrite> pending_writes_;
  std::size_t pending_bytes_ = 0;
};

}  // namespace

std::vector<std::string> list_backup_problems(const BackupDirectory& directory,
                                              const wire::BackupManifest& manifest,
                                              bool reads_files) {
  std::vector<std::string> problems;
  if (const Result<std::string> audit = directory.read_audit_records(manifest); !audit) {
    problems.push_back(audit.error().message);
  }
  for (const BackupLog& log : manifest.logs()) {
    for (const BackupFile& file : log.files()) {
      Status status = directory.check_file_size(log, file);
      if (status && reads_files) {
        status =
            directory.read_records(log, file, {}, [](const BackupRecord&) { return Status(); });
      }
      if (!status) {
        problems.push_back(status.error().message);
      }
    }
  }
  return problems;
}

Status restore_data_directories(const BackupDirectory& directory,
                                const wire::BackupManifest& manifest,
                                const std::vector<NodeId>& nodes,
                                const std::map<NodeId, Path>& data_directories) {
  for (const auto& [node, path] : data_directories) {
    std::error_code error;
    if (!std::filesystem::is_empty(path / "segments", error) && !error) {
      return make_error(ErrorCode::kConflict,
                        "data_directory={} of node={} has data; empty it before the restore",
                        path.string(), node);
    }
  }
  TRAFMAT_ASSIGN(const std::string audit_records, directory.read_audit_records(manifest));
  BackupRestorer restorer(directory, manifest, nodes);
  for (const auto& [node, path] : data_directories) {
    TRAFMAT_TRY(restorer.open_disk(node, path));
  }
  for (const BackupLog& log : manifest.logs()) {
    TRAFMAT_TRY(restorer.restore_log(log));
  }
  return restorer.finish_disks(audit_records);
}

}  // namespace trafmat
