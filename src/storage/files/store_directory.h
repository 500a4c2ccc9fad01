#pragma once

#include <atomic>
#include <cstdint>
#include <filesystem>
#include <mutex>

#include "common/file.h"
#include "storage/files/segment_store.h"
#include "storage/files/spare_files.h"
#include "storage/files/stall_monitor.h"

namespace trafmat {

// The state that all files of a store share: its space, its counters and whether its disk is
// readable. Thread-safe.
class StoreDirectory {
 public:
  // `descriptor` refers to config.directory.
  StoreDirectory(SegmentStoreConfig config, FileDescriptor descriptor)
      : config_(std::move(config)), descriptor_(std::move(descriptor)) {}

  [[nodiscard]] const SegmentStoreConfig& get_config() const { return config_; }
  [[nodiscard]] std::filesystem::path get_path(SegmentId id) const;
  [[nodiscard]] SpareFiles& get_spare_files() { return spare_files_; }
  [[nodiscard]] StallMonitor& get_write_monitor() { return write_monitor_; }

  // Fills every field but segment_count.
  [[nodiscard]] SegmentStoreStatus get_status() const;

  // Whether the store is within one more reserve, or an eighth of its quota, of being full.
  [[nodiscard]] bool is_nearly_full() const;

  // See SegmentStore::check_readable and SegmentStore::probe_disk. The latter blocks.
  Status check_readable() const;
  void probe_disk();
  // Call it if a new file could not be read back.
  void record_read_failure(const Error& error);

  // Returns `status` with the segment's path in its message. Any error ends the process, except a
  // lack of space, descriptors or memory, and a failed read.
  Status record_write_result(SegmentId id, const Status& status);

  // These end the process after any error, even a lack of space: the kernel may have discarded the
  // data of a failed sync, and reports that only once.
  // Call it after writing `byte_count` bytes to a file of segment `id`.
  void sync_file(SegmentId id, int descriptor, std::uint64_t byte_count);
  // Makes the files' names durable. Needs no new descriptor.
  void sync_names();

  void record_file_size(std::uint64_t old_size, std::uint64_t new_size) {
    file_bytes_ += new_size - old_size;
  }

 private:
  Status read_back_probe_file() const;

  const SegmentStoreConfig config_;
  const FileDescriptor descriptor_;
  StallMonitor write_monitor_;
  std::atomic<std::uint64_t> file_bytes_ = 0;
  std::atomic<std::uint64_t> written_bytes_ = 0;
  std::atomic<std::uint64_t> sync_count_ = 0;
  mutable std::mutex mutex_;
  Status readability_;
  SpareFiles spare_files_{*this};
};

}  // namespace trafmat
