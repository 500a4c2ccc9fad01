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

std::uint64_t count_acknowledged_bytes(int socket) {
  tcp_info info{};
  socklen_t size = sizeof(info);
  if (::getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &size) != 0) {
    return 0;
  }
  return info.tcpi_bytes_acked + (std::uint64_t{info.tcpi_sacked} * info.tcpi_snd_mss);
}

}  // namespace trafmat
