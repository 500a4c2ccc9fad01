#pragma once

#include <span>

#include "block/volume/volume_codec.h"

namespace trafmat {

// Writes the sum of `left` and `right`, whose keys strictly increase, to `output`, and returns it.
// `output` needs the capacity for both, and must overlap neither. Takes O(entries) time.
std::span<const VolumeEntry> merge_entries(std::span<const VolumeEntry> left,
                                           std::span<const VolumeEntry> right, VolumeEntry* output);

}  // namespace trafmat
