#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "common/result.h"
#include "common/tls_files.h"

// The checks that precede each start of an etcd member (docs/replication.md, "Starting etcd").
namespace trafmat {

// etcd's default. `trafmat init` sets no token, so every other token belongs to a rebuild.
inline constexpr const char* kDefaultEtcdClusterToken = "etcd-cluster";

struct EtcdStartup {
  std::filesystem::path data_directory;
  std::filesystem::path wal_directory;  // If empty, etcd's default in data_directory.
  std::filesystem::path state_file;     // Outside data_directory, so that it outlasts the data.
  std::string name;
  std::string initial_cluster;
  std::string cluster_token;
  bool joins_existing_cluster = false;
  std::string listen_peer_url;
  std::string peer_url;
  std::vector<std::string> other_peer_urls;
  TlsFiles peer_tls;
};

// Returns kConflict if the member could vote without writes that it has confirmed, or could be
// outvoted by a member of an earlier etcd. Otherwise records the start, and returns the
// ETCD_INITIAL_CLUSTER to start with. A member without data first waits until a majority of the
// members is starting or running, and one that was added, or has an uncommitted addition, until its
// peers confirm it.
Result<std::string> prepare_etcd_start(const EtcdStartup& startup);

}  // namespace trafmat
