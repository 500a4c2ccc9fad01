#pragma once

#include <boost/unordered/unordered_flat_set.hpp>
#include <cstddef>
#include <queue>

#include "common/bytes.h"

namespace trafmat {

// UDP can deliver a datagram twice, and a capture on several interfaces records it once on each. An
// exporter never sends equal ones, because each has a sequence number and a time.
class RecentDatagrams {
 public:
  // Returns false if `datagram` equals one of the last 65,536, which `may_repeat` can rule out.
  bool record_datagram(ByteSpan datagram, bool may_repeat);

 private:
  // Returns false if recent_hashes_ has `hash` already.
  bool insert_hash(std::size_t hash);

  boost::unordered_flat_set<std::size_t> recent_hashes_;
  std::queue<std::size_t> hash_order_;       // The elements of recent_hashes_, oldest first.
  std::queue<std::size_t> deferred_hashes_;  // Newer ones, inserted before the next lookup.
};

}  // namespace trafmat
