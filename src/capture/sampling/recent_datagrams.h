#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <cstddef>
#include <cstdint>
#include <deque>
#include <optional>
#include <span>
#include <utility>

#include "capture/sampling/snapshot_archive.h"
#include "common/bytes.h"

namespace trafmat {

// UDP can deliver a datagram twice, and a capture on several interfaces records it once on each. An
// exporter never sends equal ones, because each has a sequence number and a time.
class RecentDatagrams {
 public:
  // If `datagram` equals one of the last 65,536 with the same `seed`, which `may_repeat` can rule
  // out, returns the `exporter_index` that the original was recorded with.
  std::optional<std::size_t> record_datagram(ByteSpan datagram, bool may_repeat,
                                             std::size_t exporter_index, std::uint64_t seed = 0);

  // Writes the newest `max_count`, with `new_indexes[exporter_index]`. Omits those for which that
  // is absent or SIZE_MAX.
  void write_to(SnapshotWriter& writer, std::size_t max_count,
                std::span<const std::size_t> new_indexes) const;
  // Requires an empty object.
  void read_from(SnapshotReader& reader, std::size_t exporter_count);

 private:
  // The hash and the exporter index of each datagram, oldest first.
  std::deque<std::pair<std::uint64_t, std::size_t>> datagrams_;
  // The first indexed_count_ of those. The others are inserted before the next lookup.
  boost::unordered_flat_map<std::uint64_t, std::size_t> exporter_indexes_;
  std::size_t indexed_count_ = 0;
};

}  // namespace trafmat
