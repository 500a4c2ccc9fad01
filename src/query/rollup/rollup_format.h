#pragma once

#include <bitset>
#include <string>
#include <string_view>
#include <vector>

#include "protocol/rollup.pb.h"
#include "query/rollup/rollup.h"

// The decoders return kCorrupt for malformed bytes or an unknown format version.
namespace trafmat {

// `index` is that of `ranking` in a BoundedRankings.
[[nodiscard]] wire::BoundedRanking encode_ranking(const BoundedRanking& ranking, std::size_t index);
Result<BoundedRanking> decode_ranking(const wire::BoundedRanking& message);

[[nodiscard]] wire::RollupTotals to_wire(const RollupTotals& totals);
[[nodiscard]] RollupTotals from_wire(const wire::RollupTotals& message);

using RankingMask = std::bitset<kRankingCount>;
inline constexpr RankingMask kAllRankings = UINT64_MAX;

struct RollupRecord {
  std::optional<RollupHead> head;
  FeedTraffic feed_traffic;
};

// Returns the payloads of the records from `first_sequence` on, and sets the sequence numbers in
// rollup.head. A reader of one feed thus needs two small records, however many feeds there are.
[[nodiscard]] std::vector<std::string> encode_rollup(Rollup& rollup, std::uint64_t first_sequence);
[[nodiscard]] std::string encode_empty_rollup_record();
// Decodes the traffic of only `feeds`, which must be sorted, and only `rankings`.
Result<RollupRecord> decode_rollup_record(std::string_view payload, std::uint64_t sequence,
                                          std::span<const FeedId> feeds,
                                          RankingMask rankings = kAllRankings);

[[nodiscard]] std::string encode_rollup_state(const RollupState& state);
// An empty checkpoint gives a default state.
Result<RollupState> decode_rollup_state(std::string_view checkpoint);

}  // namespace trafmat
