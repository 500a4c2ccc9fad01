#include "capture/live/network_interface.h"

#include <ifaddrs.h>
#include <linux/ethtool.h>
#include <linux/if_link.h>
#include <linux/if_packet.h>
#include <linux/rtnetlink.h>
#include <linux/sockios.h>
#include <net/if.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include <algorithm>
#include <cerrno>
#include <memory>
#include <optional>
#include <utility>
#include <vector>

#include "common/bytes.h"

namespace trafmat {
namespace {

constexpr std::string_view kAllInterfaces = "any";

// Unlike generic receive offload, it merges packets of any sizes and keeps no record of them.
bool has_large_receive_offload(const FileDescriptor& socket, ifreq request) {
  ethtool_value setting{.cmd = ETHTOOL_GFLAGS};
  request.ifr_data = reinterpret_cast<char*>(&setting);
  return ioctl(socket.get(), SIOCETHTOOL, &request) == 0 && (setting.data & ETH_FLAG_LRO) != 0;
}

struct CarrierState {
  std::uint32_t loss_counter = 0;  // IFLA_CARRIER_DOWN_COUNT.
  bool has_carrier = false;
};

// Returns nullopt if the interface no longer exists.
std::optional<CarrierState> read_carrier_state(const FileDescriptor& socket, int index) {
  struct {
    nlmsghdr header;
    ifinfomsg link;
  } const request{{sizeof(request), RTM_GETLINK, NLM_F_REQUEST}, {.ifi_index = index}};
  std::vector<std::uint8_t> response(std::size_t{1} << 15);
  // The kernel queues the response during send().
  const ssize_t size = send(socket.get(), &request, sizeof(request), 0) < 0
                           ? -1
                           : recv(socket.get(), response.data(), response.size(), MSG_DONTWAIT);
  if (size < 0 || load_unaligned<nlmsghdr>(response.data()).nlmsg_type != RTM_NEWLINK) {
    return std::nullopt;
  }
  for (std::size_t offset = sizeof(request);
       offset + sizeof(rtattr) + sizeof(std::uint32_t) <= static_cast<std::size_t>(size);) {
    const auto attribute = load_unaligned<rtattr>(&response[offset]);
    if (attribute.rta_type == IFLA_CARRIER_DOWN_COUNT) {
      // IFF_LOWER_UP, which <net/if.h> lacks. IFF_RUNNING follows it by up to a second.
      constexpr unsigned kCarrierFlag = 1U << 16;
      return CarrierState{
          load_unaligned<std::uint32_t>(&response[offset + sizeof(rtattr)]),
          (load_unaligned<ifinfomsg>(&response[sizeof(nlmsghdr)]).ifi_flags & kCarrierFlag) != 0};
    }
    offset += round_up(std::max<std::size_t>(attribute.rta_len, sizeof(rtattr)), RTA_ALIGNTO);
  }
  return std::nullopt;
}

}  // namespace

bool is_network_interface(const std::string& name) {
  return name == kAllInterfaces || if_nametoindex(name.c_str()) != 0;
}

Result<NetworkInterface> NetworkInterface::open_for_capture(const std::string& name) {
  NetworkInterface interface;
  if (name == kAllInterfaces) {
    return interface;
  }
  interface.control_socket_ = FileDescriptor(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  interface.index_ = static_cast<int>(if_nametoindex(name.c_str()));
  ifreq request{};
  name.copy(request.ifr_name, IFNAMSIZ - 1);
  if (interface.index_ == 0 ||
      ioctl(interface.control_socket_.get(), SIOCGIFFLAGS, &request) != 0) {
    return make_system_error(errno, "cannot capture");
  }
  if ((request.ifr_flags & IFF_UP) == 0) {
    return make_error(ErrorCode::kIoError, "cannot capture: the interface is not up");
  }
  if (has_large_receive_offload(interface.control_socket_, request)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "large receive offload merges packets, so too few would be counted; run "
                      "`ethtool -K {} lro off`",
                      name);
  }
  interface.netlink_socket_ =
      FileDescriptor(socket(AF_NETLINK, SOCK_RAW | SOCK_CLOEXEC, NETLINK_ROUTE));
  if (interface.netlink_socket_.get() < 0) {
    return make_system_error(errno, "cannot open a netlink socket");
  }
  std::ignore = interface.take_drop_count();
  if (const auto state = read_carrier_state(interface.netlink_socket_, interface.index_)) {
    interface.carrier_loss_counter_ = state->loss_counter - (state->has_carrier ? 0 : 1);
  }
  return interface;
}

Status NetworkInterface::check_existence() const {
  ifreq request{};
  request.ifr_ifindex = index_;
  if (index_ != 0 && ioctl(control_socket_.get(), SIOCGIFNAME, &request) != 0) {
    return make_error(ErrorCode::kIoError, "capture failed: the interface disappeared");
  }
  return {};
}

std::uint64_t NetworkInterface::take_carrier_loss_count() {
  const std::optional<CarrierState> state =
      index_ == 0 ? std::nullopt : read_carrier_state(netlink_socket_, index_);
  return state ? state->loss_counter - std::exchange(carrier_loss_counter_, state->loss_counter)
               : 0;
}

std::uint64_t NetworkInterface::take_drop_count() {
  ifaddrs* first = nullptr;
  if (index_ == 0 || getifaddrs(&first) != 0) {
    return 0;
  }
  const std::unique_ptr<ifaddrs, decltype(&freeifaddrs)> owner(first, &freeifaddrs);
  for (const ifaddrs* entry = first; entry != nullptr; entry = entry->ifa_next) {
    const auto* link = reinterpret_cast<const sockaddr_ll*>(entry->ifa_addr);
    if (link != nullptr && link->sll_family == AF_PACKET && link->sll_ifindex == index_ &&
        entry->ifa_data != nullptr) {
      const auto& counters = *static_cast<const rtnl_link_stats*>(entry->ifa_data);
      // Drivers count an overflow in either or in both. The counters wrap, and a reset clears them.
      const std::uint32_t counter = std::max(counters.rx_missed_errors, counters.rx_fifo_errors);
      const std::uint32_t increase = counter - std::exchange(drop_counter_, counter);
      return increase <= INT32_MAX ? increase : counter;
    }
  }
  return 0;
}

}  // namespace trafmat
