#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "common/identifiers.h"
#include "common/result.h"

namespace trafmat {

inline constexpr const char* kDefaultDataDirectory = "/var/lib/trafmat";
inline constexpr const char* kDefaultListenAddress = "0.0.0.0";

// An absent or empty option has its default in a new deployment, and otherwise the existing value.
struct DeploymentOptions {
  std::filesystem::path output_directory;
  std::vector<std::string> hosts;  // One node per entry, in id order. A host may repeat.
  std::vector<std::string> zones;  // One per entry of `hosts`. By default, each host is a zone.
  std::vector<std::string> etcd_hosts;  // By default, as select_etcd_nodes() chooses.
  std::optional<std::uint32_t> feed_count;
  std::vector<std::string> feed_names;  // Of the feeds 0, 1 and so on.
  std::vector<std::string> analysts;
  std::filesystem::path key_file;        // By default, a key is generated.
  std::filesystem::path data_directory;  // On each host.
  std::string listen_address;
  std::optional<std::uint16_t> base_port;
  std::vector<std::string> settings;  // "key=value"
};

struct DeploymentChanges {
  bool is_new = false;
  std::vector<NodeId> written_nodes;
  std::vector<NodeId> rezoned_nodes;  // Existing nodes whose zone has changed.
  std::optional<std::size_t> moved_etcd_member;
  std::optional<std::size_t> added_etcd_member;
};

// Writes the configuration, certificates and credentials of a cluster on several machines, in the
// layout of docs/operators/deployment.md.
//
// If output_directory already holds a deployment, `hosts` must start with its hosts, and the others
// are added as nodes. `zones` may differ for any node. One entry of `etcd_hosts` may differ, which
// moves that member, or one may be appended. With none of these changes, the options apply to the
// nodes that were added last. An option that cannot take effect is refused before anything is
// written.
Result<DeploymentChanges> write_deployment(const DeploymentOptions& options);

}  // namespace trafmat
