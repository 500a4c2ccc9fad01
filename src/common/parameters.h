#pragma once

#include <initializer_list>
#include <map>
#include <string>
#include <string_view>

#include "common/result.h"

namespace trafmat {

// The decoded query string of an API request.
using Parameters = std::map<std::string, std::string, std::less<>>;

// Both return kInvalidArgument, naming the parameter.
Result<std::string_view> get_required_parameter(const Parameters& parameters,
                                                std::string_view name);
Status check_parameter_names(const Parameters& parameters,
                             std::initializer_list<std::string_view> known_names);

}  // namespace trafmat
