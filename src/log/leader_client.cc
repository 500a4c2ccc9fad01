#include "log/leader_client.h"

#include <chrono>
#include <map>
#include <utility>

namespace trafmat {

namespace {

using wire::log::LeaderAnswer;
using LeaderResult = RpcResult<wire::log::LeaderResponse>;

constexpr Duration kLeaderTimeout = std::chrono::seconds(3);

struct LeaderCall {
  wire::log::LeaderRequest request;
  std::vector<std::size_t> query_indexes;
  Task<LeaderResult> response;
};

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

Task<std::vector<Result<LeaderAnswer>>> query_leaders(ClusterView& cluster,
                                                      std::vector<wire::log::LeaderQuery> queries) {
  const PlacementPtr placement = cluster.get_placement();
  std::vector<Result<LeaderAnswer>> answers(queries.size());
  std::map<NodeId, LeaderCall> calls;
  for (std::size_t index = 0; index < queries.size(); ++index) {
    const LogId log = queries[index].log();
    if (log != kPublisherLog && placement->find_feed(log) == nullptr) {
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

}  // namespace trafmat
