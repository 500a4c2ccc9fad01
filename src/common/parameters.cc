#include "common/parameters.h"

#include <algorithm>

namespace trafmat {

Result<std::string_view> get_required_parameter(const Parameters& parameters,
                                                std::string_view name) {
  const auto parameter = parameters.find(name);
  if (parameter == parameters.end()) {
    return make_error(ErrorCode::kInvalidArgument, "parameter {} is required", name);
  }
  return std::string_view(parameter->second);
}

Status check_parameter_names(const Parameters& parameters,
                             std::initializer_list<std::string_view> known_names) {
  for (const auto& [name, value] : parameters) {
    if (std::ranges::find(known_names, name) == known_names.end()) {
      return make_error(ErrorCode::kInvalidArgument, "unknown parameter {}", name);
    }
  }
  return {};
}

}  // namespace trafmat
