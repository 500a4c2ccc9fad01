#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "matrix/address_ranges.h"
#include "query/execute/shard_report.h"

namespace trafmat {

// A single address or a whole bucket that can reach a ranking.
struct Contender {
  AddressRange hashes;
  std::uint64_t estimated_entry_count = 0;  // What the shards will send for it.
};

struct Contenders {
  std::vector<Contender> ranges;
  // Set if the reports alone determine the rankings: it then includes every ranked address, with
  // its exact totals.
  std::optional<std::vector<KeyedTotals>> exact_totals;
};

// Returns ranges that include every address in the top `top_count` of `axis` by packets or by
// degree, ties included. Returns nullopt if the bounds in `reports` exclude too few addresses.
[[nodiscard]] std::optional<Contenders> find_contenders(std::span<const ShardReport> reports,
                                                        Axis axis, std::uint32_t top_count);

}  // namespace trafmat
