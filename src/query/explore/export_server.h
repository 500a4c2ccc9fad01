#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <string>
#include <utility>

#include "common/single_flight.h"
#include "layers/layer_source.h"
#include "query/execute/job_context.h"
#include "query/explore/export_protocol.h"
#include "query/explore/link_reader.h"
#include "rpc/server.h"

namespace trafmat {

// Serves this node's shards of the exports that any node sends. A session only caches a shard's
// layers: it ends after a few idle seconds, so a stalled client pins no memory here, and the next
// request recreates it.
class ExportServer {
 public:
  ExportServer(ServiceContext& context, RpcServer& server, LayerSource& layers);

 private:
  using ReaderPtr = std::shared_ptr<LinkReader>;
  using Response = RpcResult<wire::ExportResponse>;
  using SessionKey = std::pair<std::uint64_t, std::string>;  // The export id and the tiles.

  struct Session {
    ReaderPtr reader;
    bool was_used = true;  // Since the last idle check.
  };

  Task<Response> handle_index(wire::ExportRequest request);
  Task<Response> handle_read(wire::ExportRequest request);
  Task<Response> handle_close(wire::ExportRequest request);

  Task<Result<ReaderPtr>> get_reader(const wire::ExportRequest& request);
  Task<Result<ReaderPtr>> open_session(SessionKey key, const wire::ExportRequest& request);
  Task<> expire_session(SessionKey key, std::weak_ptr<Session> weak_session);

  JobContext context_;
  LayerSource& layers_;
  Executor executor_;
  std::map<SessionKey, std::shared_ptr<Session>> sessions_;
  SingleFlight<SessionKey, Result<ReaderPtr>> opening_sessions_;
};

}  // namespace trafmat
