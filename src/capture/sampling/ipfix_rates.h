#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <vector>

#include "capture/sampling/ipfix_record.h"

namespace trafmat {

// The sampling rates that the options records of one IPFIX observation domain have stated.
class IpfixRates {
 public:
  // Returns whether `record` changes anything.
  bool record_options(const IpfixRecord& record);
  // Adds the rates and selection sequences that only `other` has.
  void merge_from(const IpfixRates& other);

  void visit_fields(auto& archive) { archive(rates_, selectors_); }

  // Returns the rate of the options records that share the most elements with `scope`, and differ
  // in none. Returns 0 if there are none, or if they disagree.
  [[nodiscard]] std::uint32_t find_rate(const IpfixScope& scope);

  // Returns whether the records of different scopes can have different rates.
  [[nodiscard]] bool has_several_rates() const;
  // Returns 0 unless all scopes have one rate.
  [[nodiscard]] std::uint32_t find_only_rate() const;

  // Returns the number of stored elements.
  [[nodiscard]] std::size_t get_size() const { return rates_.size() + selectors_.size(); }

 private:
  [[nodiscard]] std::uint32_t match_scope(const IpfixScope& scope, int min_shared_count) const;
  [[nodiscard]] std::uint32_t compute_rate(const IpfixScope& scope) const;

  std::map<IpfixScope, std::uint32_t> rates_;
  std::map<std::uint64_t, std::vector<std::uint64_t>> selectors_;  // By selectionSequenceId.
  std::map<IpfixScope, std::uint32_t> cached_rates_;               // Results of compute_rate().
};

}  // namespace trafmat
