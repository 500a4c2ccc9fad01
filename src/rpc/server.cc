#include "rpc/server.h"

#include <atomic>
#include <boost/asio/dispatch.hpp>
#include <boost/asio/post.hpp>
#include <map>
#include <mutex>
#include <unordered_map>

#include "common/process.h"
#include "rpc/channel.h"
#include "rpc/handshake.h"
#include "rpc/listener.h"
#include "rpc/wire_format.h"

namespace trafmat {
namespace {

constexpr std::chrono::seconds kHandshakeTimeout{10};
constexpr std::chrono::seconds kAdmissionTimeout{2};
// A node's large request, which its sender bounds, waits this long for memory and is then read
// anyway. A longer wait would make a leader replace this replica. After a timeout, no request waits
// until one fits, because the requests behind it may be the ones that free memory.
constexpr std::chrono::milliseconds kNodeRequestTimeout{500};
// A few requests of over this fraction of the budget could exceed memory_limit. They then wait as
// jobs, even if the leader replaces this replica meanwhile.
constexpr std::size_t kLargestRequestDivisor = 8;
constexpr JobTimeouts kLargestRequestTimeouts{.reclaim = std::chrono::seconds(2),
                                              .blocking = std::chrono::seconds(5)};
// The requests of each ingest method share this fraction of the budget. One share for all would
// deadlock, because the handler of a raw frame calls the other methods on other nodes.
constexpr std::size_t kMethodShareDivisor = 4;
// Frames that wait for credit must leave memory to the jobs that restore it.
constexpr std::size_t kExceededBudgetWeightFactor = 3;
constexpr std::size_t kBytesPerRunningRequest = std::size_t{4} << 10;
constexpr std::size_t kMaxUnsentCollectorBytes = std::size_t{64} << 10;
// Responses have no reservation, so those for one connection get this fraction of the budget.
constexpr std::size_t kUnsentResponseDivisor = 8;

// Of the connections in their handshake, and of those of collectors.
std::size_t choose_max_connection_count(const MemoryBudget& budget) {
  constexpr std::size_t kMemoryBytesPerConnection = std::size_t{64} << 10;
  constexpr std::size_t kMinConnectionCount = 64;
  return std::max(
      kMinConnectionCount,
      std::min(get_descriptor_limit() / 6, budget.get_limit_bytes() / kMemoryBytesPerConnection));
}

// An accepted connection. Confined to `executor`.
struct ServerConnection {
  Executor executor;
  std::shared_ptr<Channel> channel;
  std::shared_ptr<const Caller> caller;
  std::size_t running_request_count = 0;
  std::size_t running_request_bytes = 0;
  std::unordered_map<std::uint64_t, WorkContextPtr> read_contexts;  // By call id, while running.

  [[nodiscard]] bool exceeds_limits(const RpcServerConfig& config,
                                    const MemoryBudget& budget) const {
    const std::size_t max_unsent_bytes = caller->is_node
                                             ? budget.get_limit_bytes() / kUnsentResponseDivisor
                                             : kMaxUnsentCollectorBytes;
    return running_request_count >= config.max_connection_requests ||
           running_request_bytes + channel->get_unsent_bytes() > config.max_connection_bytes ||
           channel->get_unsent_bytes() > max_unsent_bytes;
  }
};

// Counts `request` as running until the returned function is called, from any thread.
RpcServer::Responder begin_request(const std::shared_ptr<ServerConnection>& connection,
                                   Envelope& request, const WorkContextPtr& context) {
  const std::size_t byte_count = request.payload->get_byte_count();
  ++connection->running_request_count;
  connection->running_request_bytes += byte_count;
  if (context && is_read(request.work->priority)) {
    connection->read_contexts[request.call_id] = context;
  }
  return [connection, call_id = request.call_id, byte_count,
          charges = std::make_shared<std::pair<FairSemaphore::Permit, MemoryReservation>>(
              std::move(request.permit), std::move(request.reservation))](
             Result<RpcPayload> response) {
    *charges = {};
    asio::dispatch(connection->executor,
                   [connection, call_id, byte_count, response = std::move(response)]() mutable {
                     --connection->running_request_count;
                     connection->running_request_bytes -= byte_count;
                     const auto entry = connection->read_contexts.extract(call_id);
                     connection->channel->send_envelope(
                         {call_id, 0, std::move(response)},
                         entry ? choose_send_lane(entry.mapped()->get_attributes()) : SendLane());
                   });
  };
}

}  // namespace

struct RpcServer::State {
  struct Method {
    std::string name;
    RpcAccess access;
    std::optional<Executor> executor;
    PayloadHandler handler;
    prometheus::Counter* request_count;
    prometheus::Counter* request_bytes;
    prometheus::Counter* response_bytes;
    // Bounds the requests of all connections, if collectors may call the method.
    std::unique_ptr<FairSemaphore> request_memory;
  };

  State(ServiceContext& service_context, RpcServerConfig settings)
      : context(service_context),
        config(std::move(settings)),
        listener(context.runtime),
        local_executor(context.runtime.get_next_executor()) {}

  [[nodiscard]] Result<const Method*> find_method(std::uint32_t method_id,
                                                  const Caller& caller) const {
    // A local request can precede start(). An insertion leaves pointers to methods valid.
    const auto lock = is_started ? std::unique_lock<std::mutex>() : std::unique_lock(methods_mutex);
    const auto entry = methods.find(method_id);
    if (entry == methods.end()) {
      return make_error(ErrorCode::kInternal, "method_id={:08x} has no handler", method_id);
    }
    if (!caller.is_node && entry->second.access == RpcAccess::kNodes) {
      return make_error(ErrorCode::kPermissionDenied, "method={} is restricted to nodes",
                        entry->second.name);
    }
    return &entry->second;
  }

  Task<MemoryReservation> reserve_node_request(std::size_t byte_count) {
    MemoryBudget& memory = context.memory;
    if (byte_count > memory.get_limit_bytes() / kLargestRequestDivisor) {
      co_return co_await memory.reserve_for_job(byte_count, JobKind::kTransfer,
                                                kLargestRequestTimeouts);
    }
    Result<MemoryReservation> reservation = co_await memory.reserve(
        byte_count, is_memory_exhausted ? Duration::zero() : kNodeRequestTimeout);
    is_memory_exhausted = !reservation.ok();
    co_return reservation.ok() ? std::move(*reservation) : memory.force_reserve(byte_count);
  }

  Task<Result<RequestAdmission>> admit_request(const Caller* caller, std::uint32_t method_id,
                                               std::size_t byte_count) {
    TRAFMAT_CO_ASSIGN(const Method* method, find_method(method_id, *caller));
    RequestAdmission admission{method->request_memory.get()};
    if (admission.memory == nullptr) {
      if (context.memory.is_large(byte_count)) {
        admission.reservation = co_await reserve_node_request(byte_count);
      }
      co_return admission;
    }
    if (byte_count > kMaxIngestRequestBytes) {
      co_return make_error(ErrorCode::kTooLarge,
                           "byte_count={} exceeds the limit of {} for method={}", byte_count,
                           kMaxIngestRequestBytes, method->name);
    }
    const std::size_t weight =
        (byte_count * (context.memory.is_exceeded() ? kExceededBudgetWeightFactor : 1)) +
        kBytesPerRunningRequest;
    TRAFMAT_CO_ASSIGN(admission.permit,
                      co_await method->request_memory->acquire_permit(weight, kAdmissionTimeout));
    const std::size_t budget_bytes = context.memory.get_limit_bytes();
    if (byte_count <= budget_bytes / kMethodShareDivisor / 2) {
      admission.reservation = context.memory.force_reserve(byte_count);
    } else {
      // It exceeds the share. The majority of the budget admits any size, but one at a time.
      TRAFMAT_CO_ASSIGN(admission.reservation,
                        co_await context.memory.reserve(std::min(byte_count, budget_bytes / 2 + 1),
                                                        kAdmissionTimeout));
    }
    co_return admission;
  }

  static Task<> run_handler(const Method* method, RpcPayload request,
                            std::shared_ptr<const Caller> caller, Responder respond) {
    method->request_count->Increment();
    method->request_bytes->Increment(static_cast<double>(request.get_byte_count()));
    Result<RpcPayload> response = co_await method->handler(std::move(request), std::move(caller));
    if (response.ok()) {
      method->response_bytes->Increment(static_cast<double>(response->get_byte_count()));
      if (const Status status = check_payload_size(*response); !status.ok()) {
        response = status.error();
      }
    }
    respond(std::move(response));
  }

  // `receiving_loop` is the caller's event loop, or null for a local call.
  void dispatch_request(std::uint32_t method_id, RpcPayload request,
                        std::shared_ptr<const Caller> caller, WorkContextPtr work_context,
                        const Executor& receiving_loop, Responder respond) const {
    const Result<const Method*> method = find_method(method_id, *caller);
    if (!method.ok()) {
      respond(method.error());
      return;
    }
    const Executor executor =
        (*method)->executor.value_or(receiving_loop ? receiving_loop : local_executor);
    auto start_handler = [executor, work_context = std::move(work_context),
                          task = run_handler(*method, std::move(request), std::move(caller),
                                             std::move(respond))]() mutable {
      spawn_task(bind_work_context(executor, std::move(work_context)), std::move(task));
    };
    // Either way keeps the order of requests, and no handler runs inside its local caller.
    if (executor == receiving_loop) {
      start_handler();
    } else {
      asio::post(executor, std::move(start_handler));
    }
  }

  // Returns nullopt if the TLS handshake fails.
  Task<std::optional<Result<AcceptedClient>>> perform_handshake(Stream& stream) {
    // Clients that only hold connections can neither use up the descriptors nor lock others out.
    const std::uint64_t handshake_id = next_handshake_id++;
    handshakes.emplace(handshake_id, &stream);
    if (handshakes.size() > max_connection_count) {
      handshakes.extract(handshakes.begin()).mapped()->close();
    }
    std::optional<Result<AcceptedClient>> client;
    if (co_await stream.accept_tls(tls, kHandshakeTimeout, /*request_certificate=*/true,
                                   &context.handshake_workers)) {
      const StreamTimeout timeout(stream, kHandshakeTimeout);
      client = co_await receive_hello(&stream, &config, cluster_id);
    }
    handshakes.erase(handshake_id);
    co_return client;
  }

  // Runs on the control loop.
  Task<> accept_connection(Stream stream) {
    std::optional<Result<AcceptedClient>> handshake = co_await perform_handshake(stream);
    if (!handshake) {
      co_return;
    }
    Result<AcceptedClient>& client = *handshake;
    if (client.ok() && !client->caller.is_node) {
      if (collector_connection_count >= max_connection_count) {
        client = make_error(ErrorCode::kOverloaded,
                            "collectors have {} connections, the limit for this node's "
                            "memory_limit and RLIMIT_NOFILE",
                            max_connection_count);
      } else {
        ++collector_connection_count;
      }
    }
    if (!client.ok()) {
      std::make_shared<Channel>(std::move(stream))->send_envelope({.payload = client.error()});
      co_return;
    }
    const Executor executor = choose_executor(
        context.runtime, client->caller.is_node ? client->traffic_class : TrafficClass::kBulk);
    stream.set_executor(executor);
    spawn_task(executor, start_connection(std::move(stream), std::move(*client)));
  }

  Task<> start_connection(Stream stream, AcceptedClient client) {
    const auto channel = std::make_shared<Channel>(std::move(stream));
    channel->set_request_admitter(
        [this, caller = client.caller](std::uint32_t method_id, std::size_t byte_count) {
          return admit_request(&caller, method_id, byte_count);
        });
    channel->send_envelope({.payload = make_hello_reply(client, feature_version)});
    Result<Envelope> request = co_await channel->receive_envelope();
    if (request && client.caller.is_node &&
        (client.traffic_class == TrafficClass::kReplication ||
         client.traffic_class == TrafficClass::kLookup) &&
        channel->is_idle()) {
      const Result<const Method*> method = find_method(request->method_id, client.caller);
      if (method && (*method)->executor) {
        channel->get_stream().set_executor(*(*method)->executor);
      }
    }
    spawn_task(channel->get_stream().get_executor(),
               serve_requests(channel, std::move(client), std::move(request)));
  }

  Task<> serve_requests(std::shared_ptr<Channel> channel, AcceptedClient client,
                        Result<Envelope> request) {
    const auto connection = std::make_shared<ServerConnection>(
        ServerConnection{channel->get_stream().get_executor(), channel,
                         std::make_shared<const Caller>(client.caller)});
    while (request.ok() && (request->payload.ok() || request->is_refused) &&
           is_still_authorized(client, config)) {
      if (client.caller.is_node) {
        merge_rollback_count(request->rollback_count);
      }
      if (request->is_refused) {
        channel->send_envelope({request->call_id, 0, request->payload.error()});
      } else if (!request->is_update) {
        // A collector cannot choose its class or principal.
        const WorkContextPtr work_context =
            request->work && client.caller.is_node ? WorkContext::create(*request->work) : nullptr;
        Responder respond = begin_request(connection, *request, work_context);
        dispatch_request(request->method_id, std::move(*request->payload), connection->caller,
                         work_context, connection->executor, std::move(respond));
      } else if (const auto entry = connection->read_contexts.find(request->call_id);
                 entry != connection->read_contexts.end() && request->work) {
        entry->second->merge_attributes(*request->work);
      }
      while (connection->exceeds_limits(config, context.memory)) {
        co_await channel->get_progress_notifier().wait();
      }
      request = co_await channel->receive_envelope();
    }
    channel->get_stream().close();
    collector_connection_count -= client.caller.is_node ? 0 : 1;
    for (const auto& [call_id, work_context] : connection->read_contexts) {
      work_context->cancel();
    }
  }

  ServiceContext& context;
  const RpcServerConfig config;
  Listener listener;
  const Executor local_executor;  // Runs the local requests of methods without an executor.
  const std::shared_ptr<const Caller> local_caller =
      std::make_shared<const Caller>(Caller{.is_node = true, .feeds = {}, .is_local = true});
  TlsContext tls;
  std::uint64_t cluster_id = 0;
  std::atomic<FeatureVersion> feature_version = get_supported_feature_versions().minimum;
  std::atomic<bool> is_started = false;
  const std::size_t max_connection_count = choose_max_connection_count(context.memory);
  std::map<std::uint64_t, Stream*> handshakes;  // In progress, oldest first.
  std::uint64_t next_handshake_id = 0;
  std::atomic<std::size_t> collector_connection_count = 0;
  std::atomic<bool> is_memory_exhausted = false;      // See kNodeRequestTimeout.
  mutable std::mutex methods_mutex;                   // Guards `methods` until start().
  std::unordered_map<std::uint32_t, Method> methods;  // Constant after start().
};

RpcServer::RpcServer(ServiceContext& context, RpcServerConfig config)
    : state_(std::make_unique<State>(context, std::move(config))) {}

RpcServer::~RpcServer() = default;

Status RpcServer::listen() {
  TRAFMAT_ASSIGN(state_->tls, create_tls_context(state_->config.tls));
  return state_->listener.listen(state_->config.listen_address, state_->tls != nullptr);
}

void RpcServer::start() {
  state_->is_started = true;
  // On the control loop, a new connection for heartbeats does not wait for busy general loops.
  state_->listener.start(state_->context.runtime.get_control_executor(),
                         [state = state_.get()](Stream stream) {
                           return state->accept_connection(std::move(stream));
                         });
}

const std::string& RpcServer::get_address() const { return state_->listener.get_address(); }

const RpcServerConfig& RpcServer::get_config() const { return state_->config; }

void RpcServer::set_cluster_id(std::uint64_t cluster_id) { state_->cluster_id = cluster_id; }

void RpcServer::set_feature_version(FeatureVersion version) { state_->feature_version = version; }

void RpcServer::register_payload_handler(std::string_view name, RpcAccess access,
                                         std::optional<Executor> executor, PayloadHandler handler) {
  TRAFMAT_CHECK(!state_->is_started, "method={} is registered after start()", name);
  Metrics& metrics = state_->context.metrics;
  const prometheus::Labels labels = {{"method", std::string(name)}};
  State::Method method{
      std::string(name),
      access,
      std::move(executor),
      std::move(handler),
      &metrics.get_counter("rpc_requests_total", "RPC requests received.", labels),
      &metrics.get_counter("rpc_request_bytes_total", "Bytes of RPC requests received.", labels),
      &metrics.get_counter("rpc_response_bytes_total", "Bytes of RPC responses sent.", labels)};
  if (access == RpcAccess::kNodesAndCollectors) {
    method.request_memory = std::make_unique<FairSemaphore>(
        fmt::format("memory for method={}", name),
        state_->context.memory.get_limit_bytes() / kMethodShareDivisor);
  }
  const std::lock_guard lock(state_->methods_mutex);
  const bool is_new = state_->methods.emplace(compute_method_id(name), std::move(method)).second;
  TRAFMAT_CHECK(is_new, "the id of method={} is already registered", name);
}

void RpcServer::dispatch_local_request(std::uint32_t method_id, RpcPayload request,
                                       Responder respond) {
  if (const Status status = check_payload_size(request); !status.ok()) {
    respond(status.error());
    return;
  }
  state_->dispatch_request(method_id, std::move(request), state_->local_caller, get_work_context(),
                           Executor(), std::move(respond));
}

}  // namespace trafmat
