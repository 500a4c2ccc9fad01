#pragma once

#include <string>
#include <string_view>

#include "common/address_filter.h"
#include "common/result.h"

namespace trafmat {

// Accepts a dotted quad with an optional "/LENGTH". The error names the parameter `name` and omits
// `text`, which may be a real address.
Result<AddressPrefix> parse_prefix(std::string_view name, std::string_view text);

// Returns the first address, followed by "/LENGTH" unless the length is 32.
[[nodiscard]] std::string format_prefix(AddressPrefix prefix);

}  // namespace trafmat
