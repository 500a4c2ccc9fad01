#include "workload/query_session.h"

#include <absl/strings/ascii.h>

namespace trafmat {
namespace {

constexpr Duration kRequestTimeout = std::chrono::seconds(30);
// Grows with each attempt, so that a cluster that is slow everywhere still answers.
constexpr Duration kSilenceTimeout = std::chrono::milliseconds(750);
constexpr int kMaxConnectionAttempts = 3;
constexpr int kMaxRecordedIncorrectAnswers = 10;

}  // namespace

QuerySession::QuerySession(DriverState& state)
    : state_(state),
      node_index_(state.session_count++),
      token_(state.analyst_tokens[node_index_ % state.analyst_tokens.size()]),
      connection_(state.access.make_connection(node_index_)) {}

Task<Result<std::string>> QuerySession::fetch_body(std::string target) {
  const HttpClientRequest request{.target = std::move(target),
                                  .headers = make_authorization_headers(token_)};
  const TimePoint start_time = Clock::now();
  for (int attempt = 1;; ++attempt) {
    abandoned_time_ = attempt == 1 ? Duration::zero() : Clock::now() - start_time;
    Result<HttpClientResponse> response = co_await connection_.wait_while_responsive(
        connection_.execute_request(request, kRequestTimeout), attempt * attempt * kSilenceTimeout);
    if (response && response->status == 200) {
      co_return std::move(response->body);
    }
    if (response) {
      co_return make_error(ErrorCode::kUnavailable, "status={} {}", response->status,
                           std::string(absl::StripAsciiWhitespace(response->body)));
    }
    connection_ = state_.access.make_connection(++node_index_);
    if (attempt == kMaxConnectionAttempts || response.error().code == ErrorCode::kTimeout) {
      co_return response.error();
    }
  }
}

Task<Result<ReceivedAnswer>> QuerySession::execute_query(SimulatedQuery query) {
  const ObservedOffsets observed_at_send = state_.validator.get_observed_offsets();
  TRAFMAT_CO_ASSIGN(std::string body, co_await fetch_body(query.format_target()));
  Result<std::vector<ParsedAnswer>> answers = parse_answers(query.query_class, body);
  Status status = answers ? Status() : answers.error();
  for (std::size_t index = 0; status && index < answers->size(); ++index) {
    status = state_.validator.validate_answer(query, observed_at_send, (*answers)[index]);
  }
  if (status) {
    co_return ReceivedAnswer{*std::move(answers), std::move(body)};
  }
  if (state_.measurements.incorrect_answers_size() < kMaxRecordedIncorrectAnswers) {
    state_.measurements.add_incorrect_answers(
        fmt::format("{}{} at {:.1f} s: {}", connection_.get_address(), query.format_target(),
                    state_.clock.get_time(), status.error().message));
  }
  co_return status.error();
}

}  // namespace trafmat
