#include "collector/recorded_losses.h"

#include <algorithm>

namespace trafmat {
namespace {

// Further undecided losses move to the offset of the last one.
constexpr std::size_t kMaxLossCount = std::size_t{1} << 20;

PacketLoss compute_excess(PacketLoss loss, PacketLoss limit) {
  const auto subtract = [](std::uint64_t left, std::uint64_t right) {
    return left - std::min(left, right);
  };
  return {subtract(loss.packet_count, limit.packet_count),
          subtract(loss.unknown_loss_count, limit.unknown_loss_count),
          subtract(loss.unobserved_microseconds, limit.unobserved_microseconds)};
}

}  // namespace

void RecordedLosses::add_loss(std::uint64_t offset, PacketLoss loss) {
  read_loss_ += loss;
  const PacketLoss excess = compute_excess(read_loss_, added_loss_);
  if (excess.is_empty()) {
    return;
  }
  added_loss_ += excess;
  if (losses_.size() < kMaxLossCount) {
    losses_.emplace_back(offset, PacketLoss{});
  }
  losses_.back().second += excess;
}

void RecordedLosses::skip_entry(std::uint64_t end, PacketLoss entry_loss) {
  stated_loss_ += entry_loss;  // The loss between two adjoining entries belongs to either.
  entry_end_ = end;
  total_ += entry_loss;
  new_loss_ += remove_losses(end);
}

void RecordedLosses::skip_records(std::uint64_t end) { total_ += remove_losses(end); }

PacketLoss RecordedLosses::take_loss(std::uint64_t offset) {
  new_loss_ += remove_losses(offset + 1);
  total_ += new_loss_;
  return std::exchange(new_loss_, {});
}

PacketLoss RecordedLosses::remove_losses(std::uint64_t end) {
  PacketLoss excess;
  for (; !losses_.empty() && losses_.front().first < end; losses_.pop_front()) {
    const auto& [offset, loss] = losses_.front();
    if (offset > entry_end_) {
      stated_loss_ = {};
    }
    excess += compute_excess(loss, stated_loss_);
    stated_loss_ = compute_excess(stated_loss_, loss);
  }
  return excess;
}

}  // namespace trafmat
