#include "server/deployment/etcd_settings.h"

#include <fmt/format.h>

namespace trafmat {

std::string format_etcd_peers(const std::vector<std::string>& peer_urls) {
  std::vector<std::string> named_peers;
  named_peers.reserve(peer_urls.size());
  for (const std::string& url : peer_urls) {
    named_peers.push_back(fmt::format("etcd-{}={}", named_peers.size(), url));
  }
  return fmt::format("{}", fmt::join(named_peers, ","));
}

std::map<std::string, std::string> get_etcd_flags(const EtcdMember& member) {
  std::map<std::string, std::string> flags = {
      {"name", fmt::format("etcd-{}", member.index)},
      {"data-dir", member.data_directory},
      {"advertise-client-urls", member.client_url},
      {"listen-client-urls", member.listen_client_url},
      {"initial-advertise-peer-urls", member.peer_urls[member.index]},
      {"listen-peer-urls", member.listen_peer_url},
      {"initial-cluster", format_etcd_peers(member.peer_urls)},
      {"auto-compaction-retention", "5m"},
      {"quota-backend-bytes", "8589934592"},
      {"snapshot-count", "10000"},
      {"logger", "zap"},
      {"log-level", "warn"},
  };
  const auto require_mutual_tls = [&](const std::string& prefix) {
    flags[prefix + "client-cert-auth"] = "true";
    flags[prefix + "trusted-ca-file"] = member.tls.ca_file;
    flags[prefix + "cert-file"] = member.tls.certificate_file;
    flags[prefix + "key-file"] = member.tls.private_key_file;
  };
  require_mutual_tls("");
  if (member.listen_peer_url.starts_with("https:")) {
    require_mutual_tls("peer-");
  }
  if (member.can_fail_alone) {
    // When the leader's machine fails, no role can move until the election, which takes one or two
    // timeouts. Pre-votes keep a returning member from forcing one.
    flags.insert({{"heartbeat-interval", "50"}, {"election-timeout", "300"}, {"pre-vote", "true"}});
  }
  return flags;
}

}  // namespace trafmat
