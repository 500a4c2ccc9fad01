#include "query/explore/export_server.h"

#include <algorithm>

#include "block/codec/layer_codec.h"
#include "layers/cascade/parallel_layers.h"
#include "protocol/conversions.h"
#include "query/execute/wire_format.h"
#include "query/explore/layer_link_reader.h"
#include "query/explore/shard_messages.h"

namespace trafmat {
namespace {

constexpr Duration kIdleCheckInterval = std::chrono::seconds(3);

}  // namespace

ExportServer::ExportServer(ServiceContext& context, RpcServer& server, LayerSource& layers)
    : context_{context.workers, context.memory, Priority::kQuery},
      layers_(layers),
      executor_(context.runtime.get_next_executor()) {
  for (const auto& [method, handler] : {std::pair(kIndexExportMethod, &ExportServer::handle_index),
                                        {kReadExportMethod, &ExportServer::handle_read},
                                        {kCloseExportMethod, &ExportServer::handle_close}}) {
    server.register_handler(method, executor_, [this, handler](auto request) {
      return (this->*handler)(std::move(request.message));
    });
  }
}

Task<ExportServer::Response> ExportServer::handle_index(wire::ExportRequest request) {
  TRAFMAT_CO_ASSIGN(const ReaderPtr reader, co_await get_reader(request));
  const auto sample_stride = std::clamp<std::size_t>(request.sample_stride(), 1, UINT32_MAX);
  TRAFMAT_CO_ASSIGN(const LinkIndex index, co_await reader->build_index(sample_stride));
  wire::ExportResponse response;
  *response.mutable_totals() = to_wire(index.totals);
  response.mutable_sample_keys()->Add(index.sample_keys.begin(), index.sample_keys.end());
  co_return response;
}

Task<ExportServer::Response> ExportServer::handle_read(wire::ExportRequest request) {
  TRAFMAT_CO_ASSIGN(const ReaderPtr reader, co_await get_reader(request));
  TRAFMAT_CO_ASSIGN(const std::vector<LayerPtr> layers,
                    co_await reader->read_links({request.first_key(), request.last_key()}));
  TRAFMAT_CO_ASSIGN(Attachments encoded_layers,
                    co_await map_in_parallel<SharedBytes>(
                        context_.workers, context_.priority, layers.size(),
                        [&](std::size_t index) { return encode_layer(*layers[index]); }));
  co_return RpcResponse<wire::ExportResponse>({}, std::move(encoded_layers));
}

Task<ExportServer::Response> ExportServer::handle_close(wire::ExportRequest request) {
  std::erase_if(sessions_,
                [&](const auto& entry) { return entry.first.first == request.export_id(); });
  co_return wire::ExportResponse();
}

Task<Result<ExportServer::ReaderPtr>> ExportServer::get_reader(const wire::ExportRequest& request) {
  const SessionKey key(request.export_id(), request.shard().tiles());
  if (const auto entry = sessions_.find(key); entry != sessions_.end()) {
    entry->second->was_used = true;
    co_return entry->second->reader;
  }
  co_return co_await opening_sessions_.run_task(key, open_session(key, request));
}

Task<Result<ExportServer::ReaderPtr>> ExportServer::open_session(
    SessionKey key, const wire::ExportRequest& request) {
  TRAFMAT_CO_ASSIGN(const QueryOptions filters, decode_query_options(request.filters()));
  TRAFMAT_CO_ASSIGN(const TileSet tiles, decode_tile_set(request.shard().tiles()));
  TRAFMAT_CO_ASSIGN(
      std::vector<LayerPtr> layers,
      co_await layers_.acquire_layers(from_wire(request.shard().cut()), tiles, context_.priority));
  const LinkSelection selection{filters.source_filter, filters.destination_filter,
                                request.swaps_bytes(), filters.weight == Weight::kBytes};
  TRAFMAT_CO_ASSIGN(ReaderPtr reader, co_await open_layer_reader(std::move(layers), selection,
                                                                 adopt_work_priority(context_)));
  const auto session = sessions_[key] = std::make_shared<Session>(Session{reader});
  spawn_task(executor_, expire_session(key, session));
  co_return reader;
}

Task<> ExportServer::expire_session(SessionKey key, std::weak_ptr<Session> weak_session) {
  while (!weak_session.expired()) {
    co_await sleep_for(kIdleCheckInterval);
    if (const std::shared_ptr<Session> session = weak_session.lock()) {
      const bool has_running_request = session->reader.use_count() > 1;
      if (!std::exchange(session->was_used, has_running_request)) {
        sessions_.erase(key);
      }
    }
  }
}

}  // namespace trafmat
