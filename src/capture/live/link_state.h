#pragma once

#include <linux/if_link.h>

#include <cstdint>
#include <map>

#include "common/file.h"

namespace trafmat {

// What the kernel reports about one network device.
struct LinkState {
  bool is_up = false;
  bool has_carrier = false;
  std::uint32_t carrier_loss_counter = 0;
  int master_index = 0;  // Of the bond or bridge that it is a member of, or 0.
  int link_index = 0;    // Of the device below it, or of its veth peer, in this namespace, or 0.
  rtnl_link_stats64 counters{};
};

// Returns the device with `index`, or all if that is 0, by index. The result is empty if the device
// does not exist. `socket` has the protocol NETLINK_ROUTE.
[[nodiscard]] std::map<int, LinkState> read_link_states(const FileDescriptor& socket, int index);

// Returns how many packets found a CPU's backlog full, on any interface, modulo 2^32.
[[nodiscard]] std::uint32_t read_backlog_drop_counter();

}  // namespace trafmat
