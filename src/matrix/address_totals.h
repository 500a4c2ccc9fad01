#pragma once

#include <algorithm>
#include <array>
#include <cstddef>
#include <cstdint>

#include "matrix/link_columns.h"
#include "matrix/link_totals.h"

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

  [[nodiscard]] const std::uint32_t* get_addresses(const LinkColumns& links) const {
    return axis == kSourceAxis ? links.sources : links.destinations;
  }
  [[nodiscard]] constexpr AddressHash project_address(std::uint32_t address) const {
    return (address & prefix_mask) * multiplier;
  }
  [[nodiscard]] constexpr AddressHash project_key(LinkKey key) const {
    return project_address(axis == kSourceAxis ? get_source(key) : get_destination(key));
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
  AddressTotals operator*(std::uint64_t factor) const {
    return {packets * factor, degree * factor};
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
  static constexpr std::size_t kMaxSize = 1024;
  static constexpr std::size_t kCapacity = kMaxSize + kLinkPadding;

  alignas(64) std::array<AddressHash, kCapacity> hashes = {};
  alignas(64) std::array<PackedTotals, kCapacity> totals = {};
  std::size_t size = 0;
  std::size_t link_count = 0;  // The sum of the degrees.
};

// Replaces `output` with the contributions of 1 to AddressBatch::kMaxSize `links` to their rows or
// columns. The counts must sum to less than 2^32. Takes O(links.size) time.
void reduce_links(const LinkColumns& links, AddressProjection projection, AddressBatch& output);

// As reduce_links(), for any number of links. Passes `batch` to sink.add_batch() for each part.
template <typename Sink>
void add_reduced_links(const LinkColumns& links, AddressProjection projection, AddressBatch& batch,
                       Sink& sink) {
  for (std::size_t offset = 0; offset < links.size; offset += AddressBatch::kMaxSize) {
    reduce_links(links.subspan(offset, std::min(AddressBatch::kMaxSize, links.size - offset)),
                 projection, batch);
    sink.add_batch(batch);
  }
}

}  // namespace trafmat
