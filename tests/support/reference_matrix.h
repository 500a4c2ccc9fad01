#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <ostream>
#include <random>
#include <span>
#include <utility>
#include <vector>

#include "common/summary.h"
#include "matrix/layer.h"

// Random matrices, and simple implementations to compare the matrix kernels with.
namespace trafmat {

// Makes GoogleTest print the scalar metrics and the first entries of each ranking.
void PrintTo(const Summary& summary, std::ostream* output);

namespace reference {

// Keys with their packets.
using Links = std::vector<std::pair<LinkKey, std::uint64_t>>;

enum class Shape : std::uint8_t {
  kHeavyTailed,  // Zipf addresses and heavy-tailed counts.
  kUniform,      // Random pairs of one packet: nearly every ranking entry is a tie.
  kScan,         // Half kUniform, half one row.
  kFlood,        // Half kUniform, half one column.
  kHeavyLinks,   // The addresses with most packets have few links, unlike those of kHeavyTailed.
  kEqualRows,    // 200 rows and columns with nearly equal totals, over a uniform background.
  kDense,        // A small block in which layers share most links.
  kExtremeAddresses,  // Next to 0.0.0.0 and 255.255.255.255.
};
inline constexpr std::array kShapes = {
    Shape::kHeavyTailed, Shape::kUniform,   Shape::kScan,  Shape::kFlood,
    Shape::kHeavyLinks,  Shape::kEqualRows, Shape::kDense, Shape::kExtremeAddresses};

// Returns layers of unequal sizes, some possibly empty, with at most `link_count` links in total.
[[nodiscard]] std::vector<LayerPtr> generate_layers(Shape shape, std::size_t layer_count,
                                                    std::size_t link_count,
                                                    std::mt19937_64& random);

// Returns a filter with prefixes of random lengths around the addresses of `links`.
[[nodiscard]] AddressFilter generate_filter(const Links& links, std::mt19937_64& random);

// Sorts `links` and adds the counts of equal keys.
[[nodiscard]] Links sum_links(Links links);
// Returns the links of unpacked `layers` in storage order.
[[nodiscard]] Links list_links(std::span<const LayerPtr> layers);
[[nodiscard]] LayerPtr build_layer(Links links);

// `links` may be in any order and repeat keys.
[[nodiscard]] Summary summarize_links(Links links, const QueryOptions& options);

}  // namespace reference
}  // namespace trafmat
