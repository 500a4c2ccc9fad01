#include "server/deployment.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>

#include <algorithm>

#include "anonymize/key.h"
#include "common/cluster_file.h"
#include "common/file.h"
#include "server/certificate_authority.h"
#include "server/etcd_settings.h"
#include "server/initial_secrets.h"
#include "server/node_config.h"

namespace trafmat {
namespace {

using Path = std::filesystem::path;
using HostList = std::vector<std::string>;

Status validate_hosts(const HostList& hosts) {
  const auto is_host_character = [](char character) {
    return absl::ascii_isalnum(character) || character == '.' || character == '-';
  };
  for (const std::string& host : hosts) {
    if (host.empty() || !std::ranges::all_of(host, is_host_character)) {
      return make_error(ErrorCode::kInvalidArgument,
                        "host=\"{}\" must be a host name or an IPv4 address, without a port", host);
    }
  }
  return {};
}

// Returns how many earlier entries have the same host.
std::size_t get_index_on_host(const HostList& hosts, std::size_t index) {
  return std::count(hosts.begin(), hosts.begin() + index, hosts[index]);
}

Status copy_to_directory(const Path& source, const Path& directory) {
  TRAFMAT_ASSIGN(const std::string contents, read_file(source));
  TRAFMAT_TRY(make_directories(directory));
  return write_file_atomically(directory / source.filename(), contents,
                               static_cast<mode_t>(std::filesystem::status(source).permissions()));
}

class DeploymentWriter {
 public:
  explicit DeploymentWriter(const DeploymentOptions& options)
      : options_(options), root_(options.output_directory), ports_{options.base_port} {}

  Status write_all_files() {
    const bool exists = std::filesystem::exists(root_ / "client" / "cluster.json");
    TRAFMAT_TRY(exists ? read_existing_deployment() : create_shared_files());
    TRAFMAT_TRY(apply_settings(options_.settings, node_template_));
    for (auto node = static_cast<NodeId>(cluster_.nodes.size()); node < options_.hosts.size();
         ++node) {
      TRAFMAT_TRY(write_node_directory(node));
    }
    cluster_.ca_file = "ca.pem";
    cluster_.key_file = "key";
    TRAFMAT_TRY(copy_to_directory(authority_ / "key", root_ / "collector"));
    TRAFMAT_TRY(write_client_directory(root_ / "collector"));
    cluster_.key_file.clear();
    return write_client_directory(root_ / "client");
  }

 private:
  Status read_existing_deployment() {
    TRAFMAT_ASSIGN(cluster_, read_cluster_file(root_ / "client" / "cluster.json"));
    for (const ClusterFileNode& node : cluster_.nodes) {
      if (node.id >= options_.hosts.size() ||
          !node.http_address.starts_with(options_.hosts[node.id] + ":")) {
        return make_error(ErrorCode::kInvalidArgument,
                          "{} already has node={} at {}; list the existing hosts first, in order",
                          root_.string(), node.id, node.http_address);
      }
    }
    if (cluster_.nodes.size() == options_.hosts.size()) {
      return make_error(ErrorCode::kInvalidArgument,
                        "{} already holds this deployment; append a host to add a node",
                        root_.string());
    }
    TRAFMAT_ASSIGN(node_template_, read_node_config(root_ / "node-0" / "node.toml"));
    return {};
  }

  Status create_shared_files() {
    TRAFMAT_TRY(make_directories(authority_));
    if (!options_.key_file.empty()) {
      TRAFMAT_ASSIGN(const AnonymizationKey key, load_key_file(options_.key_file));
      TRAFMAT_TRY(create_key_file(authority_ / "key", key));
    }
    TRAFMAT_TRY(ensure_key_file(authority_ / "key"));

    std::vector<Principal> principals;
    principals.reserve(options_.feed_count + options_.analysts.size());
    for (FeedId feed = 0; feed < options_.feed_count; ++feed) {
      principals.push_back({.name = fmt::format("feed-{}", feed), .feeds = {feed}});
    }
    for (const std::string& name : options_.analysts) {
      principals.push_back({.name = name, .roles = {std::string(kAnalystRole)}});
    }
    TRAFMAT_TRY(ensure_credentials(authority_ / "credentials.json", root_ / "tokens", principals));

    node_template_.cluster.initial_node_count = options_.hosts.size();
    node_template_.cluster.initial_feed_count = options_.feed_count;
    node_template_.cluster.weight = 0;  // Machines differ, so each node counts its processors.
    HostList etcd_hosts = options_.etcd_hosts;
    if (etcd_hosts.empty()) {
      etcd_hosts = options_.hosts;
      etcd_hosts.resize(get_etcd_member_count(etcd_hosts.size()));
    }
    return write_etcd_directories(etcd_hosts);
  }

  Status write_etcd_directories(const HostList& hosts) {
    const auto format_url = [](const std::string& host, std::size_t port) {
      return fmt::format("https://{}:{}", host, port);
    };
    EtcdMember member{.tls = get_tls_files("")};
    for (std::size_t index = 0; index < hosts.size(); ++index) {
      member.peer_urls.push_back(
          format_url(hosts[index], ports_.get_etcd_peer_port(get_index_on_host(hosts, index))));
    }
    for (; member.index < hosts.size(); ++member.index) {
      const std::string& host = hosts[member.index];
      const std::size_t index_on_host = get_index_on_host(hosts, member.index);
      const std::size_t client_port = ports_.get_etcd_client_port(index_on_host);
      const std::string name = fmt::format("etcd-{}", member.index);
      member.data_directory = options_.data_directory / name;
      member.client_url = format_url(host, client_port);
      member.listen_client_url = format_url(options_.listen_address, client_port);
      member.listen_peer_url =
          format_url(options_.listen_address, ports_.get_etcd_peer_port(index_on_host));
      std::string environment;
      for (const auto& [flag, value] : get_etcd_flags(member)) {
        environment += fmt::format("ETCD_{}='{}'\n",
                                   absl::AsciiStrToUpper(absl::StrReplaceAll(flag, {{"-", "_"}})),
                                   absl::StrReplaceAll(value, {{"'", R"('"'"')"}}));
      }
      // The JSON gateway connects to its own member over loopback.
      TRAFMAT_TRY(issue_certificate(authority_, {host, "127.0.0.1"}, root_ / name));
      TRAFMAT_TRY(write_file_atomically(root_ / name / "etcd.env", environment, 0644));
      node_template_.cluster.etcd_endpoints.push_back(fmt::format("{}:{}", host, client_port));
      cluster_.etcd.push_back({.client_address = node_template_.cluster.etcd_endpoints.back()});
    }
    return {};
  }

  Status write_node_directory(NodeId node) {
    const std::string& host = options_.hosts[node];
    const std::size_t index_on_host = get_index_on_host(options_.hosts, node);
    const std::string name = fmt::format("node-{}", node);
    TRAFMAT_TRY(ports_.check_capacity(index_on_host + 1));
    NodeConfig config = node_template_;
    config.cluster.node_id = node;
    config.cluster.http_address = fmt::format("{}:{}", host, ports_.get_http_port(index_on_host));
    config.cluster.rpc_address = fmt::format("{}:{}", host, ports_.get_rpc_port(index_on_host));
    config.listen_host = options_.listen_address;
    config.data_directory = options_.data_directory / name;
    config.key_file = "key";
    config.credentials_file = "credentials.json";
    config.tls = config.cluster.etcd_tls = get_tls_files("");
    cluster_.nodes.push_back({.id = node,
                              .http_address = config.cluster.http_address,
                              .rpc_address = config.cluster.rpc_address});

    TRAFMAT_TRY(issue_certificate(authority_, {host}, root_ / name));
    TRAFMAT_TRY(copy_to_directory(authority_ / "key", root_ / name));
    TRAFMAT_TRY(copy_to_directory(authority_ / "credentials.json", root_ / name));
    return write_node_config(root_ / name / "node.toml", config, root_ / name);
  }

  Status write_client_directory(const Path& directory) const {
    TRAFMAT_TRY(copy_to_directory(authority_ / "ca.pem", directory));
    return write_cluster_file(directory / "cluster.json", cluster_);
  }

  const DeploymentOptions& options_;
  Path root_;
  Path authority_ = root_ / "authority";
  PortLayout ports_;
  ClusterFile cluster_;
  NodeConfig node_template_;
};

}  // namespace

Status write_deployment(const DeploymentOptions& options) {
  if (options.hosts.empty() || options.hosts.size() > kMaxNodeCount) {
    return make_error(ErrorCode::kInvalidArgument, "host_count={} must be in [1, {}]",
                      options.hosts.size(), kMaxNodeCount);
  }
  TRAFMAT_TRY(validate_hosts(options.hosts));
  TRAFMAT_TRY(validate_hosts(options.etcd_hosts));
  NodeConfig unused;
  TRAFMAT_TRY(apply_settings(options.settings, unused));
  return DeploymentWriter(options).write_all_files();
}

}  // namespace trafmat
