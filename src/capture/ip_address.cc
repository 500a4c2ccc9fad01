#include "capture/ip_address.h"

#include <arpa/inet.h>

#include <algorithm>
#include <bit>
#include <string>

#include "common/text.h"

namespace trafmat {

std::string format_ip_address(const IpAddress& address) {
  const ByteSpan ipv4_address = ByteSpan(address).last(4);
  std::array<char, INET6_ADDRSTRLEN> text{};
  if (address == make_ip_address(ipv4_address)) {
    return inet_ntop(AF_INET, ipv4_address.data(), text.data(), text.size());
  }
  return fmt::format("[{}]", inet_ntop(AF_INET6, address.data(), text.data(), text.size()));
}

Result<IpNetwork> IpNetwork::parse_text(std::string_view name, std::string_view text) {
  const std::size_t slash = text.find('/');
  const std::string host(text.substr(0, slash));
  const bool is_ipv6 = host.find(':') != std::string::npos;
  const std::size_t bit_count = is_ipv6 ? 128 : 32;
  IpAddress bytes{};
  const Result<std::uint64_t> length =
      slash == std::string_view::npos ? bit_count
                                      : parse_integer(name, text.substr(slash + 1), 0, bit_count);
  if (inet_pton(is_ipv6 ? AF_INET6 : AF_INET, host.c_str(), bytes.data()) != 1 || !length.ok()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "{}={} must be an IPv4 or IPv6 address or CIDR prefix", name, text);
  }
  return IpNetwork{make_ip_address(ByteSpan(bytes).first(bit_count / 8)),
                   128 - bit_count + *length};
}

bool IpNetwork::contains_address(const IpAddress& other) const {
  const auto [own_byte, other_byte] = std::ranges::mismatch(address, other);
  return own_byte == address.end() ||
         8 * static_cast<std::size_t>(own_byte - address.begin()) +
                 std::countl_zero(static_cast<std::uint8_t>(*own_byte ^ *other_byte)) >=
             prefix_length;
}

}  // namespace trafmat
