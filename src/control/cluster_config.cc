#include "control/cluster_config.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>

#include <algorithm>

#include "rpc/address.h"

namespace trafmat {
namespace {

Status check_range(std::string_view name, std::uint32_t value, std::uint32_t minimum,
                   std::uint32_t maximum) {
  if (value < minimum || value > maximum) {
    return make_error(ErrorCode::kInvalidArgument, "{}={} must be in [{}, {}]", name, value,
                      minimum, maximum);
  }
  return {};
}

}  // namespace

Status validate_zone(std::string_view zone) {
  constexpr std::size_t kMaxLength = 63;
  const auto is_allowed = [](char character) {
    return absl::ascii_isalnum(character) || absl::StrContains("._-", character);
  };
  if (zone.size() > kMaxLength || !std::ranges::all_of(zone, is_allowed)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "zone=\"{}\" must have at most {} letters, digits, '.', '_' or '-'", zone,
                      kMaxLength);
  }
  return {};
}

Status validate_cluster_config(const ClusterConfig& config) {
  TRAFMAT_TRY(check_range("node_id", config.node_id, 0, kMaxNodeCount - 1));
  TRAFMAT_TRY(check_range("node_count", config.initial_node_count, 1, kMaxNodeCount));
  TRAFMAT_TRY(check_range("feed_count", config.initial_feed_count, 0, kMaxFeedCount));
  TRAFMAT_TRY(check_range("weight", config.weight, 1, UINT32_MAX));
  TRAFMAT_TRY(check_range("max_cell_count", config.max_cell_count, 2, kMaxNodeCount));
  TRAFMAT_ASSIGN(const HostPort address, parse_host_port(config.rpc_address));
  if (address.host == "0.0.0.0" || address.host == "::") {
    return make_error(ErrorCode::kInvalidArgument,
                      "rpc_address={} must be an address that other nodes can connect to",
                      config.rpc_address);
  }
  return {};
}

Result<EtcdConfig> create_etcd_config(const ClusterConfig& config) {
  EtcdConfig etcd{.endpoints = config.etcd_endpoints};
  if (etcd.endpoints.empty()) {
    return Error{ErrorCode::kInvalidArgument, "etcd_endpoints must not be empty"};
  }
  TRAFMAT_ASSIGN(etcd.tls, create_tls_context(config.etcd_tls));
  for (const std::string& endpoint : etcd.endpoints) {
    TRAFMAT_ASSIGN(const HostPort address, parse_host_port(endpoint));
    if (!etcd.tls && !address.is_loopback()) {
      return make_error(ErrorCode::kInvalidArgument,
                        "etcd endpoint={} is not a loopback address, so it requires TLS", endpoint);
    }
  }
  // Spreads the nodes over the members.
  std::ranges::rotate(etcd.endpoints,
                      etcd.endpoints.begin() + (config.node_id % std::ssize(etcd.endpoints)));
  return etcd;
}

}  // namespace trafmat
