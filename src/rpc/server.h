#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "common/async.h"
#include "common/service_context.h"
#include "common/tls_files.h"
#include "rpc/feature_version.h"
#include "rpc/method.h"

namespace trafmat {

struct RpcServerConfig {
  std::string listen_address = "127.0.0.1:0";  // Any address but loopback requires `tls`.
  TlsFiles tls;
  // Returns the feeds that a collector's token grants, or kUnauthenticated. Called on any loop.
  // If unset, tokens are refused with TLS and ignored without.
  std::function<Result<std::vector<FeedId>>(std::string_view token)> authenticate_collector;
  // A connection is not read while its running requests and unsent responses exceed either limit.
  std::size_t max_connection_bytes = std::size_t{128} << 20;
  std::size_t max_connection_requests = 4096;
};

// Accepts RPC connections and runs handlers. Call listen(), register the handlers, then start().
class RpcServer {
 public:
  RpcServer(ServiceContext& context, RpcServerConfig config);
  ~RpcServer();

  // Binds the listening socket. Connections wait in its backlog until start().
  Status listen();
  void start();

  // The configured host and the bound port. Valid after listen().
  [[nodiscard]] const std::string& get_address() const;
  [[nodiscard]] const RpcServerConfig& get_config() const;

  // Refuses clients that state another cluster id. Call before start().
  void set_cluster_id(std::uint64_t cluster_id);

  // Sets the cluster's feature version, which later handshakes state. Thread-safe.
  void set_feature_version(FeatureVersion version);

  // `handler` is `Task<RpcResult<Response>>(RpcRequest<Request>)` and lives as long as the server.
  // It runs on `executor`. Requests from one connection start in send order and then run
  // concurrently, each to completion even if its caller times out or disconnects. A returned Error
  // reaches the caller unchanged. Call before start(); aborts on a duplicate name.
  template <typename Request, typename Response, typename Handler>
  void register_handler(const RpcMethod<Request, Response>& method,
                        std::optional<Executor> executor, Handler handler) {
    register_payload_handler(
        method.name, method.access, std::move(executor),
        [handler = std::move(handler)](RpcPayload payload, std::shared_ptr<const Caller> caller) {
          return invoke_handler<Request, Response>(&handler, std::move(payload), std::move(caller));
        });
  }

  // As above, for a thread-safe handler: it runs on whichever loop received the request.
  template <typename Request, typename Response, typename Handler>
  void register_handler(const RpcMethod<Request, Response>& method, Handler handler) {
    register_handler(method, std::nullopt, std::move(handler));
  }

  // Starts the handler of `method_id` as if a node had called it. `respond` runs on any loop.
  // Thread-safe, also while other handlers are being registered.
  using Responder = std::function<void(Result<RpcPayload>)>;
  void dispatch_local_request(std::uint32_t method_id, RpcPayload request, Responder respond);

 private:
  using PayloadHandler =
      std::function<Task<Result<RpcPayload>>(RpcPayload, std::shared_ptr<const Caller>)>;
  struct State;

  template <typename Request, typename Response, typename Handler>
  static Task<Result<RpcPayload>> invoke_handler(const Handler* handler, RpcPayload payload,
                                                 std::shared_ptr<const Caller> caller) {
    TRAFMAT_CO_ASSIGN(auto parsed, parse_payload<Request>(std::move(payload)));
    RpcRequest<Request> request{std::move(parsed.message), std::move(parsed.attachments),
                                std::move(caller)};
    RpcResult<Response> response = co_await (*handler)(std::move(request));
    if (!response.ok()) {
      co_return response.error();
    }
    co_return serialize_payload(response->message, std::move(response->attachments));
  }

  void register_payload_handler(std::string_view name, RpcAccess access,
                                std::optional<Executor> executor, PayloadHandler handler);

  std::unique_ptr<State> state_;
};

}  // namespace trafmat
