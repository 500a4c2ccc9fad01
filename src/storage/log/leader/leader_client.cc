#include "storage/log/leader/leader_client.h"

#include <algorithm>
#include <chrono>
#include <map>
#include <utility>

namespace trafmat {

namespace {

using wire::log::LeaderAnswer;
using LeaderResult = RpcResult<wire::log::LeaderResponse>;

constexpr Duration kLeaderTimeout = std::chrono::seconds(3);

constexpr RpcMethod<wire::log::LeaderRequest, wire::log::LeaderResponse> kLeaderRelayMethod{
    "log.leader_relay", TrafficClass::kControl};
constexpr Duration kRelayTimeout = std::chrono::milliseconds(500);
constexpr std::size_t kMaxDirectQueryCount = 8;
// The publisher's node sends about 670 calls per second, or more to over 160 leaders.
constexpr Duration kBatchIntervalPerCall = std::chrono::microseconds(1500);
constexpr Duration kMaxBatchInterval = std::chrono::milliseconds(250);

struct LeaderCall {
  wire::log::LeaderRequest request;
  std::vector<std::size_t> query_indexes;
  Task<LeaderResult> response;
};

// Whether a query for all feeds can need more than kMaxDirectQueryCount calls.
bool has_many_leaders(const Placement& placement) {
  return placement.has_cells() ||
         std::min(placement.nodes.size(), placement.feeds.size()) > kMaxDirectQueryCount;
}

Result<LeaderAnswer> take_answer(NodeId leader, LeaderResult& response, int index) {
  if (!response.ok() || index >= response->message.answers_size()) {
    return make_error(ErrorCode::kUnavailable, "the log leader, node {}, did not answer: {}",
                      leader, response.ok() ? "too few answers" : response.error().message);
  }
  LeaderAnswer& answer = *response->message.mutable_answers(index);
  if (answer.error_code() != 0) {
    return Error{static_cast<ErrorCode>(answer.error_code()), answer.error_message()};
  }
  return std::move(answer);
}

}  // namespace

wire::log::LeaderQuery make_leader_query(LogId log) {
  wire::log::LeaderQuery query;
  query.set_log(log);
  return query;
}

LeaderAnswer make_error_answer(const Error& error) {
  LeaderAnswer answer;
  answer.set_error_code(static_cast<std::uint32_t>(error.code));
  answer.set_error_message(error.message);
  return answer;
}

Task<std::vector<Result<LeaderAnswer>>> query_leaders(ClusterView& cluster,
                                                      std::vector<wire::log::LeaderQuery> queries) {
  const PlacementPtr placement = cluster.get_placement();
  std::vector<Result<LeaderAnswer>> answers(queries.size());
  std::map<NodeId, LeaderCall> calls;
  for (std::size_t index = 0; index < queries.size(); ++index) {
    const LogId log = queries[index].log();
    if (is_feed_log(log) && placement->find_feed(log) == nullptr) {
      answers[index] = make_error(ErrorCode::kNotFound, "feed {} does not exist", log);
    } else if (const NodeId leader = placement->get_log_leader(log); leader == kNoNode) {
      answers[index] = make_error(ErrorCode::kUnavailable, "log {} has no leader yet", log);
    } else {
      *calls[leader].request.add_queries() = std::move(queries[index]);
      calls[leader].query_indexes.push_back(index);
    }
  }
  for (auto& [leader, call] : calls) {
    call.response = cluster.call(leader, kLeaderMethod, call.request, {.timeout = kLeaderTimeout});
  }
  for (auto& [leader, call] : calls) {
    LeaderResult response = co_await std::move(call.response);
    if (!response.ok()) {
      cluster.report_unresponsive(leader);
    }
    for (int index = 0; index < call.request.queries_size(); ++index) {
      answers[call.query_indexes[index]] = take_answer(leader, response, index);
    }
  }
  co_return answers;
}

LeaderRelay::LeaderRelay(Executor executor, ClusterView& cluster)
    : executor_(std::move(executor)), cluster_(cluster) {
  cluster.get_rpc_server().register_handler(
      kLeaderRelayMethod, executor_,
      [this](RpcRequest<wire::log::LeaderRequest> request) -> Task<LeaderResult> {
        const auto& queries = request.message.queries();
        wire::log::LeaderResponse response;
        for (Result<LeaderAnswer>& answer :
             co_await join_batch(std::vector(queries.begin(), queries.end()))) {
          *response.add_answers() =
              answer.ok() ? std::move(*answer) : make_error_answer(answer.error());
        }
        co_return response;
      });
}

Task<std::vector<Result<LeaderAnswer>>> LeaderRelay::send_queries(
    std::vector<wire::log::LeaderQuery> queries) {
  const PlacementPtr placement = cluster_.get_placement();
  if (has_many_leaders(*placement) && placement->publisher == cluster_.get_node_id()) {
    co_return co_await run_on(executor_, join_batch(std::move(queries)));
  }
  if (has_many_leaders(*placement) && queries.size() > kMaxDirectQueryCount) {
    wire::log::LeaderRequest request;
    request.mutable_queries()->Assign(queries.begin(), queries.end());
    // With cells, direct calls would open a connection to every leader.
    const Duration timeout = placement->has_cells() ? 2 * kLeaderTimeout : kRelayTimeout;
    LeaderResult response = co_await cluster_.call(placement->publisher, kLeaderRelayMethod,
                                                   request, {.timeout = timeout});
    // This node may reach a leader that the publisher's node cannot.
    std::vector<Result<LeaderAnswer>> answers(queries.size());
    std::vector<int> failed_indexes;
    std::vector<wire::log::LeaderQuery> failed_queries;
    for (int index = 0; index < request.queries_size(); ++index) {
      answers[index] = take_answer(placement->publisher, response, index);
      if (!answers[index] && answers[index].error().code == ErrorCode::kUnavailable) {
        failed_indexes.push_back(index);
        failed_queries.push_back(std::move(queries[index]));
      }
    }
    auto failed_index = failed_indexes.begin();
    for (Result<LeaderAnswer>& answer :
         co_await query_leaders(cluster_, std::move(failed_queries))) {
      answers[*failed_index++] = std::move(answer);
    }
    co_return answers;
  }
  co_return co_await query_leaders(cluster_, std::move(queries));
}

Task<std::vector<Result<LeaderAnswer>>> LeaderRelay::join_batch(
    std::vector<wire::log::LeaderQuery> queries) {
  std::vector<Future<Result<LeaderAnswer>>> futures;
  futures.reserve(queries.size());
  for (wire::log::LeaderQuery& query : queries) {
    BatchedQuery& batched = next_batch_[query.SerializeAsString()];
    batched.query = std::move(query);
    futures.push_back(batched.answer);
  }
  if (!std::exchange(is_sending_, true)) {
    spawn_task(executor_, send_batches());
  }
  std::vector<Result<LeaderAnswer>> answers;
  answers.reserve(futures.size());
  for (const Future<Result<LeaderAnswer>>& future : futures) {
    if (!future.is_ready()) {
      co_await future.wait_until(TimePoint::max());
    }
    answers.push_back(future.get_value());
  }
  co_return answers;
}

// An unresponsive leader delays only the queries for its own logs.
Task<> LeaderRelay::send_batches() {
  while (!next_batch_.empty()) {
    const PlacementPtr placement = cluster_.get_placement();
    std::map<NodeId, std::vector<BatchedQuery>> queries_by_leader;
    for (auto& [key, batched] : std::exchange(next_batch_, {})) {
      const NodeId leader = placement->get_log_leader(batched.query.log());
      queries_by_leader[leader].push_back(std::move(batched));
    }
    for (auto& [leader, queries] : queries_by_leader) {
      spawn_task(executor_, call_leader(std::move(queries)));
    }
    co_await sleep_for(std::min<Duration>(kBatchIntervalPerCall * std::ssize(queries_by_leader),
                                          kMaxBatchInterval));
  }
  is_sending_ = false;
}

Task<> LeaderRelay::call_leader(std::vector<BatchedQuery> queries) {
  std::vector<wire::log::LeaderQuery> messages(queries.size());
  std::ranges::transform(queries, messages.begin(), &BatchedQuery::query);
  std::vector<Result<LeaderAnswer>> answers = co_await query_leaders(cluster_, std::move(messages));
  for (std::size_t index = 0; index < queries.size(); ++index) {
    queries[index].answer.set_value(std::move(answers[index]));
  }
}

}  // namespace trafmat
