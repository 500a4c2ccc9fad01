#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>

#include "common/bytes.h"
#include "common/result.h"

namespace trafmat {

// The first header of a captured packet.
enum class LinkLayer : std::uint8_t {
  kEthernet,
  kRawIp,  // IPv4 or IPv6.
  kIpv4,
  kIpv6,
  kBsdLoopback,
  kLinuxSll,
  kLinuxSll2,
  kPpp,  // Or Cisco HDLC.
  kPppoe,
  kCiscoHdlc,  // Or PPP.
  kJuniperEthernet,
  kJuniperSerial,  // PPP or Cisco HDLC.
  kErf,
  kOther,  // A header that is known not to lead to IP.
  kMpls,
};

// Maps a LINKTYPE_ value or a Linux DLT_ value. Returns kInvalidArgument for an unsupported one.
Result<LinkLayer> get_link_layer(std::uint32_t link_type);

// Returns nullopt unless `ether_type` is IP, MPLS or bridged Ethernet.
[[nodiscard]] std::optional<LinkLayer> find_link_layer_of_ether_type(std::uint16_t ether_type);

// Microseconds since 1970, rounded down, so that every capture format gives a packet the same one.
// 0 means that the packet has none.
using CaptureTime = std::uint64_t;

inline constexpr CaptureTime kMicrosecondsPerSecond = 1'000'000;

// A hash of the name of a pcapng interface, which stays the same in all files of a ring.
using InterfaceId = std::uint16_t;

inline constexpr InterfaceId kUnnamedInterface = 0;

[[nodiscard]] constexpr bool may_be_same_interface(InterfaceId left, InterfaceId right) {
  return left == right || left == kUnnamedInterface || right == kUnnamedInterface;
}

struct CapturedPacket {
  CapturedPacket() = default;
  CapturedPacket(LinkLayer first_header, ByteSpan captured_bytes, std::size_t original_bytes = 0,
                 CaptureTime time = 0, InterfaceId interface_id = kUnnamedInterface)
      : link_layer(first_header),
        interface(interface_id),
        wire_bytes(static_cast<std::uint32_t>(original_bytes)),
        bytes(captured_bytes),
        timestamp(time) {}

  [[nodiscard]] std::size_t get_wire_bytes() const {
    return std::max<std::size_t>(wire_bytes, bytes.size());
  }
  [[nodiscard]] std::size_t get_uncaptured_bytes() const { return get_wire_bytes() - bytes.size(); }

  LinkLayer link_layer = LinkLayer::kEthernet;
  InterfaceId interface = kUnnamedInterface;
  std::uint32_t wire_bytes = 0;  // The size before truncation, or 0 if it is unknown.
  ByteSpan bytes;
  CaptureTime timestamp = 0;
};

}  // namespace trafmat
