#include "common/usage_history.h"

#include <algorithm>
#include <cmath>

namespace trafmat {
namespace {

// Shared work serves many analysts, so it has the share of this many.
constexpr double kSharedPrincipalWeight = 32;
constexpr double kMaxGrowth = 16;
// A principal is forgotten below this fraction of the largest usage.
constexpr double kNegligibleFraction = 1e-3;

}  // namespace

double UsageHistory::get_growth(TimePoint now) const {
  constexpr double kMaxExponent = 100;
  return std::exp(std::min(to_seconds(now - base_time_) / kDecaySeconds, kMaxExponent));
}

void UsageHistory::add_usage(PrincipalId principal, double amount, TimePoint now) {
  double growth = get_growth(now);
  if (growth > kMaxGrowth) {
    double max_usage = amount;
    for (auto& [id, usage] : scaled_usages_) {
      usage /= growth;
      max_usage = std::max(max_usage, usage);
    }
    std::erase_if(scaled_usages_, [&](const auto& entry) {
      return entry.second <= max_usage * kNegligibleFraction;
    });
    base_time_ = now;
    growth = 1;
  }
  scaled_usages_[principal] +=
      amount * growth / (principal == kSharedPrincipal ? kSharedPrincipalWeight : 1);
}

double UsageHistory::get_usage(PrincipalId principal, TimePoint now) const {
  const auto entry = scaled_usages_.find(principal);
  return entry == scaled_usages_.end() ? 0 : entry->second / get_growth(now);
}

}  // namespace trafmat
