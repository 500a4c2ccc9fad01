#pragma once

#include <cstddef>
#include <unordered_map>

#include "common/work_context.h"

namespace trafmat {

// How much of a resource each principal has used recently. Usage decays exponentially, so serving
// the principal with the least usage lets occasional requests overtake costly loops, shares the
// rest equally, and starves nobody. Not thread-safe.
class UsageHistory {
 public:
  // Usage falls to 1/e in this time. A principal that uses one unit per second thus converges to
  // a usage of kDecaySeconds.
  static constexpr double kDecaySeconds = 4;

  void add_usage(PrincipalId principal, double amount, TimePoint now);
  [[nodiscard]] double get_usage(PrincipalId principal, TimePoint now) const;

 private:
  [[nodiscard]] double get_growth(TimePoint now) const;

  // Usage times get_growth(), which needs no update as time passes.
  std::unordered_map<PrincipalId, double> scaled_usages_;
  TimePoint base_time_;
};

}  // namespace trafmat
