#include "common/port_range.h"

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/local/datagram_protocol.hpp>
#include <optional>
#include <random>

namespace trafmat {
namespace {

namespace asio = boost::asio;

constexpr std::size_t kLowestPort = 21000;
constexpr std::size_t kFirstEphemeralPort = 32768;
constexpr std::size_t kPortsPerLock = 16;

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
  TRAFMAT_CHECK(kLowestPort + port_count < kFirstEphemeralPort, "port_count={}", port_count);
  std::random_device random;
  std::uniform_int_distribution<std::size_t> lock_index(
      0, (kFirstEphemeralPort - kLowestPort - port_count) / kPortsPerLock);
  for (int attempt = 0; attempt < kMaxAttemptCount; ++attempt) {
    if (auto range =
            try_reserve_ports(kLowestPort + lock_index(random) * kPortsPerLock, port_count)) {
      return std::move(*range);
    }
  }
  return make_error(ErrorCode::kUnavailable, "no port_count={} consecutive free ports in [{}, {})",
                    port_count, kLowestPort, kFirstEphemeralPort);
}

}  // namespace trafmat
