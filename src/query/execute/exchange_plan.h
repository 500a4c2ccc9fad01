#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "common/summary.h"
#include "matrix/address_ranges.h"
#include "query/execute/shard_report.h"

namespace trafmat {

// One memory-bounded step in which every shard sends the totals of some addresses to reducers.
struct ExchangeRound {
  PerAxis<AddressRangeSet> selected_hashes;
  // Increasing. Reducer i receives partitions [partition_boundaries[i], partition_boundaries[i+1]).
  std::vector<std::uint32_t> partition_boundaries;
  double entries_per_link = 0;  // An estimate, for memory reservations.
  // In the first of many rounds: their union, with the reducers of each in turn. It lets a shard
  // collect several rounds in one pass.
  std::shared_ptr<const ExchangeRound> combined_round;

  [[nodiscard]] std::size_t get_reducer_count() const { return partition_boundaries.size() - 1; }
};

struct ExchangePlan {
  std::vector<ExchangeRound> rounds;
  bool is_full = false;  // Whether the rounds select every address of an axis.
  // Set if the reports determine all rankings, so that the rounds may be omitted. It includes every
  // ranked address, with its exact totals.
  std::optional<PerAxis<std::vector<KeyedTotals>>> exact_totals;
};

// Returns rounds with disjoint selections that together include every address that can be in a
// ranking of the sum of the shards, ties included. If the bounds exclude too little, or
// options.count_unique_addresses is set, they include every address. No round has more reducers
// than there are shards, and there is at least one round.
[[nodiscard]] ExchangePlan plan_exchange(std::span<const ShardReport> reports,
                                         const QueryOptions& options);

// Returns the part of `hashes` on `axis` that is in partitions [begin, end).
[[nodiscard]] AddressRangeSet restrict_to_partitions(const AddressRangeSet& hashes, Axis axis,
                                                     std::uint32_t begin, std::uint32_t end);

}  // namespace trafmat
