#pragma once

#include <algorithm>
#include <atomic>
#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <set>
#include <span>
#include <vector>

#include "common/future.h"
#include "common/rollback_count.h"
#include "storage/files/part_appender.h"
#include "storage/files/part_index_loader.h"
#include "storage/files/part_inventory.h"
#include "storage/files/part_quarantine.h"

namespace trafmat {

struct PartStoreLimits {
  // Per feed. A feed of 100 MB/s per node reaches it after 10 s without an audit request.
  std::uint64_t max_uncommitted_bytes = std::uint64_t{1} << 30;
  // Whether the uncommitted parts of all feeds may take at most half of the free space. They are
  // deleted only once a log passes them, which needs space too.
  bool reserves_log_space = false;
  // Of the parts that wait for the disk. A refused part goes to another node, or into the log with
  // its whole frame, which adds load when all disks are slow. So the writers' windows should fit.
  std::uint64_t max_pending_bytes = std::uint64_t{64} << 20;
  // The memory for the entries of single parts. Only open and pinned files can exceed it.
  std::uint64_t max_entry_bytes = std::uint64_t{64} << 20;
  // The memory for the extents of all files. At this size the store counts as full.
  std::uint64_t max_extent_bytes = UINT64_MAX;

  [[nodiscard]] static PartStoreLimits from_memory_budget(std::uint64_t budget_bytes) {
    return {.reserves_log_space = true,
            .max_pending_bytes = std::max(PartStoreLimits().max_pending_bytes, budget_bytes / 4),
            .max_entry_bytes = budget_bytes / 64,
            .max_extent_bytes = budget_bytes / 4};
  }
};

struct PartStoreStatus {
  std::uint64_t part_count = 0;
  std::uint64_t part_bytes = 0;
  std::uint64_t index_bytes = 0;         // An estimate of the memory that locates the parts.
  std::uint64_t corrupt_part_count = 0;  // This and the next two are totals since open().
  std::uint64_t scrubbed_bytes = 0;
  std::uint64_t compacted_bytes = 0;
};

// One node's parts (docs/design/parts.md). They are kept in files of a SegmentStore, and so share
// its quota, its reserve and its refusal to write after a disk error. Thread-safe.
class PartStore final : public PartInventory {
 public:
  // Reads one directory per file. The result runs tasks on `executor` until that stops; stop it and
  // `segments` before destroying the result.
  static Task<Result<std::unique_ptr<PartStore>>> open(SegmentStore& segments, Executor executor,
                                                       PartStoreLimits limits = {});

  // Succeeds once the part is durable. Concurrent writes of all feeds share one sequential write
  // and one fdatasync. Idempotent, but fails with kConflict if the id names other bytes. Also fails
  // with kInvalidArgument, kExpired below the floor, kDiskFull, or kOverloaded if too
  // much is queued, or too much is ahead of the logs. Returns `result`, which another thread may
  // already be awaiting.
  Future<Status> write_part(const PartInfo& info, SharedBytes bytes, Future<Status> result = {});

  // Verifies a checksum, and returns any intact copy. Fails with kNotFound, kOverloaded, or
  // kCorrupt. After kCorrupt, the part is not listed until it is written again or a later read
  // succeeds.
  Task<Result<SharedBytes>> read_part(PartId id);

  // list_parts(), remove_parts(), mark_committed() and set_committed_end() are certain to see only
  // the parts that are pinned. Reads no directory unless the selection has old parts.
  Task<Result<PartPin>> pin_parts(PartSelection selection) {
    return loader_.pin_parts(std::move(selection));
  }
  // Needs no pin. Can count the whole frames between old parts too.
  [[nodiscard]] std::uint64_t estimate_covered_packets(const FeedRange& frames) const;

  [[nodiscard]] std::vector<PartInfo> list_parts(FeedId feed, OffsetRange valid) const override;
  [[nodiscard]] std::vector<FeedId> list_feeds() const override;
  [[nodiscard]] InventorySummary take_summary(FeedId feed) override;
  void set_committed_end(FeedId feed, std::uint64_t valid_end) override;
  void remove_parts(std::span<const PartId> ids) override;
  void set_floor(FeedId feed, std::uint64_t valid_floor) override;

  [[nodiscard]] std::uint64_t get_floor(FeedId feed) const;
  // Sets PartInfo::is_committed, if the part exists, until the next rollback of any log. Does
  // nothing after a rollback since `stamp`, which precedes the evidence of the commit.
  void mark_committed(const PartId& id, CacheStamp stamp = {});

  // Reads every part once, and what a restart needs to find it. After each read it waits for
  // `get_delay(byte_count)`. A file with any damage is replaced in the background.
  Task<> scrub_parts(std::function<Duration(std::uint64_t)> get_delay);

  // Whether a file is kept because of bytes that were found unreadable before `time`.
  [[nodiscard]] bool has_damage_before(TimePoint time) const;
  // Allows the deletion of those bytes. All groups must be complete without them, except in
  // `degraded_feeds`.
  void release_damage(TimePoint time, const std::set<FeedId>& degraded_feeds);

  Status check_progress() const { return segments_.check_progress(); }
  [[nodiscard]] Duration get_stall_duration() const { return segments_.get_stall_duration(); }
  [[nodiscard]] Duration get_read_stall_duration() const {
    return segments_.get_read_stall_duration();
  }
  [[nodiscard]] FreeSpace get_free_space() const {
    return {segments_.get_status().usable_bytes, segments_.is_nearly_full()};
  }
  // Of the parts and the segments.
  [[nodiscard]] std::uint64_t get_file_bytes() const { return segments_.get_status().file_bytes; }
  [[nodiscard]] PartStoreStatus get_status() const;

 private:
  PartStore(SegmentStore& segments, Executor executor, PartStoreLimits limits);

  Task<Status> load_files();
  Status check_writable(const PartInfo& info, const SharedBytes& bytes) const;
  Task<Status> repeat_write(PartInfo info, SharedBytes bytes);
  // Requires a `lock` of mutex_, and that no write of the part is pending.
  // Sets `result` once the write has ended, unless it returns an error.
  Status start_write(const PartInfo& info, SharedBytes bytes, std::uint64_t usable_bytes,
                     const Future<Status>& result, std::unique_lock<std::mutex> lock);

  // These require mutex_.
  Status charge_uncommitted_part(const PartInfo& info, std::uint64_t usable_bytes);
  [[nodiscard]] bool is_index_full() const;
  void handle_load(PartFileNumber file, const PartFileLoad& load, bool is_damaged);
  void mark_file_damaged(PartFileNumber file, std::string_view reason);

  [[nodiscard]] std::optional<LocatedPart> find_part(const PartId& id) const;
  [[nodiscard]] std::vector<PartFileUsage> list_files() const;
  // Returns the live parts of `file` in runs that each take one read.
  [[nodiscard]] std::vector<std::vector<LocatedPart>> list_runs(PartFileNumber file) const;
  Task<std::vector<Result<SharedBytes>>> read_run(std::span<const LocatedPart> run);

  // Lists the part again if one of its quarantined copies is intact. Otherwise returns `error`.
  Task<Result<SharedBytes>> read_quarantined_copies(PartId id, Error error);
  Task<> verify_quarantine_continuously();
  Task<> scrub_floor_files();

  Task<> reclaim_space_continuously();
  // Returns the files whose space may be reclaimed.
  [[nodiscard]] std::vector<PartFileUsage> list_unquarantined_files() const;
  // Ends the appends to damaged files. Returns one of them that is among `files`, if any.
  std::optional<PartFileNumber> select_damaged_file(std::span<const PartFileUsage> files);
  // Both return false if they should be tried again later.
  Task<bool> copy_live_parts(PartFileNumber file);
  Task<bool> remove_dead_files();
  Future<Status> copy_part(const LocatedPart& part, SharedBytes bytes);
  // Adopts the floors of the files that were unreadable at the start. Returns whether any rose.
  Task<bool> reload_floor_files();
  Task<Status> save_floors();
  [[nodiscard]] bool has_lowered_floors() const;

  SegmentStore& segments_;
  const Executor executor_;
  const PartStoreLimits limits_;
  std::atomic<PartFileNumber> next_file_ = 0;
  PartAppender ingest_appender_;
  // For relocated and compacted parts. They outlive new parts, so they get files of their own.
  PartAppender background_appender_;
  Notifier parts_removed_;
  // These two are confined to executor_ after open().
  PartFloors saved_floors_;
  std::vector<SegmentId> floor_files_;
  std::atomic<bool> has_damaged_floor_file_ = false;

  mutable std::mutex mutex_;
  PartIndex index_;
  PartIndexLoader loader_;
  PartQuarantine quarantine_;
  // A restart with the earlier floors would delete the parts below them, so index_ gets these only
  // once they are durable.
  PartFloors lowered_floors_;
  std::set<PartFileNumber> damaged_files_;  // Their live parts must move to another file.
  std::map<PartId, Future<Status>> pending_writes_;
  std::uint64_t pending_bytes_ = 0;
  std::map<FeedId, InventorySummary> summaries_;  // Only corrupt_count and oldest_written_offset.
  // By feed: the parts that were ahead of the log at set_committed_end(), and all later ones.
  std::map<FeedId, std::uint64_t> uncommitted_bytes_;
  std::uint64_t total_uncommitted_bytes_ = 0;
  std::uint64_t compacted_bytes_ = 0;
  std::atomic<std::uint64_t> scrubbed_bytes_ = 0;
  const std::shared_ptr<void> rollback_subscription_;
};

// Returns a range that the frame of the part intersects.
[[nodiscard]] inline FeedRange get_frame_start(const PartId& id) {
  return {id.feed, {id.valid_begin, id.valid_begin + 1}};
}

[[nodiscard]] std::string format_part_id(const PartId& id);

}  // namespace trafmat
