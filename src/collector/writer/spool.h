#pragma once

#include <cstdint>
#include <filesystem>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "anonymize/key.h"
#include "common/clock.h"
#include "common/file.h"
#include "common/identifiers.h"
#include "protocol/spool.pb.h"
#include "rpc/method.h"

namespace trafmat {

// Spool version 1 numbers its runs from 1, and later ones by Unix microseconds above this.
inline constexpr std::uint64_t kMaxVersion1Run = std::uint64_t{1} << 40;
// The index of the UNREADABLE group that stands for a run marker of spool version 2.
inline constexpr std::uint64_t kRunMarkerIndex = UINT64_MAX;

// What a group is charged in memory or in the spool.
[[nodiscard]] std::uint64_t compute_group_bytes(const wire::GroupDescriptor& descriptor);

struct SpoolConfig {
  std::filesystem::path directory;
  FeedId feed = 0;
  std::string feed_name;  // If set, it replaces `feed` until Spool::select_feed().
  AnonymizationKey key;
  std::uint64_t max_bytes = UINT64_MAX;
};

// What earlier runs have left in a spool. Groups are ordered by run and index.
struct SpoolContents {
  std::vector<wire::GroupDescriptor> frames;  // That of a damaged file has the form UNREADABLE.
  std::vector<wire::GroupDescriptor> chunks;  // That of a damaged file has no attachment.
  // By id: whether the stream has ended, with all its records acknowledged or spooled.
  std::map<std::uint64_t, bool> streams;
};

// A directory with one file for each frame, and each chunk of undecoded records, that a collector
// could not deliver in time. All operations block. Thread-safe.
//
// The files, whose messages are in protocol/spool.proto:
//   state                 A SpoolState
//   RUN-INDEX.group       The size and the XXH3 checksum of a GroupDescriptor as two u64, the
//                         descriptor, and one frame
//   RUN-INDEX.last        Empty: that frame is the last of an ended stream. If its file is missing,
//                         it counts as damaged, since no later frame shows the gap
//   STREAM-INDEX.records  The same, with an encrypted RecordChunk in place of the frame
//   STREAM.open           Empty: the stream was begun
//   STREAM.closed         Empty: the stream has ended, with all its packets in frames
class Spool {
 public:
  // Creates or locks the directory and begins a new run, also on a full or read-only disk. Fails if
  // another process uses it, or as select_feed() does if the feed has no name.
  static Result<std::unique_ptr<Spool>> open(SpoolConfig config);

  [[nodiscard]] std::uint64_t get_id() const { return state_.id(); }
  // Exceeds the runs and the stream ids of all earlier processes.
  [[nodiscard]] std::uint64_t get_run() const { return state_.run_count(); }
  [[nodiscard]] const std::filesystem::path& get_directory() const { return config_.directory; }
  // Each stream has a key of its own, so that its chunks can have random nonces.
  [[nodiscard]] AesKey derive_chunk_key(std::uint64_t stream_id) const;
  [[nodiscard]] std::uint64_t get_byte_count() const;

  [[nodiscard]] SpoolContents get_recovered_contents() const;

  // Removes the runs and streams of other feeds and keys from the recovered contents, but keeps
  // their files. `feeds_by_name` has the names that resolve. Fails if there are readable groups,
  // and all are of another feed or key.
  Status select_feed(FeedId feed, const std::map<std::string, FeedId>& feeds_by_name);

  // Stores the group durably, or returns kDiskFull at the size limit. `attachments` must be
  // anonymized or encrypted.
  Status write_group(wire::GroupDescriptor descriptor, const Attachments& attachments);

  // After kCorrupt, the next run finds the file as damaged.
  [[nodiscard]] Result<Attachments> read_group(const wire::GroupDescriptor& descriptor) const;

  // Returns 0 if the file is missing.
  [[nodiscard]] UnixMicros read_write_time(const wire::GroupDescriptor& descriptor) const;

  // Need not be durable or succeed, because the feed's ledger tells which groups are committed.
  void remove_group(const wire::GroupDescriptor& descriptor);

  // Returns an id that exceeds get_run().
  [[nodiscard]] std::uint64_t allocate_stream_id();
  // These are durable. The marker is an empty file, so they usually succeed on a full disk.
  Status mark_stream_open(std::uint64_t stream_id);
  Status mark_stream_closed(std::uint64_t stream_id);
  Status remove_stream_marker(std::uint64_t stream_id);

 private:
  explicit Spool(SpoolConfig config);

  // Does nothing once it has succeeded.
  Status lock_directory();
  Status list_files();
  Status begin_run();
  Status mark_last_frame();
  [[nodiscard]] std::filesystem::path get_marker_path(std::uint64_t stream_id,
                                                      bool is_closed) const;
  [[nodiscard]] std::filesystem::path get_path(const wire::GroupDescriptor& descriptor) const;

  const KeyFingerprint key_fingerprint_;
  wire::SpoolState state_;  // Constant after open().

  mutable std::mutex mutex_;  // Guards the remaining members, but of config_ only the feed.
  SpoolConfig config_;
  FileDescriptor lock_;
  SpoolContents recovered_;
  std::map<std::filesystem::path, std::uint64_t> file_bytes_;  // Of the feed's groups.
  std::uint64_t byte_count_ = 0;                               // Their sum.
  std::uint64_t stream_count_ = 0;
};

}  // namespace trafmat
