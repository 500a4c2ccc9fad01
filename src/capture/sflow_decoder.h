#pragma once

#include <boost/unordered/unordered_flat_set.hpp>
#include <cstddef>
#include <cstdint>
#include <map>
#include <queue>
#include <string>
#include <vector>

#include "capture/byte_reader.h"
#include "capture/header_source.h"
#include "common/bytes.h"

namespace trafmat {

// Extracts sampled packet headers from sFlow version 5 datagrams. Performs no I/O.
class SflowDecoder {
 public:
  // Appends one header per raw packet header record. Accepts arbitrary bytes: an unknown or
  // malformed sample or record is skipped by its length. A copy of a recent datagram appends
  // nothing.
  void decode_datagram(ByteSpan datagram, std::vector<PacketHeader>& headers);

  [[nodiscard]] const SflowStatistics& get_statistics() const { return statistics_; }

 private:
  struct Agent {
    std::uint32_t last_sequence = 0;  // Of the newest datagram that was not late.
    std::uint32_t max_sequence = 0;   // Includes the time before any restart.
  };

  // Returns false if `datagram` equals a recent one, which `may_repeat` can rule out.
  bool record_datagram(ByteSpan datagram, bool may_repeat);
  // Returns false if recent_hashes_ has `hash` already.
  bool insert_hash(std::size_t hash);
  // Returns whether the sample is well formed.
  bool decode_flow_sample(ByteSpan bytes, bool is_expanded, std::vector<PacketHeader>& headers);
  void track_sequence(Agent& agent, std::uint32_t sequence);

  SflowStatistics statistics_;
  // By agent address and sub-agent id.
  std::map<std::string, Agent, std::less<>> agents_;
  boost::unordered_flat_set<std::size_t> recent_hashes_;
  std::queue<std::size_t> hash_order_;       // The elements of recent_hashes_, oldest first.
  std::queue<std::size_t> deferred_hashes_;  // Newer ones, inserted before the next lookup.
};

}  // namespace trafmat
