#include "capture/sampling/udp_listener.h"

#include <linux/sock_diag.h>
#include <netinet/in.h>
#include <poll.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <chrono>
#include <cstdio>
#include <utility>

#include "common/clock.h"
#include "common/text.h"

namespace trafmat {
namespace {

constexpr int kReceiveBufferBytes = 64 << 20;  // The kernel caps it at net.core.rmem_max.
constexpr int kMaxDatagramsPerRead = 1024;
// Exceeds what the receive buffer can hold.
constexpr int kMaxQueuedDatagramCount = kReceiveBufferBytes / 128;
// How long headers wait for the datagrams that would fill a gap, or show the size of a drop.
constexpr std::chrono::milliseconds kGapTimeout(100);
// Each read serializes and compresses all exporter states. For every this many bytes of them, the
// next read lasts at least 1 ms, so that its datagrams share that cost.
constexpr std::size_t kStateBytesPerMillisecond = 2560;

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

class UdpListener final : public BatchSource {
 public:
  UdpListener(FileDescriptor socket, std::vector<IpNetwork> senders,
              std::unique_ptr<SampleDecoder> decoder, const StopFlag& stop,
              SampleIndexLoader load_index)
      : socket_(std::move(socket)),
        senders_(std::move(senders)),
        decoder_(std::move(decoder)),
        stop_(stop),
        load_index_(std::move(load_index)) {}

  Result<std::span<const PacketHeader>> read_headers() override {
    batch_.clear_headers();
    if (const auto sample = std::exchange(retained_sample_, std::nullopt)) {
      batch_.headers.push_back(sample->first);
      batch_.sampling_rates.push_back(sample->second);
    }
    // A loss is delivered with a header, so the last one is retained while a gap is open.
    while (!is_at_end_ && batch_.headers.size() <= (decoder_->has_open_gaps() ? 1U : 0U)) {
      if (decoder_->has_open_gaps()) {
        is_at_end_ = stop_;
      } else {
        TRAFMAT_ASSIGN(const bool is_readable, wait_until_readable(socket_.get(), stop_));
        is_at_end_ = !is_readable;
      }
      TRAFMAT_TRY(receive_datagrams(is_at_end_ ? kMaxQueuedDatagramCount : kMaxDatagramsPerRead));
      while (!is_at_end_ && is_drained_ && Clock::now() < min_read_end_time_) {
        TRAFMAT_TRY(poll_datagrams(std::chrono::milliseconds(1)));
      }
      TRAFMAT_TRY(measure_loss());
      TRAFMAT_TRY(decoder_->check_sampling_rates());
      warn_of_held_samples();
    }
    if (decoder_->has_open_gaps()) {
      retained_sample_.emplace(batch_.headers.back(), batch_.sampling_rates.back());
      batch_.headers.pop_back();
      batch_.sampling_rates.pop_back();
    }
    publish_position();
    return batch_.headers;
  }

  InputStatistics get_statistics() override {
    InputStatistics statistics{.kernel_drop_count = read_drop_count()};
    statistics.samples.emplace(decoder_->get_statistics()).ignored_packet_count += refused_count_;
    return statistics;
  }

 private:
  // No other input repeats a socket, so its start time replaces the hash of its first record.
  [[nodiscard]] SamplePosition make_initial_position() const {
    return {.first_hash = first_time_, .first_time = first_time_, .is_live = true};
  }

  void publish_position() {
    auto position = std::make_shared<SamplePosition>(make_initial_position());
    position->last_time = last_receive_time_;
    position->newest_ranges = decoder_->get_sequence_ranges().get_newest_ranges(0);
    position->new_ranges = decoder_->get_sequence_ranges().take_new_ranges(is_at_end_);
    if (decoder_->depends_on_exporter_states()) {
      position->exporter_states = decoder_->serialize_exporters();
    }
    std::size_t state_bytes = 0;
    for (const auto& [id, state] : position->exporter_states) {
      state_bytes += kExporterStateHeaderBytes + state.size();
    }
    min_read_end_time_ =
        Clock::now() + std::chrono::milliseconds(state_bytes / kStateBytesPerMillisecond);
    batch_.sample_position = std::move(position);
  }

  Status poll_datagrams(std::chrono::milliseconds timeout) {
    pollfd request{.fd = socket_.get(), .events = POLLIN};
    poll(&request, 1, static_cast<int>(timeout.count()));
    return receive_datagrams(kMaxDatagramsPerRead);
  }

  Status receive_datagrams(int max_count) {
    is_drained_ = false;
    for (int index = 0; index < max_count; ++index) {
      SocketAddress source{};
      socklen_t source_size = sizeof(source);
      const ssize_t size = recvfrom(socket_.get(), datagram_.data(), datagram_.size(), MSG_DONTWAIT,
                                    &source.generic, &source_size);
      if (size < 0) {
        is_drained_ = true;
        return errno == EAGAIN ? Status{} : make_system_error(errno, "recvfrom");
      }
      if (index == 0) {
        last_receive_time_ = get_unix_micros();
      }
      const IpAddress sender = source.get_ip_address();
      if (senders_.empty() || std::ranges::any_of(senders_, [&](const IpNetwork& network) {
            return network.contains_address(sender);
          })) {
        if (const SampleIndexLoader load_index = std::exchange(load_index_, nullptr)) {
          decoder_->set_index(load_index(make_initial_position()), first_time_);
        }
        decoder_->decode_datagram({sender, source.get_port()},
                                  {datagram_.data(), static_cast<std::size_t>(size)}, batch_);
      } else {
        ++refused_count_;
      }
    }
    return {};
  }

  // The exporters' sequence numbers measure what the socket dropped, but only once later datagrams
  // arrive. A drop that they have not shown by then is a loss of unknown size.
  Status measure_loss() {
    const std::uint64_t drop_count = is_drained_ ? read_drop_count() : measured_drop_count_;
    const auto has_unmeasured_drops = [&] {
      return drop_count - measured_drop_count_ >
             decoder_->get_statistics().missing_count - measured_missing_count_;
    };
    // A gap that opens during the wait gets its own timeout in the next call.
    const std::uint64_t epoch = decoder_->advance_epoch();
    const TimePoint deadline = Clock::now() + kGapTimeout;
    while (!is_at_end_ && (decoder_->has_open_gaps() || has_unmeasured_drops()) &&
           Clock::now() < deadline) {
      TRAFMAT_TRY(poll_datagrams(kGapTimeout / 10));
    }
    if (is_at_end_) {
      decoder_->finish_input(batch_);
    } else if (decoder_->has_open_gaps()) {
      decoder_->close_gaps(epoch);
    }
    if (drop_count != measured_drop_count_) {
      batch_.loss.unknown_loss_count += has_unmeasured_drops() ? 1 : 0;
      measured_drop_count_ = drop_count;
      measured_missing_count_ = decoder_->get_statistics().missing_count;
    }
    batch_.loss += decoder_->take_loss();
    return {};
  }

  // No read returns while all samples are held, so the caller cannot report that.
  void warn_of_held_samples() {
    const SampleStatistics& statistics = decoder_->get_statistics();
    if (statistics.held_sample_count != 0 && statistics.max_sampling_rate == 0 &&
        !std::exchange(has_warned_, true)) {
      std::ignore = std::fputs(
          "warning: IPFIX records wait for their exporter to state a sampling rate; if it states "
          "none, give it with --ipfix-sampling-rate\n",
          stderr);
    }
  }

  [[nodiscard]] std::uint64_t read_drop_count() const {
    std::array<std::uint32_t, SK_MEMINFO_VARS> counters{};
    socklen_t size = sizeof(counters);
    getsockopt(socket_.get(), SOL_SOCKET, SO_MEMINFO, counters.data(), &size);
    return counters[SK_MEMINFO_DROPS];
  }

  FileDescriptor socket_;
  std::vector<IpNetwork> senders_;
  std::unique_ptr<SampleDecoder> decoder_;
  const StopFlag& stop_;
  SampleIndexLoader load_index_;  // Null after the first datagram.
  bool is_at_end_ = false;
  bool is_drained_ = false;
  bool has_warned_ = false;
  std::optional<std::pair<PacketHeader, std::uint32_t>> retained_sample_;  // With its rate.
  std::uint64_t refused_count_ = 0;
  CaptureTime first_time_ = get_unix_micros();
  CaptureTime last_receive_time_ = 0;
  TimePoint min_read_end_time_;
  // The socket's drops and the decoder's missing datagrams when the two were last compared.
  std::uint64_t measured_drop_count_ = 0;
  std::uint64_t measured_missing_count_ = 0;
  std::array<std::uint8_t, UINT16_MAX> datagram_{};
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

Result<std::unique_ptr<HeaderSource>> open_udp_listener(std::string_view address,
                                                        std::vector<IpNetwork> senders,
                                                        std::unique_ptr<SampleDecoder> decoder,
                                                        const StopFlag& stop,
                                                        SampleIndexLoader load_index) {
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
      (local.generic.sa_family == AF_INET6 && !set_option(IPPROTO_IPV6, IPV6_V6ONLY, 0)) ||
      bind(descriptor.get(), &local.generic, sizeof(local)) != 0) {
    return make_system_error(errno, "cannot listen");
  }
  return std::make_unique<UdpListener>(std::move(descriptor), std::move(senders),
                                       std::move(decoder), stop, std::move(load_index));
}

}  // namespace trafmat
