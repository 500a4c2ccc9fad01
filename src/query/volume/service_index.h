#pragma once

#include <algorithm>
#include <array>
#include <cstdint>

#include "common/packet_details.h"

// Numbers the services that Service's functions can make, in the order of their keys, with 33 bits.
// That lets the two axes of an exchange, whose keys have 32 bits, hold all of them.
namespace trafmat {

inline constexpr std::uint64_t kNoServiceIndex = UINT64_MAX;

// The ports below kFirstHighPort are numbered first, and then the three other classes.
inline constexpr std::uint32_t kPortIndexCount = kFirstHighPort + 3;
inline constexpr std::uint32_t kPortIndexGap = kUnrecordedPort - kFirstHighPort;

struct ProtocolIndexes {
  std::uint64_t first_index = 0;
  std::uint32_t first_port_index = 0;

  [[nodiscard]] constexpr std::uint64_t get_port_count() const {
    return kPortIndexCount - first_port_index;
  }
};

inline constexpr std::array<ProtocolIndexes, 256> kProtocolIndexes = [] {
  std::array<ProtocolIndexes, 256> protocols;
  std::uint64_t next_index = 0;
  for (std::uint8_t protocol = 0; ProtocolIndexes & indexes : protocols) {
    indexes = {next_index, has_ports(protocol++) ? 0U : kFirstHighPort};
    next_index += indexes.get_port_count() * indexes.get_port_count();
  }
  return protocols;
}();
static_assert(kProtocolIndexes.back().first_index >> 33 == 0);

// Returns kNoServiceIndex for a key with a port that is no PortClass of its protocol.
[[nodiscard]] constexpr std::uint64_t get_service_index(ServiceKey key) {
  const Service service = Service::from_key(key);
  const ProtocolIndexes indexes = kProtocolIndexes[service.protocol];
  const auto get_port_index = [&](std::uint32_t port) {
    return port - (port >= kUnrecordedPort ? kPortIndexGap : 0) - indexes.first_port_index;
  };
  const auto is_valid = [&](PortClass port) {
    return static_cast<std::uint16_t>(port + 3) < indexes.get_port_count();
  };
  const std::uint64_t index = indexes.first_index +
                              (get_port_index(service.source_port) * indexes.get_port_count()) +
                              get_port_index(service.destination_port);
  return is_valid(service.source_port) && is_valid(service.destination_port) ? index
                                                                             : kNoServiceIndex;
}

[[nodiscard]] constexpr ServiceKey get_indexed_service(std::uint64_t index) {
  const auto* const indexes =
      std::ranges::upper_bound(kProtocolIndexes, index, {}, &ProtocolIndexes::first_index) - 1;
  const auto get_port = [&](std::uint64_t port_index) {
    port_index += indexes->first_port_index;
    return static_cast<PortClass>(port_index + (port_index >= kFirstHighPort ? kPortIndexGap : 0));
  };
  index -= indexes->first_index;
  return Service{get_port(index % indexes->get_port_count()),
                 get_port(index / indexes->get_port_count()),
                 static_cast<std::uint8_t>(indexes - kProtocolIndexes.data())}
      .get_key();
}

}  // namespace trafmat
