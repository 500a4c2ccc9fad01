#pragma once

#include "cli/command.h"
#include "workload/run_callbacks.h"
#include "workload/scenario.h"

namespace trafmat {

// Adds the options that `bench` and `simulate` must agree on, except the scenario and feed count.
void add_traffic_options(CLI::App& command, ScenarioOptions& options);

// Adds --fault and --zones.
void add_fault_options(CLI::App& command, ScenarioOptions& options);

// Prints progress on standard error and cancels on SIGINT or SIGTERM. Call it before starting any
// thread.
[[nodiscard]] RunCallbacks make_terminal_callbacks();

}  // namespace trafmat
