#include "capture/sampling/ipfix_rates.h"

#include <algorithm>
#include <utility>

namespace trafmat {
namespace {

constexpr std::size_t kMaxCachedRateCount = 4096;

std::uint64_t read_u64(ByteReader& reader) {
  const auto [high, low] = reader.read_words<2>();
  return std::uint64_t{high} << 32 | low;
}

}  // namespace

void IpfixRates::record_options(const IpfixRecord& record) {
  const std::optional<std::uint64_t> sequence_id = record.scope[kSelectionSequenceScope];
  if (record.sampling_rate != 0) {
    if (std::exchange(rates_[record.scope], record.sampling_rate) != record.sampling_rate) {
      cached_rates_.clear();
    }
  } else if (sequence_id && !record.selector_ids.empty() &&
             std::exchange(selectors_[*sequence_id], record.selector_ids) != record.selector_ids) {
    cached_rates_.clear();
  }
}

void IpfixRates::merge_from(const IpfixRates& other) {
  rates_.insert(other.rates_.begin(), other.rates_.end());
  selectors_.insert(other.selectors_.begin(), other.selectors_.end());
  cached_rates_.clear();
}

void IpfixRates::append_to(std::string& output) const {
  append_big_endian(static_cast<std::uint32_t>(rates_.size()), output);
  for (const auto& [scope, rate] : rates_) {
    for (const std::optional<std::uint64_t>& value : scope) {
      output.push_back(value ? 1 : 0);
      if (value) {
        append_big_endian(*value, output);
      }
    }
    append_big_endian(rate, output);
  }
  for (const auto& [sequence_id, selector_ids] : selectors_) {
    for (const std::uint64_t selector_id : selector_ids) {
      append_big_endian(sequence_id, output);
      append_big_endian(selector_id, output);
    }
  }
}

IpfixRates IpfixRates::read_from(ByteReader& reader) {
  IpfixRates rates;
  for (std::uint32_t count = reader.read_u32(); count > 0 && !reader.is_overrun(); --count) {
    IpfixScope scope;
    for (std::optional<std::uint64_t>& value : scope) {
      if (reader.read_u8() != 0) {
        value = read_u64(reader);
      }
    }
    rates.rates_[scope] = reader.read_u32();
  }
  while (!reader.get_remaining().empty()) {
    std::vector<std::uint64_t>& selector_ids = rates.selectors_[read_u64(reader)];
    selector_ids.push_back(read_u64(reader));
  }
  return rates;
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
  const std::optional<std::uint64_t> sequence_id = scope[kSelectionSequenceScope];
  const auto selectors = sequence_id ? selectors_.find(*sequence_id) : selectors_.end();
  if (selectors == selectors_.end()) {
    return match_scope(scope, 0);
  }
  // Each selector samples the output of the previous one. A filter has no rate.
  std::uint64_t product = 0;
  for (const std::uint64_t selector_id : selectors->second) {
    IpfixScope selector_scope;
    selector_scope[kSelectorScope] = selector_id;
    if (const std::uint32_t rate = match_scope(selector_scope, 1); rate != 0) {
      product = std::min<std::uint64_t>(std::max<std::uint64_t>(product, 1) * rate, UINT32_MAX);
    }
  }
  IpfixScope first_scope = scope;
  first_scope[kSelectorScope] = selectors->second.front();
  return product != 0 ? static_cast<std::uint32_t>(product) : match_scope(first_scope, 0);
}

std::uint32_t IpfixRates::match_scope(const IpfixScope& scope, int min_shared_count) const {
  // The shared elements, and whether the options record has no others.
  std::pair best_match(-1, false);
  std::uint32_t best_rate = 0;
  for (const auto& [options_scope, rate] : rates_) {
    std::pair match(0, true);
    bool differs = false;
    for (std::size_t index = 0; index < scope.size(); ++index) {
      if (options_scope[index]) {
        match = {match.first + (scope[index] ? 1 : 0), match.second && scope[index]};
        differs |= scope[index] && scope[index] != options_scope[index];
      }
    }
    if (!differs && match.first >= min_shared_count && match >= best_match) {
      best_rate = match > best_match || rate == best_rate ? rate : 0;
      best_match = match;
    }
  }
  return best_rate;
}

}  // namespace trafmat
