#include "common/prefix_text.h"

#include "common/text.h"

namespace trafmat {

Result<AddressPrefix> parse_prefix(std::string_view name, std::string_view text) {
  const std::size_t slash = text.find('/');
  const auto address = parse_address(name, text.substr(0, slash));
  const auto length =
      parse_integer(name, slash == std::string_view::npos ? "32" : text.substr(slash + 1), 0, 32);
  if (!address || !length) {
    return make_error(ErrorCode::kInvalidArgument,
                      "{} has a value that is not an IPv4 address or CIDR prefix", name);
  }
  return AddressPrefix{*address, static_cast<std::uint32_t>(*length)};
}

std::string format_prefix(AddressPrefix prefix) {
  const std::string address = format_address(prefix.get_first_address());
  return prefix.length == 32 ? address : fmt::format("{}/{}", address, prefix.length);
}

}  // namespace trafmat
