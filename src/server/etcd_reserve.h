#pragma once

#include <cstdint>
#include <filesystem>
#include <mutex>
#include <utility>

#include "common/clock.h"

namespace trafmat {

// The free space that a node leaves to the etcd members on its file system. They are the
// directories `etcd-N` beside its own, where `init` and `up` put them. Thread-safe.
class EtcdReserve {
 public:
  explicit EtcdReserve(std::filesystem::path data_directory)
      : data_directory_(std::move(data_directory)) {}

  // Reads the sizes of the databases at most once per second. 0 without such a member.
  [[nodiscard]] std::uint64_t get_reserved_bytes();

 private:
  const std::filesystem::path data_directory_;
  std::mutex mutex_;
  std::uint64_t reserved_bytes_ = 0;
  TimePoint expiry_time_;
};

}  // namespace trafmat
