#pragma once

#include <unistd.h>

#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "common/future.h"
#include "common/result.h"
#include "storage/files/segment_index.h"

namespace trafmat {

struct SegmentStoreConfig {
  std::filesystem::path directory;  // Created if absent.
  // A cluster_id of 0 adopts the one in the files, for recovery without etcd.
  StoreIdentity identity;
  // The store is full while its file system has less free space than this, or than 1/8 of its
  // capacity if that is less.
  std::uint64_t reserve_bytes = std::uint64_t{1} << 30;
  // Returns the free space that another program needs. No file grows into it, and as much again is
  // added to the reserve, so that the program can grow after the store is full.
  std::function<std::uint64_t()> get_external_bytes = [] { return 0; };
  // The store is also full while its files occupy this many bytes or more.
  std::uint64_t quota_bytes = UINT64_MAX;
  // How long the file of a removed segment is kept for a new segment to overwrite.
  Duration spare_lifetime = std::chrono::seconds(30);
  // Leaves the spare files and unfinished replacements of an earlier process, and writes
  // nothing while loading, for a mere inspection.
  bool keeps_temporary_files = false;
  // From this many closed files, the store lists them in a catalog, which a start reads instead of
  // the files, and releases the record indexes that are not in use. Both run at this interval.
  std::size_t min_cataloged_file_count = 256;
  Duration catalog_interval = std::chrono::seconds(30);
  // The disk counts as stalled while one read or write has been running for this long.
  Duration stall_timeout = std::chrono::seconds(5);
  std::size_t write_thread_count = 10;  // The number of segments that can sync concurrently.
  std::size_t read_thread_count = 4;
  std::function<int(int descriptor)> sync_file = ::fdatasync;  // Tests inject failures here.
};

struct SegmentStoreStatus {
  std::uint64_t segment_count = 0;    // Including part files.
  std::uint64_t file_bytes = 0;       // Including preallocated space and spare files.
  std::uint64_t available_bytes = 0;  // Free on the file system, without external_bytes.
  std::uint64_t external_bytes = 0;
  std::uint64_t reserve_bytes = 0;  // The end of available_bytes, which only urgent writes use.
  std::uint64_t usable_bytes = 0;   // What the files can grow by until the store is full.
  std::uint64_t written_bytes = 0;  // This and sync_count are totals since open().
  std::uint64_t sync_count = 0;
  bool is_full = false;

  // The free space of the file system that spill files leave. They get half of the reserve, so that
  // queries continue on a full disk, and takeovers get the rest.
  [[nodiscard]] std::uint64_t get_spill_floor_bytes() const {
    return external_bytes + (reserve_bytes / 2);
  }
};

// One node's segment files (docs/design/segment-format.md). Thread-safe; only open(), stop() and
// the destructor block.
//
// The five write operations are queued when called and run in call order per segment, so an append
// need not wait for create_segment or an earlier append. The caller bounds the queued bytes. Each
// succeeds only once its effect is durable. kDiskFull, kOverloaded (no descriptor or memory) and
// kCorrupt (a failed read) leave the segment as it was. Any other write error, and any sync error,
// ends the process with exit code 1.
//
// To install a copy of a segment: create, append, close. A crash leaves a valid prefix, not closed.
class SegmentStore {
 public:
  // Runs on a storage thread, or inside append_records if the segment does not exist.
  using AppendCallback = std::function<void(Status)>;

  // Loads the existing segments and deletes none. One without a valid footer is scanned up to
  // its last valid record, has its last write repeated, and accepts appends. Returns kConflict if a
  // file has another identity or an unknown format version, or if another store has the directory
  // open.
  static Result<std::unique_ptr<SegmentStore>> open(SegmentStoreConfig config);
  ~SegmentStore();

  // Waits for running operations and discards the others. Call it before destroying anything that
  // an AppendCallback uses. Idempotent.
  void stop();

  // May use the disk reserve. Fails with kConflict if `id` exists or its removal is unfinished.
  // `expected_bytes`, an estimate of the final size, selects a removed segment's file to overwrite.
  // With `writes_sync_markers`, loading can tell a corrupt last append from a torn one.
  Future<Status> create_segment(SegmentId id, std::string header, std::uint64_t expected_bytes = 0,
                                bool writes_sync_markers = false);

  // The first record of a segment may start anywhere. Fails with kGap unless `records` continue the
  // previous record, kConflict if the segment is closed, kNotFound, or kDiskFull if the file must
  // grow while is_full() and not `use_reserve`. Appends queued behind a kDiskFull fail with it too.
  void append_records(SegmentId id, std::vector<LogRecord> records, bool use_reserve,
                      AppendCallback callback);

  // Writes the index footer and frees preallocated space. Idempotent. May use the disk reserve.
  Future<Status> close_segment(SegmentId id);

  // Adds `records`, which are not empty, to a temporary file. It starts anew at `sequences.begin`,
  // and at `sequences.end` it atomically replaces the segment, even a damaged one, which is then
  // closed if `closes_file`. An error discards it. Fails with kGap unless `records` continue it.
  Future<Status> replace_segment(SegmentId id, std::string header, OffsetRange sequences,
                                 std::vector<LogRecord> records, bool closes_file,
                                 bool use_reserve);

  // Succeeds if `id` does not exist.
  Future<Status> remove_segment(SegmentId id);

  // Loads a segment again if it is damaged, because the read errors of open() can pass. Queued like
  // a write operation. find_segment() then has the result, which lacks no earlier record.
  Future<Status> reload_segment(SegmentId id);

  // Returns the matching durable records in order, possibly none. Fails with kNotFound for an
  // unknown segment, kCorrupt for a checksum mismatch or a read error, and kOverloaded for a lack
  // of descriptors or memory.
  Task<Result<std::vector<LogRecord>>> read_records(SegmentId id, SegmentReadRequest request);

  // Returns about the size of the local records of `log` that intersect `valid`. Performs no I/O.
  [[nodiscard]] std::size_t estimate_record_bytes(LogId log, OffsetRange valid) const;
  // The same for the records of `id` that match `request`, whatever its limits.
  [[nodiscard]] std::size_t estimate_record_bytes(SegmentId id,
                                                  const SegmentReadRequest& request) const;

  // Frees the record index of a closed segment, which is then read from its first record until
  // restore_index() has read the footer again. open() releases the indexes of closed part files.
  void release_index(SegmentId id);
  Task<> restore_index(SegmentId id);

  // Returns, once, the extents of the part files that open() found in the catalog.
  [[nodiscard]] std::map<SegmentId, std::vector<PartExtent>> take_cataloged_extents();

  // A segment is listed once its creation is durable. The lists are sorted by id. The first has
  // the segments of logs, and the second those of kPartLog.
  [[nodiscard]] std::vector<SegmentInfo> list_segments() const;
  [[nodiscard]] std::vector<SegmentInfo> list_part_files() const;
  [[nodiscard]] std::optional<SegmentInfo> find_segment(SegmentId id) const;

  [[nodiscard]] StoreIdentity get_identity() const;
  [[nodiscard]] const SegmentStoreConfig& get_config() const;
  [[nodiscard]] bool is_full() const;         // One statvfs call.
  [[nodiscard]] bool is_nearly_full() const;  // See StoreDirectory::is_nearly_full.
  // Fails from when a new file could not be read back until probe_disk() succeeds.
  Status check_readable() const;
  // While check_readable() fails, writes and reads a temporary file. Otherwise does nothing.
  Task<> probe_disk();
  // Fails while the disk is stalled.
  Status check_progress() const;
  // The age of the oldest operation, or of the oldest read, that a thread is executing, or zero.
  [[nodiscard]] Duration get_stall_duration() const;
  [[nodiscard]] Duration get_read_stall_duration() const;
  [[nodiscard]] SegmentStoreStatus get_status() const;

 private:
  class State;

  explicit SegmentStore(std::unique_ptr<State> state);

  std::unique_ptr<State> state_;
};

}  // namespace trafmat
