#pragma once

#include <filesystem>

#include "server/deployment/etcd_database.h"

// Reads the write-ahead log of a stopped etcd member.
namespace trafmat {

// As etcd decides whether to restart or to bootstrap.
[[nodiscard]] bool has_write_ahead_log(const std::filesystem::path& wal_directory);

// Returns the members that entries above the commit index add, and the ids that any entry removes.
// Each file ends at its first unparsable record. etcd itself verifies the checksums.
[[nodiscard]] EtcdMemberList read_member_changes(const std::filesystem::path& wal_directory);

}  // namespace trafmat
