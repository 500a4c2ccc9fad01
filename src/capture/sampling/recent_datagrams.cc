#include "capture/sampling/recent_datagrams.h"

#include <xxh_x86dispatch.h>

#include <algorithm>
#include <vector>

namespace trafmat {
namespace {

constexpr std::size_t kRecentDatagramCount = std::size_t{1} << 16;

}  // namespace

std::optional<std::size_t> RecentDatagrams::record_datagram(ByteSpan datagram, bool may_repeat,
                                                            std::size_t exporter_index,
                                                            std::uint64_t seed) {
  const std::uint64_t hash = XXH3_64bits_withSeed(datagram.data(), datagram.size(), seed);
  // The map costs three cache misses per datagram, which datagrams in sequence order avoid.
  if (may_repeat) {
    for (; indexed_count_ < datagrams_.size(); ++indexed_count_) {
      exporter_indexes_.insert(datagrams_[indexed_count_]);
    }
    if (const auto entry = exporter_indexes_.find(hash); entry != exporter_indexes_.end()) {
      return entry->second;
    }
  }
  datagrams_.emplace_back(hash, exporter_index);
  if (datagrams_.size() > kRecentDatagramCount) {
    if (indexed_count_ != 0) {
      exporter_indexes_.erase(datagrams_.front().first);
      --indexed_count_;
    }
    datagrams_.pop_front();
  }
  return std::nullopt;
}

void RecentDatagrams::write_to(SnapshotWriter& writer, std::size_t max_count,
                               std::span<const std::size_t> new_indexes) const {
  std::vector<std::pair<std::uint64_t, std::size_t>> newest;
  for (std::size_t position = datagrams_.size() - std::min(datagrams_.size(), max_count);
       position < datagrams_.size(); ++position) {
    const auto [hash, index] = datagrams_[position];
    if (index < new_indexes.size() && new_indexes[index] != SIZE_MAX) {
      newest.emplace_back(hash, new_indexes[index]);
    }
  }
  writer(newest);
}

void RecentDatagrams::read_from(SnapshotReader& reader, std::size_t exporter_count) {
  reader(datagrams_);
  reader.require_condition(std::ranges::all_of(
      datagrams_, [&](const auto& entry) { return entry.second < exporter_count; }));
}

}  // namespace trafmat
