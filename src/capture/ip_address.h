#pragma once

#include <array>
#include <compare>
#include <cstdint>
#include <string>
#include <string_view>

#include "common/bytes.h"
#include "common/result.h"

namespace trafmat {

// The address of an exporter, in network byte order. An IPv4 address is mapped into IPv6.
using IpAddress = std::array<std::uint8_t, 16>;

// `bytes` has 4 or 16 elements.
[[nodiscard]] inline IpAddress make_ip_address(ByteSpan bytes) {
  if (bytes.size() == sizeof(IpAddress)) {
    return load_unaligned<IpAddress>(bytes.data());
  }
  return {0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0xFF, 0xFF, bytes[0], bytes[1], bytes[2], bytes[3]};
}

// An IPv6 address is in brackets, so that a port can follow.
[[nodiscard]] std::string format_ip_address(const IpAddress& address);

struct UdpEndpoint {
  auto operator<=>(const UdpEndpoint&) const = default;

  IpAddress address{};
  std::uint16_t port = 0;
};

struct IpNetwork {
  // Accepts an IPv4 or IPv6 address with an optional "/LENGTH". The error names `name`.
  static Result<IpNetwork> parse_text(std::string_view name, std::string_view text);

  [[nodiscard]] bool contains_address(const IpAddress& other) const;

  IpAddress address{};
  std::size_t prefix_length = 128;
};

}  // namespace trafmat
