#pragma once

#include <cstdint>
#include <functional>
#include <string_view>

#include "common/async.h"
#include "rpc/client.h"
#include "storage/parts/part_layout.h"

namespace trafmat {

// Calls the current leader of one feed, and the holders of its parts. Confined to one executor.
class LeaderChannel {
 public:
  // Returns whether to repeat a call that failed with a retryable error.
  using RetryPredicate = std::function<bool(const Error&)>;

  struct Call {
    std::string_view method_name;
    TrafficClass traffic_class = TrafficClass::kControl;
    RpcPayload payload;
    CallOptions options;
  };

  virtual ~LeaderChannel() = default;

  // Calls an idempotent method, with backoff between attempts. options.timeout limits each
  // attempt, but one is abandoned as soon as the leadership moves, so a paused leader costs only
  // the time to detect it. After each timeout, a large call gets more time for its transfer.
  template <typename Request, typename Response>
  Task<RpcResult<Response>> call(const RpcMethod<Request, Response>& method, const Request& request,
                                 CallOptions options, RetryPredicate should_retry) {
    RpcPayload payload = serialize_payload(request, std::move(options.attachments));
    return RpcClient::parse_response<Response>(
        send_with_retry({method.name, method.traffic_class, std::move(payload), std::move(options)},
                        std::move(should_retry)));
  }

  // Calls `node` once. The task does not refer to the arguments or to this object.
  template <typename Request, typename Response>
  Task<RpcResult<Response>> call_node(const PartNode& node,
                                      const RpcMethod<Request, Response>& method,
                                      const Request& request, CallOptions options) {
    RpcPayload payload = serialize_payload(request, std::move(options.attachments));
    return RpcClient::parse_response<Response>(send_to_node(
        node, {method.name, method.traffic_class, std::move(payload), std::move(options)}));
  }

  // Never null. Has no nodes until the first lookup.
  [[nodiscard]] virtual PartLayoutPtr get_part_layout() const = 0;

  // The task must not refer to the arguments or to this object.
  virtual Task<Result<RpcPayload>> send_to_node(const PartNode& node, const Call& call) = 0;

  // Looks the leader and the layout up again, within a fraction of a second.
  virtual Task<Status> refresh_leader() = 0;

  // If the layout is older than `version`, the next call looks it up meanwhile.
  void note_placement_version(std::uint64_t version) { leader_placement_version_ = version; }

 protected:
  // Sends to the last known leader. The task must not refer to `call` or to this object.
  virtual Task<Result<RpcPayload>> send_to_leader(const Call& call) = 0;

  // Changes whenever the known leader does; 0 while none is known.
  [[nodiscard]] virtual std::uint64_t get_leader_generation() const = 0;

 private:
  Task<Result<RpcPayload>> send_with_retry(Call call, RetryPredicate should_retry);
  // `generation` is that of the previous attempt, or 0, and becomes that of this one.
  Task<Result<RpcPayload>> send_once(const Call& call, std::uint64_t& generation);

  std::uint64_t leader_placement_version_ = 0;
};

}  // namespace trafmat
