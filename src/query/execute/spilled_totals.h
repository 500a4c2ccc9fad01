#pragma once

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <mutex>
#include <vector>

#include "common/memory_budget.h"
#include "layers/cascade/spill_directory.h"
#include "query/execute/exchange_plan.h"
#include "query/execute/totals_format.h"

namespace trafmat {

// Holds a shard's messages for several rounds in spill files, so that one pass over its layers
// serves all those rounds. Thread-safe.
class SpilledTotals {
 public:
  // The most reducers whose write buffers fit a node with `memory`.
  [[nodiscard]] static std::size_t get_max_reducer_count(const MemoryBudget& memory);

  // `partition_boundaries` are consecutive ones of ExchangeRound::combined_round.
  SpilledTotals(SpillDirectory& directory, MemoryBudget& memory,
                std::vector<std::uint32_t> partition_boundaries);

  // Writes messages[i] for the partitions from partition_boundaries[i]. Blocks.
  void add_messages(const std::vector<TotalsMessages>& messages);

  // Writes the buffered messages. Call it after the last add_messages(). Blocks.
  void flush_messages();

  // Whether every write succeeded, and `round` is one of the combined rounds.
  [[nodiscard]] bool has_round(const ExchangeRound& round) const;

  // Reads and removes the messages of the reducer whose partitions begin at `first_partition`.
  // Blocks.
  Result<TotalsMessages> take_messages(std::uint32_t first_partition);

 private:
  // Small messages share an extent, in which each follows its 32-bit size.
  struct Reducer {
    std::mutex mutex;
    TotalsMessages buffered_messages;
    std::size_t buffered_bytes = 0;
    std::vector<SpillDirectory::BytesReader> extents;
    std::vector<MemoryReservation> reservations;  // For `extents`.
  };

  void write_extent(Reducer& reducer);

  SpillDirectory& directory_;
  MemoryBudget& memory_;
  const std::vector<std::uint32_t> partition_boundaries_;
  std::vector<Reducer> reducers_;
  MemoryReservation buffer_memory_;
  std::atomic<bool> has_failed_ = false;
};

}  // namespace trafmat
