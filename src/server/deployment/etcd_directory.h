#pragma once

#include <filesystem>
#include <optional>
#include <string>

#include "common/result.h"

// Keeps an etcd member that has lost its data from starting without it (docs/design/replication.md,
// "Starting etcd").
namespace trafmat {

struct EtcdDirectory {
  std::filesystem::path data_directory;
  std::filesystem::path wal_directory = get_member_directory() / "wal";

  [[nodiscard]] std::filesystem::path get_member_directory() const {
    return data_directory / "member";
  }
};

// How a member without data starts.
struct EtcdBootstrap {
  std::string cluster_token;  // Of a new etcd. If empty, the member joins a running one.
};

[[nodiscard]] std::string generate_cluster_token();

// Fails only if the directory cannot be read.
Result<bool> has_write_ahead_log(const EtcdDirectory& directory);

// Permits starts with `bootstrap` until etcd creates its write-ahead log. Returns kConflict if
// `directory` has data.
Status prepare_etcd_directory(const EtcdDirectory& directory, const EtcdBootstrap& bootstrap);

// Returns nullopt if `directory` has data, and kNotFound if it has none and is not prepared.
// Returns kConflict if it has only the database or only the write-ahead log.
Result<std::optional<EtcdBootstrap>> read_etcd_bootstrap(const EtcdDirectory& directory);

}  // namespace trafmat
