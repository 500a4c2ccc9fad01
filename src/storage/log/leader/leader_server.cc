#include "storage/log/leader/leader_server.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "common/future.h"
#include "storage/log/wire_format.h"

namespace trafmat {

namespace {

using wire::log::LeaderQuery;

constexpr std::size_t kMaxAnswerSegments = 64;

}  // namespace

LeaderServer::LeaderServer(const Executor& executor, RpcServer& server, LeaderHost& host,
                           LogReader& reader)
    : host_(host), boundaries_(host, reader) {
  server.register_handler(kLeaderMethod, executor,
                          [this](RpcRequest<wire::log::LeaderRequest> request) {
                            return handle_request(std::move(request.message));
                          });
}

Task<RpcResult<wire::log::LeaderResponse>> LeaderServer::handle_request(
    wire::log::LeaderRequest request) {
  wire::log::LeaderResponse response;
  std::vector<Task<Status>> tasks;
  std::vector<wire::log::LeaderAnswer*> answers;  // Of the first tasks.
  std::map<LogId, BoundaryQueries> boundary_queries;
  for (const LeaderQuery& query : request.queries()) {
    wire::log::LeaderAnswer* const answer = response.add_answers();
    if (query.kind_case() == LeaderQuery::kBoundaryOffset) {
      boundary_queries[query.log()].emplace(query.boundary_offset(), answer);
    } else {
      tasks.push_back(answer_query(query, *answers.emplace_back(answer)));
    }
  }
  for (auto& [log, queries] : boundary_queries) {
    tasks.push_back(answer_boundary_queries(log, std::move(queries)));
  }
  const std::vector<Status> outcomes = co_await gather_results(std::move(tasks));
  for (std::size_t index = 0; index < answers.size(); ++index) {
    if (const Status& outcome = outcomes[index]; !outcome.ok()) {
      *answers[index] = make_error_answer(outcome.error());
    }
  }
  co_return response;
}

Task<Status> LeaderServer::answer_query(const LeaderQuery& query, wire::log::LeaderAnswer& answer) {
  TRAFMAT_CO_ASSIGN(Leader* const leader, co_await host_.find_verified_leader(query.log()));
  switch (query.kind_case()) {
    case LeaderQuery::kTailConsistency: {
      const auto consistency = static_cast<Consistency>(query.tail_consistency());
      *answer.mutable_tail() = to_wire(host_.read_tail(query.log(), consistency));
      if (consistency == Consistency::kCommitted) {
        break;
      }
      const Status status = co_await host_.find_writer(query.log())->confirm_leadership();
      co_return status.ok() ? status : Error{ErrorCode::kUnavailable, status.error().message};
    }
    case LeaderQuery::kSegments: {
      TRAFMAT_CO_ASSIGN(const std::vector<StoredSegment> segments,
                        leader->find_segments(from_wire(query.segments()), kMaxAnswerSegments));
      for (const StoredSegment& segment : segments) {
        *answer.add_segments() = to_wire(segment);
      }
      break;
    }
    case LeaderQuery::kStatus:
      *answer.mutable_status() = to_wire(host_.get_status(query.log()));
      break;
    case LeaderQuery::kAuditNode:
      co_return leader->request_audit(query.audit_node());
    case LeaderQuery::kBoundaryOffset:
    case LeaderQuery::KIND_NOT_SET:
      co_return make_error(ErrorCode::kInvalidArgument, "unknown kind of leader query");
  }
  co_return Status{};
}

Task<Status> LeaderServer::answer_boundary_queries(LogId log, BoundaryQueries queries) {
  // Boundaries this close are cheaper to read together.
  constexpr std::uint64_t kMaxReadAheadGap = std::uint64_t{1} << 21;
  for (auto query = queries.begin(); query != queries.end(); ++query) {
    const auto next = queries.upper_bound(query->first);
    const bool reads_ahead =
        next != queries.end() && next->first - query->first <= kMaxReadAheadGap;
    const Result<Boundary> boundary =
        co_await boundaries_.find_boundary({log, query->first}, reads_ahead);
    if (boundary) {
      *query->second->mutable_boundary() = to_wire(*boundary);
      continue;
    }
    *query->second = make_error_answer(boundary.error());
    // The remaining reads would each wait for the same failure.
    while (is_retryable(boundary.error().code) && std::next(query) != queries.end()) {
      *(++query)->second = make_error_answer(boundary.error());
    }
  }
  co_return Status{};
}

}  // namespace trafmat
