#include "block/aggregation/header_scan.h"

#include "common/check.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "block/aggregation/header_scan.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "block/aggregation/header_scan-inl.h"

HWY_BEFORE_NAMESPACE();
namespace trafmat::HWY_NAMESPACE {
namespace {

std::uint64_t count_valid(HeaderSpan headers) {
  std::uint64_t valid_count = 0;
  for (std::size_t begin = 0; begin < count_vector_headers(headers); begin += kHeaderGroupSize) {
    prefetch_ahead(&headers[begin]);
    for (std::size_t i = 0; i < kHeaderGroupSize; i += hn::Lanes(KeyTag())) {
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
