#include "simulation/simulated_network.h"

namespace trafmat::simulation {

void SimulatedNetwork::block_link(Endpoint source, Endpoint target, Duration duration) {
  if (source != target) {
    simulator_.trace_event("block {}->{} for {:.3f} s", source, target, to_seconds(duration));
    blocked_until_[{source, target}] = simulator_.get_time() + duration;
  }
}

void SimulatedNetwork::stop_faults() {
  fault_probability_ = 0;
  blocked_until_.clear();
}

void SimulatedNetwork::send_message(Endpoint source, Endpoint target, std::function<void()> deliver,
                                    std::function<void()> reset) {
  const auto link = blocked_until_.find({source, target});
  const bool is_blocked = link != blocked_until_.end() && simulator_.get_time() < link->second;
  if (is_blocked || simulator_.draw_boolean(fault_probability_)) {
    if (simulator_.draw_boolean(0.7)) {
      simulator_.schedule_event(simulator_.draw_duration(1s), std::move(reset));
    }
    return;
  }
  if (simulator_.draw_boolean(fault_probability_)) {
    simulator_.count_situation("duplicated message");
    simulator_.schedule_event(simulator_.draw_duration(kMaxMessageDelay), deliver);
  }
  const Duration max_delay =
      simulator_.draw_boolean(fault_probability_) ? kMaxMessageDelay : latency_;
  simulator_.schedule_event(simulator_.draw_duration(max_delay), std::move(deliver));
}

}  // namespace trafmat::simulation
