#pragma once

#include <functional>
#include <string>
#include <vector>

#include "common/memory_budget.h"
#include "query/rollup/rollup_reader.h"

namespace trafmat {

// Appends rollups and merges them. A rollup takes effect with its last record, together with the
// cursors that follow it, so a crash leaves every packet under one root or under none. After an
// error of `append_records` the writer is unusable. Use it from one coroutine.
class RollupWriter {
 public:
  struct Record {
    std::string payload;
    std::string checkpoint;
  };
  // Returns when the records from `first_sequence` on have committed.
  using Appender = std::function<Task<Status>(std::uint64_t first_sequence, std::vector<Record>)>;

  // `state` is that of the log's last record, which precedes `sequence_end`.
  RollupWriter(RollupState state, std::uint64_t sequence_end, const RollupReader& reader,
               MemoryBudget& memory, Appender append_records)
      : state_(std::move(state)),
        sequence_end_(sequence_end),
        reader_(reader),
        memory_(memory),
        append_records_(std::move(append_records)) {}

  // As of the last commit.
  [[nodiscard]] const RollupState& get_state() const { return state_; }
  [[nodiscard]] std::uint64_t get_sequence_end() const { return sequence_end_; }

  // Each commits `next` as the state. The second adds `rollup` to its roots.
  Task<Status> commit_state(RollupState next);
  Task<Status> commit_rollup(Rollup rollup, RollupState next);

  // Gives a parent to each group of roots whose period does not contain the state's next_time. A
  // root that cannot be read stays one. Records below `sequence_floor` have expired.
  Task<Status> merge_roots(std::uint64_t sequence_floor);

 private:
  Task<Status> merge_group(RollupTier tier, std::vector<RollupLink> children);
  // `reservation` covers the result. After an error, `failed_link` is the unreadable child.
  Task<Result<Rollup>> merge_children(RollupTier tier, const std::vector<RollupLink>& children,
                                      MemoryReservation& reservation, RollupLink& failed_link);

  RollupState state_;
  std::uint64_t sequence_end_;
  const RollupReader& reader_;
  MemoryBudget& memory_;
  Appender append_records_;
};

}  // namespace trafmat
