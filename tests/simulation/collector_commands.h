#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "simulation/collector_process.h"

// The forms of `collect`. Each tells the checker which packets it is responsible for.
namespace trafmat::simulation {

// `collect --follow`. `max_event_count` is as for SimulatedLister.
[[nodiscard]] std::unique_ptr<CollectorProcess> make_follower(
    CollectorWorld& world, std::optional<std::size_t> max_event_count);

// `collect PATH...`, which also delivers the spool.
[[nodiscard]] std::unique_ptr<CollectorProcess> make_file_command(CollectorWorld& world,
                                                                  SimulatedSpool* spool,
                                                                  std::vector<std::string> paths);

struct StreamConfig {
  bool is_interface = false;
  // If set, the pipe has these packets, as from `cat`. Otherwise it is from a running capture.
  std::optional<OffsetRange> replayed_packets;
  bool is_live = true;    // Whether the collector takes a replayed pipe for a running capture.
  std::string copy_path;  // If not empty, `tee` saves the pipe there.
};

// `collect -` or `collect INTERFACE`.
[[nodiscard]] std::unique_ptr<CollectorProcess> make_stream_command(CollectorWorld& world,
                                                                    SimulatedSpool* spool,
                                                                    StreamConfig config);

}  // namespace trafmat::simulation
