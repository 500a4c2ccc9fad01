#include "rpc/address.h"

#include <boost/asio/ip/address.hpp>

#include "common/text.h"

namespace trafmat {

bool HostPort::is_loopback() const {
  boost::system::error_code error;
  const auto address = boost::asio::ip::make_address(host, error);
  return error ? host == "localhost" : address.is_loopback();
}

Result<HostPort> parse_host_port(std::string_view address) {
  const std::size_t colon = address.rfind(':');
  std::string_view host = address.substr(0, colon);
  const bool has_brackets = host.starts_with('[') && host.ends_with(']');
  if (has_brackets) {
    host = host.substr(1, host.size() - 2);
  }
  if (colon == std::string_view::npos || host.empty() ||
      (!has_brackets && host.find_first_of(":/[]") != std::string_view::npos)) {
    return make_error(ErrorCode::kInvalidArgument, "address={} must have the form host:port",
                      address);
  }
  TRAFMAT_ASSIGN(const auto port, parse_integer("port", address.substr(colon + 1), 0, UINT16_MAX));
  return HostPort{std::string(host), static_cast<std::uint16_t>(port)};
}

std::string format_host_port(const HostPort& address) {
  if (address.host.find(':') != std::string::npos) {
    return fmt::format("[{}]:{}", address.host, address.port);
  }
  return fmt::format("{}:{}", address.host, address.port);
}

}  // namespace trafmat
