#include "query/rollup/prefix_filter.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "query/rollup/prefix_filter.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "matrix/vector_ops-inl.h"

HWY_BEFORE_NAMESPACE();
namespace trafmat::HWY_NAMESPACE {
namespace {

std::size_t select_by_prefix(const std::uint32_t* words, const LinkColumns& links, Axis axis,
                             std::uint32_t* addresses, std::uint32_t* counts) {
  constexpr WordTag kTag;
  const std::uint32_t* const input_addresses = AddressProjection{axis}.get_addresses(links);
  const std::uint32_t* const input_counts = links.counts;
  const std::uint32_t* const first_count = counts;
  visit_vectors(links.size, [&](std::size_t index, WordMask in_range) HWY_ATTR {
    const Words values = hn::LoadU(kTag, input_addresses + index);
    const Words prefixes = hn::ShiftRight<PrefixFilter::kHostBits>(values);
    const Words bits = hn::Shr(
        hn::GatherIndex(kTag, words,
                        hn::BitCast(hn::RebindToSigned<WordTag>(), hn::ShiftRight<5>(prefixes))),
        hn::And(prefixes, hn::Set(kTag, 31)));
    const WordMask is_match = hn::And(in_range, hn::TestBit(bits, hn::Set(kTag, 1)));
    append_selected(values, is_match, addresses);
    append_selected(hn::LoadU(kTag, input_counts + index), is_match, counts);
  });
  return counts - first_count;
}

}  // namespace
}  // namespace trafmat::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace trafmat {

HWY_EXPORT(select_by_prefix);

std::size_t PrefixFilter::select_links(const LinkColumns& links, Axis axis,
                                       std::uint32_t* addresses, std::uint32_t* counts) const {
  return HWY_DYNAMIC_DISPATCH(select_by_prefix)(words_.data(), links, axis, addresses, counts);
}

}  // namespace trafmat
#endif
