#include "storage/parts/loss_table.h"

namespace trafmat {
namespace {

OffsetSet make_offset_set(const std::vector<OffsetRange>& ranges) {
  OffsetSet offsets;
  for (const OffsetRange range : ranges) {
    offsets.add({range.begin, range.end});
  }
  return offsets;
}

std::vector<OffsetRange> list_first_ranges(const OffsetSet& offsets) {
  std::vector<OffsetRange> ranges;
  for (auto range = offsets.begin();
       range != offsets.end() && ranges.size() < PartLosses::kMaxRangeCount; ++range) {
    ranges.push_back({range->lower(), range->upper()});
  }
  return ranges;
}

}  // namespace

LossTable::LossTable(const PartLosses& stored)
    : acceptable_(make_offset_set(stored.acceptable)),
      confirmed_(make_offset_set(stored.confirmed)) {}

bool LossTable::try_accept_loss(OffsetRange frame, bool has_all_listings) {
  const OffsetSet::interval_type offsets(frame.begin, frame.end);
  if (is_confirmed(frame)) {
    return true;
  }
  if (!has_all_listings || !boost::icl::contains(acceptable_, offsets)) {
    return false;
  }
  confirmed_.add(offsets);
  has_changes_ = true;
  return true;
}

bool LossTable::is_confirmed(OffsetRange frame) const {
  return boost::icl::contains(confirmed_, OffsetSet::interval_type(frame.begin, frame.end));
}

void LossTable::mark_readable(const OffsetSet& frames) {
  has_changes_ |= boost::icl::intersects(acceptable_, frames);
  acceptable_ -= frames;
  confirmed_ -= frames;
}

PartLosses LossTable::take_losses() {
  has_changes_ = false;
  PartLosses losses{list_first_ranges(acceptable_), list_first_ranges(confirmed_)};
  if (!losses.acceptable.empty()) {
    losses.acceptable.back().end = acceptable_.rbegin()->upper();
  }
  return losses;
}

}  // namespace trafmat
