#pragma once

#include <functional>

#include "common/result.h"

namespace trafmat {

// Returns the highest rate for which `is_valid` returned true. It steps from `initial_rate` until
// a valid and an invalid rate bracket the limit, then bisects to within 5%. An Error from
// `is_valid` ends the search, as does the absence of a valid rate above initial_rate / 10.
Result<double> find_highest_valid_rate(double initial_rate,
                                       const std::function<Result<bool>(double rate)>& is_valid);

}  // namespace trafmat
