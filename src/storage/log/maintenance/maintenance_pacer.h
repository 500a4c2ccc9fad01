#pragma once

#include <algorithm>
#include <cstdint>

namespace trafmat {

// Chooses the factor of the scrub and repair rates, so that the time of a pass or a repair does not
// grow with a node's data, as far as the node has spare capacity. Performs no I/O.
class MaintenancePacer {
 public:
  // The configured rates apply up to this size. At the defaults, a scrub pass then takes 12 days.
  static constexpr std::uint64_t kBaseBytes = std::uint64_t{16} << 40;

  // Call it several times per second. `is_busy` tells whether ingest or queries are waiting.
  [[nodiscard]] double update_factor(std::uint64_t stored_bytes, bool is_busy) {
    constexpr double kIncreaseShare = 1.0 / 64;
    const double max_factor = std::max(static_cast<double>(stored_bytes) / kBaseBytes, 1.0);
    factor_ = is_busy ? factor_ / 2 : factor_ + (kIncreaseShare * max_factor);
    factor_ = std::clamp(factor_, 1.0, max_factor);
    return factor_;
  }

 private:
  double factor_ = 1;
};

}  // namespace trafmat
