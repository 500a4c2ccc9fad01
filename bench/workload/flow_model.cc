// A stateless model of interleaved flows. A packet draws one of 16 equally likely flow classes and
// a slot in that class. A slot holds one flow at a time and replaces it after the lifetime of its
// class, at a phase of its own. A flow draws its source and its destination by Zipf rank, and a
// rank maps to an address whose prefixes have skewed popularity.
//
// Only integer operations and correctly rounded float multiplication and division are used, so
// all targets agree.
#include "workload/flow_model.h"

#include <algorithm>
#include <array>

#include "common/bytes.h"
#include "workload/random_hash.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "workload/flow_model.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace trafmat::HWY_NAMESPACE {
namespace {

namespace hn = hwy::HWY_NAMESPACE;

using Tag = hn::ScalableTag<std::uint32_t>;
using Vector = hn::Vec<Tag>;
using ClassTable = std::array<std::uint8_t, 16>;

// Base-2 logarithms, by flow class, fitted to the links per packet of the backbone profile.
alignas(16) constexpr ClassTable kSlotCountBits = {4, 5,  5,  6,  6,  7,  7,  8,
                                                   9, 10, 11, 12, 15, 17, 19, 17};
alignas(16) constexpr ClassTable kLifetimeChunkBits = {20, 19, 15, 19, 17, 18, 13, 16,
                                                       10, 13, 12, 10, 12, 14, 14, 6};

constexpr std::uint32_t kSharedSlotThreshold = 0x1C000000;  // 11% of 2^32.
constexpr std::uint32_t kChurnThreshold = 0x80000000;       // 50%.
constexpr std::uint32_t kScannerThreshold = 0x66666666;     // 40%.
constexpr std::uint32_t kChurnSourcesPerChunk = 256;

// One value per header of a chunk.
struct alignas(64) Column : std::array<std::uint32_t, kTrafficChunkSize> {};

// Independent pseudorandom keys of one chunk.
struct ChunkKeys {
  explicit ChunkKeys(const TrafficChunk& chunk)
      : chunk_index(chunk.index),
        packet(get_random_value(get_random_value(chunk.feed_key, 0), chunk.index)),
        slot(get_random_value(chunk.shared_key, 0)),
        prefix(get_random_value(chunk.shared_key, 1) | 1),
        destination(get_random_value(chunk.shared_key, 2)),
        shared_source(get_random_value(chunk.shared_key, 3)),
        feed_source(get_random_value(chunk.feed_key, 3)),
        shared_flow(get_random_value(chunk.shared_key, 4 + (chunk.index >> 32))),
        feed_flow(get_random_value(chunk.feed_key, 4 + (chunk.index >> 32))),
        scan_order(get_random_value(feed_source, chunk.index * kTrafficChunkSize >> 32)) {}

  std::uint64_t chunk_index;
  std::uint64_t packet;
  std::uint64_t slot;
  std::uint64_t prefix;
  std::uint64_t destination;
  std::uint64_t shared_source;
  std::uint64_t feed_source;
  std::uint64_t shared_flow;
  std::uint64_t feed_flow;
  std::uint64_t scan_order;
};

HWY_INLINE Vector broadcast_low_bits(std::uint64_t value) {
  return hn::Set(Tag(), static_cast<std::uint32_t>(value));
}

// A bijective hash function.
HWY_INLINE Vector mix_bits(Vector value) {
  value = (value ^ hn::ShiftRight<16>(value)) * broadcast_low_bits(0x85EBCA6B);
  value = (value ^ hn::ShiftRight<13>(value)) * broadcast_low_bits(0xC2B2AE35);
  return value ^ hn::ShiftRight<16>(value);
}

HWY_INLINE Vector look_up_class(const ClassTable& table, Vector flow_class) {
#if HWY_TARGET == HWY_SCALAR
  return broadcast_low_bits(table[hn::GetLane(flow_class)]);
#else
  const hn::Repartition<std::uint8_t, Tag> byte_tag;
  return hn::TableLookupBytes(hn::LoadDup128(byte_tag, table.data()), flow_class) &
         broadcast_low_bits(0xFF);
#endif
}

// Inverts the distribution function of Zipf's law with exponent 1.1 over 2^28 ranks: the rank is
// u^-10 for u uniform in [9/64, 1].
HWY_INLINE Vector draw_zipf_rank(Vector random) {
  const hn::RebindToSigned<Tag> signed_tag;
  const hn::RebindToFloat<Tag> float_tag;
  const Vector scaled_uniform = hn::ShiftRight<2>(random) - hn::ShiftRight<5>(random) -
                                hn::ShiftRight<8>(random) + broadcast_low_bits(9 << 24);
  const auto inverse = hn::Set(float_tag, 0x1p30F) /
                       hn::ConvertTo(float_tag, hn::BitCast(signed_tag, scaled_uniform));
  const auto power2 = inverse * inverse;
  const auto power4 = power2 * power2;
  const Vector rank = hn::BitCast(Tag(), hn::ConvertTo(signed_tag, power4 * power4 * power2));
  // Fills the gaps that float precision leaves between large ranks.
  return rank + (random & hn::ShiftRight<19>(rank));
}

// Bits 27..8 are set with probability 1/4, which skews the popularity of every prefix from /5 to
// /24. A prefix-preserving permutation then spreads the popular prefixes.
HWY_INLINE Vector map_host_to_address(Vector host, const ChunkKeys& keys) {
  const Vector uniform = mix_bits(host);
  Vector address = uniform & (mix_bits(uniform) | broadcast_low_bits(0xF00000FF));
  const Vector multiplier = broadcast_low_bits(keys.prefix);
  address = address ^ hn::ShiftRight<4>((hn::ShiftRight<28>(address) * multiplier) + multiplier);
  return address ^ hn::ShiftRight<16>(hn::ShiftRight<16>(address) * multiplier);
}

// Runs the steps of one chunk, and meanwhile prefetches the chunk's output.
class ColumnTransformer {
 public:
  explicit ColumnTransformer(ChunkHeaders headers) : output_bytes_(std::as_bytes(headers)) {}

  // Sets each element of `output` to function(inputs...). One short loop per step keeps more
  // independent instructions in flight than one loop over the whole dependency chain.
  template <typename Function, typename... Inputs>
  HWY_INLINE void operator()(Column& output, Function function, const Inputs&... inputs) {
    constexpr std::size_t kElementsPerPrefetch = 64;
    constexpr std::size_t kCacheLineBytes = 64;
    for (std::size_t begin = 0; begin < kTrafficChunkSize; begin += kElementsPerPrefetch) {
      if (!output_bytes_.empty()) {
        __builtin_prefetch(output_bytes_.data(), 1, 2);
        __builtin_prefetch(output_bytes_.data() + kCacheLineBytes, 1, 2);
        output_bytes_ = output_bytes_.subspan(2 * kCacheLineBytes);
      }
      HWY_UNROLL(2)
      for (std::size_t i = 0; i < kElementsPerPrefetch; i += hn::Lanes(Tag())) {
        hn::Store(function(hn::Load(Tag(), &inputs[begin + i])...), Tag(), &output[begin + i]);
      }
    }
  }

 private:
  std::span<const std::byte> output_bytes_;  // Not yet prefetched.
};

HWY_INLINE Vector draw_slot_hash(Vector random, const ChunkKeys& keys) {
  const Vector flow_class = hn::ShiftRight<28>(random);
  // The product of two uniform factors gives the slots of a class unequal rates.
  const Vector factor_mask = broadcast_low_bits(0x3FFF);
  const Vector product = (random & factor_mask) * (hn::ShiftRight<14>(random) & factor_mask);
  const Vector slot =
      product >> (broadcast_low_bits(28) - look_up_class(kSlotCountBits, flow_class));
  return mix_bits(hn::ShiftLeft<4>(slot) + flow_class + broadcast_low_bits(keys.slot));
}

HWY_INLINE Vector select_key(Vector slot_hash, std::uint64_t shared_key, std::uint64_t feed_key) {
  return hn::IfThenElse(slot_hash < broadcast_low_bits(kSharedSlotThreshold),
                        broadcast_low_bits(shared_key), broadcast_low_bits(feed_key));
}

HWY_INLINE Vector get_current_flow(Vector random, Vector slot_hash, const ChunkKeys& keys) {
  const Vector generation = (slot_hash + broadcast_low_bits(keys.chunk_index)) >>
                            look_up_class(kLifetimeChunkBits, hn::ShiftRight<28>(random));
  return mix_bits((slot_hash ^ select_key(slot_hash, keys.shared_flow, keys.feed_flow)) +
                  (generation * broadcast_low_bits(0x9E3779B1)));
}

HWY_INLINE void draw_backbone_pairs(ColumnTransformer& transform_columns, const Column& randoms,
                                    const ChunkKeys& keys, Column& sources, Column& destinations) {
  Column slot_hashes;
  Column flows;
  transform_columns(
      slot_hashes, [&](Vector random) HWY_ATTR { return draw_slot_hash(random, keys); }, randoms);
  transform_columns(
      flows,
      [&](Vector random, Vector slot) HWY_ATTR { return get_current_flow(random, slot, keys); },
      randoms, slot_hashes);
  const auto draw_source = [&](Vector flow, Vector slot) HWY_ATTR {
    return draw_zipf_rank(flow) + select_key(slot, keys.shared_source, keys.feed_source);
  };
  const auto draw_destination = [&](Vector flow, Vector slot) HWY_ATTR {
    return draw_zipf_rank(mix_bits(flow + slot)) + broadcast_low_bits(keys.destination);
  };
  transform_columns(sources, draw_source, flows, slot_hashes);
  transform_columns(destinations, draw_destination, flows, slot_hashes);
}

HWY_INLINE void replace_with_churn_pairs(ColumnTransformer& transform_columns,
                                         const Column& randoms, const ChunkKeys& keys,
                                         Column& sources, Column& destinations) {
  const auto replace_source = [&](Vector random, Vector source) HWY_ATTR {
    const Vector choice = mix_bits(random);
    const Vector host =
        (choice & broadcast_low_bits(kChurnSourcesPerChunk - 1)) + broadcast_low_bits(keys.packet);
    return hn::IfThenElse(choice < broadcast_low_bits(kChurnThreshold), host, source);
  };
  const auto replace_destination = [&](Vector random, Vector destination) HWY_ATTR {
    const Vector host = draw_zipf_rank(random) + broadcast_low_bits(keys.destination);
    return hn::IfThenElse(mix_bits(random) < broadcast_low_bits(kChurnThreshold), host,
                          destination);
  };
  transform_columns(sources, replace_source, randoms, sources);
  transform_columns(destinations, replace_destination, randoms, destinations);
}

// The scanner repeats no destination within an aligned range of 2^32 sequence numbers.
HWY_INLINE void draw_scan_pairs(ColumnTransformer& transform_columns, const Column& randoms,
                                const Column& sequences, const ChunkKeys& keys, Column& sources,
                                Column& destinations) {
  const auto draw_destination = [&](Vector random, Vector sequence) HWY_ATTR {
    const Vector key = hn::IfThenElse(random < broadcast_low_bits(kScannerThreshold),
                                      broadcast_low_bits(keys.scan_order), random);
    return mix_bits(mix_bits(sequence) ^ key);
  };
  const auto draw_source = [&](Vector random, Vector destination) HWY_ATTR {
    return hn::IfThenElse(random < broadcast_low_bits(kScannerThreshold),
                          broadcast_low_bits(keys.feed_source), mix_bits(random + destination));
  };
  transform_columns(destinations, draw_destination, randoms, sequences);
  transform_columns(sources, draw_source, randoms, destinations);
}

HWY_INLINE void pack_headers(const Column& sources, const Column& destinations,
                             ChunkHeaders headers) {
#if HWY_CAP_GE256
  // Eight headers fill nine 64-bit words, and header i starts at byte i of word i.
  constexpr std::size_t kGroupSize = 8;
  const hn::CappedTag<std::uint64_t, kGroupSize> d;
  const hn::Repartition<std::uint32_t, decltype(d)> half_tag;
  const hn::Repartition<std::uint8_t, decltype(d)> byte_tag;
  alignas(64) std::array<std::uint32_t, 2 * (kGroupSize + kTrafficChunkSize)> storage;
  std::uint32_t* const pairs = std::fill_n(storage.data(), 2 * kGroupSize, 0);
  for (std::size_t offset = 0; offset < kTrafficChunkSize; offset += hn::Lanes(Tag())) {
    hn::StoreInterleaved2(hn::Load(Tag(), &sources[offset]), hn::Load(Tag(), &destinations[offset]),
                          Tag(), pairs + 2 * offset);
  }
  for (std::size_t offset = 0; offset < kTrafficChunkSize; offset += kGroupSize) {
    auto* const bytes = reinterpret_cast<std::uint8_t*>(&headers[offset]);
    for (std::size_t i = 0; i < kGroupSize; i += hn::Lanes(d)) {
      const auto current = hn::BitCast(d, hn::Load(half_tag, pairs + 2 * (offset + i)));
      const auto previous = hn::BitCast(d, hn::LoadU(half_tag, pairs + 2 * (offset + i) - 2));
      const auto shifts = hn::ShiftLeft<3>(hn::Iota(d, i));
      const auto words =
          (current << shifts) | (hn::ShiftRight<16>(previous) >> (hn::Set(d, 56) - shifts));
      hn::StoreU(hn::BitCast(byte_tag, words), byte_tag, bytes + 8 * i);
    }
    const auto last_pair = load_unaligned<std::uint64_t>(pairs + 2 * (offset + kGroupSize - 1));
    store_unaligned(bytes + 8 * kGroupSize, last_pair >> 8);
  }
#else
  for (std::size_t i = 0; i < kTrafficChunkSize; ++i) {
    headers[i] = {sources[i], destinations[i], 0};
  }
#endif
}

void fill_chunk(const TrafficChunk& chunk, ChunkHeaders headers) {
  ColumnTransformer transform_columns(headers);
  const ChunkKeys keys(chunk);
  Column sequences;
  Column randoms;
  Column sources;
  Column destinations;
  for (std::size_t offset = 0; offset < kTrafficChunkSize; ++offset) {
    sequences[offset] = static_cast<std::uint32_t>(chunk.index * kTrafficChunkSize) +
                        static_cast<std::uint32_t>(offset);
  }
  const auto draw_random = [&](Vector sequence) HWY_ATTR {
    return mix_bits((sequence * broadcast_low_bits((keys.packet >> 32) | 1)) +
                    broadcast_low_bits(keys.packet));
  };
  transform_columns(randoms, draw_random, sequences);

  if (chunk.profile == TrafficProfile::kScan) {
    draw_scan_pairs(transform_columns, randoms, sequences, keys, sources, destinations);
  } else if (chunk.profile == TrafficProfile::kFlood) {
    draw_scan_pairs(transform_columns, randoms, sequences, keys, /*sources=*/destinations,
                    /*destinations=*/sources);
  } else {
    draw_backbone_pairs(transform_columns, randoms, keys, sources, destinations);
    if (chunk.profile == TrafficProfile::kChurn) {
      replace_with_churn_pairs(transform_columns, randoms, keys, sources, destinations);
    }
    const auto map_host = [&](Vector host) HWY_ATTR { return map_host_to_address(host, keys); };
    transform_columns(sources, map_host, sources);
    transform_columns(destinations, map_host, destinations);
  }
  pack_headers(sources, destinations, headers);
}

}  // namespace
}  // namespace trafmat::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace trafmat {

HWY_EXPORT(fill_chunk);

void generate_chunk_headers(const TrafficChunk& chunk, ChunkHeaders headers) {
  HWY_DYNAMIC_DISPATCH(fill_chunk)(chunk, headers);
}

}  // namespace trafmat
#endif
