#pragma once

#include <functional>
#include <map>
#include <memory>
#include <utility>

#include "simulation/scenario.h"

namespace trafmat::simulation {

// A NodeId or one of the two constants.
using Endpoint = std::uint32_t;
inline constexpr Endpoint kEtcdEndpoint = kMaxNodeCount;
inline constexpr Endpoint kClientEndpoint = kMaxNodeCount + 1;

template <typename Response>
using Responder = std::function<void(Result<Response>)>;

// Loses, delays, reorders and duplicates messages.
class SimulatedNetwork {
 public:
  static constexpr Duration kMaxMessageDelay = 15s;

  SimulatedNetwork(Simulator& simulator, const Scenario& scenario)
      : simulator_(simulator),
        latency_(scenario.network_latency),
        fault_probability_(scenario.message_fault_probability) {}

  // Runs `handler` at `target` zero or more times, and `done` exactly once.
  template <typename Response>
  void send_request(Endpoint source, Endpoint target, Duration timeout,
                    std::function<void(Responder<Response>)> handler, Responder<Response> done) {
    const auto complete = [pending = std::make_shared<Responder<Response>>(std::move(done))](
                              Result<Response> response) {
      if (*pending) {
        std::exchange(*pending, nullptr)(std::move(response));
      }
    };
    const auto reset = [complete] { complete(Error{ErrorCode::kUnavailable, "reset"}); };
    const auto respond = [=, this](Result<Response> response) {
      send_message(
          target, source, [complete, response = std::move(response)] { complete(response); },
          reset);
    };
    send_message(
        source, target, [handler = std::move(handler), respond] { handler(respond); }, reset);
    simulator_.schedule_event(timeout,
                              [complete] { complete(Error{ErrorCode::kTimeout, "timeout"}); });
  }

  // Loses the messages of one direction.
  void block_link(Endpoint source, Endpoint target, Duration duration);

  // Messages that are already delayed still arrive late.
  void stop_faults();
  void resume_faults(double probability) { fault_probability_ = probability; }

 private:
  // The loss of a message may reset its connection, which calls `reset`.
  void send_message(Endpoint source, Endpoint target, std::function<void()> deliver,
                    std::function<void()> reset);

  Simulator& simulator_;
  Duration latency_;
  double fault_probability_;
  std::map<std::pair<Endpoint, Endpoint>, TimePoint> blocked_until_;
};

}  // namespace trafmat::simulation
