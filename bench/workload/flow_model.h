#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

#include "workload/traffic_generator.h"

namespace trafmat {

// Traffic is generated in chunks of consecutive headers. Flows start and end between chunks.
inline constexpr std::size_t kTrafficChunkSize = 1024;

struct TrafficChunk {
  std::uint64_t shared_key = 0;  // Equal in all feeds.
  std::uint64_t feed_key = 0;
  std::uint64_t index = 0;
  TrafficProfile profile = TrafficProfile::kBackbone;
};

using ChunkHeaders = std::span<PacketHeader, kTrafficChunkSize>;

// Fills `headers` with valid headers. The result is the same for every SIMD target.
void generate_chunk_headers(const TrafficChunk& chunk, ChunkHeaders headers);

}  // namespace trafmat
