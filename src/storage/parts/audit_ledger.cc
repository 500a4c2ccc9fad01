#include "storage/parts/audit_ledger.h"

#include <algorithm>
#include <utility>

namespace trafmat {
namespace {

boost::icl::right_open_interval<std::uint64_t> make_interval(OffsetRange range) {
  return {range.begin, std::max(range.begin, range.end)};
}

// Returns the first of the disjoint `ranges` that ends after `offset`.
template <typename Ranges>
auto find_first_after(Ranges& ranges, std::uint64_t offset) {
  const auto next = ranges.upper_bound(offset);
  return next != ranges.begin() && std::prev(next)->second.end > offset ? std::prev(next) : next;
}

}  // namespace

void AuditLedger::mark_due(OffsetRange range) { due_ += make_interval(range); }

void AuditLedger::mark_unverified(OffsetRange range) {
  mark_due(range);
  unverified_ += make_interval(range);
}

void AuditLedger::mark_unsettled_unverified() {
  for (const auto& [begin, range] : unsettled_) {
    mark_unverified({begin, range.end});
  }
}

void AuditLedger::clear_range(OffsetRange range) {
  due_ -= make_interval(range);
  unverified_ -= make_interval(range);
  for (auto entry = find_first_after(unsettled_, range.begin);
       entry != unsettled_.end() && entry->first < range.end; entry = unsettled_.erase(entry)) {
    // The health of the remainders is not known separately.
    mark_unverified({entry->first, range.begin});
    mark_unverified({range.end, entry->second.end});
  }
}

void AuditLedger::add_unsettled_range(std::uint64_t begin, UnsettledRange range) {
  unsettled_[begin] = std::move(range);
}

std::optional<OffsetRange> AuditLedger::find_due_range(std::uint64_t position,
                                                       std::uint64_t end) const {
  for (const std::uint64_t begin : {position, std::uint64_t{0}}) {
    if (const auto due = begin < end ? due_.find(make_interval({begin, end})) : due_.end();
        due != due_.end()) {
      return intersect_ranges({due->lower(), due->upper()}, {begin, end});
    }
  }
  return std::nullopt;
}

std::optional<OffsetRange> AuditLedger::find_urgent_range(TimePoint now) const {
  std::optional<OffsetRange> best;
  int best_tolerance = kFullTolerance + 1;
  for (const auto& [begin, range] : unsettled_) {
    if (range.repair_time <= now && range.health.tolerance < best_tolerance) {
      best = {begin, range.end};
      best_tolerance = range.health.tolerance;
    }
  }
  return best;
}

std::uint64_t AuditLedger::get_first_offset() const {
  return std::min(due_.empty() ? UINT64_MAX : due_.begin()->lower(),
                  unsettled_.empty() ? UINT64_MAX : unsettled_.begin()->first);
}

}  // namespace trafmat
