#pragma once

#include <chrono>
#include <cstddef>
#include <optional>

#include "common/clock.h"

namespace trafmat {

// Limits the bytes that a connection has in flight while its round-trip time shows a queue in the
// network. TCP alone fills that queue, where heartbeats and small calls of every other connection
// wait behind the data. With the limit, the queue holds about kTargetDelay of data, however many
// connections share the link, and the rest waits at the senders. Performs no I/O.
class SendWindow {
 public:
  // Above TCP's delayed acknowledgements of 40 ms, which therefore never look like a queue.
  static constexpr Duration kTargetDelay = std::chrono::milliseconds(50);

  struct Sample {
    Duration wall_time;  // Since the Unix epoch.
    Duration round_trip_time;
    Duration min_round_trip_time;
    std::size_t in_flight_bytes = 0;
  };

  void add_sample(const Sample& sample);

  // Returns nullopt while TCP's own window is enough.
  [[nodiscard]] std::optional<std::size_t> get_limit_bytes() const;

 private:
  // Returns whether a probe is in progress.
  bool advance_probe(const Sample& sample);

  std::optional<double> limit_bytes_;
  Duration base_time_ = Duration::max();  // The round-trip time without a queue.
  Duration change_time_{};
  std::optional<Sample> probe_start_;  // While a probe is in progress.
};

}  // namespace trafmat
