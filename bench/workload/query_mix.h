#pragma once

#include <cstdint>
#include <optional>
#include <random>
#include <vector>

#include "workload/simulated_query.h"

namespace trafmat {

// Draws analysts' queries among the windows that earlier answers showed to be sealed. It performs
// no I/O and is not thread-safe.
class QueryMix {
 public:
  // With `has_uneven_rates`, sealed merged windows are selected only by `at`.
  QueryMix(std::uint64_t seed, bool has_uneven_rates,
           DetailLevel detail_level = DetailLevel::kPackets)
      : random_(seed), has_uneven_rates_(has_uneven_rates), detail_level_(detail_level) {}

  // `sealed_ends` is indexed by feed and must not decrease between calls.
  void observe_sealed_ends(UnixMicros now, const std::vector<std::uint64_t>& sealed_ends);

  // Filters and drill-downs are about the ranked addresses of the last observed summary.
  void observe_rankings(const Summary& summary);

  [[nodiscard]] QueryClass draw_class();
  [[nodiscard]] QueryClass draw_investigator_class();

  // Draws the level too, unless it is given. Returns nullopt if no such window is known.
  [[nodiscard]] std::optional<SimulatedQuery> draw_query(QueryClass query_class, UnixMicros now,
                                                         std::optional<int> level = std::nullopt);

 private:
  struct Observation {
    UnixMicros time = 0;
    std::vector<std::uint64_t> sealed_ends;
  };

  // Returns the offset up to which `query` has windows.
  [[nodiscard]] std::uint64_t get_sealed_end(const Observation& observation,
                                             const SimulatedQuery& query) const;

  std::uint64_t draw_integer(std::uint64_t minimum, std::uint64_t maximum);
  SimulatedSelector draw_selector(QueryClass query_class);
  std::vector<FeedId> draw_feeds(std::size_t count, int min_level);
  void draw_prefix(SimulatedQuery& query);
  std::uint64_t draw_index(const SimulatedQuery& query, UnixMicros now);
  UnixMicros draw_time(const SimulatedQuery& query, UnixMicros now);

  std::mt19937_64 random_;
  bool has_uneven_rates_;
  DetailLevel detail_level_;
  std::vector<Observation> history_;
  Ranking top_sources_;
  Ranking top_destinations_;
};

}  // namespace trafmat
