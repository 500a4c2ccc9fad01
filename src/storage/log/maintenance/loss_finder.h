#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <vector>

#include "storage/log/leader/leader_context.h"

namespace trafmat {

// Reads a closed segment to find the records that no listed copy has intact.
class LossFinder {
 public:
  // Fails if a node does not answer. May destroy the LossFinder.
  using Callback = std::function<void(Result<std::vector<LostRecords>>)>;

  // No copy has a record from `stored_end` on.
  LossFinder(LeaderContext& context, StoredSegment segment, std::uint64_t stored_end,
             Callback done);

 private:
  // Gets no record if every copy lacks the first one.
  using ReadCallback = std::function<void(const std::vector<LogRecord>&)>;

  void read_records(OffsetRange sequences, std::size_t node_index, ReadCallback next_step);
  void read_next_records();
  // Narrows the last element of `losses_`, which has `lost_sequence`, to its end.
  void search_loss_end(std::uint64_t lost_sequence, std::uint64_t step);
  void finish_search(Result<std::vector<LostRecords>> result);

  ScopedEnvironment environment_;
  StoredSegment segment_;
  std::uint64_t stored_end_;
  Callback done_;
  LostRecords unread_;
  std::vector<LostRecords> losses_;
};

}  // namespace trafmat
