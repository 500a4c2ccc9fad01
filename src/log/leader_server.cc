#include "log/leader_server.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "common/future.h"
#include "log/wire_format.h"

namespace trafmat {

namespace {

using wire::log::LeaderQuery;

constexpr std::size_t kMaxAnswerSegments = 64;

}  // namespace

LeaderServer::LeaderServer(const Executor& executor, RpcServer& server, LeaderHost& host,
                           LogReader& reader)
    : host_(host), reader_(reader) {
  server.register_handler(kLeaderMethod, executor,
                          [this](RpcRequest<wire::log::LeaderRequest> request) {
                            return handle_request(std::move(request.message));
                          });
}

Task<RpcResult<wire::log::LeaderResponse>> LeaderServer::handle_request(
    wire::log::LeaderRequest request) {
  wire::log::LeaderResponse response;
  std::vector<Task<Status>> tasks;
  for (const LeaderQuery& query : request.queries()) {
    tasks.push_back(answer_query(query, *response.add_answers()));
  }
  const std::vector<Status> outcomes = co_await gather_results(std::move(tasks));
  for (int index = 0; index < response.answers_size(); ++index) {
    if (const Status& outcome = outcomes[index]; !outcome.ok()) {
      *response.mutable_answers(index) = make_error_answer(outcome.error());
    }
  }
  co_return response;
}

Task<Status> LeaderServer::answer_query(const LeaderQuery& query, wire::log::LeaderAnswer& answer) {
  TRAFMAT_CO_ASSIGN(Leader* const leader, host_.find_leader(query.log()));
  switch (query.kind_case()) {
    case LeaderQuery::kTailIsConfirmed: {
      *answer.mutable_tail() = to_wire(leader->get_tail());
      if (!query.tail_is_confirmed()) {
        break;
      }
      const Status status = co_await host_.find_writer(query.log())->confirm_leadership();
      co_return status.ok() ? status : Error{ErrorCode::kUnavailable, status.error().message};
    }
    case LeaderQuery::kBoundaryOffset: {
      TRAFMAT_CO_ASSIGN(
          const Boundary boundary,
          co_await find_boundary({query.log(), query.boundary_offset()}, leader->get_tail()));
      *answer.mutable_boundary() = to_wire(boundary);
      break;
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
      *answer.mutable_status() = to_wire(leader->get_status());
      break;
    case LeaderQuery::kAuditNode:
      co_return leader->request_audit(query.audit_node());
    case LeaderQuery::KIND_NOT_SET:
      co_return make_error(ErrorCode::kInvalidArgument, "unknown kind of leader query");
  }
  co_return Status{};
}

Task<Result<Boundary>> LeaderServer::find_boundary(BoundaryKey key, LogTail tail) {
  const std::uint64_t offset = key.valid_offset;
  if (offset != align_to_window(offset, kMinLevel)) {
    co_return make_error(ErrorCode::kInvalidArgument, "valid_offset={} must be a multiple of 2^{}",
                         offset, kMinLevel);
  }
  if (offset < tail.valid_floor) {
    co_return make_error(ErrorCode::kExpired,
                         "the window has expired: retention deleted the packets of feed={} below "
                         "valid_offset={}; `trafmat windows` lists those that remain",
                         key.log, tail.valid_floor);
  }
  if (offset > tail.valid_end) {
    co_return make_error(ErrorCode::kUnavailable, "valid_offset={} is outside [{}, {}] of log {}",
                         offset, tail.valid_floor, tail.valid_end, key.log);
  }
  if (const std::optional<Boundary> recent = host_.find_recent_boundary(key)) {
    co_return *recent;
  }
  // Reads the metadata of the packets on both sides.
  SegmentReadRequest query{
      .key = RecordKey::kValidOffset,
      .range = {offset == 0 ? 0 : offset - 1, std::min(offset + 1, tail.valid_end)},
      .with_payload = false};
  BoundaryIndex index;
  Boundary first_boundary;
  while (query.range.begin < query.range.end) {
    TRAFMAT_CO_ASSIGN(const auto records, co_await reader_.read_records(key.log, query));
    for (const LogRecord& record : records) {
      index.add_record(record.metadata);
      first_boundary.time_after = record.metadata.time;
      query.range.begin = record.metadata.valid.end;
    }
  }
  if (const std::optional<Boundary> boundary =
          offset == 0 ? first_boundary : index.find_boundary(offset)) {
    co_return *boundary;
  }
  co_return make_error(ErrorCode::kInternal, "log {} records no boundary at valid_offset={}",
                       key.log, offset);
}

}  // namespace trafmat
