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
};

[[nodiscard]] constexpr std::size_t get_etcd_member_count(std::size_t node_count) {
  return node_count >= 3 ? 3 : 1;
}

// Returns etcd's flags, by name without the dashes. etcd 3.4 enables its JSON gateway when it is
// configured by flags or environment variables, but not by a configuration file.
[[nodiscard]] std::map<std::string, std::string> get_etcd_flags(const EtcdMember& member);

}  // namespace trafmat
