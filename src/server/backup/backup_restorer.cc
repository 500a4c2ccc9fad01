#include "server/backup/backup_restorer.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <xxhash.h>

#include <algorithm>
#include <deque>
#include <iterator>
#include <memory>

#include "block/frame/parity.h"
#include "common/file.h"
#include "common/runtime.h"
#include "control/metadata/cluster_record.h"
#include "server/backup/backup_audit.h"
#include "server/credential_table.h"
#include "server/data_directory.h"
#include "storage/files/part_store.h"
#include "storage/log/placeholders.h"
#include "storage/log/recovery/saved_membership.h"
#include "storage/log/wire_format.h"

namespace trafmat {
namespace {

using Path = std::filesystem::path;

constexpr std::size_t kMaxPendingBytes = std::size_t{64} << 20;
// A segment's file is open until it is closed, so that operation counts as this many bytes.
constexpr std::size_t kCloseCostBytes = std::size_t{1} << 20;

// `recover` continues above the segments' epoch whatever its clock is, and the publisher and the
// rollups accept no epoch below those that their records name.
SegmentId make_restored_id(const BackupLog& log, std::uint64_t index) {
  return {log.id(), std::max<Epoch>(log.epoch(), 1), index};
}

// The files differ from those of the original cluster under equal names, so they get a cluster id
// of their own, which its etcd and its disks refuse. Hosts restore independently, so all restores
// with the same layout have one id. The disks' history branches tell those apart.
std::uint64_t derive_cluster_id(const wire::BackupManifest& manifest, const RestoreTarget& target) {
  const std::string text = fmt::format("{} {} {}", manifest.time(), fmt::join(target.nodes, ","),
                                       fmt::join(target.draining_nodes, ","));
  const std::uint64_t id =
      XXH3_64bits_withSeed(text.data(), text.size(), manifest.key_fingerprint()) | 1;
  if (manifest.cluster_id() == 0 || manifest.has_only_summaries()) {
    return id;
  }
  return (manifest.cluster_id() & kClusterLineageMask) | (id & ~kClusterLineageMask);
}

RestoreLayout create_layout(const wire::BackupManifest& manifest, const RestoreTarget& target) {
  std::vector<NodeId> nodes;
  std::ranges::set_difference(target.nodes, target.draining_nodes, std::back_inserter(nodes));
  return {manifest, nodes};
}

// A node needs its own data parts, and all of a group for which it has parity.
BackupRecordReader::PartFilter create_part_filter(RestoreLayout& layout,
                                                  const RestoreTarget& target) {
  if (target.data_directories.empty()) {
    return {};
  }
  return [&](const Manifest& manifest, std::uint32_t index) {
    const auto is_local = [&](NodeId node) { return target.data_directories.contains(node); };
    const auto needs_part = [&](std::uint32_t member) {
      return (member == index || manifest.grouping.is_parity(member)) &&
             std::ranges::any_of(layout.select_part_holders(manifest)[member], is_local);
    };
    return std::ranges::any_of(manifest.grouping.list_members(manifest.grouping.get_group(index)),
                               needs_part);
  };
}

// Returns nullopt if there is no file.
Result<std::optional<CredentialTable>> read_saved_credentials(const Path& path) {
  if (std::error_code error; !std::filesystem::exists(path, error) && !error) {
    return std::optional<CredentialTable>();
  }
  const Result<std::string> text = read_text_file(path);
  const Result<CredentialTable> table = text ? CredentialTable::parse(*text) : text.error();
  if (!table) {
    return make_error(
        ErrorCode::kConflict,
        "{} may have later revocations than the backup: {}; delete it before the restore",
        path.string(), table.error().message);
  }
  return std::optional(*table);
}

// As make_placeholders, but with the headers that the backup has.
std::vector<LogRecord> make_lost_records(const BackupLog& log, LostRecords lost,
                                         UnixMicros begin_time, const RecordMetadata& last) {
  std::vector<LogRecord> records;
  for (const wire::log::RecordMetadata& message : log.lost_boundary_records()) {
    RecordMetadata metadata = from_wire(message);
    if (!lost.sequences.contains(metadata.sequences)) {
      continue;
    }
    if (lost.sequences.begin < metadata.sequences.begin) {
      records = make_placeholders({{lost.sequences.begin, metadata.sequences.begin},
                                   {lost.valid.begin, metadata.valid.begin}},
                                  begin_time, {});
    }
    lost.sequences.begin = metadata.sequences.end;
    lost.valid.begin = metadata.valid.end;
    begin_time = metadata.time;
    metadata.is_payload_lost = true;
    records.push_back({.metadata = std::move(metadata)});
    break;  // Each loss has at most one.
  }
  if (!lost.sequences.empty()) {
    std::ranges::move(make_placeholders(lost, begin_time, last), std::back_inserter(records));
  }
  return records;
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
                 const RestoreTarget& target)
      : directory_(directory), manifest_(manifest), target_(target) {}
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

  Status restore_log(const BackupLog& log, const RecordTotals& totals) {
    const AcceptedLosses accepted = from_wire(log.accepted_losses());
    std::optional<OpenSegment> segment;
    std::uint64_t restored_bytes = 0;
    std::optional<RecordMetadata> previous;
    const auto start_segment = [&](std::vector<LostRecords> lost_records) {
      if (segment) {
        restored_bytes += segment->totals.stored_bytes;
        close_segment(*segment);
      }
      segment = open_segment(log, segment ? segment->id.index + 1 : 0, std::move(lost_records));
    };
    const auto append_record = [&](const LogRecord& record) {
      if (const std::uint64_t begin = record.metadata.sequences.begin; !previous && begin > 0) {
        create_segment(segment->stores, make_floor_marker(log.id(), begin),
                       {.valid_floor = log.valid_floor()});
      }
      previous = record.metadata;
      segment->totals.add_record(record);
      for (SegmentStore* store : segment->stores) {
        const Future<Status> result;
        store->append_records(segment->id, {record}, /*use_reserve=*/false,
                              [result](const Status& status) { result.set_value(status); });
        add_write(result, record.count_data_bytes());
      }
    };
    // Gives the records that the backup lacks before these positions a segment of placeholders.
    const auto fill_gap = [&](std::uint64_t sequence_end, std::uint64_t valid_end,
                              const RecordMetadata& last) -> Status {
      const std::uint64_t begin = previous ? previous->sequences.end : log.sequence_floor();
      if (begin >= sequence_end) {
        return {};
      }
      const LostRecords* const loss = find_lost_records(accepted.records, {begin, sequence_end});
      if (loss == nullptr) {
        return make_error(ErrorCode::kCorrupt, "log={} lacks sequences [{}, {})",
                          format_log_id(log.id()), begin, sequence_end);
      }
      const LostRecords lost{{begin, sequence_end},
                             {previous ? previous->valid.end : loss->valid.begin, valid_end}};
      start_segment({lost});
      std::ranges::for_each(make_lost_records(log, lost, previous ? previous->time : 0, last),
                            append_record);
      return {};
    };
    const auto restore_record = [&](const BackupRecord& entry) -> Status {
      const RecordMetadata& metadata = entry.record.metadata;
      if (metadata.sequences.end <= log.sequence_floor()) {
        return {};
      }
      TRAFMAT_TRY(fill_gap(metadata.sequences.begin, metadata.valid.begin, {}));
      if (!previous || previous->is_payload_lost ||
          layout_.is_segment_full(segment->totals, metadata.time, totals, restored_bytes)) {
        start_segment({});
      }
      append_record(entry.record);
      if (entry.manifest && metadata.valid.end > log.valid_floor()) {
        for (std::uint32_t group = 0; group < entry.manifest->grouping.group_count; ++group) {
          restore_group(*entry.manifest, group, entry.parts);
        }
      }
      return wait_for_writes(kMaxPendingBytes);
    };
    for (const BackupFile& file : log.files()) {
      TRAFMAT_TRY(
          directory_.read_records(log, file, create_part_filter(layout_, target_), restore_record));
    }
    if (log.has_lost_last_record()) {
      TRAFMAT_TRY(fill_gap(log.sequence_end(), log.valid_end(), from_wire(log.lost_last_record())));
    }
    // An empty segment shows `recover` that its feed had no frame.
    close_segment(segment ? *segment : open_segment(log, 0, {}));
    return wait_for_writes(kMaxPendingBytes);
  }

  Status finish_disks() {
    TRAFMAT_TRY(wait_for_writes(0));
    stop_stores();
    SavedMembership membership{
        .cluster_id = cluster_id_,
        .placement_version = 1,
        .nodes = target_.nodes,
        .draining_nodes = target_.draining_nodes,
        .history = {.recovery_count = 1,
                    .branch_count = 1,
                    .lost_periods = decode_time_ranges(manifest_.lost_periods())},
        .incarnation = 1,
        .directory_birth_time = SavedMembership::kRestoredBirthTime,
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
      TRAFMAT_TRY(restore_credentials(directory.get_credentials_file()));
      TRAFMAT_TRY(write_file_atomically(directory.get_feed_names_file(), manifest_.feed_names()));
      TRAFMAT_TRY(restore_audit_records(directory.get_audit_file()));
      // The rebuilt etcd accepts only the branches that `recover` has seen.
      membership.history.branches = {{.id = generate_random_id()}};
      TRAFMAT_TRY(write_membership(directory.get_membership_file(), membership));
    }
    for (auto& [node, disk] : disks_) {
      if (::rename(disk.partial_path.c_str(), disk.directory.get_segment_directory().c_str()) !=
          0) {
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

  struct OpenSegment {
    SegmentId id;
    std::vector<SegmentStore*> stores;
    RecordTotals totals;
  };

  Status restore_credentials(const Path& path) const {
    TRAFMAT_ASSIGN(const auto saved, read_saved_credentials(path));
    TRAFMAT_ASSIGN(const CredentialTable table, CredentialTable::parse(manifest_.credentials()));
    return saved && saved->get_revision() >= table.get_revision()
               ? Status()
               : write_file_atomically(path, manifest_.credentials());
  }

  // Records from after the backup stay, if the directory still has them.
  Status restore_audit_records(const Path& path) const {
    const Path partial_path = path.string() + ".partial";
    TRAFMAT_ASSIGN(const FileDescriptor output,
                   open_file(partial_path, O_WRONLY | O_CREAT | O_TRUNC));
    const auto write_part = [&](std::string_view part) {
      return write_all(output.get(), as_byte_span(part));
    };
    for (const std::string& sha256 : list_audit_files(manifest_)) {
      TRAFMAT_TRY(read_audit_file(directory_, sha256, write_part));
    }
    if (std::error_code error; std::filesystem::exists(path, error) || error) {
      TRAFMAT_TRY(read_file_parts(path, write_part));
    }
    return save_partial_file(output, partial_path, path);
  }

  void create_segment(const std::vector<SegmentStore*>& stores, SegmentId id,
                      const SegmentHeader& header) {
    for (SegmentStore* store : stores) {
      add_write(store->create_segment(id, to_wire(header).SerializeAsString()), 0);
    }
  }

  OpenSegment open_segment(const BackupLog& log, std::uint64_t index,
                           std::vector<LostRecords> lost_records) {
    OpenSegment segment{.id = make_restored_id(log, index)};
    for (const NodeId node : layout_.select_segment_holders(log.id(), index)) {
      if (const auto disk = disks_.find(node); disk != disks_.end()) {
        segment.stores.push_back(disk->second.segments.get());
      }
    }
    SegmentHeader header{.commit_end = log.sequence_end(),
                         .lost_periods = decode_time_ranges(log.lost_periods()),
                         .lost_records = std::move(lost_records)};
    if (log.has_accepted_losses()) {
      header.part_losses = from_wire(log.accepted_losses()).parts;
    }
    create_segment(segment.stores, segment.id, header);
    return segment;
  }

  void close_segment(const OpenSegment& segment) {
    for (SegmentStore* store : segment.stores) {
      add_write(store->close_segment(segment.id), kCloseCostBytes);
    }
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
    for (std::size_t position = 0; position < parts.size(); ++position) {
      const std::uint32_t index = members[position];
      for (const NodeId node : layout_.select_part_holders(manifest)[index]) {
        if (const auto disk = disks_.find(node); disk != disks_.end() && !parts[position].empty()) {
          const PartInfo info{.id = manifest.get_part_id(index),
                              .valid_end = manifest.valid.end,
                              .byte_count = manifest.parts[index].byte_count,
                              .is_parity = manifest.grouping.is_parity(index),
                              .is_relocated = node != manifest.parts[index].node};
          add_write(disk->second.parts->write_part(info, parts[position]), info.byte_count);
        }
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
  const RestoreTarget& target_;
  const std::uint64_t cluster_id_ = derive_cluster_id(manifest_, target_);
  RestoreLayout layout_ = create_layout(manifest_, target_);
  Runtime runtime_{1};
  std::map<NodeId, RestoredDisk> disks_;
  std::deque<PendingWrite> pending_writes_;
  std::size_t pending_bytes_ = 0;
};

}  // namespace

BackupVerification verify_backup(const BackupDirectory& directory,
                                 const wire::BackupManifest& manifest,
                                 const RestoreTarget& target) {
  BackupVerification result;
  const auto add_status = [&](const Status& status) {
    if (!status) {
      result.problems.push_back(status.error().message);
    }
  };
  for (const std::string& sha256 : list_audit_files(manifest)) {
    add_status(read_audit_file(directory, sha256));
  }
  RestoreLayout layout = create_layout(manifest, target);
  for (const BackupLog& log : manifest.logs()) {
    RecordTotals& totals = result.logs[log.id()];
    const auto add_record = [&](const BackupRecord& entry) {
      if (entry.record.metadata.sequences.end > log.sequence_floor()) {
        totals.add_record(entry.record);
      }
      return Status();
    };
    for (const BackupFile& file : log.files()) {
      add_status(directory.read_records(log, file, create_part_filter(layout, target), add_record));
    }
  }
  return result;
}

Status check_data_directories(const RestoreTarget& target) {
  for (const auto& [node, path] : target.data_directories) {
    std::error_code error;
    if (!std::filesystem::is_empty(path / "segments", error) && !error) {
      return make_error(ErrorCode::kConflict,
                        "data_directory={} of node={} has data; empty it before the restore",
                        path.string(), node);
    }
    if (std::filesystem::exists(path, error)) {
      TRAFMAT_ASSIGN(const DataDirectory directory, DataDirectory::open(path, node));
      TRAFMAT_TRY(read_saved_credentials(directory.get_credentials_file()));
    }
  }
  return {};
}

Status restore_data_directories(const BackupDirectory& directory,
                                const wire::BackupManifest& manifest,
                                const BackupVerification& verification,
                                const RestoreTarget& target) {
  TRAFMAT_TRY(check_data_directories(target));
  BackupRestorer restorer(directory, manifest, target);
  for (const auto& [node, path] : target.data_directories) {
    TRAFMAT_TRY(restorer.open_disk(node, path));
  }
  for (const BackupLog& log : manifest.logs()) {
    TRAFMAT_TRY(restorer.restore_log(log, verification.logs.at(log.id())));
  }
  return restorer.finish_disks();
}

}  // namespace trafmat
