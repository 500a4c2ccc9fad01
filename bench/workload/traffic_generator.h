#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <string_view>
#include <vector>

#include "common/identifiers.h"
#include "common/packet_details.h"
#include "common/packet_header.h"
#include "common/result.h"

namespace trafmat {

enum class TrafficProfile : std::uint8_t {
  kBackbone,      // 0.25, 0.15, 0.09 and 0.06 links per packet at levels 17, 20, 23 and 27.
  kChurn,         // Half kBackbone, half one-packet links from short-lived sources.
  kScan,          // 40% from one source to distinct destinations, 60% uniformly random pairs.
  kFlood,         // kScan with sources and destinations exchanged.
  kPortScan,      // One source probes every port below kFirstHighPort of consecutive hosts.
  kPortFlood,     // One link, with uniformly random UDP ports and varying lengths.
  kSpoofedFlood,  // Uniformly random sources send packets of one length to one destination.
};

inline constexpr std::array<std::string_view, 7> kTrafficProfileNames = {
    "backbone", "churn", "scan", "flood", "port-scan", "port-flood", "spoofed-flood"};

[[nodiscard]] std::string_view get_profile_name(TrafficProfile profile);
Result<TrafficProfile> parse_traffic_profile(std::string_view name);

// Takes effect at the first multiple of 1,024 that is not below first_sequence.
struct ProfileChange {
  std::uint64_t first_sequence = 0;
  TrafficProfile profile = TrafficProfile::kBackbone;
};

// The synthetic packet headers of one feed. Each header is a pure function of (seed, feed, profile,
// sequence number) and is identical on every processor. Feeds with the same seed share their
// destinations and about 10% of their links. 0.5% of the headers are invalid. Thread-safe.
class TrafficGenerator {
 public:
  // `changes` must be increasing by first_sequence.
  TrafficGenerator(std::uint64_t seed, FeedId feed,
                   TrafficProfile initial_profile = TrafficProfile::kBackbone,
                   std::vector<ProfileChange> changes = {});

  [[nodiscard]] TrafficProfile get_profile(std::uint64_t sequence) const;

  // Fills `headers` starting at `first_sequence`. Takes O(headers.size() + 1024) time.
  void generate_headers(std::uint64_t first_sequence, std::span<PacketHeader> headers) const;

  // Fills `details` for the `headers` that start at `first_sequence`. Before
  // kPortScan, a profile's links have one to three services each, and their lengths vary.
  void generate_details(std::uint64_t first_sequence, std::span<const PacketHeader> headers,
                        DetailLevel level, std::span<PacketDetails> details) const;

  // Returns the number of valid headers with a sequence number below `sequence_end`, in O(1) time.
  [[nodiscard]] std::uint64_t count_valid_headers(std::uint64_t sequence_end) const;

  // Returns the least sequence_end for which count_valid_headers() is `valid_count`, in O(1) time.
  [[nodiscard]] std::uint64_t find_sequence_end(std::uint64_t valid_count) const;

 private:
  std::uint64_t shared_key_;
  std::uint64_t feed_key_;
  TrafficProfile initial_profile_;
  std::vector<ProfileChange> changes_;
};

}  // namespace trafmat
