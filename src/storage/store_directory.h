#pragma once

#include <atomic>
#include <cstdint>
#include <filesystem>
#include <mutex>

#include "storage/segment_store.h"
#include "storage/spare_files.h"

namespace trafmat {

// The state that all files of a store share: its space, its counters and whether its disk has
// failed. Thread-safe.
class StoreDirectory {
 public:
  explicit StoreDirectory(SegmentStoreConfig config) : config_(std::move(config)) {}

  [[nodiscard]] const SegmentStoreConfig& get_config() const { return config_; }
  [[nodiscard]] std::filesystem::path get_path(SegmentId id) const;
  [[nodiscard]] SpareFiles& get_spare_files() { return spare_files_; }

  // Fills every field but segment_count.
  [[nodiscard]] SegmentStoreStatus get_status() const;

  // Whether the store is within one more reserve, or an eighth of its quota, of being full.
  [[nodiscard]] bool is_nearly_full() const;

  // Returns the error that stopped writes, if any.
  Status check_health() const;

  // Returns `status` with the segment's path in its message. Any error but kDiskFull stops writes.
  Status record_write_result(SegmentId id, const Status& status);

  // Call after writing `byte_count` bytes. Never returns kDiskFull, because the kernel may have
  // discarded the data of a failed sync.
  Status sync_file(int descriptor, std::uint64_t byte_count);

  void record_file_size(std::uint64_t old_size, std::uint64_t new_size) {
    file_bytes_ += new_size - old_size;
  }

 private:
  const SegmentStoreConfig config_;
  std::atomic<std::uint64_t> file_bytes_ = 0;
  std::atomic<std::uint64_t> written_bytes_ = 0;
  std::atomic<std::uint64_t> sync_count_ = 0;
  mutable std::mutex mutex_;
  Status health_;
  SpareFiles spare_files_{*this};
};

}  // namespace trafmat
