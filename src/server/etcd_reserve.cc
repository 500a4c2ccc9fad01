#include "server/etcd_reserve.h"

#include <fmt/format.h>
#include <sys/stat.h>
#include <sys/statvfs.h>

#include <algorithm>

namespace trafmat {
namespace {

constexpr Duration kRefreshInterval = std::chrono::seconds(1);
constexpr int kMaxMemberCount = 9;
// A write-ahead log grows from two files of 64 MB to six.
constexpr std::uint64_t kLogGrowthBytes = std::uint64_t{256} << 20;
// The logs' share must leave a small file system usable.
constexpr std::uint64_t kMaxLogShareDivisor = 32;

std::uint64_t measure_reserved_bytes(const std::filesystem::path& data_directory) {
  struct stat directory{};
  struct statvfs space{};
  if (::stat(data_directory.c_str(), &directory) != 0 ||
      ::statvfs(data_directory.c_str(), &space) != 0) {
    return 0;
  }
  std::uint64_t database_bytes = 0;
  std::uint64_t log_bytes = 0;
  for (int member = 0; member < kMaxMemberCount; ++member) {
    const std::filesystem::path path =
        data_directory / fmt::format("../etcd-{}/member/snap/db", member);
    if (struct stat database{};
        ::stat(path.c_str(), &database) == 0 && database.st_dev == directory.st_dev) {
      database_bytes += database.st_size;
      log_bytes += kLogGrowthBytes;
    }
  }
  // Defragmentation, or a snapshot from the leader, writes a second copy of the database.
  return database_bytes +
         std::min<std::uint64_t>(log_bytes, space.f_blocks * space.f_frsize / kMaxLogShareDivisor);
}

}  // namespace

std::uint64_t EtcdReserve::get_reserved_bytes() {
  const std::lock_guard lock(mutex_);
  if (const TimePoint now = Clock::now(); now >= expiry_time_) {
    reserved_bytes_ = measure_reserved_bytes(data_directory_);
    expiry_time_ = now + kRefreshInterval;
  }
  return reserved_bytes_;
}

}  // namespace trafmat
