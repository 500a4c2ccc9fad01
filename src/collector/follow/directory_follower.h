#pragma once

#include <functional>
#include <string>

#include "capture/input.h"
#include "collector/input_collector.h"

namespace trafmat {

// Both are called on the thread of follow_directory().
struct FollowCallbacks {
  std::function<void(const std::string& message)> on_warning;
  std::function<void(const Input& input, const InputOutcome& outcome)> on_input;
};

// Sends the files of a directory in which one program writes and rotates captures, until `stop` is
// set and everything that was read is acknowledged. A thread lists the directory also while the
// collector reads or waits for the cluster, so that a file which disappears unread is stated.
Status follow_directory(const std::string& directory, const InputSettings& settings,
                        InputCollector& collector, const StopFlag& stop,
                        const FollowCallbacks& callbacks);

}  // namespace trafmat
