#pragma once

#include <cstdint>
#include <deque>
#include <utility>

#include "common/packet_loss.h"

namespace trafmat {

// Decides which of the drops that an input reports the feed lacks. A loss at an offset precedes the
// record with that offset. The offsets of the calls other than add_loss() must not decrease.
class RecordedLosses {
 public:
  // `total` is that of the ledger entry which the input continues.
  explicit RecordedLosses(PacketLoss total = {}) : total_(total) {}

  // Repeated reads of the input add nothing after restart_reading().
  void add_loss(std::uint64_t offset, PacketLoss loss);
  void restart_reading() { read_loss_ = {}; }

  // The records before `end` are those of an entry, whose input has stated `entry_loss` among and
  // after them. Only an excess is new, such as the statistics that closing a file appends.
  void skip_entry(std::uint64_t end, PacketLoss entry_loss);
  // The records before `end` are a part of another input, which has stated their losses.
  void skip_records(std::uint64_t end);

  // Returns the new loss up to the record at `offset`, and adds it to the total.
  [[nodiscard]] PacketLoss take_loss(std::uint64_t offset);

  // What the feed has for the input, for InputTotals::recorded_loss.
  [[nodiscard]] PacketLoss get_total() const { return total_; }

 private:
  // Removes the losses before `end`, and returns their excess over stated_loss_.
  PacketLoss remove_losses(std::uint64_t end);

  std::deque<std::pair<std::uint64_t, PacketLoss>> losses_;  // By offset.
  PacketLoss read_loss_;                                     // Since restart_reading().
  PacketLoss added_loss_;
  PacketLoss new_loss_;
  // What the last entry has stated beyond the removed losses. It covers the offsets up to
  // entry_end_.
  PacketLoss stated_loss_;
  std::uint64_t entry_end_ = 0;
  PacketLoss total_;
};

}  // namespace trafmat
