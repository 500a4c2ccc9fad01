#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <optional>
#include <span>
#include <vector>

#include "protocol/spool.pb.h"

namespace trafmat {

// How much of each spool's runs and streams a feed has. It is the part of the feed's ledger whose
// keys have the top byte 0xff, so it commits with the frames. An id is a Unix time in microseconds.
class SpoolProgress {
 public:
  static constexpr std::size_t kMaxIdCount = 1024;

  [[nodiscard]] static bool is_progress_key(std::uint64_t key);
  // `id` must be in [1, 2^56).
  [[nodiscard]] static wire::LedgerUpdate make_update(std::uint64_t id,
                                                      wire::SpoolPosition position);
  // Records the group with `index` as the last committed one of the run `id`.
  [[nodiscard]] static wire::LedgerUpdate make_run_update(std::uint64_t id, std::uint64_t index);

  // Ignores the keys of other parts of the ledger.
  void apply_update(const wire::LedgerUpdate& update);

  [[nodiscard]] std::optional<wire::SpoolPosition> find_position(std::uint64_t id) const;
  // Whether the position of `id` may have been evicted.
  [[nodiscard]] bool may_be_evicted(std::uint64_t id) const;

  // Returns the updates that evict all but the newest kMaxIdCount ids.
  [[nodiscard]] std::vector<wire::LedgerUpdate> compute_evictions() const;

 private:
  std::map<std::uint64_t, wire::SpoolPosition> positions_;
  std::uint64_t max_evicted_id_ = 0;
};

}  // namespace trafmat
