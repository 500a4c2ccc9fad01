#pragma once

#include <algorithm>
#include <boost/json/object.hpp>
#include <cmath>
#include <limits>
#include <vector>

namespace trafmat {

// The latency of an operation that was refused or never completed.
inline constexpr double kInfiniteLatency = std::numeric_limits<double>::infinity();

// Rounds to three decimals. Returns null unless `value` is finite.
[[nodiscard]] inline boost::json::value round_for_report(double value) {
  return std::isfinite(value) ? boost::json::value(std::round(value * 1000) / 1000)
                              : boost::json::value();
}

// Latencies in seconds.
class LatencySample {
 public:
  void add_latency(double seconds) { values_.push_back(std::max(seconds, 0.0)); }

  // Returns the nearest-rank quantile, or NaN for an empty sample. `fraction` is in (0, 1].
  [[nodiscard]] double compute_quantile(double fraction) {
    if (values_.empty()) {
      return std::nan("");
    }
    const auto position =
        values_.begin() + static_cast<std::ptrdiff_t>(std::ceil(fraction * values_.size())) - 1;
    std::ranges::nth_element(values_, position);
    return *position;
  }

  // Returns `labels` with the count and the quantiles added.
  [[nodiscard]] boost::json::object summarize_quantiles(boost::json::object labels) {
    labels["count"] = values_.size();
    for (const auto& [key, fraction] :
         {std::pair{"p50_ms", 0.5}, {"p99_ms", 0.99}, {"p999_ms", 0.999}, {"max_ms", 1.0}}) {
      labels[key] = round_for_report(1000 * compute_quantile(fraction));
    }
    return labels;
  }

 private:
  std::vector<double> values_;
};

}  // namespace trafmat
