// The functions of tile_split.h for vectors of links. Included once per target.
#if defined(TRAFMAT_MATRIX_TILE_HASH_INL_H_) == defined(HWY_TARGET_TOGGLE)
#ifdef TRAFMAT_MATRIX_TILE_HASH_INL_H_
#undef TRAFMAT_MATRIX_TILE_HASH_INL_H_
#else
#define TRAFMAT_MATRIX_TILE_HASH_INL_H_
#endif

#include <hwy/highway.h>

#include "matrix/tile_split.h"
#include "matrix/vector_ops-inl.h"

HWY_BEFORE_NAMESPACE();
namespace trafmat::HWY_NAMESPACE {

// `prefixes` are destinations without their low kTileBits bits.
HWY_API Words get_tile_offsets(Words sources, Words prefixes) {
  const WordTag d;
  const Words mixed = hn::RotateRight<kTileRotation>(sources * hn::Set(d, kTileSourceFactor));
  return hn::ShiftRight<32 - kTileBits>((mixed + prefixes) * hn::Set(d, kTileOffsetFactor));
}

HWY_API Words get_tiles(Words sources, Words destinations) {
  const WordTag d;
  return (destinations * hn::Set(d, kTileStride) +
          get_tile_offsets(sources, hn::ShiftRight<kTileBits>(destinations))) &
         hn::Set(d, kTileCount - 1);
}

// The inverse of get_tiles(). Ignores the bits of `tiles` above kTileBits.
HWY_API Words get_destinations(Words sources, Words prefixes, Words tiles) {
  constexpr std::uint32_t kInverseStride = 971;
  static_assert(kTileStride * kInverseStride % kTileCount == 1);
  const WordTag d;
  const Words suffixes = (tiles - get_tile_offsets(sources, prefixes)) * hn::Set(d, kInverseStride);
  return hn::ShiftLeft<kTileBits>(prefixes) | (suffixes & hn::Set(d, kTileCount - 1));
}

}  // namespace trafmat::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
