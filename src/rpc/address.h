#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "common/result.h"

namespace trafmat {

struct HostPort {
  std::string host;  // A name or an IP address, without brackets.
  std::uint16_t port = 0;

  // Whether host is "localhost" or a loopback IP address.
  [[nodiscard]] bool is_loopback() const;
};

// Accepts "host:port" and "[IPv6 address]:port".
Result<HostPort> parse_host_port(std::string_view address);
[[nodiscard]] std::string format_host_port(const HostPort& address);

}  // namespace trafmat
