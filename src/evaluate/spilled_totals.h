#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <mutex>
#include <vector>

#include "common/memory_budget.h"
#include "evaluate/exchange_plan.h"
#include "evaluate/totals_format.h"
#include "tile/layers/spill_directory.h"

namespace trafmat {

// Holds a shard's messages for several rounds in spill files, so that one pass over its layers
// serves all those rounds. Thread-safe.
class SpilledTotals {
 public:
  static constexpr std::size_t kBytesPerMessage = 160;  // Of memory.

  // `partition_boundaries` are consecutive ones of ExchangeRound::combined_round.
  SpilledTotals(SpillDirectory& directory, MemoryBudget& memory,
                std::vector<std::uint32_t> partition_boundaries);

  // Writes messages[i] for the partitions from partition_boundaries[i]. Blocks.
  void add_messages(const std::vector<TotalsMessages>& messages);

  // Whether every write succeeded, and `round` is one of the combined rounds.
  [[nodiscard]] bool has_round(const ExchangeRound& round);

  // Reads and removes the messages of the reducer whose partitions begin at `first_partition`.
  // Blocks.
  Result<TotalsMessages> take_messages(std::uint32_t first_partition);

 private:
  SpillDirectory& directory_;
  MemoryBudget& memory_;
  const std::vector<std::uint32_t> partition_boundaries_;
  std::mutex mutex_;
  std::map<std::uint32_t, std::vector<SpillDirectory::BytesReader>>
      readers_;                                  // By first partition.
  std::vector<MemoryReservation> reservations_;  // For readers_.
  bool has_failed_ = false;
};

}  // namespace trafmat
