#include "server/deployment/deployment.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>

#include <algorithm>
#include <map>

#include "anonymize/key.h"
#include "common/cluster_file.h"
#include "common/file.h"
#include "common/text.h"
#include "control/placement/redundancy.h"
#include "rpc/address.h"
#include "server/credential_table.h"
#include "server/deployment/certificate_authority.h"
#include "server/deployment/deployment_certificates.h"
#include "server/deployment/etcd_settings.h"
#include "server/deployment/initial_secrets.h"
#include "server/deployment/port_layout.h"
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

Status validate_zones(const DeploymentOptions& options) {
  if (!options.zones.empty() && (options.zones.size() != options.hosts.size() ||
                                 std::ranges::count(options.zones, "") != 0)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "--zones must name one zone for each of the {} entries of --hosts",
                      options.hosts.size());
  }
  std::map<std::string_view, std::string_view> zones_by_host;
  for (std::size_t index = 0; index < options.zones.size(); ++index) {
    const std::string& zone = options.zones[index];
    TRAFMAT_TRY(validate_zone(zone));
    const auto entry = zones_by_host.try_emplace(options.hosts[index], zone).first;
    if (entry->second != zone) {
      return make_error(ErrorCode::kInvalidArgument,
                        "host={} cannot be in both zone={} and zone={}", entry->first,
                        entry->second, zone);
    }
  }
  return {};
}

HostList select_etcd_hosts(const DeploymentOptions& options) {
  Placement placement;
  for (NodeId id = 0; id < options.hosts.size(); ++id) {
    placement.nodes.push_back({.id = id,
                               .rpc_address = format_host_port({options.hosts[id]}),
                               .zone = options.zones.empty() ? "" : options.zones[id]});
  }
  HostList etcd_hosts;
  for (const NodeId node : select_etcd_nodes(placement)) {
    etcd_hosts.push_back(options.hosts[node]);
  }
  return etcd_hosts;
}

Status copy_to_directory(const Path& source, const Path& directory) {
  TRAFMAT_ASSIGN(const std::string contents, read_file(source));
  TRAFMAT_TRY(make_directories(directory));
  return write_file_atomically(directory / source.filename(), contents,
                               static_cast<mode_t>(std::filesystem::status(source).permissions()));
}

template <typename... Args>
Error refuse_option(fmt::format_string<Args...> format, Args&&... args) {
  return make_error(ErrorCode::kInvalidArgument, format, std::forward<Args>(args)...);
}

std::string format_url(const std::string& host, int port) {
  return fmt::format("https://{}:{}", host, port);
}

std::string format_peer_url(const HostPort& client_address) {
  return format_url(client_address.host, client_address.port + 1);
}

class DeploymentWriter {
 public:
  explicit DeploymentWriter(DeploymentOptions options) : options_(std::move(options)) {}

  Result<DeploymentChanges> write_all_files() {
    changes_.is_new = !std::filesystem::exists(root_ / "client" / "cluster.json");
    TRAFMAT_TRY(changes_.is_new ? create_deployment() : update_deployment());
    cluster_.ca_file = "ca.pem";
    cluster_.key_file = "key";
    TRAFMAT_TRY(copy_to_directory(authority_ / "key", root_ / "collector"));
    TRAFMAT_TRY(write_client_directory(root_ / "collector"));
    cluster_.key_file.clear();
    TRAFMAT_TRY(write_client_directory(root_ / "client"));
    return changes_;
  }

 private:
  Status create_deployment() {
    NodeConfig config{.data_directory = Path(kDefaultDataDirectory) / "node-0",
                      .key_file = "key",
                      .credentials_file = "credentials.json",
                      .listen_host = kDefaultListenAddress,
                      .tls = get_tls_files("")};
    config.cluster.etcd_tls = config.tls;
    config.cluster.http_address =
        fmt::format("{}:{}", options_.hosts[0], PortLayout().get_http_port(0));
    config.cluster.initial_node_count = options_.hosts.size();
    config.cluster.initial_feed_count =
        options_.feed_count.value_or(std::max<std::uint32_t>(options_.feed_names.size(), 1));
    config.initial_feed_names = options_.feed_names;
    config.cluster.weight = 0;  // Machines differ, so each node counts its processors.
    TRAFMAT_TRY(inherit_host_options(config));
    TRAFMAT_TRY(create_secrets(config.cluster.initial_feed_count));

    if (options_.etcd_hosts.empty()) {
      options_.etcd_hosts = select_etcd_hosts(options_);
    }
    for (std::size_t index = 0; index < options_.etcd_hosts.size(); ++index) {
      const std::size_t port =
          ports_.get_etcd_client_port(get_index_on_host(options_.etcd_hosts, index));
      etcd_addresses_.push_back({options_.etcd_hosts[index], static_cast<std::uint16_t>(port)});
    }
    for (std::size_t index = 0; index < etcd_addresses_.size(); ++index) {
      TRAFMAT_TRY(write_etcd_directory(index));
    }
    return add_nodes(config);
  }

  Status update_deployment() {
    TRAFMAT_ASSIGN(cluster_, read_cluster_file(root_ / "client" / "cluster.json"));
    for (const ClusterFileEtcdMember& member : cluster_.etcd) {
      TRAFMAT_ASSIGN(etcd_addresses_.emplace_back(), parse_host_port(member.client_address));
    }
    // The directory of a removed node may have been deleted, and recreated by a renewal.
    const auto first = std::ranges::find_if(cluster_.nodes, [this](const ClusterFileNode& node) {
      return std::filesystem::exists(get_config_path(node.id));
    });
    TRAFMAT_ASSIGN(const NodeConfig config, read_unresolved_node_config(get_config_path(
                                                first == cluster_.nodes.end() ? 0 : first->id)));
    TRAFMAT_TRY(check_existing_hosts(config.cluster.initial_node_count));
    TRAFMAT_TRY(check_creation_options(config));
    TRAFMAT_TRY(find_changed_etcd_member());
    TRAFMAT_ASSIGN(std::vector<NodeConfig> configs, read_node_configs());
    assign_zones(configs);
    const bool adds_nodes = options_.hosts.size() > cluster_.nodes.size();
    const std::optional<std::size_t> etcd_member =
        changes_.moved_etcd_member ? changes_.moved_etcd_member : changes_.added_etcd_member;
    if (!adds_nodes && !etcd_member && changes_.rezoned_nodes.empty()) {
      return rewrite_added_nodes(config.cluster.initial_node_count);
    }
    if (adds_nodes && options_.zones.empty() && !config.cluster.zone.empty()) {
      return refuse_option("--zones is required, because node={} has zone={}",
                           config.cluster.node_id, config.cluster.zone);
    }
    NodeConfig changed_config = config;
    TRAFMAT_TRY(apply_settings(options_.settings, changed_config));
    if (!adds_nodes && !has_equal_settings(config, changed_config)) {
      return refuse_option("--set applies only to added nodes; edit each node.toml instead");
    }
    TRAFMAT_TRY(inherit_host_options(config));
    if (!adds_nodes && !etcd_member && !has_host_options(config)) {
      return refuse_option(
          "--data-dir, --base-port and --listen-address do not apply to a change of --zones");
    }
    if (etcd_member) {
      TRAFMAT_TRY(place_etcd_member(*etcd_member));
    }
    for (NodeConfig& existing : configs) {
      if (etcd_member || std::ranges::count(changes_.rezoned_nodes, existing.cluster.node_id) > 0) {
        TRAFMAT_TRY(save_node_config(std::move(existing)));
      }
    }
    return adds_nodes ? add_nodes(config) : Status();
  }

  Result<std::vector<NodeConfig>> read_node_configs() const {
    std::vector<NodeConfig> configs;
    for (const ClusterFileNode& node : cluster_.nodes) {
      if (std::filesystem::exists(get_config_path(node.id))) {
        TRAFMAT_ASSIGN(configs.emplace_back(),
                       read_unresolved_node_config(get_config_path(node.id)));
      }
    }
    return configs;
  }

  void assign_zones(std::vector<NodeConfig>& configs) {
    for (NodeConfig& config : configs) {
      const NodeId node = config.cluster.node_id;
      if (node < options_.zones.size() && config.cluster.zone != options_.zones[node]) {
        config.cluster.zone = options_.zones[node];
        changes_.rezoned_nodes.push_back(node);
      }
    }
  }

  // Resolves the options that describe a host, from `config` where they are absent.
  Status inherit_host_options(const NodeConfig& config) {
    const NodeId node = config.cluster.node_id;
    TRAFMAT_ASSIGN(const HostPort address, parse_host_port(config.cluster.http_address));
    ports_.base_port = options_.base_port.value_or(
        address.port - PortLayout::count_ports(get_index_on_host(options_.hosts, node)));
    listen_address_ =
        options_.listen_address.empty() ? config.listen_host : options_.listen_address;
    data_directory_ = options_.data_directory.empty() ? config.data_directory.parent_path()
                                                      : options_.data_directory;
    if (options_.data_directory.empty() &&
        config.data_directory.filename() != get_node_directory(node).filename()) {
      return refuse_option("--data-dir is required, because node={} has data_directory={}", node,
                           config.data_directory.string());
    }
    return ports_.check_capacity(1);
  }

  // Whether the resolved options are those of `config`.
  [[nodiscard]] bool has_host_options(const NodeConfig& config) const {
    const std::size_t index_on_host = get_index_on_host(options_.hosts, config.cluster.node_id);
    return listen_address_ == config.listen_host &&
           (data_directory_ / "") == (config.data_directory.parent_path() / "") &&
           config.cluster.http_address.ends_with(
               fmt::format(":{}", ports_.get_http_port(index_on_host)));
  }

  // An added node whose directory was deleted may get another host.
  Status check_existing_hosts(NodeId initial_node_count) {
    while (cluster_.nodes.size() > initial_node_count &&
           !std::filesystem::exists(get_config_path(cluster_.nodes.back().id))) {
      cluster_.nodes.pop_back();
    }
    for (const ClusterFileNode& node : cluster_.nodes) {
      if (node.id >= options_.hosts.size() ||
          !node.http_address.starts_with(options_.hosts[node.id] + ":")) {
        return refuse_option(
            "{} already has node={} at {}; list the existing hosts first, in order. To correct the "
            "host of an added node that never started, delete its directory",
            root_.string(), node.id, node.http_address);
      }
    }
    return {};
  }

  // These options may be repeated, but only the running cluster can change what they set.
  Status check_creation_options(const NodeConfig& config) const {
    if (!options_.feed_names.empty() && options_.feed_names != config.initial_feed_names) {
      return refuse_option("{} was created with other --feed-names; use `trafmat admin name-feed`",
                           root_.string());
    }
    const std::uint32_t feed_count = config.cluster.initial_feed_count;
    if (options_.feed_count.value_or(feed_count) != feed_count) {
      return refuse_option("{} was created with --feeds={}; use `trafmat admin add-feed`",
                           root_.string(), feed_count);
    }
    TRAFMAT_ASSIGN(const std::string text, read_text_file(authority_ / "credentials.json"));
    TRAFMAT_ASSIGN(const CredentialTable table, CredentialTable::parse(text));
    const std::vector<Principal> principals = table.list_principals();
    for (const std::string& name : options_.analysts) {
      if (std::ranges::count(principals, name, &Principal::name) == 0) {
        return refuse_option(
            "{} was created without analyst={}; use `trafmat admin add-credential`", root_.string(),
            name);
      }
    }
    return check_key_file();
  }

  Status check_key_file() const {
    if (!options_.key_file.empty()) {
      TRAFMAT_ASSIGN(const AnonymizationKey key, load_key_file(options_.key_file));
      TRAFMAT_ASSIGN(const AnonymizationKey existing_key, load_key_file(authority_ / "key"));
      if (key != existing_key) {
        return refuse_option("--key-file={} differs from {}, which cannot change",
                             options_.key_file.string(), (authority_ / "key").string());
      }
    }
    return {};
  }

  Status create_secrets(std::uint32_t feed_count) const {
    TRAFMAT_TRY(make_directories(authority_));
    if (!options_.key_file.empty() && !std::filesystem::exists(authority_ / "key")) {
      TRAFMAT_ASSIGN(const AnonymizationKey key, load_key_file(options_.key_file));
      TRAFMAT_TRY(create_key_file(authority_ / "key", key));
    }
    TRAFMAT_TRY(ensure_key_file(authority_ / "key"));
    TRAFMAT_TRY(check_key_file());

    std::vector<Principal> principals;
    principals.reserve(feed_count + options_.analysts.size());
    for (FeedId feed = 0; feed < feed_count; ++feed) {
      principals.push_back({.name = fmt::format("feed-{}", feed), .feeds = {feed}});
    }
    for (const std::string& name : options_.analysts) {
      principals.push_back({.name = name, .roles = {std::string(kAnalystRole)}});
    }
    // A run that failed before it wrote a node may have had other options.
    if (!std::filesystem::exists(get_config_path(0))) {
      std::filesystem::remove(authority_ / "credentials.json");
    }
    return ensure_credentials(authority_ / "credentials.json", root_ / "tokens", principals);
  }

  Status find_changed_etcd_member() {
    const HostList& hosts = options_.etcd_hosts;
    const std::size_t member_count = etcd_addresses_.size();
    for (std::size_t index = 0; index < hosts.size(); ++index) {
      const bool is_added = index >= member_count;
      if (hosts.size() >= member_count && !is_added &&
          hosts[index] == etcd_addresses_[index].host) {
        continue;
      }
      if (hosts.size() < member_count || changes_.moved_etcd_member || changes_.added_etcd_member) {
        return refuse_option(
            "--etcd-hosts must list the {} members of {} in order, and may move one of them or "
            "append one",
            member_count, root_.string());
      }
      (is_added ? changes_.added_etcd_member : changes_.moved_etcd_member) = index;
    }
    return {};
  }

  // Moves or appends the member at `member_index`.
  Status place_etcd_member(std::size_t member_index) {
    HostPort address{options_.etcd_hosts[member_index],
                     static_cast<std::uint16_t>(ports_.get_etcd_client_port(0))};
    while (std::ranges::any_of(etcd_addresses_, [&](const HostPort& other) {
      return other.host == address.host && other.port == address.port;
    })) {
      address.port += 2;
    }
    const std::size_t old_member_count = etcd_addresses_.size();
    const std::string old_peers = format_etcd_peers(list_peer_urls());
    etcd_addresses_.resize(std::max(old_member_count, member_index + 1));
    const HostPort old_address = std::exchange(etcd_addresses_[member_index], address);
    const auto replacement = member_index < old_member_count
                                 ? std::pair(format_peer_url(old_address), format_peer_url(address))
                                 : std::pair(old_peers, format_etcd_peers(list_peer_urls()));
    for (std::size_t index = 0; index < old_member_count; ++index) {
      const Path path = get_etcd_directory(index) / "etcd.env";
      TRAFMAT_ASSIGN(const std::string text, read_file(path));
      TRAFMAT_TRY(write_file_atomically(path, absl::StrReplaceAll(text, {replacement}), 0644));
    }
    return write_etcd_directory(member_index);
  }

  [[nodiscard]] std::vector<std::string> list_peer_urls() const {
    std::vector<std::string> urls(etcd_addresses_.size());
    std::ranges::transform(etcd_addresses_, urls.begin(), format_peer_url);
    return urls;
  }

  Status write_etcd_directory(std::size_t index) {
    const HostPort& address = etcd_addresses_[index];
    const Path directory = get_etcd_directory(index);
    const std::string& listen_host = listen_address_.empty() ? address.host : listen_address_;
    EtcdMember member{.index = index,
                      .data_directory = data_directory_ / directory.filename(),
                      .client_url = format_url(address.host, address.port),
                      .listen_client_url = format_url(listen_host, address.port),
                      .listen_peer_url = format_peer_url({listen_host, address.port}),
                      .peer_urls = list_peer_urls(),
                      .tls = get_tls_files("")};
    std::string environment;
    for (const auto& [flag, value] : get_etcd_flags(member)) {
      environment += fmt::format("ETCD_{}='{}'\n",
                                 absl::AsciiStrToUpper(absl::StrReplaceAll(flag, {{"-", "_"}})),
                                 absl::StrReplaceAll(value, {{"'", R"('"'"')"}}));
    }
    cluster_.etcd.resize(etcd_addresses_.size());
    cluster_.etcd[index].client_address = format_host_port(address);
    TRAFMAT_TRY(issue_etcd_certificate(authority_, address.host, directory));
    return write_file_atomically(directory / "etcd.env", environment, 0644);
  }

  Status add_nodes(const NodeConfig& config) {
    const auto first_node = static_cast<NodeId>(cluster_.nodes.size());
    for (NodeId node = first_node; node < options_.hosts.size(); ++node) {
      TRAFMAT_TRY(write_node_directory(node, config));
    }
    return write_file_atomically(first_added_node_path_, fmt::format("{}\n", first_node), 0644);
  }

  Status rewrite_added_nodes(NodeId initial_node_count) {
    auto node = static_cast<NodeId>(cluster_.nodes.size() - 1);
    if (const Result<std::string> text = read_text_file(first_added_node_path_)) {
      TRAFMAT_ASSIGN(node, parse_integer(first_added_node_path_.native(), *text));
    }
    if (node < initial_node_count || node >= cluster_.nodes.size()) {
      return refuse_option(
          "{} already holds this deployment. Append a host to add a node, edit node.toml to change "
          "one, or select another --output-dir",
          root_.string());
    }
    for (; node < cluster_.nodes.size(); ++node) {
      TRAFMAT_ASSIGN(const NodeConfig config, read_unresolved_node_config(get_config_path(node)));
      TRAFMAT_TRY(inherit_host_options(config));
      TRAFMAT_TRY(write_node_directory(node, config));
    }
    return {};
  }

  Status write_node_directory(NodeId node, NodeConfig config) {
    const std::string& host = options_.hosts[node];
    const std::size_t index_on_host = get_index_on_host(options_.hosts, node);
    const Path directory = get_node_directory(node);
    TRAFMAT_TRY(ports_.check_capacity(index_on_host + 1));
    config.cluster.node_id = node;
    config.cluster.http_address = fmt::format("{}:{}", host, ports_.get_http_port(index_on_host));
    config.cluster.rpc_address = fmt::format("{}:{}", host, ports_.get_rpc_port(index_on_host));
    if (!options_.zones.empty()) {
      config.cluster.zone = options_.zones[node];
    }
    config.listen_host = listen_address_;
    config.data_directory = data_directory_ / directory.filename();
    TRAFMAT_TRY(apply_settings(options_.settings, config));
    cluster_.nodes.resize(std::max<std::size_t>(cluster_.nodes.size(), node + 1));
    cluster_.nodes[node] = {.id = node,
                            .http_address = config.cluster.http_address,
                            .rpc_address = config.cluster.rpc_address};
    changes_.written_nodes.push_back(node);

    TRAFMAT_TRY(issue_certificate(authority_, {host}, directory));
    TRAFMAT_TRY(copy_to_directory(authority_ / "key", directory));
    TRAFMAT_TRY(copy_to_directory(authority_ / "credentials.json", directory));
    return save_node_config(std::move(config));
  }

  Status save_node_config(NodeConfig config) const {
    config.cluster.etcd_endpoints.clear();
    std::ranges::transform(etcd_addresses_, std::back_inserter(config.cluster.etcd_endpoints),
                           format_host_port);
    const NodeId node = config.cluster.node_id;
    return write_node_config(get_config_path(node), std::move(config), get_node_directory(node));
  }

  Status write_client_directory(const Path& directory) const {
    TRAFMAT_TRY(copy_to_directory(authority_ / "ca.pem", directory));
    return write_cluster_file(directory / "cluster.json", cluster_);
  }

  [[nodiscard]] Path get_etcd_directory(std::size_t index) const {
    return root_ / fmt::format("etcd-{}", index);
  }
  [[nodiscard]] Path get_node_directory(NodeId node) const {
    return root_ / fmt::format("node-{}", node);
  }
  [[nodiscard]] Path get_config_path(NodeId node) const {
    return get_node_directory(node) / "node.toml";
  }

  DeploymentOptions options_;
  Path root_ = options_.output_directory;
  Path authority_ = root_ / "authority";
  Path first_added_node_path_ = authority_ / "first-added-node";  // Of the last run that added any.
  PortLayout ports_;
  std::string listen_address_;
  Path data_directory_;
  std::vector<HostPort> etcd_addresses_;  // For clients. The next port is for peers.
  ClusterFile cluster_;
  DeploymentChanges changes_;
};

}  // namespace

Result<DeploymentChanges> write_deployment(const DeploymentOptions& options) {
  if (options.hosts.empty() || options.hosts.size() > kMaxNodeCount) {
    return make_error(ErrorCode::kInvalidArgument, "host_count={} must be in [1, {}]",
                      options.hosts.size(), kMaxNodeCount);
  }
  TRAFMAT_TRY(validate_hosts(options.hosts));
  TRAFMAT_TRY(validate_hosts(options.etcd_hosts));
  TRAFMAT_TRY(validate_zones(options));
  NodeConfig unused;
  TRAFMAT_TRY(apply_settings(options.settings, unused));
  return DeploymentWriter(options).write_all_files();
}

}  // namespace trafmat
