#include "storage/store_directory.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <cerrno>

#include "storage/segment_format.h"

namespace trafmat {

std::filesystem::path StoreDirectory::get_path(SegmentId id) const {
  return config_.directory / format_segment_name(id);
}

SegmentStoreStatus StoreDirectory::get_status() const {
  SegmentStoreStatus status{
      .file_bytes = file_bytes_, .written_bytes = written_bytes_, .sync_count = sync_count_};
  std::error_code error;
  const std::filesystem::space_info space = std::filesystem::space(config_.directory, error);
  status.available_bytes = error ? 0 : space.available;
  status.is_full = status.file_bytes >= config_.quota_bytes ||
                   status.available_bytes < std::min(config_.reserve_bytes, space.capacity / 8);
  if (const Status health = check_health(); !health) {
    status.failure = health.error().message;
  }
  return status;
}

Status StoreDirectory::check_health() const {
  const std::lock_guard lock(mutex_);
  return health_;
}

Status StoreDirectory::record_write_result(SegmentId id, const Status& status) {
  if (status) {
    return {};
  }
  const std::string message = fmt::format("{}: {}", get_path(id).string(), status.error().message);
  if (status.error().code == ErrorCode::kDiskFull) {
    return Error{ErrorCode::kDiskFull, message};
  }
  const std::lock_guard lock(mutex_);
  if (health_) {
    health_ = make_error(ErrorCode::kIoError, "writes are refused until restart: {}", message);
    spdlog::error("{}", health_.error().message);
  }
  return health_;
}

Status StoreDirectory::sync_file(int descriptor, std::uint64_t byte_count) {
  written_bytes_ += byte_count;
  ++sync_count_;
  if (config_.sync_file(descriptor) != 0) {
    return Error{ErrorCode::kIoError, make_system_error(errno, "fdatasync").message};
  }
  return {};
}

}  // namespace trafmat
