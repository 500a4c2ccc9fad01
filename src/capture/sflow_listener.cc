#include "capture/sflow_listener.h"

#include <linux/sock_diag.h>
#include <netinet/in.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <utility>

#include "capture/sflow_decoder.h"
#include "common/text.h"

namespace trafmat {
namespace {

constexpr int kReceiveBufferBytes = 64 << 20;  // The kernel caps it at net.core.rmem_max.
constexpr int kMaxDatagramsPerRead = 1024;
// Exceeds what the receive buffer can hold.
constexpr int kMaxQueuedDatagramCount = kReceiveBufferBytes / 128;

class SflowListener final : public HeaderSource {
 public:
  SflowListener(FileDescriptor socket, std::vector<std::uint32_t> senders, const StopFlag& stop)
      : socket_(std::move(socket)), senders_(std::move(senders)), stop_(stop) {}

  Result<std::span<const PacketHeader>> read_headers() override {
    headers_.clear();
    while (headers_.empty() && !is_at_end_) {
      TRAFMAT_ASSIGN(const bool is_readable, wait_until_readable(socket_.get(), stop_));
      is_at_end_ = !is_readable;
      TRAFMAT_TRY(receive_datagrams(is_at_end_ ? kMaxQueuedDatagramCount : kMaxDatagramsPerRead));
    }
    return headers_;
  }

  InputStatistics get_statistics() override {
    SflowStatistics sflow = decoder_.get_statistics();
    sflow.ignored_packet_count += refused_count_;
    InputStatistics statistics{.sflow = sflow};
    std::array<std::uint32_t, SK_MEMINFO_VARS> counters{};
    socklen_t size = sizeof(counters);
    if (getsockopt(socket_.get(), SOL_SOCKET, SO_MEMINFO, counters.data(), &size) == 0) {
      statistics.kernel_drop_count = counters[SK_MEMINFO_DROPS];
    }
    return statistics;
  }

 private:
  Status receive_datagrams(int max_count) {
    for (int index = 0; index < max_count; ++index) {
      sockaddr_in sender{};
      socklen_t sender_size = sizeof(sender);
      const ssize_t size = recvfrom(socket_.get(), datagram_.data(), datagram_.size(), MSG_DONTWAIT,
                                    reinterpret_cast<sockaddr*>(&sender), &sender_size);
      if (size < 0) {
        return errno == EAGAIN ? Status{} : make_system_error(errno, "recvfrom");
      }
      const ByteSpan datagram(datagram_.data(), static_cast<std::size_t>(size));
      if (!senders_.empty() && std::ranges::count(senders_, ntohl(sender.sin_addr.s_addr)) == 0) {
        ++refused_count_;
      } else {
        decoder_.decode_datagram(datagram, headers_);
      }
    }
    return {};
  }

  FileDescriptor socket_;
  std::vector<std::uint32_t> senders_;
  const StopFlag& stop_;
  bool is_at_end_ = false;
  std::uint64_t refused_count_ = 0;
  SflowDecoder decoder_;
  std::array<std::uint8_t, UINT16_MAX> datagram_{};
  std::vector<PacketHeader> headers_;
};

Result<sockaddr_in> parse_listen_address(std::string_view address) {
  const std::size_t colon = address.rfind(':');
  if (colon == std::string_view::npos) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the listen address needs a port, as in udp://:6343");
  }
  std::uint32_t host = INADDR_LOOPBACK;
  if (colon != 0) {
    TRAFMAT_ASSIGN(host, parse_address("listen address", address.substr(0, colon)));
  }
  TRAFMAT_ASSIGN(const auto port, parse_integer("port", address.substr(colon + 1), 1, UINT16_MAX));
  return sockaddr_in{AF_INET, htons(static_cast<std::uint16_t>(port)), {htonl(host)}};
}

}  // namespace

Result<std::unique_ptr<HeaderSource>> open_sflow_listener(std::string_view address,
                                                          std::vector<std::uint32_t> senders,
                                                          const StopFlag& stop) {
  TRAFMAT_ASSIGN(const sockaddr_in local, parse_listen_address(address));
  if (ntohl(local.sin_addr.s_addr) >> 24 != IN_LOOPBACKNET && senders.empty()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "listening on an address other than loopback requires --sflow-sender");
  }
  FileDescriptor descriptor(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  if (descriptor.get() < 0 ||
      setsockopt(descriptor.get(), SOL_SOCKET, SO_RCVBUF, &kReceiveBufferBytes,
                 sizeof(kReceiveBufferBytes)) != 0 ||
      bind(descriptor.get(), reinterpret_cast<const sockaddr*>(&local), sizeof(local)) != 0) {
    return make_system_error(errno, "cannot listen");
  }
  return std::make_unique<SflowListener>(std::move(descriptor), std::move(senders), stop);
}

}  // namespace trafmat
