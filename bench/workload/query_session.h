#pragma once

#include <cstddef>
#include <string>
#include <vector>

#include "protocol/workload.pb.h"
#include "workload/answer_validator.h"
#include "workload/cluster_access.h"
#include "workload/feed_schedule.h"
#include "workload/run_clock.h"

namespace trafmat {

// What the analysts, the probes and the monitor of one run share. Confined to `executor`.
struct DriverState {
  Executor executor;
  const ClusterAccess& access;
  std::vector<std::string> analyst_tokens;
  const wire::Scenario& scenario;
  std::vector<FeedSchedule> schedules = make_feed_schedules(scenario);
  AnswerValidator validator{make_feed_generators(scenario)};
  RunClock clock{scenario.start_unix_micros()};
  wire::DriverMeasurements measurements;
  std::size_t session_count = 0;
};

struct ReceivedAnswer {
  std::vector<ParsedAnswer> parsed;  // See parse_answers().
  std::string body;
};

// One analyst connection, with one request at a time. Successive sessions use successive nodes and
// tokens. A request whose node fails or goes silent is repeated on the next node; a refusal is not.
class QuerySession {
 public:
  explicit QuerySession(DriverState& state);

  // Returns the body of a response with status 200.
  Task<Result<std::string>> fetch_body(std::string target);

  // Adds an answer that the validator rejects to the measurements, and returns the Error.
  Task<Result<ReceivedAnswer>> execute_query(SimulatedQuery query);

  // How long the last request waited for nodes that failed or were silent.
  [[nodiscard]] Duration get_abandoned_time() const { return abandoned_time_; }

 private:
  DriverState& state_;
  std::size_t node_index_;
  std::string token_;
  HttpConnection connection_;
  Duration abandoned_time_{};
};

}  // namespace trafmat
