#include "storage/log/leader/leader_client.h"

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
constexpr std::size_t kMaxDirectQueryCount = 8;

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

Task<std::vector<Result<LeaderAnswer>>> query_leaders_through_publisher(
    ClusterView& cluster, std::vector<wire::log::LeaderQuery> queries) {
  const PlacementPtr placement = cluster.get_placement();
  if (placement->has_cells() && queries.size() > kMaxDirectQueryCount &&
      placement->publisher != cluster.get_node_id()) {
    wire::log::LeaderRequest request;
    request.mutable_queries()->Assign(queries.begin(), queries.end());
    LeaderResult response = co_await cluster.call(placement->publisher, kLeaderRelayMethod, request,
                                                  {.timeout = 2 * kLeaderTimeout});
    if (response.ok()) {
      std::vector<Result<LeaderAnswer>> answers(queries.size());
      for (int index = 0; index < request.queries_size(); ++index) {
        answers[index] = take_answer(placement->publisher, response, index);
      }
      co_return answers;
    }
  }
  co_return co_await query_leaders(cluster, std::move(queries));
}

void register_leader_relay(ClusterView& cluster) {
  cluster.get_rpc_server().register_handler(
      kLeaderRelayMethod,
      [&cluster](RpcRequest<wire::log::LeaderRequest> request) -> Task<LeaderResult> {
        const auto& queries = request.message.queries();
        wire::log::LeaderResponse response;
        for (Result<LeaderAnswer>& answer :
             co_await query_leaders(cluster, std::vector(queries.begin(), queries.end()))) {
          *response.add_answers() =
              answer.ok() ? std::move(*answer) : make_error_answer(answer.error());
        }
        co_return response;
      });
}

}  // namespace trafmat
