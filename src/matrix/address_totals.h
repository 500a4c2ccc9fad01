#pragma once

#include <array>
#include <cstddef>
#include <cstdint>

#include "matrix/layer.h"
#include "matrix/link_sum.h"

// Row and column reduction: the packets and the degree of each address.
namespace trafmat {

// Unscoped, because an Axis indexes a PerAxis.
enum Axis : std::uint8_t { kSourceAxis = 0, kDestinationAxis = 1 };
inline constexpr std::array<Axis, 2> kAxes = {kSourceAxis, kDestinationAxis};

template <typename T>
using PerAxis = std::array<T, kAxes.size()>;

// A bijective hash of an address. Its top bits spread clustered addresses evenly.
using AddressHash = std::uint32_t;
inline constexpr std::uint32_t kAddressMultiplier = 0x9E3779B1;

[[nodiscard]] constexpr AddressHash hash_address(std::uint32_t address) {
  return address * kAddressMultiplier;
}
[[nodiscard]] constexpr std::uint32_t invert_address_hash(AddressHash hash) {
  return hash * 0x0E8B2F51;
}
static_assert(invert_address_hash(hash_address(1)) == 1);

// Maps a link to the hash of its source or destination, or of a prefix of it.
struct AddressProjection {
  Axis axis = kSourceAxis;
  std::uint32_t prefix_mask = 0xFFFFFFFF;
  std::uint32_t multiplier = kAddressMultiplier;  // 1 yields the address instead of its hash.

  [[nodiscard]] constexpr int get_key_shift() const { return axis == kSourceAxis ? 32 : 0; }
  [[nodiscard]] constexpr AddressHash project_key(LinkKey key) const {
    return (static_cast<std::uint32_t>(key >> get_key_shift()) & prefix_mask) * multiplier;
  }
};

// Both members are additive over disjoint sets of links.
struct AddressTotals {
  std::uint64_t packets = 0;
  std::uint64_t degree = 0;  // The number of links.

  AddressTotals& operator+=(AddressTotals other) {
    packets += other.packets;
    degree += other.degree;
    return *this;
  }
  AddressTotals& operator-=(AddressTotals other) {
    packets -= other.packets;
    degree -= other.degree;
    return *this;
  }
  bool operator==(const AddressTotals&) const = default;
};

// AddressTotals in one word, so that one addition updates both. The sum must stay within
// kMaxPackedTotals.
using PackedTotals = std::uint64_t;
inline constexpr int kPackedDegreeBits = 22;
inline constexpr AddressTotals kMaxPackedTotals = {UINT64_MAX >> kPackedDegreeBits,
                                                   (1U << kPackedDegreeBits) - 1};

[[nodiscard]] constexpr PackedTotals pack_totals(AddressTotals totals) {
  return totals.packets << kPackedDegreeBits | totals.degree;
}
[[nodiscard]] constexpr AddressTotals unpack_totals(PackedTotals totals) {
  return {totals >> kPackedDegreeBits, totals & kMaxPackedTotals.degree};
}

// Partial totals as parallel arrays. An address can occur more than once.
struct AddressBatch {
  static constexpr std::size_t kCapacity = LinkBatch::kMaxSize + kLinkPadding;

  alignas(64) std::array<AddressHash, kCapacity> hashes = {};
  alignas(64) std::array<PackedTotals, kCapacity> totals = {};
  std::size_t size = 0;
  std::size_t link_count = 0;  // The sum of the degrees.
};

// Replaces `output` with the contributions of `links` to their rows or columns. Takes
// O(links.size) time.
void reduce_links(const LinkBatch& links, AddressProjection projection, AddressBatch& output);

// The scalar metrics of a set of distinct links.
struct LinkTotals {
  std::uint64_t packet_count = 0;
  std::uint64_t link_count = 0;
  std::uint64_t max_link_packets = 0;

  // `other` must describe a disjoint set of links.
  LinkTotals& operator+=(const LinkTotals& other);
  bool operator==(const LinkTotals&) const = default;
};

[[nodiscard]] LinkTotals compute_link_totals(const LinkBatch& links);

// Returns the first index from `begin` on whose count exceeds `threshold`, or links.size.
[[nodiscard]] std::size_t find_heavy_link(const LinkBatch& links, std::size_t begin,
                                          std::uint64_t threshold);

}  // namespace trafmat
