#pragma once

#include <functional>
#include <span>
#include <vector>

#include "block/volume/volume_codec.h"
#include "matrix/tile_split.h"

// Rewrites volumes. Each function takes O(entries * log(runs)) time, and fails only if a table is
// malformed, its spill file is unreadable, or an entry that it encodes has 2^32 packets or more.
namespace trafmat {

// Calls `visit(entries)` for consecutive entries of the sum of `runs`, whose keys are distinct.
Status visit_volume_sum(std::span<const VolumeRun> runs, VolumeReader::Options options,
                        const std::function<void(std::span<const VolumeEntry>)>& visit);

// Returns the sum of `runs` as one table, which has no bytes if it is empty.
Result<SharedBytes> encode_volume_sum(std::span<const VolumeRun> runs,
                                      VolumeReader::Options options = {});

// Returns `layer` with its volume as at most one whole table in memory.
Result<LayerPtr> compact_volume(LayerPtr layer);

// As splitter.split_layer(layer), but each volume is compact, and `layer` is decoded only once.
[[nodiscard]] std::vector<LayerPtr> split_and_compact_layer(const TileSplitter& splitter,
                                                            const Layer& layer);

// Returns `layer` with the blocks that its volume uses in memory.
Result<LayerPtr> load_volume(LayerPtr layer);

}  // namespace trafmat
