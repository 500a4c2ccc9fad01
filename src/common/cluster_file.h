#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "common/identifiers.h"
#include "common/result.h"
#include "common/tls_files.h"

namespace trafmat {

struct ClusterFileNode {
  NodeId id = 0;
  int pid = 0;               // 0 unless started by `trafmat up`.
  std::string http_address;  // host:port
  std::string rpc_address;   // host:port
  std::filesystem::path config_path;
  std::filesystem::path data_directory;
  std::string zone;  // Empty unless `trafmat up` has configured one.
};

struct ClusterFileEtcdMember {
  int pid = 0;
  std::string client_address;  // host:port
  std::string zone;            // As that of a node.
};

// The contents of cluster.json: how clients reach a cluster.
struct ClusterFile {
  std::vector<ClusterFileNode> nodes;
  std::vector<ClusterFileEtcdMember> etcd;
  std::filesystem::path key_file;  // The anonymization key; empty if this client has none.
  std::filesystem::path ca_file;   // Empty if the cluster does not use TLS.

  [[nodiscard]] TlsFiles get_tls_files() const { return {.ca_file = ca_file}; }
};

// Relative paths in the file are resolved against its directory.
Result<ClusterFile> read_cluster_file(const std::filesystem::path& path);
Status write_cluster_file(const std::filesystem::path& path, const ClusterFile& cluster);

}  // namespace trafmat
