#pragma once

#include <string>
#include <utility>
#include <vector>

namespace trafmat {

// The percent-decoded (name, value) pairs of a URL's query string, in order.
using QueryParameters = std::vector<std::pair<std::string, std::string>>;

}  // namespace trafmat
