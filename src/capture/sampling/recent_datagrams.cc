#include "capture/sampling/recent_datagrams.h"

#include <xxh_x86dispatch.h>

namespace trafmat {
namespace {

constexpr std::size_t kRecentDatagramCount = std::size_t{1} << 16;

}  // namespace

std::uint64_t RecentDatagrams::compute_hash(ByteSpan datagram, std::uint64_t seed) {
  return XXH3_64bits_withSeed(datagram.data(), datagram.size(), seed);
}

std::optional<std::size_t> RecentDatagrams::record_datagram(ByteSpan datagram, bool may_repeat,
                                                            std::size_t exporter_index,
                                                            std::uint64_t seed) {
  const std::size_t hash = compute_hash(datagram, seed);
  newest_hashes_[datagram_count_++ % newest_hashes_.size()] = hash;
  // The map costs three cache misses per datagram, which datagrams in sequence order avoid.
  if (!may_repeat) {
    deferred_hashes_.emplace(hash, exporter_index);
    if (deferred_hashes_.size() > kRecentDatagramCount) {
      deferred_hashes_.pop();
    }
    return std::nullopt;
  }
  for (; !deferred_hashes_.empty(); deferred_hashes_.pop()) {
    insert_hash(deferred_hashes_.front().first, deferred_hashes_.front().second);
  }
  return insert_hash(hash, exporter_index);
}

std::optional<std::size_t> RecentDatagrams::insert_hash(std::size_t hash,
                                                        std::size_t exporter_index) {
  if (const auto [entry, is_new] = recent_hashes_.emplace(hash, exporter_index); !is_new) {
    return entry->second;
  }
  hash_order_.push(hash);
  if (hash_order_.size() > kRecentDatagramCount) {
    recent_hashes_.erase(hash_order_.front());
    hash_order_.pop();
  }
  return std::nullopt;
}

}  // namespace trafmat
