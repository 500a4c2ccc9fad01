#include "server/deployment/etcd_settings.h"

#include <fmt/format.h>

namespace trafmat {

std::map<std::string, std::string> get_etcd_flags(const EtcdMember& member) {
  std::vector<std::string> named_peers;
  named_peers.reserve(member.peer_urls.size());
  for (const std::string& url : member.peer_urls) {
    named_peers.push_back(fmt::format("etcd-{}={}", named_peers.size(), url));
  }
  std::map<std::string, std::string> flags = {
      {"name", fmt::format("etcd-{}", member.index)},
      {"data-dir", member.data_directory},
      {"advertise-client-urls", member.client_url},
      {"listen-client-urls", member.listen_client_url},
      {"initial-advertise-peer-urls", member.peer_urls[member.index]},
      {"listen-peer-urls", member.listen_peer_url},
      {"initial-cluster", fmt::format("{}", fmt::join(named_peers, ","))},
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
    // The members are on separate machines. When the leader's fails, no role can move until the
    // election, which takes one or two timeouts. Pre-votes keep a returning member from forcing
    // one.
    flags.insert({{"heartbeat-interval", "50"}, {"election-timeout", "300"}, {"pre-vote", "true"}});
  }
  return flags;
}

}  // namespace trafmat
