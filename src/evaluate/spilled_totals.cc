#include "evaluate/spilled_totals.h"

#include <algorithm>
#include <utility>

namespace trafmat {

SpilledTotals::SpilledTotals(SpillDirectory& directory, MemoryBudget& memory,
                             std::vector<std::uint32_t> partition_boundaries)
    : directory_(directory),
      memory_(memory),
      partition_boundaries_(std::move(partition_boundaries)) {}

void SpilledTotals::add_messages(const std::vector<TotalsMessages>& messages) {
  std::size_t message_count = 0;
  for (std::size_t index = 0; index < messages.size(); ++index) {
    for (const SharedBytes& message : messages[index]) {
      Result<SpillDirectory::BytesReader> reader = directory_.spill_bytes(message.span());
      const std::lock_guard lock(mutex_);
      has_failed_ = has_failed_ || !reader.ok();
      if (has_failed_) {
        readers_.clear();
        return;
      }
      readers_[partition_boundaries_[index]].push_back(std::move(*reader));
      ++message_count;
    }
  }
  MemoryReservation reservation = memory_.force_reserve(message_count * kBytesPerMessage);
  const std::lock_guard lock(mutex_);
  reservations_.push_back(std::move(reservation));
}

bool SpilledTotals::has_round(const ExchangeRound& round) {
  const std::lock_guard lock(mutex_);
  return !has_failed_ &&
         !std::ranges::search(partition_boundaries_, round.partition_boundaries).empty();
}

Result<TotalsMessages> SpilledTotals::take_messages(std::uint32_t first_partition) {
  std::unique_lock lock(mutex_);
  const std::vector<SpillDirectory::BytesReader> readers =
      std::exchange(readers_[first_partition], {});
  lock.unlock();
  TotalsMessages messages;
  for (const SpillDirectory::BytesReader& read_bytes : readers) {
    TRAFMAT_ASSIGN(messages.emplace_back(), read_bytes());
  }
  return messages;
}

}  // namespace trafmat
