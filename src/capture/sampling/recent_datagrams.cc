#include "capture/sampling/recent_datagrams.h"

#include <xxh_x86dispatch.h>

namespace trafmat {
namespace {

constexpr std::size_t kRecentDatagramCount = std::size_t{1} << 16;

}  // namespace

bool RecentDatagrams::record_datagram(ByteSpan datagram, bool may_repeat) {
  const std::size_t hash = XXH3_64bits(datagram.data(), datagram.size());
  // The set costs three cache misses per datagram, which datagrams in sequence order avoid.
  if (!may_repeat) {
    deferred_hashes_.push(hash);
    if (deferred_hashes_.size() > kRecentDatagramCount) {
      deferred_hashes_.pop();
    }
    return true;
  }
  for (; !deferred_hashes_.empty(); deferred_hashes_.pop()) {
    insert_hash(deferred_hashes_.front());
  }
  return insert_hash(hash);
}

bool RecentDatagrams::insert_hash(std::size_t hash) {
  if (!recent_hashes_.insert(hash).second) {
    return false;
  }
  hash_order_.push(hash);
  if (hash_order_.size() > kRecentDatagramCount) {
    recent_hashes_.erase(hash_order_.front());
    hash_order_.pop();
  }
  return true;
}

}  // namespace trafmat
