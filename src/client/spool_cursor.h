#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "protocol/spool.pb.h"

namespace trafmat {

// What the feed's log records of a spool: the last committed group of each of its most recent runs.
// With several runs, a copy of the directory does not take its groups for those of the original.
class SpoolCursor {
 public:
  SpoolCursor() = default;
  explicit SpoolCursor(std::string_view serialized);

  // A run that precedes all recorded ones is covered if its entry may have been evicted, because
  // runs are sent in order.
  [[nodiscard]] bool covers_group(const wire::GroupDescriptor& group) const;
  // Whether no group of its run is missing between this cursor and `group`.
  [[nodiscard]] bool precedes_group(const wire::GroupDescriptor& group) const;
  void advance_past(const wire::GroupDescriptor& group);

  [[nodiscard]] std::string serialize() const;

 private:
  struct Entry {
    std::uint64_t run = 0;
    std::uint64_t index = 0;
  };

  std::vector<Entry> entries_;  // In the order of their commits.
};

}  // namespace trafmat
