#pragma once

#include <cstddef>
#include <filesystem>
#include <map>
#include <string>
#include <vector>

#include "common/tls_files.h"

namespace trafmat {

struct EtcdMember {
  std::size_t index = 0;
  std::filesystem::path data_directory;
  std::string client_url;
  std::string listen_client_url;
  std::string listen_peer_url;
  std::vector<std::string> peer_urls;  // Of all members, by index.
  TlsFiles tls;
  // False if the members share a machine and its delays, and no failure of one is expected.
  bool can_fail_alone = true;
};

// Returns the value of etcd's flag initial-cluster.
[[nodiscard]] std::string format_etcd_peers(const std::vector<std::string>& peer_urls);

// Returns etcd's flags, by name without the dashes. etcd 3.4 enables its JSON gateway when it is
// configured by flags or environment variables, but not by a configuration file.
[[nodiscard]] std::map<std::string, std::string> get_etcd_flags(const EtcdMember& member);

}  // namespace trafmat
