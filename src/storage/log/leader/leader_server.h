#pragma once

#include <map>

#include "storage/log/leader/boundary_finder.h"
#include "storage/log/leader/leader_client.h"
#include "storage/log/leader/leader_host.h"
#include "storage/log/log_reader.h"

namespace trafmat {

// Answers the queries of query_leaders() for the logs that this node leads.
class LeaderServer {
 public:
  // `host` and `reader` must be confined to `executor`.
  LeaderServer(const Executor& executor, RpcServer& server, LeaderHost& host, LogReader& reader);

 private:
  using BoundaryQueries = std::multimap<std::uint64_t, wire::log::LeaderAnswer*>;  // By offset.

  Task<RpcResult<wire::log::LeaderResponse>> handle_request(wire::log::LeaderRequest request);
  Task<Status> answer_query(const wire::log::LeaderQuery& query, wire::log::LeaderAnswer& answer);
  // Answers them one after another, so a request of any size has one read per log in progress.
  Task<Status> answer_boundary_queries(LogId log, BoundaryQueries queries);

  LeaderHost& host_;
  BoundaryFinder boundaries_;
};

}  // namespace trafmat
