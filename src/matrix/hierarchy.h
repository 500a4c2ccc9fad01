#pragma once

#include <map>
#include <optional>
#include <vector>

#include "common/clock.h"
#include "common/cut.h"
#include "matrix/layer.h"

namespace trafmat {

// The layers of one packet stream, indexed by the valid offsets that they hold. When small layers
// fill a window of one of the hierarchy's levels, their sum becomes a layer of that level, which
// supersedes them and may fill a window of the next level.
//
// The caller computes the sums, and erases layers that it no longer needs.
// Accepts packed layers. Not thread-safe.
class Hierarchy {
 public:
  struct Entry {
    LayerPtr layer;
    TimePoint use_time;  // The latest.
  };

  // A part of a range: a held layer, or a gap if `layer` is null.
  struct Segment {
    OffsetRange range;
    LayerPtr layer;
  };

  struct Merge {
    OffsetRange window;
    std::vector<Segment> inputs;  // They partition `window` without gaps.
  };

  // `levels` must be strictly increasing.
  explicit Hierarchy(std::vector<int> levels);

  // Adds or replaces the layer of `range`.
  void insert_layer(OffsetRange range, LayerPtr layer, TimePoint use_time);
  // Returns the erased layer, or null.
  LayerPtr erase_layer(OffsetRange range);

  // Partitions `range`, taking the longest layer that fits at each offset, and records that
  // these layers were used at `use_time`. Takes O(log(entries)) time per segment.
  [[nodiscard]] std::vector<Segment> cover_range(OffsetRange range, TimePoint use_time);

  // Returns the merge that produces the parent window of `range`, if smaller layers fill that
  // window and no layer holds it yet.
  [[nodiscard]] std::optional<Merge> plan_merge(OffsetRange range, TimePoint use_time);

  // Returns the smallest window of the hierarchy's levels that strictly contains `range`.
  [[nodiscard]] std::optional<OffsetRange> find_parent_window(OffsetRange range) const;

  // Whether a layer holds a window of the hierarchy's levels that strictly contains `range`.
  [[nodiscard]] bool is_superseded(OffsetRange range) const;

  [[nodiscard]] const std::map<OffsetRange, Entry>& get_entries() const { return entries_; }

 private:
  std::vector<int> levels_;
  std::map<OffsetRange, Entry> entries_;
};

}  // namespace trafmat
