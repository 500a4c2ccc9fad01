#pragma once

#include <algorithm>
#include <cstdint>
#include <filesystem>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "anonymize/key.h"
#include "common/file.h"
#include "common/identifiers.h"
#include "protocol/spool.pb.h"
#include "rpc/method.h"

namespace trafmat {

[[nodiscard]] std::uint64_t sum_attachment_sizes(const wire::GroupDescriptor& descriptor);

// Call it once the feed has all packets of `capture`, which must not be 0.
void remove_run_markers(const std::filesystem::path& directory, std::uint64_t capture);

// A directory with one file for each group that a collector could not deliver in time. All
// operations block. Thread-safe.
class Spool {
 public:
  // Creates or locks `directory` and begins a new run, also on a full or read-only disk. Fails if
  // another process uses it, or as check_groups() does if `feed` is known.
  static Result<std::unique_ptr<Spool>> open(const std::filesystem::path& directory,
                                             std::optional<FeedId> feed,
                                             KeyFingerprint key_fingerprint);

  [[nodiscard]] std::uint64_t get_id() const { return state_.id(); }
  // Exceeds every earlier run's, and is at least 1.
  [[nodiscard]] std::uint64_t get_run() const { return state_.run_count(); }

  // The last rate that an earlier run has stored, or 1.
  [[nodiscard]] std::uint32_t get_sampling_rate() const {
    return std::max(state_.sampling_rate(), 1U);
  }
  Status store_sampling_rate(std::uint32_t sampling_rate) const;

  // Returns the groups of earlier runs by run and index, once. A damaged file has the form
  // UNREADABLE.
  [[nodiscard]] std::vector<wire::GroupDescriptor> take_recovered_groups() {
    return std::move(recovered_groups_);
  }

  // Whether the recovered group has another key, or the id of another feed than `feed`.
  [[nodiscard]] bool is_foreign(const wire::GroupDescriptor& descriptor, FeedId feed) const;

  // Fails if there are readable groups, and all are foreign.
  Status check_groups(std::span<const wire::GroupDescriptor> groups, FeedId feed) const;

  // Stores the group durably. `attachments` must be anonymized, and `descriptor` must have its
  // feed. Calls must not overlap with each other or with create_run_marker().
  Status write_group(wire::GroupDescriptor descriptor, const Attachments& attachments);

  // After kCorrupt, the next run finds the group as UNREADABLE.
  [[nodiscard]] Result<Attachments> read_group(const wire::GroupDescriptor& descriptor) const;

  // Need not be durable or succeed, because the feed's log tells which groups are committed.
  void remove_group(const wire::GroupDescriptor& descriptor) const;

  // Unless it is removed, the next run finds the marker as a last, UNREADABLE group of this run,
  // and so states a loss of unknown size. Its FrameAnnotations::running_capture is `capture`.
  Status create_run_marker(std::uint64_t capture);
  Status remove_run_marker() const;

 private:
  Spool(std::filesystem::path directory, KeyFingerprint key_fingerprint)
      : directory_(std::move(directory)), key_fingerprint_(key_fingerprint) {}

  // Does nothing once it has succeeded.
  Status lock_directory();
  Status list_groups();
  Status begin_run();
  [[nodiscard]] std::filesystem::path get_marker_path() const;
  [[nodiscard]] std::filesystem::path get_path(const wire::GroupDescriptor& descriptor) const;

  std::filesystem::path directory_;
  KeyFingerprint key_fingerprint_;
  FileDescriptor lock_;
  std::vector<wire::GroupDescriptor> recovered_groups_;
  wire::SpoolState state_;
};

}  // namespace trafmat
