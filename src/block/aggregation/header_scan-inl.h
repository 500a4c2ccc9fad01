// Loads vectors of 9-byte records. Included once per target.
#if defined(TRAFMAT_BLOCK_AGGREGATION_HEADER_SCAN_INL_H_) == defined(HWY_TARGET_TOGGLE)
#ifdef TRAFMAT_BLOCK_AGGREGATION_HEADER_SCAN_INL_H_
#undef TRAFMAT_BLOCK_AGGREGATION_HEADER_SCAN_INL_H_
#else
#define TRAFMAT_BLOCK_AGGREGATION_HEADER_SCAN_INL_H_
#endif

#include <hwy/highway.h>

#include "block/aggregation/header_scan.h"
#include "matrix/vector_ops-inl.h"

HWY_BEFORE_NAMESPACE();
namespace trafmat::HWY_NAMESPACE {

// Eight headers fill nine 64-bit words, and header i starts at byte i of word i.
inline constexpr std::size_t kHeaderGroupSize = 8;

// Returns the number of leading headers that are read as vectors.
constexpr std::size_t count_vector_headers(HeaderSpan headers) {
  return HWY_CAP_GE256 != 0 ? headers.size() / kHeaderGroupSize * kHeaderGroupSize : 0;
}

// Returns the keys and statuses of the headers from `index`, and selects the valid ones.
HWY_API EntryLanes load_headers(HeaderSpan headers, std::size_t index) {
  const KeyTag d;
  const std::size_t first_lane = index % kHeaderGroupSize / hn::Lanes(d) * hn::Lanes(d);
  const auto* const bytes = reinterpret_cast<const std::uint8_t*>(&headers[index]) - first_lane;
  Keys low;
  Keys high;
  hwy::CopyBytes<sizeof(Keys)>(bytes, &low);
  hwy::CopyBytes<sizeof(Keys)>(bytes + 8, &high);
  const Keys shifts = hn::ShiftLeft<3>(hn::Iota(d, 0) + hn::Set(d, first_lane));
  const Keys addresses = (low >> shifts) | (hn::ShiftLeft<8>(high) << (hn::Set(d, 56) - shifts));
  const Keys statuses = (high >> shifts) & hn::Set(d, 0xFF);
  return {hn::RotateRight<32>(addresses), statuses, hn::Eq(statuses, hn::Zero(d))};
}

}  // namespace trafmat::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
