#pragma once

#include <atomic>
#include <condition_variable>
#include <cstdint>
#include <deque>
#include <filesystem>
#include <mutex>
#include <optional>
#include <thread>

#include "common/clock.h"
#include "common/result.h"

namespace trafmat {

class StoreDirectory;

// Counts toward the store's file_bytes.
struct SpareFile {
  std::filesystem::path path;
  std::uint64_t byte_count = 0;
  TimePoint expiry_time;
};

// The files of removed segments, kept briefly for new segments to overwrite. Freeing and allocating
// blocks can take most of a disk's throughput (journal/segment-reuse.md). A background thread
// deletes the files that expire, and all of them once the store is nearly full. Thread-safe.
class SpareFiles {
 public:
  // Deletes the spare files of an earlier process.
  explicit SpareFiles(StoreDirectory& directory);

  // Durably renames or deletes the file at `path`.
  Status release_file(const std::filesystem::path& path, std::uint64_t byte_count);

  // Returns the largest file that is not much larger than `expected_bytes`.
  [[nodiscard]] std::optional<SpareFile> take_file(std::uint64_t expected_bytes);
  // Returns a file that take_file() provided and that is unchanged.
  void add_file(SpareFile file);
  // Makes the background thread delete all current files.
  void expire_files();

 private:
  void delete_expired_files(const std::stop_token& stop_token);
  void delete_file(const SpareFile& file);

  StoreDirectory& directory_;
  std::mutex mutex_;
  std::condition_variable_any file_added_;
  std::deque<SpareFile> files_;  // By expiry_time.
  std::atomic<std::uint64_t> next_number_ = 0;
  std::jthread deletion_thread_;  // Starts with the first file.
};

}  // namespace trafmat
