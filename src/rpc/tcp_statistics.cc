#include "rpc/tcp_statistics.h"

// The C library's tcp_info lacks the newer fields, and conflicts with this one in Asio's headers.
#include <linux/tcp.h>
#include <netinet/in.h>
#include <sys/socket.h>

#include <algorithm>

namespace trafmat {

std::optional<SendWindow::Sample> sample_tcp_socket(int socket) {
  tcp_info info{};
  socklen_t size = sizeof(info);
  if (::getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &size) != 0) {
    return std::nullopt;
  }
  // tcpi_bytes_acked can include the SYN.
  const std::uint64_t sent_bytes = info.tcpi_bytes_sent - info.tcpi_bytes_retrans;
  return SendWindow::Sample{
      .wall_time = std::chrono::microseconds(get_unix_micros()),
      .round_trip_time = std::chrono::microseconds(info.tcpi_rtt),
      .min_round_trip_time = std::chrono::microseconds(info.tcpi_min_rtt),
      .in_flight_bytes = sent_bytes - std::min<std::uint64_t>(info.tcpi_bytes_acked, sent_bytes)};
}

void limit_tcp_socket(int socket, std::optional<std::size_t> limit_bytes) {
  constexpr std::size_t kDefaultLimitBytes = std::size_t{4} << 20;
  const int size = static_cast<int>(limit_bytes.value_or(kDefaultLimitBytes) / 2);  // Is doubled.
  ::setsockopt(socket, SOL_SOCKET, SO_SNDBUF, &size, sizeof(size));
  if (!limit_bytes) {
    // Before Linux 5.14 this fails, and net.core.wmem_max remains the limit.
    const int locks = 0;
    ::setsockopt(socket, SOL_SOCKET, SO_BUF_LOCK, &locks, sizeof(locks));
  }
}

}  // namespace trafmat
