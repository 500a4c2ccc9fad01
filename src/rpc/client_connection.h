#pragma once

#include <boost/asio/steady_timer.hpp>
#include <cstddef>
#include <cstdint>
#include <map>
#include <memory>
#include <string>

#include "common/future.h"
#include "rpc/channel.h"
#include "rpc/client.h"

namespace trafmat {

struct OutgoingCall {
  std::string method_name;
  RpcPayload request;
  Duration timeout{};
  Future<Result<RpcPayload>> response;
  PeerHealth* peer_health = nullptr;
  NodeId peer = 0;
  WorkContextPtr context = get_work_context();
};

// The calls to one server in one traffic class, over a channel that is opened on demand. The
// public methods are thread-safe and take effect in call order.
class ClientConnection : public std::enable_shared_from_this<ClientConnection> {
 public:
  ClientConnection(Executor executor, std::string address, TrafficClass traffic_class,
                   std::shared_ptr<const RpcClientConfig> config);

  void submit_call(OutgoingCall call);

  // Closes the channel and fails the calls submitted so far.
  void disconnect(Error reason);

 private:
  struct PendingCall {
    OutgoingCall call;  // Holds the request until the channel is open.
    TimePoint deadline;
    SendLane lane;
    WorkContext::Subscription subscription;
  };

  void start_call(OutgoingCall call);
  void send_request(std::uint64_t call_id, PendingCall& pending);
  void send_update(std::uint64_t call_id, bool has_expired);
  void schedule_expiry(TimePoint deadline);
  void expire_calls();
  void complete_call(std::uint64_t call_id, CallOutcome outcome, Result<RpcPayload> response);
  Task<> run_channel(std::uint64_t generation);
  Task<Error> receive_responses(std::shared_ptr<Channel> channel);
  void schedule_idle_check();
  void close_channel(const Error& reason);

  const Executor executor_;
  const std::string address_;
  const TrafficClass traffic_class_;
  const std::shared_ptr<const RpcClientConfig> config_;

  bool is_open_ = false;          // Also true while the channel is being opened.
  std::uint64_t generation_ = 0;  // Increases with each close_channel().
  std::shared_ptr<Channel> channel_;
  asio::steady_timer idle_timer_;
  // One timer serves all calls, so that a call costs no system call to set it.
  asio::steady_timer expiry_timer_;
  TimePoint expiry_time_ = TimePoint::max();
  std::uint64_t next_call_id_ = 1;
  std::map<std::uint64_t, PendingCall> pending_calls_;
  std::size_t held_request_bytes_ = 0;
};

}  // namespace trafmat
