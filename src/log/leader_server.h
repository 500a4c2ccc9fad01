#pragma once

#include "log/leader_client.h"
#include "log/leader_host.h"
#include "log/log_reader.h"

namespace trafmat {

// Answers the queries of query_leaders() for the logs that this node leads.
class LeaderServer {
 public:
  // `host` and `reader` must be confined to `executor`.
  LeaderServer(const Executor& executor, RpcServer& server, LeaderHost& host, LogReader& reader);

 private:
  Task<RpcResult<wire::log::LeaderResponse>> handle_request(wire::log::LeaderRequest request);
  Task<Status> answer_query(const wire::log::LeaderQuery& query, wire::log::LeaderAnswer& answer);
  Task<Result<Boundary>> find_boundary(BoundaryKey key, LogTail tail);

  LeaderHost& host_;
  LogReader& reader_;
};

}  // namespace trafmat
