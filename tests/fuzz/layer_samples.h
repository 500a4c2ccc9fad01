#pragma once

#include <cstdint>
#include <random>
#include <utility>
#include <vector>

#include "common/check.h"
#include "common/packet_details.h"
#include "matrix/layer.h"

namespace trafmat {

// Returns headers with repeated links, shared sources and a few invalid statuses.
inline std::vector<PacketHeader> make_sample_headers(std::size_t count) {
  std::mt19937 random(1);
  const auto draw_address = [&] {
    const auto shift = 20 + (random() % 12);
    return static_cast<std::uint32_t>((random() >> shift) * 2654435761U);
  };
  std::vector<PacketHeader> headers(count);
  for (PacketHeader& header : headers) {
    header = {draw_address(), draw_address(), static_cast<std::uint8_t>(random() % 16 == 0)};
  }
  return headers;
}

// Returns lengths of every magnitude, and a few services.
inline std::vector<PacketDetails> make_sample_details(std::size_t count) {
  std::mt19937 random(2);
  std::vector<PacketDetails> details(count);
  for (PacketDetails& packet : details) {
    packet.length = kMaxPacketLength >> random() % 24;
    packet.service = Service::from_ports(random() % 2 == 0 ? 17 : 1, 53, 32766 + (random() % 3));
  }
  return details;
}

// Returns the entries of `layer` after checking its invariants.
inline std::vector<std::pair<LinkKey, std::uint32_t>> check_layer(const Layer& layer) {
  std::vector<std::pair<LinkKey, std::uint32_t>> entries;
  for (const LayerChunk& chunk : layer.get_chunks()) {
    for (std::size_t index = 0; index < chunk.links.size; ++index) {
      TRAFMAT_CHECK(entries.empty() || entries.back().first < chunk.links.keys[index]);
      TRAFMAT_CHECK(chunk.links.counts[index] > 0);
      entries.emplace_back(chunk.links.keys[index], chunk.links.counts[index]);
    }
  }
  TRAFMAT_CHECK(layer.count_packets() <= UINT32_MAX);
  return entries;
}

}  // namespace trafmat
