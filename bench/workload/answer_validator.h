#pragma once

#include <cstdint>
#include <map>
#include <vector>

#include "workload/simulated_query.h"
#include "workload/traffic_generator.h"

namespace trafmat {

// The largest valid offsets that answers have stated, indexed by feed.
struct ObservedOffsets {
  std::vector<std::uint64_t> sealed;  // From at=now and index=latest.
  std::vector<std::uint64_t> open;
};

// The checks that are cheap enough for every answer: the cut matches the query, sequence ranges
// match the traffic, no selector moves backward, and a cut's metrics never change. Not thread-safe.
class AnswerValidator {
 public:
  // `generators` is indexed by feed.
  explicit AnswerValidator(std::vector<TrafficGenerator> generators);

  [[nodiscard]] const ObservedOffsets& get_observed_offsets() const { return observed_; }

  // `observed_at_send` is get_observed_offsets() from just before the query was sent.
  Status validate_answer(const SimulatedQuery& query, const ObservedOffsets& observed_at_send,
                         const ParsedAnswer& answer);

 private:
  Status check_selection(const SimulatedQuery& query, const ParsedAnswer& answer) const;
  Status check_window(const ParsedAnswer& answer, std::size_t position) const;
  Status check_monotonicity(const SimulatedQuery& query, const ObservedOffsets& observed_at_send,
                            const ParsedAnswer& answer);
  Status check_repeatability(const ParsedAnswer& answer);

  std::vector<TrafficGenerator> generators_;
  std::vector<FeedId> all_feeds_;
  ObservedOffsets observed_;
  std::map<std::pair<Cut, Weight>, Summary> summaries_;
};

}  // namespace trafmat
