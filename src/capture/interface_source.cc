#include "capture/interface_source.h"

#include <linux/ethtool.h>
#include <linux/sockios.h>
#include <net/if.h>
#include <pcap/pcap.h>
#include <sys/ioctl.h>

#include <array>
#include <chrono>
#include <thread>
#include <vector>

#include "capture/packet_decoder.h"

namespace trafmat {
namespace {

constexpr int kSnapshotBytes = 192;  // Room for more than 30 tags and labels.
// The kernel delivers a partly filled block of its ring after one or two such periods.
constexpr int kBlockTimeoutMilliseconds = 20;
constexpr int kMaxHeadersPerRead = 1 << 16;
constexpr int kMinRingBytesPerPacket = 64;

using PcapHandle = std::unique_ptr<pcap_t, decltype(&pcap_close)>;

class InterfaceSource final : public HeaderSource {
 public:
  InterfaceSource(PcapHandle handle, LinkLayer link_layer, int ring_capacity, const StopFlag& stop)
      : handle_(std::move(handle)),
        link_layer_(link_layer),
        ring_capacity_(ring_capacity),
        stop_(stop) {}

  Result<std::span<const PacketHeader>> read_headers() override {
    headers_.clear();
    while (headers_.empty() && !is_at_end_) {
      TRAFMAT_ASSIGN(const bool is_readable, wait_for_dispatch());
      if (!is_readable) {
        std::this_thread::sleep_for(std::chrono::milliseconds(4 * kBlockTimeoutMilliseconds));
        is_at_end_ = true;
      }
      if (pcap_dispatch(handle_.get(), is_at_end_ ? ring_capacity_ : kMaxHeadersPerRead,
                        &add_packet, reinterpret_cast<u_char*>(this)) < 0) {
        return make_error(ErrorCode::kIoError, "capture failed: {}", pcap_geterr(handle_.get()));
      }
    }
    return headers_;
  }

  InputStatistics get_statistics() override {
    if (pcap_stat counters{}; pcap_stats(handle_.get(), &counters) == 0) {
      // libpcap's counters wrap at 32 bits.
      drop_count_ +=
          counters.ps_drop + counters.ps_ifdrop - static_cast<std::uint32_t>(drop_count_);
    }
    return {.kernel_drop_count = drop_count_};
  }

 private:
  // Returns false after a stop request. While the interface is down, libpcap must be polled,
  // because the kernel sends no event if it is then deleted.
  Result<bool> wait_for_dispatch() {
    const timeval* timeout = pcap_get_required_select_timeout(handle_.get());
    if (timeout == nullptr) {
      return wait_until_readable(pcap_get_selectable_fd(handle_.get()), stop_);
    }
    std::this_thread::sleep_for(std::chrono::seconds(timeout->tv_sec) +
                                std::chrono::microseconds(timeout->tv_usec));
    return !stop_.load();
  }

  static void add_packet(u_char* user, const pcap_pkthdr* record, const u_char* bytes) {
    auto& source = *reinterpret_cast<InterfaceSource*>(user);
    source.headers_.push_back(
        decode_packet({source.link_layer_, {bytes, record->caplen}, record->len}));
  }

  PcapHandle handle_;
  LinkLayer link_layer_;
  int ring_capacity_;  // An upper bound, in packets.
  const StopFlag& stop_;
  bool is_at_end_ = false;
  std::uint64_t drop_count_ = 0;
  std::vector<PacketHeader> headers_;
};

// With generic or large receive offload, consecutive packets of a flow are captured as one.
bool merges_received_packets(int socket, const std::string& name) {
  ifreq request{};
  name.copy(request.ifr_name, IFNAMSIZ - 1);
  if (ioctl(socket, SIOCGIFFLAGS, &request) != 0 || (request.ifr_flags & IFF_LOOPBACK) != 0) {
    return false;
  }
  const auto read_setting = [&](std::uint32_t command) {
    ethtool_value value{.cmd = command};
    ifreq setting_request = request;
    setting_request.ifr_data = reinterpret_cast<char*>(&value);
    return ioctl(socket, SIOCETHTOOL, &setting_request) == 0 ? value.data : 0;
  };
  return read_setting(ETHTOOL_GGRO) != 0 || (read_setting(ETHTOOL_GFLAGS) & ETH_FLAG_LRO) != 0;
}

}  // namespace

bool is_network_interface(const std::string& name) {
  return name == "any" || if_nametoindex(name.c_str()) != 0;
}

Result<std::unique_ptr<HeaderSource>> open_interface_source(const std::string& name,
                                                            const StopFlag& stop,
                                                            int kernel_buffer_bytes) {
  std::array<char, PCAP_ERRBUF_SIZE> message{};
  PcapHandle handle(pcap_create(name.c_str(), message.data()), &pcap_close);
  if (!handle) {
    return make_error(ErrorCode::kIoError, "cannot capture: {}", message.data());
  }
  // These fail only after activation.
  pcap_set_snaplen(handle.get(), kSnapshotBytes);
  pcap_set_promisc(handle.get(), 1);
  pcap_set_timeout(handle.get(), kBlockTimeoutMilliseconds);
  pcap_set_buffer_size(handle.get(), kernel_buffer_bytes);
  if (const int code = pcap_activate(handle.get()); code < 0) {
    return make_error(ErrorCode::kIoError, "cannot capture: {}: {}{}", pcap_statustostr(code),
                      pcap_geterr(handle.get()),
                      code == PCAP_ERROR_PERM_DENIED ? "; CAP_NET_RAW is required" : "");
  }
  if (merges_received_packets(pcap_fileno(handle.get()), name)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "receive offload merges packets, so too few would be counted; run `ethtool "
                      "-K {} gro off lro off`",
                      name);
  }
  if (pcap_setnonblock(handle.get(), 1, message.data()) != 0) {
    return make_error(ErrorCode::kIoError, "cannot capture: {}", message.data());
  }
  TRAFMAT_ASSIGN(const LinkLayer link_layer,
                 get_link_layer(static_cast<std::uint32_t>(pcap_datalink(handle.get()))));
  return std::make_unique<InterfaceSource>(std::move(handle), link_layer,
                                           kernel_buffer_bytes / kMinRingBytesPerPacket, stop);
}

}  // namespace trafmat
