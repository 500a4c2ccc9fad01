#include "capture/sampling/ipfix_rates.h"

#include <algorithm>
#include <utility>

namespace trafmat {
namespace {

constexpr std::size_t kMaxCachedRateCount = 4096;

}  // namespace

bool IpfixRates::record_options(const IpfixRecord& record) {
  const std::optional<std::uint64_t> sequence_id = record.scope.common[kSelectionSequenceScope];
  // A snapshot without an extension has this rate without those elements.
  if (record.sampling_rate != 0 && !record.scope.others.empty()) {
    rates_.erase({record.scope.common});
  }
  const bool has_changed =
      record.sampling_rate != 0
          ? std::exchange(rates_[record.scope], record.sampling_rate) != record.sampling_rate
          : sequence_id && !record.selector_ids.empty() &&
                std::exchange(selectors_[*sequence_id], record.selector_ids) != record.selector_ids;
  if (has_changed) {
    cached_rates_.clear();
  }
  return has_changed;
}

void IpfixRates::merge_from(const IpfixRates& other) {
  rates_.insert(other.rates_.begin(), other.rates_.end());
  selectors_.insert(other.selectors_.begin(), other.selectors_.end());
  cached_rates_.clear();
}

bool IpfixRates::has_several_rates() const {
  return std::ranges::any_of(
      rates_, [&](const auto& entry) { return entry.second != rates_.begin()->second; });
}

std::uint32_t IpfixRates::find_only_rate() const {
  return rates_.empty() || has_several_rates() || !selectors_.empty() ? 0 : rates_.begin()->second;
}

std::uint32_t IpfixRates::find_rate(const IpfixScope& scope) {
  if (const auto entry = cached_rates_.find(scope); entry != cached_rates_.end()) {
    return entry->second;
  }
  if (cached_rates_.size() == kMaxCachedRateCount) {
    cached_rates_.clear();
  }
  return cached_rates_[scope] = compute_rate(scope);
}

std::uint32_t IpfixRates::compute_rate(const IpfixScope& scope) const {
  const std::optional<std::uint64_t> sequence_id = scope.common[kSelectionSequenceScope];
  const auto selectors = sequence_id ? selectors_.find(*sequence_id) : selectors_.end();
  if (selectors == selectors_.end() || selectors->second.empty()) {
    return match_scope(scope, 0);
  }
  // Each selector samples the output of the previous one. A filter has no rate.
  std::uint64_t product = 0;
  for (const std::uint64_t selector_id : selectors->second) {
    IpfixScope selector_scope;
    selector_scope.common[kSelectorScope] = selector_id;
    if (const std::uint32_t rate = match_scope(selector_scope, 1); rate != 0) {
      product = std::min<std::uint64_t>(std::max<std::uint64_t>(product, 1) * rate, UINT32_MAX);
    }
  }
  IpfixScope first_scope = scope;
  first_scope.common[kSelectorScope] = selectors->second.front();
  return product != 0 ? static_cast<std::uint32_t>(product) : match_scope(first_scope, 0);
}

std::uint32_t IpfixRates::match_scope(const IpfixScope& scope, int min_shared_count) const {
  // The shared elements, and whether the options record has no others.
  std::pair best_match(-1, false);
  std::uint32_t best_rate = 0;
  for (const auto& [options_scope, rate] : rates_) {
    std::pair match(0, true);
    bool differs = false;
    const auto compare_element = [&](std::uint64_t expected, std::optional<std::uint64_t> value) {
      match = {match.first + (value ? 1 : 0), match.second && value};
      differs |= value && value != expected;
    };
    for (std::size_t index = 0; index < scope.common.size(); ++index) {
      if (const std::optional<std::uint64_t> expected = options_scope.common[index]) {
        compare_element(*expected, scope.common[index]);
      }
    }
    for (const auto& [key, expected] : options_scope.others) {
      compare_element(expected, scope.find_value(key));
    }
    if (!differs && match.first >= min_shared_count && match >= best_match) {
      best_rate = match > best_match || rate == best_rate ? rate : 0;
      best_match = match;
    }
  }
  return best_rate;
}

}  // namespace trafmat
