#include "common/port_range.h"

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/local/datagram_protocol.hpp>
#include <fstream>
#include <optional>
#include <random>

namespace trafmat {
namespace {

namespace asio = boost::asio;

constexpr std::size_t kLowestPort = 21000;
constexpr std::size_t kFirstUnprivilegedPort = 1024;
constexpr std::size_t kPortsPerLock = 16;

struct PortInterval {
  std::size_t begin = 0;
  std::size_t end = 0;
};

// Any outgoing connection can take an ephemeral port between the check and its use.
PortInterval select_port_interval(std::size_t port_count) {
  std::size_t first_ephemeral = 32768;
  std::size_t last_ephemeral = 60999;
  std::ifstream("/proc/sys/net/ipv4/ip_local_port_range") >> first_ephemeral >> last_ephemeral;
  for (const PortInterval interval : {PortInterval{kLowestPort, first_ephemeral},
                                      {last_ephemeral + 1, UINT16_MAX},
                                      {kFirstUnprivilegedPort, first_ephemeral}}) {
    if (interval.begin + 2 * port_count <= interval.end) {
      return interval;
    }
  }
  return {kLowestPort, UINT16_MAX};
}

// A lock is a socket bound to an abstract name, which the kernel releases when the process exits.
std::optional<PortRange> try_reserve_ports(std::size_t first_port, std::size_t port_count) {
  asio::io_context context;
  PortRange range{.first_port = static_cast<std::uint16_t>(first_port)};
  try {
    for (std::size_t offset = 0; offset < port_count; ++offset) {
      const auto port = static_cast<std::uint16_t>(first_port + offset);
      if (offset % kPortsPerLock == 0) {
        const asio::local::datagram_protocol::endpoint name(
            fmt::format("{}trafmat-port-{}", '\0', port));
        range.locks.emplace_back(asio::local::datagram_protocol::socket(context, name).release());
      }
      if (!check_port_is_free(port)) {
        return std::nullopt;
      }
    }
  } catch (const boost::system::system_error&) {
    return std::nullopt;
  }
  return range;
}

}  // namespace

Status check_port_is_free(std::uint16_t port) {
  try {
    asio::io_context context;
    const asio::ip::tcp::acceptor probe(context, {asio::ip::address_v4::loopback(), port});
    return {};
  } catch (const boost::system::system_error& error) {
    return make_error(ErrorCode::kConflict, "cannot use port={}: {}", port, error.code().message());
  }
}

Result<PortRange> reserve_port_range(std::size_t port_count) {
  constexpr int kMaxAttemptCount = 500;
  const auto [begin, end] = select_port_interval(port_count);
  TRAFMAT_CHECK(begin + port_count < end, "port_count={}", port_count);
  std::random_device random;
  std::uniform_int_distribution<std::size_t> lock_index(0,
                                                        (end - begin - port_count) / kPortsPerLock);
  for (int attempt = 0; attempt < kMaxAttemptCount; ++attempt) {
    if (auto range = try_reserve_ports(begin + lock_index(random) * kPortsPerLock, port_count)) {
      return std::move(*range);
    }
  }
  return make_error(ErrorCode::kUnavailable, "no port_count={} consecutive free ports in [{}, {})",
                    port_count, begin, end);
}

}  // namespace trafmat
