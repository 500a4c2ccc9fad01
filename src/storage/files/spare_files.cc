#include "storage/files/spare_files.h"

#include <unistd.h>

#include <algorithm>
#include <cerrno>

#include "storage/files/store_directory.h"

namespace trafmat {
namespace {

constexpr std::string_view kSpareExtension = ".spare";
constexpr std::uint64_t kMinSpareBytes = 1 << 20;
// A disk that discards freed blocks serves no write meanwhile, so files shrink in steps.
constexpr std::uint64_t kTruncationStepBytes = 8 << 20;
constexpr Duration kPollInterval = std::chrono::milliseconds(100);

}  // namespace

SpareFiles::SpareFiles(StoreDirectory& directory) : directory_(directory) {
  std::error_code error;
  for (std::filesystem::directory_iterator entry(directory.get_config().directory, error), end;
       entry != end; entry.increment(error)) {
    if (entry->path().extension() == kSpareExtension &&
        !directory.get_config().keeps_temporary_files) {
      ::unlink(entry->path().c_str());
    }
  }
}

Status SpareFiles::release_file(const std::filesystem::path& path, std::uint64_t byte_count) {
  if (byte_count >= kMinSpareBytes && !directory_.is_nearly_full()) {
    const auto spare_path =
        path.parent_path() / fmt::format("{:08}{}", next_number_++, kSpareExtension);
    if (::rename(path.c_str(), spare_path.c_str()) == 0) {
      // Otherwise a power loss could leave the old name on a file with new contents.
      directory_.sync_names();
      add_file({spare_path, byte_count, Clock::now() + directory_.get_config().spare_lifetime});
      return {};
    }
  }
  if (::unlink(path.c_str()) != 0 && errno != ENOENT) {
    return make_system_error(errno, "unlink");
  }
  directory_.record_file_size(byte_count, 0);
  directory_.sync_names();
  return {};
}

std::optional<SpareFile> SpareFiles::take_file(std::uint64_t expected_bytes) {
  const auto get_usable_bytes = [&](const SpareFile& file) {
    return file.byte_count - file.byte_count / 4 <= expected_bytes ? file.byte_count : 0;
  };
  const std::lock_guard lock(mutex_);
  const auto best = std::ranges::max_element(files_, {}, get_usable_bytes);
  if (best == files_.end() || get_usable_bytes(*best) == 0) {
    return std::nullopt;
  }
  SpareFile file = std::move(*best);
  files_.erase(best);
  return file;
}

void SpareFiles::add_file(SpareFile file) {
  const std::lock_guard lock(mutex_);
  const auto next = std::ranges::upper_bound(files_, file.expiry_time, {}, &SpareFile::expiry_time);
  files_.insert(next, std::move(file));
  if (!deletion_thread_.joinable()) {
    deletion_thread_ = std::jthread(std::bind_front(&SpareFiles::delete_expired_files, this));
  }
  file_added_.notify_one();
}

void SpareFiles::expire_files() {
  const std::lock_guard lock(mutex_);
  for (SpareFile& file : files_) {
    file.expiry_time = TimePoint::min();
  }
}

void SpareFiles::delete_expired_files(const std::stop_token& stop_token) {
  std::unique_lock lock(mutex_);
  while (file_added_.wait(lock, stop_token, [this] { return !files_.empty(); }) &&
         !stop_token.stop_requested()) {
    if (Clock::now() < files_.front().expiry_time && !directory_.is_nearly_full()) {
      file_added_.wait_for(lock, stop_token, kPollInterval, [] { return false; });
      continue;
    }
    const SpareFile file = std::move(files_.front());
    files_.pop_front();
    lock.unlock();
    delete_file(file);
    lock.lock();
  }
}

// After an error the file remains until the next start.
void SpareFiles::delete_file(const SpareFile& file) {
  std::error_code error;
  for (std::uint64_t size = file.byte_count; size > kTruncationStepBytes && !error;) {
    size -= kTruncationStepBytes;
    std::filesystem::resize_file(file.path, size, error);
  }
  std::filesystem::remove(file.path, error);
  directory_.record_file_size(file.byte_count, 0);
}

}  // namespace trafmat
