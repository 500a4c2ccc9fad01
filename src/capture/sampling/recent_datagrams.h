#pragma once

#include <array>
#include <boost/unordered/unordered_flat_map.hpp>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <queue>

#include "common/bytes.h"

namespace trafmat {

// UDP can deliver a datagram twice, and a capture on several interfaces records it once on each. An
// exporter never sends equal ones, because each has a sequence number and a time.
class RecentDatagrams {
 public:
  using Hashes = std::array<std::uint64_t, 16>;

  [[nodiscard]] static std::uint64_t compute_hash(ByteSpan datagram, std::uint64_t seed = 0);
  // In any order. Unused elements are 0.
  [[nodiscard]] const Hashes& get_newest_hashes() const { return newest_hashes_; }

  // If `datagram` equals one of the last 65,536 with the same `seed`, which `may_repeat` can rule
  // out, returns the `exporter_index` that the original was recorded with.
  std::optional<std::size_t> record_datagram(ByteSpan datagram, bool may_repeat,
                                             std::size_t exporter_index, std::uint64_t seed = 0);

 private:
  std::optional<std::size_t> insert_hash(std::size_t hash, std::size_t exporter_index);

  boost::unordered_flat_map<std::size_t, std::size_t> recent_hashes_;  // To exporter indexes.
  std::queue<std::size_t> hash_order_;  // The keys of recent_hashes_, oldest first.
  // Newer elements, inserted before the next lookup.
  std::queue<std::pair<std::size_t, std::size_t>> deferred_hashes_;
  Hashes newest_hashes_{};
  std::size_t datagram_count_ = 0;
};

}  // namespace trafmat
