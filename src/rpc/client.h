#pragma once

#include <atomic>
#include <chrono>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "common/async.h"
#include "common/peer_health.h"
#include "common/runtime.h"
#include "rpc/method.h"
#include "rpc/tls_context.h"

namespace trafmat {

struct RpcClientConfig {
  TlsContext tls;
  std::string token;  // A collector's credential.
  // If set, each new connection reads the token from this file, and falls back to `token`. Once a
  // server has accepted one, a refusal is kUnavailable, because the token may be in rotation.
  std::string token_path;
  std::shared_ptr<std::atomic<bool>> was_accepted = std::make_shared<std::atomic<bool>>();
  std::uint64_t cluster_id = 0;  // If not 0, servers of other clusters refuse the connection.
  Duration connect_timeout = std::chrono::seconds(3);
  // If set, a bulk call expires only once its connection has written nothing for the call's
  // timeout. An expired request is still transmitted, so on a slow link its retry would only wait
  // behind it.
  bool extends_bulk_timeouts = false;
  // A call fails with kOverloaded while its connection has more unsent bytes than this.
  std::size_t max_unsent_bytes = std::size_t{256} << 20;
  // Maps the address in a call to the address to connect to instead, such as a proxy's.
  std::map<std::string, std::string> address_overrides;
  // Called on any loop when a connection to `address` fails, except through disconnect().
  std::function<void(const std::string& address)> on_connection_failure;
};

struct CallOptions {
  Duration timeout = std::chrono::seconds(5);
  Attachments attachments;
  // Calls with different indexes use different connections and can use different event loops.
  std::uint32_t connection_index = 0;
  // For ClusterView::call: attempts the call although the node is marked down.
  bool allows_down_node = false;
  // For ClusterView::call: a node that forwards the call, unless it is one of the call's ends.
  std::optional<NodeId> relay;
  // If set, the call is recorded in this table as one to `peer`. ClusterView::call sets both.
  PeerHealth* peer_health = nullptr;
  NodeId peer = 0;
};

// Calls RPC servers. Opens one connection per (address, traffic class, connection index) on first
// use, and again after a failure or a long idle period. Thread-safe.
class RpcClient {
 public:
  RpcClient(Runtime& runtime, RpcClientConfig config);
  ~RpcClient();

  // Queues the request before returning, so requests on one connection are sent in call order, no
  // argument has to outlive the call, and the task may be awaited later, on any executor, or never.
  //
  // A request is sent at most once. Returns the handler's result, kUnavailable if the connection
  // failed, or kTimeout; after the last two the handler may have run or may still run, and later
  // requests can arrive although this one did not.
  template <typename Request, typename Response>
  Task<RpcResult<Response>> call(const std::string& address,
                                 const RpcMethod<Request, Response>& method, const Request& request,
                                 CallOptions options = {}) {
    RpcPayload payload = serialize_payload(request, std::move(options.attachments));
    return parse_response<Response>(
        send_request(address, method.name, method.traffic_class, std::move(payload), options));
  }

  // Closes the connections to `address`, except those of `kept_class`. Their pending calls fail
  // with `reason`.
  void disconnect(const std::string& address, const Error& reason,
                  std::optional<TrafficClass> kept_class = std::nullopt);

  [[nodiscard]] std::size_t get_connection_count() const;

  // The two halves of call(). send_request ignores options.attachments.
  Task<Result<RpcPayload>> send_request(const std::string& address, std::string_view method_name,
                                        TrafficClass traffic_class, RpcPayload request,
                                        const CallOptions& options);
  template <typename Response>
  static Task<RpcResult<Response>> parse_response(Task<Result<RpcPayload>> pending_response) {
    TRAFMAT_CO_ASSIGN(RpcPayload payload, co_await std::move(pending_response));
    co_return parse_payload<Response>(std::move(payload));
  }

 private:
  struct State;

  std::unique_ptr<State> state_;
};

}  // namespace trafmat
