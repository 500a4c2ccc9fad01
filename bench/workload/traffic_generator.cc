#include "workload/traffic_generator.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>

#include "workload/flow_details.h"
#include "workload/flow_model.h"
#include "workload/random_hash.h"

namespace trafmat {
namespace {

constexpr std::uint64_t kHeadersPerInvalidHeader = 200;

// The number of invalid headers before a chunk is its expected value plus a jitter that is smaller
// than the expected count per chunk. It therefore increases with chunk_index and needs no scan.
std::uint64_t count_invalid_before_chunk(std::uint64_t feed_key, std::uint64_t chunk_index) {
  constexpr std::uint64_t kJitterLimit = kTrafficChunkSize / kHeadersPerInvalidHeader;
  if (chunk_index == 0) {
    return 0;
  }
  return (chunk_index * kTrafficChunkSize / kHeadersPerInvalidHeader) +
         (get_random_value(get_random_value(feed_key, 1), chunk_index) % kJitterLimit);
}

// Calls `visit(sequence, status)` for each invalid header of a chunk.
template <typename Visitor>
void visit_invalid_headers(std::uint64_t feed_key, std::uint64_t chunk_index, Visitor visit) {
  constexpr auto kReasonCount = static_cast<std::uint64_t>(HeaderStatus::kOther);
  const std::uint64_t first = count_invalid_before_chunk(feed_key, chunk_index);
  const std::uint64_t count = count_invalid_before_chunk(feed_key, chunk_index + 1) - first;
  const std::uint64_t stride = kTrafficChunkSize / count;
  for (std::uint64_t index = 0; index < count; ++index) {
    const std::uint64_t random = get_random_value(get_random_value(feed_key, 2), first + index);
    const std::uint64_t offset = (index * stride) + ((random >> 32) * stride >> 32);
    visit((chunk_index * kTrafficChunkSize) + offset,
          static_cast<std::uint8_t>(1 + (random % kReasonCount)));
  }
}

// For the profiles from kPortScan.
PacketHeader draw_attack_header(TrafficProfile profile, std::uint64_t feed_key,
                                std::uint64_t sequence) {
  PacketHeader header{static_cast<std::uint32_t>(feed_key >> 32),
                      static_cast<std::uint32_t>(feed_key), 0};
  if (profile == TrafficProfile::kPortScan) {
    header.destination += sequence / kFirstHighPort;
  } else if (profile == TrafficProfile::kSpoofedFlood) {
    header.source = static_cast<std::uint32_t>(get_random_value(feed_key, sequence));
  }
  return header;
}

PacketDetails draw_attack_details(TrafficProfile profile, std::uint64_t sequence,
                                  std::uint64_t packet_random) {
  constexpr std::uint32_t kSynLength = 60;
  if (profile == TrafficProfile::kPortFlood) {
    return {draw_length(1, packet_random),
            Service::from_ports(17, packet_random & 0xFFFF, packet_random >> 16 & 0xFFFF)};
  }
  return {kSynLength, Service::from_ports(
                          6, kFirstHighPort,
                          profile == TrafficProfile::kPortScan ? sequence % kFirstHighPort : 443)};
}

}  // namespace

std::string_view get_profile_name(TrafficProfile profile) {
  return kTrafficProfileNames[static_cast<std::size_t>(profile)];
}

Result<TrafficProfile> parse_traffic_profile(std::string_view name) {
  const auto* const match = std::ranges::find(kTrafficProfileNames, name);
  if (match == kTrafficProfileNames.end()) {
    return make_error(ErrorCode::kInvalidArgument, "profile={} must be one of {}", name,
                      fmt::join(kTrafficProfileNames, ", "));
  }
  return static_cast<TrafficProfile>(match - kTrafficProfileNames.begin());
}

TrafficGenerator::TrafficGenerator(std::uint64_t seed, FeedId feed, TrafficProfile initial_profile,
                                   std::vector<ProfileChange> changes)
    : shared_key_(get_random_value(seed, 0)),
      feed_key_(get_random_value(seed, std::uint64_t{feed} + 1)),
      initial_profile_(initial_profile),
      changes_(std::move(changes)) {}

TrafficProfile TrafficGenerator::get_profile(std::uint64_t sequence) const {
  const auto next_change = std::ranges::upper_bound(
      changes_, sequence - (sequence % kTrafficChunkSize), {}, &ProfileChange::first_sequence);
  return next_change == changes_.begin() ? initial_profile_ : std::prev(next_change)->profile;
}

void TrafficGenerator::generate_headers(std::uint64_t first_sequence,
                                        std::span<PacketHeader> headers) const {
  const std::uint64_t sequence_end = first_sequence + headers.size();
  for (std::uint64_t sequence = first_sequence; sequence < sequence_end;) {
    const std::uint64_t chunk_index = sequence / kTrafficChunkSize;
    const std::size_t offset = sequence % kTrafficChunkSize;
    const std::size_t count = std::min(kTrafficChunkSize - offset, sequence_end - sequence);
    const TrafficChunk chunk{shared_key_, feed_key_, chunk_index, get_profile(sequence)};
    const std::span<PacketHeader> output = headers.subspan(sequence - first_sequence);
    if (chunk.profile >= TrafficProfile::kPortScan) {
      for (std::size_t index = 0; index < count; ++index) {
        output[index] = draw_attack_header(chunk.profile, feed_key_, sequence + index);
      }
    } else if (count == kTrafficChunkSize) {
      generate_chunk_headers(chunk, output.first<kTrafficChunkSize>());
    } else {
      std::array<PacketHeader, kTrafficChunkSize> chunk_headers;
      generate_chunk_headers(chunk, chunk_headers);
      std::copy_n(&chunk_headers[offset], count, output.begin());
    }
    visit_invalid_headers(feed_key_, chunk_index, [&](std::uint64_t invalid, std::uint8_t status) {
      if (invalid >= first_sequence && invalid < sequence_end) {
        headers[invalid - first_sequence].status = status;
      }
    });
    sequence += count;
  }
}

void TrafficGenerator::generate_details(std::uint64_t first_sequence,
                                        std::span<const PacketHeader> headers, DetailLevel level,
                                        std::span<PacketDetails> details) const {
  const bool has_services = level == DetailLevel::kServices;
  for (std::size_t begin = 0, end = 0; begin < details.size(); begin = end) {
    const std::uint64_t sequence = first_sequence + begin;
    end = std::min(details.size(), begin + kTrafficChunkSize - (sequence % kTrafficChunkSize));
    const TrafficProfile profile = get_profile(sequence);
    if (profile < TrafficProfile::kPortScan) {
      generate_flow_details({feed_key_, shared_key_, sequence, has_services},
                            headers.subspan(begin, end - begin), &details[begin]);
      continue;
    }
    for (std::size_t index = begin; index < end; ++index) {
      const PacketDetails packet = draw_attack_details(
          profile, first_sequence + index, get_random_value(feed_key_, first_sequence + index));
      details[index] = {packet.length, has_services ? packet.service : Service{}};
    }
  }
}

std::uint64_t TrafficGenerator::count_valid_headers(std::uint64_t sequence_end) const {
  const std::uint64_t chunk_index = sequence_end / kTrafficChunkSize;
  std::uint64_t invalid_count = count_invalid_before_chunk(feed_key_, chunk_index);
  visit_invalid_headers(feed_key_, chunk_index, [&](std::uint64_t invalid, std::uint8_t) {
    invalid_count += invalid < sequence_end ? 1 : 0;
  });
  return sequence_end - invalid_count;
}

std::uint64_t TrafficGenerator::find_sequence_end(std::uint64_t valid_count) const {
  // Each step adds the missing count, so it never passes the result; the error shrinks 200-fold.
  std::uint64_t sequence_end = valid_count;
  while (const std::uint64_t missing_count = valid_count - count_valid_headers(sequence_end)) {
    sequence_end += missing_count;
  }
  return sequence_end;
}

}  // namespace trafmat
