#include "matrix/compress_links.h"

#include <bit>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "matrix/compress_links.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "matrix/vector_ops-inl.h"

HWY_BEFORE_NAMESPACE();
namespace trafmat::HWY_NAMESPACE {
namespace {

// Appends the values that the low bits of `bits` select from one vector.
template <typename Tag, typename Value>
HWY_INLINE void append_vector(Tag d, const Value* values, std::uint64_t bits, Value*& output) {
  bits &= (1U << hn::Lanes(d)) - 1;
  const auto* const bytes = reinterpret_cast<const std::uint8_t*>(&bits);
#if HWY_ARCH_X86 && HWY_TARGET <= HWY_AVX3
  hn::StoreU(compress_lanes(hn::LoadU(d, values), hn::LoadMaskBits(d, bytes)), d, output);
#else
  hn::StoreU(hn::CompressBits(hn::LoadU(d, values), bytes), d, output);
#endif
  output += std::popcount(bits);
}

// Handles the links of one bitmap word. `bits` is 0 from links.size on.
HWY_INLINE std::size_t compress_word(LinkSpan links, std::uint64_t bits, MutableLinkSpan output) {
  // The output is usually a new layer, which is in no cache.
  constexpr std::size_t kPrefetchDistance = 512;
  const std::size_t link_count = std::popcount(bits);
  for (std::size_t index = 0; index < links.size;
       index += hn::Lanes(WordTag()), bits >>= hn::Lanes(WordTag())) {
    __builtin_prefetch(output.counts + kPrefetchDistance);
    append_vector(WordTag(), links.counts + index, bits, output.counts);
    for (std::size_t lane = 0; lane < hn::Lanes(WordTag()); lane += hn::Lanes(KeyTag())) {
      __builtin_prefetch(output.keys + kPrefetchDistance);
      append_vector(KeyTag(), links.keys + index + lane, bits >> lane, output.keys);
    }
  }
  return link_count;
}

}  // namespace

std::size_t compress_links_kernel(LinkSpan links, const std::uint64_t* bitmap,
                                  MutableLinkSpan output) {
  std::size_t link_count = 0;
  for (; links.size >= kBitmapWordBits; links = links.subspan(kBitmapWordBits)) {
    link_count +=
        compress_word(links.subspan(0, kBitmapWordBits), *bitmap++, output.subspan(link_count));
  }
  if (links.size > 0) {
    const std::uint64_t bits = *bitmap & ((std::uint64_t{1} << links.size) - 1);
    link_count += compress_word(links, bits, output.subspan(link_count));
  }
  return link_count;
}

std::size_t match_labels_kernel(const std::uint8_t* labels, std::size_t word_count,
                                std::uint8_t label, std::uint64_t* bitmap) {
  constexpr hn::CappedTag<std::uint8_t, kBitmapWordBits> kTag;
  std::size_t match_count = 0;
  for (std::size_t word = 0; word < word_count; ++word, labels += kBitmapWordBits) {
    std::uint64_t bits = 0;
    for (std::size_t index = 0; index < kBitmapWordBits; index += hn::Lanes(kTag)) {
      std::uint64_t lane_bits = 0;
      hn::StoreMaskBits(kTag, hn::Eq(hn::LoadU(kTag, labels + index), hn::Set(kTag, label)),
                        reinterpret_cast<std::uint8_t*>(&lane_bits));
      bits |= lane_bits << index;
    }
    bitmap[word] = bits;
    match_count += std::popcount(bits);
  }
  return match_count;
}

}  // namespace trafmat::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace trafmat {

HWY_EXPORT(compress_links_kernel);
HWY_EXPORT(match_labels_kernel);

std::size_t compress_links(LinkSpan links, const std::uint64_t* bitmap, MutableLinkSpan output) {
  return HWY_DYNAMIC_DISPATCH(compress_links_kernel)(links, bitmap, output);
}

std::size_t match_labels(const std::uint8_t* labels, std::size_t word_count, std::uint8_t label,
                         std::uint64_t* bitmap) {
  return HWY_DYNAMIC_DISPATCH(match_labels_kernel)(labels, word_count, label, bitmap);
}

}  // namespace trafmat
#endif
