#include "capture/sampling/udp_listener.h"

#include <linux/sock_diag.h>
#include <netinet/in.h>
#include <poll.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <utility>

#include "capture/decoding/ip_packet.h"
#include "common/text.h"

namespace trafmat {
namespace {

constexpr int kReceiveBufferBytes = 64 << 20;  // The kernel caps it at net.core.rmem_max.
constexpr int kMaxDatagramsPerRead = 1024;
// Exceeds what the receive buffer can hold.
constexpr int kMaxQueuedDatagramCount = kReceiveBufferBytes / 128;
constexpr std::size_t kHeaderBytes = kIpv6HeaderBytes + kUdpHeaderBytes;
constexpr std::size_t kMaxDatagramBytes = UINT16_MAX - kUdpHeaderBytes;
constexpr std::size_t kBatchBytes = std::size_t{1} << 20;

union SocketAddress {
  [[nodiscard]] IpAddress get_ip_address() const {
    return make_ip_address(
        generic.sa_family == AF_INET
            ? ByteSpan(reinterpret_cast<const std::uint8_t*>(&ipv4.sin_addr), sizeof(in_addr))
            : ByteSpan(ipv6.sin6_addr.s6_addr));
  }

  [[nodiscard]] std::uint16_t get_port() const {
    return ntohs(generic.sa_family == AF_INET ? ipv4.sin_port : ipv6.sin6_port);
  }

  sockaddr_in6 ipv6;
  sockaddr_in ipv4;
  sockaddr generic;
};

// Writes the IPv6 and UDP headers of a datagram of `size` bytes from `source`.
void write_headers(const SocketAddress& source, std::size_t size, std::uint8_t* headers) {
  const auto udp_bytes = static_cast<std::uint16_t>(kUdpHeaderBytes + size);
  std::fill_n(headers, kHeaderBytes, 0);
  headers[0] = 6 << 4;
  boost::endian::store_big_u16(headers + 4, udp_bytes);
  headers[6] = kUdpProtocol;
  std::ranges::copy(source.get_ip_address(), headers + 8);
  boost::endian::store_big_u16(headers + kIpv6HeaderBytes, source.get_port());
  boost::endian::store_big_u16(headers + kIpv6HeaderBytes + 4, udp_bytes);
}

class UdpListener final : public RecordSource {
 public:
  UdpListener(FileDescriptor socket, std::vector<IpNetwork> senders, const StopFlag& stop)
      : socket_(std::move(socket)), senders_(std::move(senders)), stop_(stop) {}

  Result<RecordBatch> read_records() override {
    // The drops follow the datagrams that were queued, so they precede the next batch.
    RecordBatch batch;
    const std::uint64_t drop_count = is_at_end_ ? read_drop_count() : drained_drop_count_;
    batch.loss.packet_count =
        static_cast<std::uint32_t>(drop_count - std::exchange(reported_drop_count_, drop_count));
    if (is_at_end_) {
      batch.is_end = true;
      return batch;
    }
    if (!stop_ && batch.loss.is_empty()) {
      pollfd request{.fd = socket_.get(), .events = POLLIN};
      poll(&request, 1, kStopPollMilliseconds);
    }
    const bool is_stopped = stop_;
    const std::uint64_t earlier_drop_count = read_drop_count();
    TRAFMAT_TRY(receive_datagrams());
    drained_drop_count_ = is_drained_ ? earlier_drop_count : drained_drop_count_;
    // The limit ends the input even if a sender keeps the socket from being drained.
    stopped_read_count_ += is_stopped ? last_read_count_ : 0;
    is_at_end_ = is_stopped && (is_drained_ || stopped_read_count_ >= kMaxQueuedDatagramCount);
    batch.packets = packets_;
    return batch;
  }

  InputStatistics get_statistics() override {
    return {.kernel_drop_count = read_drop_count(),
            .samples = SampleStatistics{.ignored_packet_count = refused_count_}};
  }

 private:
  Status receive_datagrams() {
    packets_.clear();
    is_drained_ = false;
    std::size_t offset = 0;
    for (last_read_count_ = 0; last_read_count_ < kMaxDatagramsPerRead && offset < kBatchBytes;
         ++last_read_count_) {
      SocketAddress source{};
      iovec payload{&buffer_[offset + kHeaderBytes], kMaxDatagramBytes};
      alignas(cmsghdr) std::array<std::uint8_t, CMSG_SPACE(sizeof(timeval))> control{};
      msghdr message{.msg_name = &source,
                     .msg_namelen = sizeof(source),
                     .msg_iov = &payload,
                     .msg_iovlen = 1,
                     .msg_control = control.data(),
                     .msg_controllen = control.size()};
      const ssize_t size = recvmsg(socket_.get(), &message, MSG_DONTWAIT);
      if (size < 0) {
        is_drained_ = true;
        return errno == EAGAIN ? Status{} : make_system_error(errno, "recvmsg");
      }
      // The time of arrival, not of this read, shows whether another collector can have it too.
      const auto arrival = load_unaligned<timeval>(control.data() + CMSG_LEN(0));
      const CaptureTime time = (arrival.tv_sec * kMicrosecondsPerSecond) + arrival.tv_usec;
      const IpAddress sender = source.get_ip_address();
      if (senders_.empty() || std::ranges::any_of(senders_, [&](const IpNetwork& network) {
            return network.contains_address(sender);
          })) {
        write_headers(source, static_cast<std::size_t>(size), &buffer_[offset]);
        const ByteSpan packet =
            ByteSpan(buffer_).subspan(offset, kHeaderBytes + static_cast<std::size_t>(size));
        packets_.emplace_back(LinkLayer::kRawIp, packet, packet.size(), time);
        offset += packet.size();
      } else {
        ++refused_count_;
      }
    }
    return {};
  }

  [[nodiscard]] std::uint64_t read_drop_count() const {
    std::array<std::uint32_t, SK_MEMINFO_VARS> counters{};
    socklen_t size = sizeof(counters);
    getsockopt(socket_.get(), SOL_SOCKET, SO_MEMINFO, counters.data(), &size);
    return counters[SK_MEMINFO_DROPS];
  }

  FileDescriptor socket_;
  std::vector<IpNetwork> senders_;
  const StopFlag& stop_;
  std::vector<std::uint8_t> buffer_ =
      std::vector<std::uint8_t>(kBatchBytes + kHeaderBytes + kMaxDatagramBytes);
  std::vector<CapturedPacket> packets_;  // In buffer_.
  bool is_at_end_ = false;
  bool is_drained_ = false;
  // Datagrams of any sender: in the last read, and in all reads since the stop request.
  int last_read_count_ = 0;
  int stopped_read_count_ = 0;
  std::uint64_t refused_count_ = 0;
  std::uint64_t drained_drop_count_ = 0;  // Before the last read that drained the socket.
  std::uint64_t reported_drop_count_ = 0;
};

Result<SocketAddress> parse_listen_address(std::string_view address) {
  const std::size_t colon = address.rfind(':');
  if (colon == std::string_view::npos || address.ends_with(']')) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the listen address needs a port, as in udp://:6343");
  }
  TRAFMAT_ASSIGN(const auto port, parse_integer("port", address.substr(colon + 1), 1, UINT16_MAX));
  const std::string_view host = colon == 0 ? "127.0.0.1" : address.substr(0, colon);
  SocketAddress local{};
  if (host.starts_with('[') && host.ends_with(']')) {
    TRAFMAT_ASSIGN(const IpNetwork network,
                   IpNetwork::parse_text("listen address", host.substr(1, host.size() - 2)));
    local.ipv6 = {.sin6_family = AF_INET6, .sin6_port = htons(static_cast<std::uint16_t>(port))};
    std::ranges::copy(network.address, local.ipv6.sin6_addr.s6_addr);
  } else {
    TRAFMAT_ASSIGN(const std::uint32_t ipv4_address, parse_address("listen address", host));
    local.ipv4 = {AF_INET, htons(static_cast<std::uint16_t>(port)), {htonl(ipv4_address)}};
  }
  return local;
}

bool is_loopback(const IpAddress& address) {
  return std::ranges::any_of(std::array{"127.0.0.0/8", "::1"}, [&](std::string_view text) {
    return IpNetwork::parse_text("loopback", text)->contains_address(address);
  });
}

}  // namespace

Result<std::unique_ptr<RecordSource>> open_udp_listener(std::string_view address,
                                                        std::vector<IpNetwork> senders,
                                                        const StopFlag& stop) {
  TRAFMAT_ASSIGN(const SocketAddress local, parse_listen_address(address));
  if (!is_loopback(local.get_ip_address()) && senders.empty()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "listening on an address other than loopback requires --sflow-sender");
  }
  FileDescriptor descriptor(socket(local.generic.sa_family, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  const auto set_option = [&](int level, int name, int value) {
    return setsockopt(descriptor.get(), level, name, &value, sizeof(value)) == 0;
  };
  if (descriptor.get() < 0 || !set_option(SOL_SOCKET, SO_RCVBUF, kReceiveBufferBytes) ||
      !set_option(SOL_SOCKET, SO_TIMESTAMP, 1) ||
      (local.generic.sa_family == AF_INET6 && !set_option(IPPROTO_IPV6, IPV6_V6ONLY, 0)) ||
      bind(descriptor.get(), &local.generic, sizeof(local)) != 0) {
    return make_system_error(errno, "cannot listen");
  }
  return std::make_unique<UdpListener>(std::move(descriptor), std::move(senders), stop);
}

}  // namespace trafmat
