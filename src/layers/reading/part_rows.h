#pragma once

#include <cstdint>
#include <map>
#include <mutex>
#include <optional>
#include <vector>

#include "common/cut.h"

namespace trafmat {

// Remembers which row of the cells stored the parts of each feed's windows, as their holders have
// reported it. A wrong answer costs remote reads, never exactness. Thread-safe.
class PartRows {
 public:
  using Row = std::optional<std::uint32_t>;  // Absent for whole frames.

  struct Segment {
    OffsetRange range;
    Row row;

    bool operator==(const Segment&) const = default;
  };

  // Ignores a window that precedes a recorded one.
  void record_window(FeedId feed, OffsetRange window, Row row);
  [[nodiscard]] bool has_feed(FeedId feed) const;
  void erase_feed(FeedId feed);

  // Divides `range` where the row changes. Offsets outside the recorded windows count as the
  // nearest one, and those of an unknown feed as whole frames.
  [[nodiscard]] std::vector<Segment> list_segments(FeedId feed, OffsetRange range) const;

  // Returns the row of the largest segment of `range`.
  [[nodiscard]] Row find_row(FeedId feed, OffsetRange range) const;

 private:
  struct Feed {
    std::map<std::uint64_t, Row> rows;  // By the offset at which each begins.
    std::uint64_t valid_end = 0;
  };

  mutable std::mutex mutex_;
  std::map<FeedId, Feed> feeds_;
};

}  // namespace trafmat
