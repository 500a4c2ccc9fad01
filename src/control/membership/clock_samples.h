#pragma once

#include <map>
#include <optional>

#include "common/clock.h"
#include "common/identifiers.h"

namespace trafmat {

// A wall clock's time minus this node's boot time, in microseconds. It changes only when that wall
// clock steps or drifts.
using ClockOffset = std::int64_t;

// Selects the median of this node's wall clock and those of its peers. Performs no I/O.
class ClockSamples {
 public:
  // Clocks that differ by at most this agree.
  static constexpr ClockOffset kTolerance = 100'000;
  // A peer's sample is replaced by those of other peers that are this much newer.
  static constexpr Duration kMaxSampleLag = std::chrono::seconds(10);
  // Without any newer one it lasts this long, so that a pause or a partition changes no time.
  static constexpr Duration kMaxSampleAge = std::chrono::hours(1);

  // The wall clock of `node` showed `time` between `send_time` and `receive_time`.
  void add_sample(NodeId node, UnixMicros time, BootTime send_time, BootTime receive_time);

  // How many clocks there would be, with this node's, if all nodes ran. The first majority must be
  // one of those, because the nodes of one host can be the first to start.
  void set_clock_count(std::size_t count) { clock_count_ = count; }

  // A peer that has seen a majority used `offset`. It decides a tie until this node has seen one.
  void inherit_offset(ClockOffset offset) { agreed_offset_ = agreed_offset_.value_or(offset); }

  // Returns `own_offset` if it agrees with at least half of the peers. Of two equally large groups
  // of clocks, it stays with the last majority. Without one it takes the earlier, because a stored
  // time that is ahead cannot be corrected.
  ClockOffset select_offset(ClockOffset own_offset, BootTime now);

  // Whether the last result of select_offset rests on a majority, now or earlier.
  [[nodiscard]] bool has_agreement() const { return agreed_offset_.has_value(); }

 private:
  struct Sample {
    ClockOffset min_offset = 0;
    ClockOffset max_offset = 0;
    BootTime time;
  };

  std::map<NodeId, Sample> samples_;
  std::optional<ClockOffset> agreed_offset_;
  std::size_t clock_count_ = 0;
};

}  // namespace trafmat
