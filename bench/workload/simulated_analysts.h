#pragma once

#include <map>
#include <random>
#include <utility>
#include <vector>

#include "workload/query_mix.h"
#include "workload/query_session.h"

namespace trafmat {

// The most answers of one query class and level that a run keeps for the oracle.
inline constexpr std::size_t kMaxSampledAnswerCount = 8;

// The scenario's analysts. They add each query, and a uniform sample of the answers, to the
// measurements. Use it on state.executor.
class SimulatedAnalysts {
 public:
  explicit SimulatedAnalysts(DriverState& state);

  // Until the scenario's end_time, each analyst sends queries with Poisson arrivals, and each
  // investigator at a fixed interval.
  void start();

  [[nodiscard]] bool is_finished() const { return running_count_ == 0; }

  // Waits until at=now reaches `valid_ends`, which is indexed by feed. Then samples one untimed
  // answer for each class and sealed level that has none. Stops after `timeout` without an answer.
  Task<> complete_sample(std::vector<std::uint64_t> valid_ends, Duration timeout);

 private:
  struct Reservoir {
    std::size_t offered_count = 0;
    std::vector<wire::SampledAnswer*> answers;
  };

  std::optional<SimulatedQuery> draw_query(QueryClass query_class, std::optional<int> level);
  Task<> poll_newest_windows(std::vector<std::uint64_t> valid_ends, TimePoint deadline);
  Task<> run_analyst();
  Task<> run_investigator();
  Task<> measure_query(QuerySession& session, QueryClass query_class, double scheduled_time);
  void record_response(const SimulatedQuery& query, const Result<ReceivedAnswer>& answer,
                       wire::QueryMeasurement& measurement);
  void sample_answer(const SimulatedQuery& query, const ReceivedAnswer& answer);

  DriverState& state_;
  QueryMix mix_;
  std::mt19937_64 random_{std::random_device()()};
  std::size_t running_count_ = 0;
  std::map<std::pair<QueryClass, int>, Reservoir> reservoirs_;  // By class and level.
};

}  // namespace trafmat
