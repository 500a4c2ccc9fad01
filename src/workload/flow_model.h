#pragma once

#include <array>
#include <cstddef>
#include <cstdint>

#include "workload/traffic_generator.h"

namespace trafmat {

// Traffic is generated in chunks of consecutive headers. Flows start and end between chunks.
inline constexpr std::size_t kTrafficChunkSize = 1024;

// Source and destination of each header, interleaved.
using ChunkAddresses = std::array<std::uint32_t, 2 * kTrafficChunkSize>;

struct TrafficChunk {
  std::uint64_t shared_key = 0;  // Equal in all feeds.
  std::uint64_t feed_key = 0;
  std::uint64_t index = 0;
  TrafficProfile profile = TrafficProfile::kBackbone;
};

// The result is the same for every SIMD target.
void generate_chunk_addresses(const TrafficChunk& chunk, ChunkAddresses& addresses);

}  // namespace trafmat
