#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <span>

#include "common/clock.h"
#include "storage/files/part_index.h"

namespace trafmat {

enum class DiskPressure : std::uint8_t { kNone, kNearlyFull, kFull };

// Decides when to copy the live parts out of a file. The feeds in a file mostly expire within
// seconds of each other, so it copies only once waiting costs space that is needed or the file has
// stopped shrinking. Performs no I/O. See journal/part-store.md.
class CompactionPolicy {
 public:
  // Call it periodically with all files. Returns the one to empty next, which may be empty already.
  [[nodiscard]] std::optional<PartFileNumber> select_file(std::span<const PartFileUsage> files,
                                                          DiskPressure pressure, TimePoint now);

 private:
  struct Observation {
    std::uint64_t dead_bytes = 0;
    TimePoint since;
  };

  std::map<PartFileNumber, Observation> observations_;  // Of the files that are mostly dead.
};

}  // namespace trafmat
