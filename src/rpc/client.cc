#include "rpc/client.h"

#include <algorithm>
#include <map>
#include <mutex>
#include <unordered_map>
#include <utility>

#include "rpc/client_connection.h"

namespace trafmat {
namespace {

Task<Result<RpcPayload>> wait_for_response(Future<Result<RpcPayload>> response) {
  co_await response.wait_until(TimePoint::max());
  co_return std::move(response.get_value());
}

}  // namespace

struct RpcClient::State {
  // A connection is owned by its pending handlers, so it is destroyed when it is closed and has no
  // calls, or when the runtime stops.
  using ConnectionMap =
      std::map<std::pair<TrafficClass, std::uint32_t>, std::weak_ptr<ClientConnection>>;

  State(Runtime& loops, RpcClientConfig settings)
      : runtime(loops), config(std::make_shared<const RpcClientConfig>(std::move(settings))) {}

  std::shared_ptr<ClientConnection> get_connection(const std::string& address,
                                                   TrafficClass traffic_class,
                                                   std::uint32_t connection_index) {
    const std::lock_guard lock(mutex);
    auto& entry = connections_by_address[address][{traffic_class, connection_index}];
    std::shared_ptr<ClientConnection> connection = entry.lock();
    if (!connection) {
      const Executor executor = traffic_class == TrafficClass::kReplication
                                    ? runtime.get_nearest_executor()
                                    : choose_executor(runtime, traffic_class);
      connection = std::make_shared<ClientConnection>(executor, address, traffic_class, config);
      entry = connection;
    }
    return connection;
  }

  static void close_connections(const ConnectionMap& connections, const Error& reason,
                                std::optional<TrafficClass> kept_class = std::nullopt) {
    for (const auto& [key, entry] : connections) {
      if (const auto connection = entry.lock(); connection && key.first != kept_class) {
        connection->disconnect(reason);
      }
    }
  }

  Runtime& runtime;
  const std::shared_ptr<const RpcClientConfig> config;
  std::mutex mutex;
  std::unordered_map<std::string, ConnectionMap> connections_by_address;
};

RpcClient::RpcClient(Runtime& runtime, RpcClientConfig config)
    : state_(std::make_unique<State>(runtime, std::move(config))) {}

RpcClient::~RpcClient() {
  for (const auto& [address, connections] : state_->connections_by_address) {
    State::close_connections(connections, {ErrorCode::kUnavailable, "the client was destroyed"});
  }
}

Task<Result<RpcPayload>> RpcClient::send_request(const std::string& address,
                                                 std::string_view method_name,
                                                 TrafficClass traffic_class, RpcPayload request,
                                                 const CallOptions& options) {
  const Future<Result<RpcPayload>> response;
  if (const Status status = check_payload_size(request); !status.ok()) {
    response.set_value(status.error());
  } else {
    state_->get_connection(address, traffic_class, options.connection_index)
        ->submit_call({std::string(method_name), std::move(request), options.timeout, response,
                       options.peer_health, options.peer});
  }
  return wait_for_response(response);
}

void RpcClient::disconnect(const std::string& address, const Error& reason,
                           std::optional<TrafficClass> kept_class) {
  const std::lock_guard lock(state_->mutex);
  State::close_connections(state_->connections_by_address[address], reason, kept_class);
}

std::size_t RpcClient::get_connection_count() const {
  const std::lock_guard lock(state_->mutex);
  std::size_t connection_count = 0;
  for (const auto& [address, connections] : state_->connections_by_address) {
    for (const auto& [key, entry] : connections) {
      connection_count += entry.expired() ? 0 : 1;
    }
  }
  return connection_count;
}

}  // namespace trafmat
