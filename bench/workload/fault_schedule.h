#pragma once

#include <array>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "common/result.h"
#include "protocol/workload.pb.h"

namespace trafmat {

enum class FaultAction : std::uint8_t {
  kKill,     // SIGKILL.
  kStart,    // Starts a killed node, or adds a new one.
  kPause,    // SIGSTOP.
  kResume,   // SIGCONT.
  kConfine,  // Restricts the node to one processor.
  kRelease,  // Ends kConfine.
  kRestart,  // Waits for safe_to_stop, restarts the node, and waits until the cluster is healthy.
  kRemove,   // Drains, stops and removes the nodes.
  kMark,     // Only begins a row of the report, for a fault that another program injects.
};

inline constexpr std::array<std::string_view, 9> kFaultActionNames = {
    "kill", "start", "pause", "resume", "confine", "release", "restart", "remove", "mark"};

// Appends `steps` to the scenario's faults, with their times multiplied by `time_scale`. Each is
// SECONDS:ACTION[:NODES]. NODES is a list such as 0-2+5, `all`, `publisher`, or one of `random`,
// `two` and `zone`, which the scenario's seed selects. The default is the previous step's nodes.
// A restart becomes one step per node.
Status add_faults(const std::vector<std::string>& steps, double time_scale,
                  wire::Scenario& scenario);

[[nodiscard]] inline FaultAction get_action(const wire::ScheduledFault& fault) {
  return static_cast<FaultAction>(fault.action());
}

}  // namespace trafmat
