#pragma once

#include "storage/log/log_types.h"
#include "storage/parts/audit_ledger.h"

namespace trafmat {

// The frames of a feed whose loss an operator has accepted. An acceptance ends once its frame has
// been found readable, so it hides no later loss. Performs no I/O.
class LossTable {
 public:
  explicit LossTable(const PartLosses& stored);

  // Returns whether the loss of the unreadable `frame` is accepted. That needs one visit in which
  // every node has answered, in this epoch or an earlier one.
  bool try_accept_loss(OffsetRange frame, bool has_all_listings);
  [[nodiscard]] bool is_confirmed(OffsetRange frame) const;
  void mark_readable(const OffsetSet& frames);

  // Whether it has changed since the last take_losses().
  [[nodiscard]] bool has_changes() const { return has_changes_; }
  // Returns at most 128 ranges per list: `acceptable` may cover more frames, and `confirmed` fewer.
  [[nodiscard]] PartLosses take_losses();

 private:
  OffsetSet acceptable_;
  OffsetSet confirmed_;
  bool has_changes_ = false;
};

}  // namespace trafmat
