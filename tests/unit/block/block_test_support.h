#pragma once

#include <gtest/gtest.h>

#include <algorithm>
#include <cstdint>
#include <random>
#include <span>
#include <utility>
#include <vector>

#include "block/frame/frame_assembler.h"
#include "matrix/layer.h"
#include "support/reference_matrix.h"
#include "support/simd_targets.h"
#include "support/test_utilities.h"

namespace trafmat {

inline constexpr AnonymizationKey kTestKey = {{1, 2, 3}};
inline constexpr std::uint64_t kSliceSize = get_window_size(kMinLevel);
inline constexpr std::uint64_t kBlockSize = get_window_size(kBlockLevel);

using LinkList = reference::Links;

inline LinkList list_links(const Layer& layer) {
  LinkList links;
  for (const LayerChunk& chunk : layer.get_chunks()) {
    for (std::size_t i = 0; i < chunk.links.size; ++i) {
      links.emplace_back(chunk.links.keys[i], chunk.links.counts[i]);
    }
  }
  return links;
}

inline SharedBytes build_paired_frame(const FrameBuilder& builder, FeedPosition position,
                                      std::span<const HeaderSpan> batches) {
  FrameAssembler assembler(builder, position, {});
  for (const HeaderSpan batch : batches) {
    assembler.add_batch(batch);
  }
  return std::move(assembler).finish_frame(BlockLayout::kPairedFragments);
}

inline bool satisfies_layer_invariants(const Layer& layer) {
  const LinkList links = list_links(layer);
  return std::ranges::adjacent_find(links, std::greater_equal(), &LinkList::value_type::first) ==
             links.end() &&
         layer.count_packets() <= UINT32_MAX &&
         std::ranges::count(links, 0U, &LinkList::value_type::second) == 0;
}

// Returns a copy in an allocation of the exact size, with a few bytes changed, added or removed.
inline std::vector<std::uint8_t> mutate_bytes(ByteSpan original, std::mt19937& random) {
  std::vector<std::uint8_t> bytes(original.begin(), original.end());
  do {
    const auto position = bytes.begin() + random() % bytes.size();
    switch (random() % 6) {
      case 0:
        bytes.erase(position + 1, bytes.end());
        break;
      case 1:
        bytes.insert(position, random());
        break;
      case 2:
        *position = random();
        break;
      default:
        *position ^= 1 << random() % 8;
    }
  } while (random() % 3 == 0);
  return {bytes.begin(), bytes.end()};
}

enum class TrafficShape : std::uint8_t {
  kHeavyTailed,
  kUniform,
  kSingleLink,
  kExtremeAddresses,
  kSequentialScan,
  kFlood,
  kBursts,
  kMostlyInvalid,
};
inline constexpr int kTrafficShapeCount = 8;

inline PacketHeader make_header(TrafficShape shape, std::uint32_t index, std::mt19937& random) {
  const auto draw_uniform = [&] { return static_cast<std::uint32_t>(random()); };
  const auto draw_heavy_tailed = [&] {
    const std::uint32_t shift = 16 + draw_uniform() % 16;
    return (draw_uniform() >> shift) * 0x2545F491;
  };
  const auto draw_status = [&](std::uint32_t invalid_percent) {
    return static_cast<std::uint8_t>(random() % 100 < invalid_percent ? 1 + random() % 9 : 0);
  };
  switch (shape) {
    case TrafficShape::kHeavyTailed:
      return {draw_heavy_tailed(), draw_heavy_tailed(), draw_status(1)};
    case TrafficShape::kUniform:
      return {draw_uniform(), draw_uniform(), 0};
    case TrafficShape::kSingleLink:
      return {7, 9, 0};
    case TrafficShape::kExtremeAddresses:
      return {draw_uniform() % 4 - 2, draw_uniform() % 4 - 2, 0};
    case TrafficShape::kSequentialScan:
      return {5, index, 0};
    case TrafficShape::kFlood:
      return {draw_uniform(), 5, 0};
    case TrafficShape::kBursts:
      return {index / 256, index % 1021 / 255, 0};
    case TrafficShape::kMostlyInvalid:
      break;
  }
  return {draw_heavy_tailed(), draw_heavy_tailed(), draw_status(90)};
}

inline std::vector<PacketHeader> make_headers(TrafficShape shape, std::size_t count,
                                              std::mt19937& random) {
  std::vector<PacketHeader> headers(count);
  for (std::size_t i = 0; i < count; ++i) {
    headers[i] = make_header(shape, i, random);
  }
  return headers;
}

}  // namespace trafmat
