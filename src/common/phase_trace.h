#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "common/clock.h"

namespace trafmat {

// Logs how long the phases of one operation took, for bench/time_table.py. The destructor writes
//
//   trace=KIND id=HEX start=UNIX_MICROSECONDS NAME=VALUE... PHASE_us=MICROSECONDS...
//
// It is off unless SPDLOG_LEVEL includes `phases=debug`, because it writes about 20 KB per second
// and busy node. Turn it on to find what slow requests wait for (journal/where-the-time-goes.md).
class PhaseTrace {
 public:
  // One id in `sample_period` is traced, so all nodes trace their parts of the same operations.
  PhaseTrace(std::string_view kind, std::uint64_t id, std::uint64_t sample_period);
  // For an operation that no other node traces.
  PhaseTrace(std::string_view kind, std::uint64_t sample_period);
  PhaseTrace(const PhaseTrace&) = delete;
  PhaseTrace& operator=(const PhaseTrace&) = delete;
  ~PhaseTrace();

  void add_value(std::string_view name, std::uint64_t value);

  // The phase began when the previous one ended, or at construction.
  void end_phase(std::string_view name);

 private:
  std::string line_;  // Empty if the operation is not traced.
  TimePoint phase_start_time_;
};

// The period of all traces of queries.
inline constexpr std::uint64_t kQuerySamplePeriod = 5;

}  // namespace trafmat
