#include "matrix/link_bloom_filter.h"

#include <algorithm>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "matrix/link_bloom_filter.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "matrix/vector_ops-inl.h"

// A key sets two bits of one word.
HWY_BEFORE_NAMESPACE();
namespace trafmat::HWY_NAMESPACE {
namespace {

constexpr WordTag kTag;
constexpr int kWordIndexShift = 32 - LinkBloomFilter::kWordIndexBits;
constexpr std::size_t kBatchSize = 512;

struct alignas(64) BatchArray : std::array<std::uint32_t, kBatchSize> {};

HWY_INLINE Words hash_links(const LinkColumns& links, std::size_t index) {
  const Words sources = hn::Mul(hn::LoadU(kTag, links.sources + index), hn::Set(kTag, 0x85EBCA6B));
  return hn::Mul(hn::Add(hn::RotateRight<15>(sources), hn::LoadU(kTag, links.destinations + index)),
                 hn::Set(kTag, 0x9E3779B1));
}

HWY_INLINE Words get_bits(Words hashes) {
  const Words one = hn::Set(kTag, 1);
  const Words mask = hn::Set(kTag, 31);
  return hn::Or(hn::Shl(one, hn::And(hn::ShiftRight<kWordIndexShift - 5>(hashes), mask)),
                hn::Shl(one, hn::And(hn::ShiftRight<kWordIndexShift - 10>(hashes), mask)));
}

void insert_keys(LinkColumns links, std::uint32_t* HWY_RESTRICT words) {
  BatchArray word_indexes;
  BatchArray bits;
  for (std::size_t begin = 0; begin < links.size; begin += kBatchSize) {
    const std::size_t size = std::min(kBatchSize, links.size - begin);
    for (std::size_t index = 0; index < size; index += hn::Lanes(kTag)) {
      const Words hashes = hash_links(links, begin + index);
      hn::Store(hn::ShiftRight<kWordIndexShift>(hashes), kTag, &word_indexes[index]);
      hn::Store(get_bits(hashes), kTag, &bits[index]);
    }
#pragma clang loop unroll_count(8)
    for (std::size_t index = 0; index < size; ++index) {
      words[word_indexes[index]] |= bits[index];
    }
  }
}

// Returns the number of copies.
std::size_t copy_matching_keys(LinkColumns links, const std::uint32_t* words,
                               MutableLinkColumns output) {
  const std::uint32_t* const first_count = output.counts;
  // A store whose address depended on a gather would keep the next gathers from overlapping.
  BatchArray missing_bits;
  for (std::size_t begin = 0; begin < links.size; begin += kBatchSize) {
    const std::size_t size = std::min(kBatchSize, links.size - begin);
    for (std::size_t index = 0; index < size; index += hn::Lanes(kTag)) {
      const Words hashes = hash_links(links, begin + index);
      const auto word_indexes =
          hn::BitCast(hn::RebindToSigned<WordTag>(), hn::ShiftRight<kWordIndexShift>(hashes));
      hn::Store(hn::AndNot(hn::GatherIndex(kTag, words, word_indexes), get_bits(hashes)), kTag,
                &missing_bits[index]);
    }
    visit_vectors(size, [&](std::size_t index, WordMask in_range) HWY_ATTR {
      const WordMask is_match =
          hn::And(in_range, hn::Eq(hn::Load(kTag, &missing_bits[index]), hn::Zero(kTag)));
      append_selected(hn::LoadU(kTag, links.sources + begin + index), is_match, output.sources);
      append_selected(hn::LoadU(kTag, links.destinations + begin + index), is_match,
                      output.destinations);
      append_selected(hn::LoadU(kTag, links.counts + begin + index), is_match, output.counts);
    });
  }
  return output.counts - first_count;
}

}  // namespace
}  // namespace trafmat::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace trafmat {
namespace {

HWY_EXPORT(insert_keys);
HWY_EXPORT(copy_matching_keys);

}  // namespace

void LinkBloomFilter::assign_keys(const LinkColumns& links) {
  words_.fill(0);
  HWY_DYNAMIC_DISPATCH(insert_keys)(links, words_.data());
}

void LinkBloomFilter::append_matching_links(const LinkColumns& links, ColumnBuffer& output) const {
  const std::size_t match_count = HWY_DYNAMIC_DISPATCH(copy_matching_keys)(
      links, words_.data(), output.reserve_links(links.size));
  output.set_size(output.size() + match_count);
}

}  // namespace trafmat
#endif
