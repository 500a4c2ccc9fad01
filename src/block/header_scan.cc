#include "block/header_scan.h"

#include <array>

#include "common/check.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "block/header_scan.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "block/vector_ops-inl.h"

HWY_BEFORE_NAMESPACE();
namespace trafmat::HWY_NAMESPACE {
namespace {

// Calls visit(keys, statuses) for vectors of headers, and returns the headers that remain for a
// scalar loop. That is all of them on targets with fewer than four lanes.
template <typename Visitor>
HWY_INLINE HeaderSpan visit_header_vectors(HeaderSpan headers, [[maybe_unused]] Visitor visit) {
#if HWY_CAP_GE256
  // Eight headers fill nine 64-bit words, and header i starts at byte i of word i.
  constexpr std::size_t kGroupSize = 8;
  const KeyTag d;
  const hn::Repartition<std::uint8_t, KeyTag> byte_tag;
  for (; headers.size() >= kGroupSize; headers = headers.subspan(kGroupSize)) {
    const auto* const bytes = reinterpret_cast<const std::uint8_t*>(headers.data());
    prefetch_ahead(bytes);
    for (std::size_t i = 0; i < kGroupSize; i += hn::Lanes(d)) {
      const Keys low = hn::BitCast(d, hn::LoadU(byte_tag, bytes + 8 * i));
      const Keys high = hn::BitCast(d, hn::LoadU(byte_tag, bytes + 8 * i + 8));
      const Keys shifts = hn::ShiftLeft<3>(hn::Iota(d, i));
      const Keys addresses =
          (low >> shifts) | (hn::ShiftLeft<8>(high) << (hn::Set(d, 56) - shifts));
      visit(hn::RotateRight<32>(addresses), (high >> shifts) & hn::Set(d, 0xFF));
    }
  }
#endif
  return headers;
}

std::uint64_t count_valid(HeaderSpan headers) {
  std::uint64_t valid_count = 0;
  const auto count_vector = [&](Keys, Keys statuses) HWY_ATTR {
    valid_count += hn::CountTrue(KeyTag(), hn::Eq(statuses, hn::Zero(KeyTag())));
  };
  for (const PacketHeader& header : visit_header_vectors(headers, count_vector)) {
    valid_count += header.status == 0 ? 1 : 0;
  }
  return valid_count;
}

std::size_t extract_keys(HeaderSpan headers, LinkKey* output, StatusCounts& status_counts) {
  const KeyTag d;
  std::array<std::uint64_t, kMaxExtractedHeaderCount> invalid_statuses;
  std::size_t valid_count = 0;
  std::size_t invalid_count = 0;
  const auto extract_vector = [&](Keys keys, Keys statuses) HWY_ATTR {
    // One partition moves the valid keys to the first lanes and the invalid statuses to the last.
    static_assert(hn::CompressIsPartition<std::uint64_t>::value);
    const auto is_invalid = hn::Ne(statuses, hn::Zero(d));
    const Keys lanes = hn::CompressNot(hn::IfThenElse(is_invalid, statuses, keys), is_invalid);
    hn::StoreU(lanes, d, output + valid_count);
    hn::StoreU(lanes, d,
               &invalid_statuses[kMaxExtractedHeaderCount - invalid_count - hn::Lanes(d)]);
    invalid_count += hn::CountTrue(d, is_invalid);
    valid_count += hn::Lanes(d) - hn::CountTrue(d, is_invalid);
  };
  for (const PacketHeader& header : visit_header_vectors(headers, extract_vector)) {
    if (header.status == 0) {
      output[valid_count++] = make_link_key(header.source, header.destination);
    } else {
      ++status_counts[get_status_index(header.status)];
    }
  }
  for (const std::uint64_t status : std::span(invalid_statuses).last(invalid_count)) {
    ++status_counts[get_status_index(status)];
  }
  status_counts[0] += valid_count;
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
