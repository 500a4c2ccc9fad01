#include "storage/files/store_directory.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/statvfs.h>

#include <algorithm>
#include <cerrno>
#include <cstdlib>

#include "storage/files/segment_format.h"

namespace trafmat {
namespace {

// Rolls and takeovers create files, so the last inodes count as what is left of the reserve.
constexpr std::uint64_t kReservedInodeCount = 1024;
constexpr std::uint64_t kBytesPerReservedInode = 128 << 10;

struct FileSystemSpace {
  std::uint64_t available_bytes = 0;
  std::uint64_t reserve_bytes = 0;
  std::uint64_t external_bytes = 0;
};

FileSystemSpace read_file_system_space(const SegmentStoreConfig& config) {
  struct statvfs space{};
  if (statvfs(config.directory.c_str(), &space) != 0) {
    return {0, config.reserve_bytes};
  }
  // f_files is 0 on a file system without an inode limit.
  const bool lacks_inodes =
      space.f_favail < std::min<std::uint64_t>(kReservedInodeCount, space.f_files / 8);
  const std::uint64_t external_bytes = config.get_external_bytes();
  const auto free_bytes =
      std::max<std::uint64_t>(space.f_bavail * space.f_frsize, external_bytes) - external_bytes;
  const auto reserve_bytes =
      std::min<std::uint64_t>(config.reserve_bytes, space.f_blocks * space.f_frsize / 8);
  return {lacks_inodes
              ? std::min({free_bytes, reserve_bytes / 2, space.f_favail * kBytesPerReservedInode})
              : free_bytes,
          reserve_bytes + external_bytes, external_bytes};
}

// A new process trusts only what it has read from the disk and written again.
[[noreturn]] void exit_after_disk_failure(const std::filesystem::path& path, const Error& error) {
  spdlog::error("exiting after a disk failure: {}: {}", path.string(), error.message);
  std::_Exit(1);
}

}  // namespace

std::filesystem::path StoreDirectory::get_path(SegmentId id) const {
  return config_.directory / format_segment_name(id);
}

SegmentStoreStatus StoreDirectory::get_status() const {
  SegmentStoreStatus status{
      .file_bytes = file_bytes_, .written_bytes = written_bytes_, .sync_count = sync_count_};
  const FileSystemSpace space = read_file_system_space(config_);
  status.available_bytes = space.available_bytes;
  status.external_bytes = space.external_bytes;
  status.reserve_bytes = space.reserve_bytes;
  status.usable_bytes =
      std::min(config_.quota_bytes - std::min(config_.quota_bytes, status.file_bytes),
               space.available_bytes - std::min(space.available_bytes, space.reserve_bytes));
  status.is_full =
      status.file_bytes >= config_.quota_bytes || space.available_bytes < space.reserve_bytes;
  return status;
}

bool StoreDirectory::is_nearly_full() const {
  const FileSystemSpace space = read_file_system_space(config_);
  return file_bytes_ >= config_.quota_bytes / 8 * 7 ||
         space.available_bytes / 2 < space.reserve_bytes;
}

Status StoreDirectory::check_readable() const {
  const std::lock_guard lock(mutex_);
  return readability_;
}

void StoreDirectory::record_read_failure(const Error& error) {
  const std::lock_guard lock(mutex_);
  if (readability_) {
    readability_ = make_error(error.code, "the disk cannot read new files: {}", error.message);
    spdlog::error("{}", readability_.error().message);
  }
}

void StoreDirectory::probe_disk() {
  if (write_monitor_.run_operation([this] { return read_back_probe_file(); })) {
    spdlog::info("the disk can read new files again");
    const std::lock_guard lock(mutex_);
    readability_ = {};
  }
}

Status StoreDirectory::read_back_probe_file() const {
  const std::filesystem::path path = config_.directory / "probe";
  TRAFMAT_ASSIGN(const FileDescriptor file, open_file(path, O_RDWR | O_DIRECT | O_CREAT));
  ::unlink(path.c_str());
  DirectWrite output(0);
  write_file_header({}, config_.identity, "", output);
  TRAFMAT_TRY(output.write_to(file.get()));
  DirectReader input(file.get(), output.get_end_offset(), output.get_end_offset());
  TRAFMAT_TRY(read_file_header({}, input));
  return {};
}

Status StoreDirectory::record_write_result(SegmentId id, const Status& status) {
  if (status) {
    return {};
  }
  // A large write can fail before the store is nearly full.
  if (status.error().code == ErrorCode::kDiskFull) {
    spare_files_.expire_files();
  }
  const ErrorCode code = status.error().code;
  if (code != ErrorCode::kDiskFull && code != ErrorCode::kOverloaded &&
      code != ErrorCode::kCorrupt) {
    exit_after_disk_failure(get_path(id), status.error());
  }
  return make_error(code, "{}: {}", get_path(id).string(), status.error().message);
}

void StoreDirectory::sync_file(SegmentId id, int descriptor, std::uint64_t byte_count) {
  written_bytes_ += byte_count;
  ++sync_count_;
  if (config_.sync_file(descriptor) != 0) {
    const Error error = make_system_error(errno, "fdatasync");
    exit_after_disk_failure(get_path(id), error);
  }
}

void StoreDirectory::sync_names() {
  if (::fsync(descriptor_.get()) != 0) {
    exit_after_disk_failure(config_.directory, make_system_error(errno, "fsync"));
  }
}

}  // namespace trafmat
