#include "block/aggregation/header_scan.h"

#include "common/check.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "block/aggregation/header_scan.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "matrix/vector_ops-inl.h"

HWY_BEFORE_NAMESPACE();
namespace trafmat::HWY_NAMESPACE {
namespace {

// Eight headers fill nine 64-bit words, and header i starts at byte i of word i.
constexpr std::size_t kGroupSize = 8;

// Returns the number of leading headers that are read as vectors.
constexpr std::size_t count_vector_headers(HeaderSpan headers) {
  return HWY_CAP_GE256 != 0 ? headers.size() / kGroupSize * kGroupSize : 0;
}

// Returns the keys and statuses of the headers from `index`, and selects the valid ones.
HWY_INLINE EntryLanes load_headers(HeaderSpan headers, std::size_t index) {
  const KeyTag d;
  const std::size_t first_lane = index % kGroupSize / hn::Lanes(d) * hn::Lanes(d);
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

std::uint64_t count_valid(HeaderSpan headers) {
  std::uint64_t valid_count = 0;
  for (std::size_t begin = 0; begin < count_vector_headers(headers); begin += kGroupSize) {
    prefetch_ahead(&headers[begin]);
    for (std::size_t i = 0; i < kGroupSize; i += hn::Lanes(KeyTag())) {
      valid_count += hn::CountTrue(KeyTag(), load_headers(headers.subspan(begin), i).mask);
    }
  }
  for (const PacketHeader& header : headers.subspan(count_vector_headers(headers))) {
    valid_count += header.status == 0 ? 1 : 0;
  }
  return valid_count;
}

std::size_t extract_keys(HeaderSpan headers, LinkKey* output, StatusCounts& status_counts) {
  const KeyTag d;
  // Each lane of packed_counts has one field of this width per status.
  constexpr int kFieldBits = 9;
  static_assert(kMaxExtractedHeaderCount < 1 << kFieldBits);
  Keys packed_counts = hn::Zero(d);
  std::size_t valid_count = 0;
  transform_vectors<KeyTag>(
      count_vector_headers(headers),
      [=](std::size_t i, auto) HWY_ATTR { return load_headers(headers, i); },
      [&](const EntryLanes& lanes) HWY_ATTR {
        const Keys indexes = hn::Min(lanes.values, hn::Set(d, get_status_index(UINT8_MAX)));
        packed_counts += hn::Set(d, 1) << (hn::ShiftLeft<3>(indexes) + indexes);
        hn::StoreU(compress_lanes(lanes.keys, lanes.mask), d, output + valid_count);
        valid_count += hn::CountTrue(d, lanes.mask);
      });
  for (const PacketHeader& header : headers.subspan(count_vector_headers(headers))) {
    ++status_counts[get_status_index(header.status)];
    output[valid_count] = make_link_key(header.source, header.destination);
    valid_count += header.status == 0 ? 1 : 0;
  }
  std::uint64_t fields = hn::GetLane(hn::SumOfLanes(d, packed_counts));
  for (std::uint64_t& count : status_counts) {
    count += fields % (1 << kFieldBits);
    fields >>= kFieldBits;
  }
  return valid_count;
}

}  // namespace
}  // namespace trafmat::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace trafmat {

HWY_EXPORT(count_valid);
HWY_EXPORT(extract_keys);

std::uint64_t count_valid_headers(HeaderSpan headers) {
  return HWY_DYNAMIC_DISPATCH(count_valid)(headers);
}

std::size_t extract_valid_keys(HeaderSpan headers, LinkKey* keys, StatusCounts& status_counts) {
  TRAFMAT_CHECK(headers.size() <= kMaxExtractedHeaderCount);
  return HWY_DYNAMIC_DISPATCH(extract_keys)(headers, keys, status_counts);
}

}  // namespace trafmat
#endif
