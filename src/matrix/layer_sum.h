#pragma once

#include <span>

#include "matrix/layer.h"

namespace trafmat {

// Returns the plus-semiring sum of `layers`, which must hold fewer than 2^32 packets in total.
// Takes O(links * log(layers.size())) time. Intermediate sums stay in a cache-sized buffer, so
// each input is read from memory once and only the result is written to it.
[[nodiscard]] LayerPtr sum_layers(std::span<const LayerPtr> layers);

}  // namespace trafmat
