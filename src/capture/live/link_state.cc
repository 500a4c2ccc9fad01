#include "capture/live/link_state.h"

#include <linux/rtnetlink.h>
#include <net/if.h>
#include <sys/socket.h>

#include <algorithm>
#include <cstring>
#include <fstream>
#include <limits>
#include <string_view>
#include <vector>

#include "common/bytes.h"

namespace trafmat {
namespace {

constexpr std::string_view kIfbKind("ifb\0", 4);

struct LinkMessage {
  nlmsghdr header;
  ifinfomsg link;
};

LinkState parse_link_state(unsigned flags, ByteSpan attributes) {
  // IFF_LOWER_UP, which <net/if.h> lacks. IFF_RUNNING follows it by up to a second.
  constexpr unsigned kCarrierFlag = 1U << 16;
  LinkState state{.is_up = (flags & IFF_UP) != 0, .has_carrier = (flags & kCarrierFlag) != 0};
  bool is_link_in_other_namespace = false;
  bool is_ifb = false;
  for (std::size_t offset = 0; offset + sizeof(rtattr) <= attributes.size();) {
    const auto attribute = load_unaligned<rtattr>(&attributes[offset]);
    const std::size_t size =
        std::clamp<std::size_t>(attribute.rta_len, sizeof(rtattr), attributes.size() - offset);
    const ByteSpan value = attributes.subspan(offset, size).subspan(sizeof(rtattr));
    const auto copy_value = [&](auto& field) {
      std::memcpy(&field, value.data(), std::min(sizeof(field), value.size()));
    };
    if (attribute.rta_type == IFLA_CARRIER_DOWN_COUNT) {
      copy_value(state.carrier_loss_counter);
    } else if (attribute.rta_type == IFLA_MASTER) {
      copy_value(state.master_index);
    } else if (attribute.rta_type == IFLA_LINK) {
      copy_value(state.link_index);
    } else if (attribute.rta_type == IFLA_STATS64) {
      copy_value(state.counters);
    } else if (attribute.rta_type == IFLA_LINKINFO && value.size() > sizeof(rtattr)) {
      // Its first nested attribute is the kind, if the device has one.
      is_ifb = load_unaligned<rtattr>(value.data()).rta_type == IFLA_INFO_KIND &&
               as_string_view(value.subspan(sizeof(rtattr))).starts_with(kIfbKind);
    }
    is_link_in_other_namespace |= attribute.rta_type == IFLA_LINK_NETNSID;
    offset += round_up(size, RTA_ALIGNTO);
  }
  state.link_index = is_link_in_other_namespace ? 0 : state.link_index;
  // An ifb device counts there the mirrored packets that it discards after a capture has seen them.
  state.counters.rx_dropped = is_ifb ? 0 : state.counters.rx_dropped;
  return state;
}

}  // namespace

std::map<int, LinkState> read_link_states(const FileDescriptor& socket, int index) {
  const auto flags = static_cast<std::uint16_t>(NLM_F_REQUEST | (index == 0 ? NLM_F_DUMP : 0));
  const LinkMessage request{{sizeof(request), RTM_GETLINK, flags}, {.ifi_index = index}};
  std::map<int, LinkState> states;
  if (send(socket.get(), &request, sizeof(request), 0) < 0) {
    return states;
  }
  // The kernel queues each datagram of the response during the preceding send() or recv().
  std::vector<std::uint8_t> buffer(std::size_t{1} << 15);
  for (ssize_t size = 0;
       (size = recv(socket.get(), buffer.data(), buffer.size(), MSG_DONTWAIT)) > 0;) {
    for (ByteSpan rest = ByteSpan(buffer).first(size); rest.size() >= sizeof(LinkMessage);) {
      const auto [header, link] = load_unaligned<LinkMessage>(rest.data());
      if (header.nlmsg_type != RTM_NEWLINK || header.nlmsg_len > rest.size()) {
        break;
      }
      states[link.ifi_index] = parse_link_state(
          link.ifi_flags, rest.first(header.nlmsg_len).subspan(sizeof(LinkMessage)));
      rest = rest.subspan(std::min<std::size_t>(NLMSG_ALIGN(header.nlmsg_len), rest.size()));
    }
  }
  return states;
}

std::uint32_t read_backlog_drop_counter() {
  std::ifstream file("/proc/net/softnet_stat");  // One line for each CPU.
  std::uint32_t total = 0;
  for (std::uint32_t processed = 0, dropped = 0; file >> std::hex >> processed >> dropped;) {
    total += dropped;
    file.ignore(std::numeric_limits<std::streamsize>::max(), '\n');
  }
  return total;
}

}  // namespace trafmat
