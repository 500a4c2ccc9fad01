#pragma once

#include <prometheus/counter.h>

#include <mutex>
#include <string>

#include "common/metrics.h"

namespace trafmat {

// A token bucket that limits hedges and retries to a fraction of the useful calls, so that they
// cannot amplify an overload. It starts full. Thread-safe.
class RetryBudget {
 public:
  struct Config {
    double tokens_per_success = 0.1;
    double max_token_count = 32;
  };

  // `name` is the `service` label of its counters.
  RetryBudget(Config config, Metrics& metrics, const std::string& name);

  void record_success(double call_count = 1);

  // Takes the tokens of one extra call. After false, the caller waits or returns its error. A call
  // that costs more than max_token_count needs a full bucket, and leaves a debt.
  [[nodiscard]] bool try_spend(double token_count = 1);

  // As try_spend(), but a call that replaces a failed peer needs no token.
  [[nodiscard]] bool try_spend_unless(bool has_peer_failed, double token_count = 1);

  // Returns tokens of an extra call whose result was used, which therefore was no waste.
  void refund(double token_count = 1);

 private:
  void add_tokens(double token_count);

  const Config config_;
  prometheus::Counter& spent_counter_;
  prometheus::Counter& refunded_counter_;
  prometheus::Counter& refused_counter_;
  prometheus::Counter& exempt_counter_;
  std::mutex mutex_;
  double token_count_;
};

}  // namespace trafmat
