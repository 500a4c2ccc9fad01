#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "matrix/address_totals.h"

// Approximate selection of large values, in a few vectorized passes. Values within about 10% of
// each other may count as equal.
namespace trafmat {

// Returns the increasing indexes of the `count` largest `values`, or of all that are not 0.
[[nodiscard]] std::vector<std::uint32_t> find_large_values(std::span<const std::uint32_t> values,
                                                           std::size_t count);

// Returns the results of find_large_values for the packets of `entries` and then for their degrees.
[[nodiscard]] std::vector<std::uint32_t> find_large_totals(std::span<const AddressTotals> entries,
                                                           std::size_t count);

// Returns the exact maximum of each member.
[[nodiscard]] AddressTotals find_max_totals(std::span<const AddressTotals> entries);

}  // namespace trafmat
