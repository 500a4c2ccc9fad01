#include "common/retry_budget.h"

#include <algorithm>

namespace trafmat {

RetryBudget::RetryBudget(Config config, Metrics& metrics, const std::string& name)
    : config_(config),
      spent_counter_(metrics.get_counter("retry_budget_spent_total",
                                         "Hedges and retries that a budget allowed.",
                                         {{"service", name}})),
      refunded_counter_(metrics.get_counter("retry_budget_refunded_total",
                                            "Allowed hedges and retries whose results were used.",
                                            {{"service", name}})),
      refused_counter_(metrics.get_counter("retry_budget_refused_total",
                                           "Requests for a token while the budget was spent.",
                                           {{"service", name}})),
      exempt_counter_(metrics.get_counter("retry_budget_exempt_total",
                                          "Hedges and retries that replaced a failed peer.",
                                          {{"service", name}})),
      token_count_(config.max_token_count) {}

void RetryBudget::record_success(double call_count) {
  add_tokens(call_count * config_.tokens_per_success);
}

bool RetryBudget::try_spend(double token_count) {
  const std::lock_guard lock(mutex_);
  if (token_count_ < std::min(token_count, config_.max_token_count)) {
    refused_counter_.Increment();
    return false;
  }
  spent_counter_.Increment();
  token_count_ -= token_count;
  return true;
}

bool RetryBudget::try_spend_unless(bool has_peer_failed, double token_count) {
  if (has_peer_failed) {
    exempt_counter_.Increment();
  }
  return has_peer_failed || try_spend(token_count);
}

void RetryBudget::refund(double token_count) {
  refunded_counter_.Increment();
  add_tokens(token_count);
}

void RetryBudget::add_tokens(double token_count) {
  const std::lock_guard lock(mutex_);
  token_count_ = std::min(token_count_ + token_count, config_.max_token_count);
}

}  // namespace trafmat
