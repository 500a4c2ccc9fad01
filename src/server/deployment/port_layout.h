#pragma once

#include <cstddef>
#include <cstdint>

#include "common/result.h"

namespace trafmat {

inline constexpr std::uint16_t kDefaultBasePort = 7400;

// The ports of the etcd members and nodes on one host, by their index on that host.
struct PortLayout {
  std::size_t base_port = kDefaultBasePort;

  [[nodiscard]] static std::size_t count_ports(std::size_t node_count) {
    return 100 + 4 * node_count;
  }

  [[nodiscard]] std::size_t get_etcd_client_port(std::size_t index) const {
    return base_port + 2 * index;
  }
  [[nodiscard]] std::size_t get_etcd_peer_port(std::size_t index) const {
    return get_etcd_client_port(index) + 1;
  }
  [[nodiscard]] std::size_t get_http_port(std::size_t index) const {
    return base_port + count_ports(index);
  }
  [[nodiscard]] std::size_t get_rpc_port(std::size_t index) const {
    return get_http_port(index) + 1;
  }

  Status check_capacity(std::size_t node_count) const {
    if (base_port + count_ports(node_count) - 1 > UINT16_MAX) {
      return make_error(ErrorCode::kInvalidArgument, "base_port={} leaves fewer than {} ports",
                        base_port, count_ports(node_count));
    }
    return {};
  }
};

}  // namespace trafmat
