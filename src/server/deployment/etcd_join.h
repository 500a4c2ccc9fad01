#pragma once

#include <string>
#include <vector>

#include "common/result.h"
#include "common/tls_files.h"

namespace trafmat {

struct EtcdJoinConfig {
  std::string name;
  std::string peer_url;
  std::vector<std::string> other_peer_urls;
  TlsFiles peer_tls;
};

// Waits until a peer lists this member as added and not started, and logs why none does. Returns
// that peer's members as ETCD_INITIAL_CLUSTER, which etcd requires to be exactly the current ones.
//
// etcd takes whichever member id a peer lists for its URL, also that of a member that has had data.
Result<std::string> wait_for_etcd_addition(const EtcdJoinConfig& config);

}  // namespace trafmat
