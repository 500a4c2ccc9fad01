#pragma once

#include <cstdint>
#include <filesystem>
#include <memory>
#include <vector>

#include "anonymize/key.h"
#include "common/file.h"
#include "common/identifiers.h"
#include "protocol/spool.pb.h"
#include "rpc/method.h"

namespace trafmat {

[[nodiscard]] std::uint64_t sum_attachment_sizes(const wire::GroupDescriptor& descriptor);

// A directory with one file for each group that a collector could not deliver in time. All
// operations block. Thread-safe.
class Spool {
 public:
  // Creates or locks `directory` and begins a new run. Fails if another process uses it, or if it
  // has groups of another feed or key.
  static Result<std::unique_ptr<Spool>> open(const std::filesystem::path& directory, FeedId feed,
                                             KeyFingerprint key_fingerprint);

  [[nodiscard]] std::uint64_t get_id() const { return state_.id(); }
  // Exceeds every earlier run's, and is at least 1.
  [[nodiscard]] std::uint64_t get_run() const { return state_.run_count(); }

  // Returns the stored groups by run and index. A damaged file has the form UNREADABLE.
  [[nodiscard]] Result<std::vector<wire::GroupDescriptor>> list_groups() const;

  // Stores the group durably. `attachments` must be anonymized.
  Status write_group(wire::GroupDescriptor descriptor, const Attachments& attachments) const;

  // After kCorrupt, list_groups() reports the group as UNREADABLE.
  [[nodiscard]] Result<Attachments> read_group(const wire::GroupDescriptor& descriptor) const;

  // Need not be durable or succeed, because the feed's log tells which groups are committed.
  void remove_group(const wire::GroupDescriptor& descriptor) const;

 private:
  Spool(std::filesystem::path directory, FileDescriptor lock)
      : directory_(std::move(directory)), lock_(std::move(lock)) {}

  Status begin_run(FeedId feed, KeyFingerprint key_fingerprint);
  [[nodiscard]] std::filesystem::path get_path(const wire::GroupDescriptor& descriptor) const;

  std::filesystem::path directory_;
  FileDescriptor lock_;
  wire::SpoolState state_;
};

}  // namespace trafmat
