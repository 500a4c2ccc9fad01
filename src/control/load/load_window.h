#pragma once

#include <algorithm>
#include <array>
#include <cstddef>
#include <cstdint>
#include <map>
#include <span>
#include <vector>

#include "control/load/load_sample.h"

namespace trafmat {

// A node is relieved after a short window and loaded after a long one, which limits the moves that
// an intermittent disturbance causes.
inline constexpr std::size_t kShortWindowSize = 4;
inline constexpr std::size_t kLongWindowSize = 16;

// The mean of a value in each half of a window. A change needs the support of both halves.
struct LoadEstimate {
  std::array<double, 2> halves{};

  [[nodiscard]] double get_low() const { return std::ranges::min(halves); }
  [[nodiscard]] double get_high() const { return std::ranges::max(halves); }
  [[nodiscard]] double get_mean() const { return (halves[0] + halves[1]) / 2; }
};

// One field of the latest `size` samples, for the nodes or feeds in `ids`.
class LoadWindow {
 public:
  using Values = std::map<std::uint32_t, double>;

  // All estimates are 0 if there are too few samples.
  LoadWindow(std::span<const LoadSample> samples, std::size_t size, Values LoadSample::* field,
             const std::vector<std::uint32_t>& ids)
      : is_full_(samples.size() >= size) {
    for (const std::uint32_t id : ids) {
      LoadEstimate& estimate = estimates_[id];
      for (std::size_t index = 0; is_full_ && index < size; ++index) {
        const Values& values = samples.last(size)[index].*field;
        const double term = values.contains(id) ? 2 * values.at(id) / static_cast<double>(size) : 0;
        estimate.halves[2 * index / size] += term;
        mean_.halves[2 * index / size] += term / static_cast<double>(ids.size());
      }
    }
  }

  [[nodiscard]] bool is_full() const { return is_full_; }
  [[nodiscard]] LoadEstimate get_value(std::uint32_t id) const { return estimates_.at(id); }
  [[nodiscard]] LoadEstimate get_mean_value() const { return mean_; }

  // Requires get_mean_value().get_low() > 0.
  [[nodiscard]] LoadEstimate get_ratio_to_mean(std::uint32_t id) const {
    const LoadEstimate value = get_value(id);
    return {{value.halves[0] / mean_.halves[0], value.halves[1] / mean_.halves[1]}};
  }

 private:
  bool is_full_;
  std::map<std::uint32_t, LoadEstimate> estimates_;
  LoadEstimate mean_;
};

}  // namespace trafmat
