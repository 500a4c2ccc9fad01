#include "capture/live/network_interface.h"

#include <linux/ethtool.h>
#include <linux/netlink.h>
#include <linux/sockios.h>
#include <net/if.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include <algorithm>
#include <cerrno>
#include <set>
#include <utility>

namespace trafmat {
namespace {

constexpr std::string_view kAllInterfaces = "any";

// Unlike generic receive offload, it merges packets of any sizes and keeps no record of them.
bool has_large_receive_offload(const FileDescriptor& socket, ifreq request) {
  ethtool_value setting{.cmd = ETHTOOL_GFLAGS};
  request.ifr_data = reinterpret_cast<char*>(&setting);
  return ioctl(socket.get(), SIOCETHTOOL, &request) == 0 && (setting.data & ETH_FLAG_LRO) != 0;
}

// Returns the devices whose packets can reach the one with `index`: the members of a bond or a
// bridge, the device below a VLAN, and so on. For 0, those are all that are up.
std::set<int> find_lower_devices(const std::map<int, LinkState>& states, int index) {
  std::set<int> devices;
  const auto is_included = [&](int other) {
    return other != 0 && (other == index || devices.contains(other));
  };
  for (std::size_t count = SIZE_MAX; std::exchange(count, devices.size()) != devices.size();) {
    for (const auto& [other, state] : states) {
      if (index == 0 ? state.is_up : is_included(state.master_index)) {
        devices.insert(other);
      }
      // The two ends of a veth pair name each other.
      if (const auto link = states.find(state.link_index);
          is_included(other) && link != states.end() && link->second.link_index != other) {
        devices.insert(link->first);
      }
    }
  }
  return devices;
}

DropCounts compute_increases(const rtnl_link_stats64& previous, const rtnl_link_stats64& current) {
  const auto compute_increase = [&](auto field) -> std::uint64_t {
    // Some drivers' counters wrap at 2^32, and a reset clears them.
    const auto increase = static_cast<std::uint32_t>(current.*field - previous.*field);
    return increase <= INT32_MAX ? increase : current.*field;
  };
  return {.missed_count = compute_increase(&rtnl_link_stats64::rx_missed_errors),
          .fifo_error_count = compute_increase(&rtnl_link_stats64::rx_fifo_errors),
          .overflow_count = compute_increase(&rtnl_link_stats64::rx_over_errors),
          .checksum_error_count = compute_increase(&rtnl_link_stats64::rx_crc_errors),
          .dropped_count = compute_increase(&rtnl_link_stats64::rx_dropped),
          .length_error_count = compute_increase(&rtnl_link_stats64::rx_length_errors)};
}

}  // namespace

bool is_network_interface(const std::string& name) {
  return name == kAllInterfaces || if_nametoindex(name.c_str()) != 0;
}

Result<NetworkInterface> NetworkInterface::open_for_capture(const std::string& name) {
  NetworkInterface interface;
  interface.netlink_socket_ =
      FileDescriptor(socket(AF_NETLINK, SOCK_RAW | SOCK_CLOEXEC, NETLINK_ROUTE));
  if (interface.netlink_socket_.get() < 0) {
    return make_system_error(errno, "cannot open a netlink socket");
  }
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
  for (const auto& [index, state] : read_link_states(interface.netlink_socket_, interface.index_)) {
    interface.carrier_loss_counter_ = state.carrier_loss_counter - (state.has_carrier ? 0 : 1);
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
  if (index_ == 0) {
    return 0;
  }
  const std::map<int, LinkState> states = read_link_states(netlink_socket_, index_);
  const std::uint32_t counter =
      states.contains(index_) ? states.at(index_).carrier_loss_counter : carrier_loss_counter_;
  return counter - std::exchange(carrier_loss_counter_, counter);
}

DropCounts NetworkInterface::take_drop_counts() {
  const std::map<int, LinkState> states = read_link_states(netlink_socket_, 0);
  const auto take_increases = [&](int index) {
    const auto [previous, is_new] = link_states_.try_emplace(index, states.at(index));
    return compute_increases(std::exchange(previous->second, states.at(index)).counters,
                             states.at(index).counters);
  };
  DropCounts counts = states.contains(index_) ? take_increases(index_) : DropCounts{};
  const std::set<int> lower_devices = find_lower_devices(states, index_);
  for (const int index : lower_devices) {
    const DropCounts lower = take_increases(index);
    counts.related_card_count += std::max({lower.missed_count, lower.fifo_error_count,
                                           lower.overflow_count, lower.checksum_error_count});
    counts.related_dropped_count += lower.dropped_count;
    // A bond adds its members' counters, and so frames that never reach it, such as LLDP.
    if (states.at(index).master_index == index_) {
      counts.related_dropped_count += std::exchange(counts.dropped_count, 0);
    }
  }
  std::erase_if(link_states_, [&](const auto& entry) {
    return entry.first != index_ && !lower_devices.contains(entry.first);
  });
  const std::uint32_t backlog_counter = read_backlog_drop_counter();
  counts.backlog_count = backlog_counter - std::exchange(backlog_drop_counter_, backlog_counter);
  return counts;
}

}  // namespace trafmat
