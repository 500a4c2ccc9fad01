#include "workload/rate_search.h"

#include <cmath>
#include <optional>

namespace trafmat {

Result<double> find_highest_valid_rate(double initial_rate,
                                       const std::function<Result<bool>(double rate)>& is_valid) {
  constexpr double kStepFactor = 1.4;
  constexpr double kPrecisionFactor = 1.05;
  std::optional<double> valid_rate;
  std::optional<double> invalid_rate;
  for (double rate = initial_rate; rate > initial_rate / 10;) {
    TRAFMAT_ASSIGN(const bool is_rate_valid, is_valid(rate));
    (is_rate_valid ? valid_rate : invalid_rate) = rate;
    if (!invalid_rate) {
      rate *= kStepFactor;
    } else if (!valid_rate) {
      rate /= kStepFactor;
    } else if (*invalid_rate > kPrecisionFactor * *valid_rate) {
      rate = std::sqrt(*valid_rate * *invalid_rate);
    } else {
      return *valid_rate;
    }
  }
  return make_error(ErrorCode::kOverloaded, "no rate from {:.0f} down to {:.0f} gave a valid run",
                    initial_rate, invalid_rate.value_or(0));
}

}  // namespace trafmat
