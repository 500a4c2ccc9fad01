#pragma once

#include <boost/icl/interval_set.hpp>
#include <cstdint>
#include <map>
#include <optional>
#include <set>

#include "common/clock.h"
#include "storage/parts/repair_planner.h"

namespace trafmat {

using OffsetSet = boost::icl::interval_set<std::uint64_t, std::less,
                                           boost::icl::right_open_interval<std::uint64_t>>;

// Records which valid offsets of a feed an audit still has to visit. All others hold only settled
// groups, or new frames, which were complete when they committed. Performs no I/O.
class AuditLedger {
 public:
  // The outcome of a visit that found unsettled groups.
  struct UnsettledRange {
    std::uint64_t end = 0;
    std::set<std::uint64_t> segment_begins;
    GroupHealth health;
    TimePoint repair_time;  // When to visit it for repair.
  };

  // A due range is visited once it is committed. An unverified one is also due, and the health of
  // its groups is unknown until then.
  void mark_due(OffsetRange range);
  void mark_unverified(OffsetRange range);
  void mark_unsettled_unverified();
  // Forgets everything about `range`.
  void clear_range(OffsetRange range);
  void add_unsettled_range(std::uint64_t begin, UnsettledRange range);

  // Returns the first due range below `end` that follows `position`, or else the first of all. So
  // ranges that become due again and again do not starve later ones.
  [[nodiscard]] std::optional<OffsetRange> find_due_range(std::uint64_t position,
                                                          std::uint64_t end) const;
  // Returns the range with the lowest tolerance among those whose repair_time has come.
  [[nodiscard]] std::optional<OffsetRange> find_urgent_range(TimePoint now) const;

  [[nodiscard]] bool has_unverified_range() const { return !unverified_.empty(); }
  // The lowest offset that is due or unsettled.
  [[nodiscard]] std::uint64_t get_first_offset() const;
  [[nodiscard]] const std::map<std::uint64_t, UnsettledRange>& get_unsettled_ranges() const {
    return unsettled_;
  }

 private:
  OffsetSet due_;
  OffsetSet unverified_;
  std::map<std::uint64_t, UnsettledRange> unsettled_;  // Disjoint, by their begin.
};

}  // namespace trafmat
