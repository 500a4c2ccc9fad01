#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>
#include <optional>

#include "common/log_record.h"
#include "storage/log/log_types.h"

namespace trafmat {

// The newest window boundaries within consecutive records.
class BoundaryIndex {
 public:
  // 4 MiB, which is more than two minutes at 31 million packets per second.
  static constexpr std::size_t kMaxBoundaryCount = std::size_t{1} << 15;

  // `metadata` must continue the valid offsets of the previous call.
  void add_record(const RecordMetadata& metadata);

  // Returns nullopt unless an added record has the packet before `valid_offset`.
  [[nodiscard]] std::optional<Boundary> find_boundary(std::uint64_t valid_offset) const;

 private:
  std::deque<Boundary> boundaries_;
  std::uint64_t last_index_ = 0;  // boundaries_.back() is at last_index_ << kMinLevel.
};

}  // namespace trafmat
