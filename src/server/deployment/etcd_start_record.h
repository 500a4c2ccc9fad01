#pragma once

#include <cstdint>
#include <filesystem>
#include <set>
#include <string>

#include "common/result.h"
#include "server/deployment/etcd_directory.h"

namespace trafmat {

// What a host knows of its etcd member's earlier starts. It keeps a copy or an earlier state of the
// member's directory from starting, because that would vote without writes that it has confirmed.
//
// The directory's part of the record has its inode number and birth time, which no copy preserves,
// and a start count, which is lower than that of `state_file` after a restore in place.
class EtcdStartRecord {
 public:
  // `state_file` must be outside `directory`, so that it outlasts the data.
  static Result<EtcdStartRecord> read(EtcdDirectory directory, std::filesystem::path state_file);

  // The token determines etcd's cluster id and member ids, so with a used one this member would
  // count as a voter of the earlier etcd.
  Status check_token_is_unused(const std::string& cluster_token) const;

  // Returns kConflict for a copy or an earlier state. Accepts a directory without a record, as
  // releases up to 0.3.0 left it, unless the host has recorded a start.
  Status check_directory_is_current() const;

  // Makes the directory the current one, and marks `cluster_token` as used unless it is empty.
  Status record_start(const std::string& cluster_token);

 private:
  EtcdDirectory directory_;
  std::filesystem::path state_file_;
  std::uint64_t start_count_ = 0;
  std::set<std::string> used_tokens_;
};

}  // namespace trafmat
