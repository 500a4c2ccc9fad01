#pragma once

#include <span>

#include "matrix/layer.h"

namespace trafmat {

// Returns the plus-semiring sum of `layers`, which must hold fewer than 2^32 packets in total.
// Takes O(links * log(layers.size())) time. Intermediate sums stay in a cache-sized buffer, so
// each input is read from memory once and only the result is written to it. Accepts packed layers
// that are in memory; the result is not packed.
[[nodiscard]] LayerPtr sum_layers(std::span<const LayerPtr> layers);

// Equals pack_layer(sum_layers(layers)), but never stores the unpacked sum.
[[nodiscard]] LayerPtr sum_and_pack_layers(std::span<const LayerPtr> layers);

}  // namespace trafmat
