#pragma once

#include <cstdint>
#include <filesystem>
#include <string>
#include <vector>

#include "common/result.h"
#include "server/port_layout.h"

namespace trafmat {

struct DeploymentOptions {
  std::filesystem::path output_directory;
  std::vector<std::string> hosts;       // One node per entry, in id order. A host may repeat.
  std::vector<std::string> etcd_hosts;  // If empty, the first one or three of `hosts`.
  std::uint32_t feed_count = 1;
  std::vector<std::string> analysts;
  std::filesystem::path key_file;                             // If empty, a key is generated.
  std::filesystem::path data_directory = "/var/lib/trafmat";  // On each host.
  std::string listen_address = "0.0.0.0";
  std::uint16_t base_port = kDefaultBasePort;
  std::vector<std::string> settings;  // "key=value"
};

// Writes the configuration, certificates and credentials of a cluster on several machines, in the
// layout of docs/deployment.md. If output_directory already holds a deployment, `hosts` must start
// with its hosts, and the others are added as nodes with the settings of node 0.
Status write_deployment(const DeploymentOptions& options);

}  // namespace trafmat
