#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <vector>

#include "protocol/volume.pb.h"
#include "query/volume/marginal.h"

namespace trafmat {

// Bounds on the sum of several marginals, from only their largest keys. The value of a listed key
// is between its lower bound and the common bound plus its excess. Any other is at most the bound.
class CandidateSum {
 public:
  static constexpr std::size_t kMaxCandidateCount = std::size_t{4} * kMaxTopCount;

  using Message = wire::VolumeResponse::Candidates;

  // Bounds the memory of a sum of `marginal_count` marginals.
  [[nodiscard]] static std::size_t estimate_memory_bytes(std::size_t marginal_count,
                                                         std::size_t candidate_count);

  void add_marginal(const Marginal& marginal, std::size_t candidate_count);
  Status add_message(const Message& message);

  // Lists the `candidate_count` keys with about the largest upper bounds.
  [[nodiscard]] Message make_message(std::size_t candidate_count);

  // Returns a superset of the first `top_count` keys, or nullopt if an unlisted key may be one.
  // Ignores the marginals since the last make_message().
  [[nodiscard]] std::optional<std::vector<std::uint64_t>> find_contenders(
      std::size_t top_count) const;

  // A key counts once for each marginal that has it.
  [[nodiscard]] std::uint64_t get_key_count() const { return key_count_; }

 private:
  struct Bounds {
    std::uint64_t lower_bound = 0;
    std::uint64_t excess = 0;
  };

  void add_candidate(std::uint64_t key, Bounds bounds);

  // Omits at least the keys whose excess is at most `omitted_excess`.
  [[nodiscard]] Message list_candidates(std::size_t candidate_count,
                                        std::uint64_t omitted_excess) const;
  void add_pending_lists(std::size_t candidate_count);

  std::vector<std::shared_ptr<const Marginal::Candidates>> pending_lists_;  // Not yet added.
  std::size_t pending_count_ = 0;                                           // Of their keys.
  absl::flat_hash_map<std::uint64_t, Bounds> candidates_;
  std::uint64_t bound_ = 0;
  std::uint64_t key_count_ = 0;
};

}  // namespace trafmat
