#include "matrix/tile_split.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "matrix/tile_hash.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "matrix/tile_hash-inl.h"

HWY_BEFORE_NAMESPACE();
namespace trafmat::HWY_NAMESPACE {
namespace {

void compute_tiles_kernel(std::span<const LinkKey> keys, std::uint32_t* HWY_RESTRICT tiles) {
  for (std::size_t index = 0; index < keys.size(); index += hn::Lanes(WordTag())) {
    Words sources;
    Words destinations;
    load_halves(&keys[index], destinations, sources);
    hn::StoreU(get_tiles(sources, destinations), WordTag(), tiles + index);
  }
}

}  // namespace
}  // namespace trafmat::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace trafmat {

HWY_EXPORT(compute_tiles_kernel);

void compute_tiles(std::span<const LinkKey> keys, std::uint32_t* tiles) {
  HWY_DYNAMIC_DISPATCH(compute_tiles_kernel)(keys, tiles);
}

}  // namespace trafmat
#endif
