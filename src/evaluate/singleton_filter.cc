#include "evaluate/singleton_filter.h"

#include <algorithm>
#include <array>
#include <cstring>
#include <utility>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "evaluate/singleton_filter.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "matrix/vector_ops-inl.h"

HWY_BEFORE_NAMESPACE();
namespace trafmat::HWY_NAMESPACE {
namespace {

// Sets the bit of each entry that has `common_totals`. Appends to `output` the other entries and
// those whose bit was set already. Returns the end of the output.
//
// The loop over the bitmap only records the old words. A store whose address depended on them would
// keep the following cache misses from overlapping.
std::uint32_t* mark_entries(ByteSpan payload, std::uint32_t common_totals,
                            std::uint32_t* HWY_RESTRICT bitmap, std::uint32_t* output) {
  constexpr std::size_t kBatchSize = 256;
  const WordTag d;
  HWY_ALIGN std::array<std::uint32_t, kBatchSize> entries;
  HWY_ALIGN std::array<std::uint32_t, kBatchSize> indexes;
  HWY_ALIGN std::array<std::uint32_t, kBatchSize> bits;
  HWY_ALIGN std::array<std::uint32_t, kBatchSize> old_words;
  while (!payload.empty()) {
    const ByteSpan part = payload.first(std::min(payload.size(), sizeof(entries)));
    const std::size_t size = part.size() / sizeof(entries[0]);
    std::memcpy(entries.data(), part.data(), part.size());
    payload = payload.subspan(part.size());
    for (std::size_t index = 0; index < size; index += hn::Lanes(d)) {
      const Words entry = hn::Load(d, &entries[index]);
      const Words remainder = hn::ShiftRight<NarrowEntry::kTotalsBits>(entry);
      const WordMask is_common =
          hn::Eq(hn::And(entry, hn::Set(d, NarrowEntry::kTotalsMask)), hn::Set(d, common_totals));
      const Words bit = hn::Shl(hn::Set(d, 1), hn::And(remainder, hn::Set(d, 31)));
      hn::Store(hn::IfThenElseZero(is_common, bit), d, &bits[index]);
      hn::Store(hn::ShiftRight<5>(remainder), d, &indexes[index]);
    }
#pragma clang loop unroll_count(8)
    for (std::size_t index = 0; index < size; ++index) {
      std::uint32_t& word = bitmap[indexes[index]];
      old_words[index] = std::exchange(word, word | bits[index]);
    }
    visit_vectors(size, [&](std::size_t index, WordMask in_range) HWY_ATTR {
      const Words new_bit = hn::AndNot(hn::Load(d, &old_words[index]), hn::Load(d, &bits[index]));
      append_selected(hn::Load(d, &entries[index]), hn::And(in_range, hn::Eq(new_bit, hn::Zero(d))),
                      output);
    });
  }
  return output;
}

}  // namespace
}  // namespace trafmat::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace trafmat {
namespace {

HWY_EXPORT(mark_entries);

using Entry = NarrowEntry::Word;

constexpr std::uint32_t kWordBits = 32;
// For fewer entries, clearing the bitmap costs more than it saves.
constexpr std::size_t kMinEntryCount = 16384;

// Returns the totals bits that most of a sample of the entries have, if any.
std::optional<Entry> find_common_totals(const EntryBlocks<NarrowEntry>& blocks) {
  constexpr std::size_t kSampleSize = 16;
  constexpr std::size_t kMinCommonCount = 13;
  std::array<std::uint8_t, NarrowEntry::kTotalsMask + 1> frequencies = {};
  for (std::size_t index = 0; index < kSampleSize; ++index) {
    const ByteSpan payload = blocks.payloads[index * blocks.payloads.size() / kSampleSize];
    if (payload.empty()) {
      continue;
    }
    const Entry totals = load_unaligned<Entry>(&payload[index * sizeof(Entry) % payload.size()]) &
                         NarrowEntry::kTotalsMask;
    if (++frequencies[totals] == kMinCommonCount) {
      return totals;
    }
  }
  return std::nullopt;
}

}  // namespace

std::optional<SingletonFilter::Remainder> SingletonFilter::remove_singletons(
    const TotalsPartition& partition, const AxisRanker& ranker) {
  const std::optional<Entry> common = partition.narrow.entry_count >= kMinEntryCount
                                          ? find_common_totals(partition.narrow)
                                          : std::nullopt;
  if (!common ||
      NarrowEntry::get_totals(*common).packets >= ranker.by_packets.get_threshold().value ||
      NarrowEntry::get_totals(*common).degree >= ranker.by_degree.get_threshold().value) {
    return std::nullopt;
  }
  bitmap_.assign((std::size_t{1} << kHashRemainderBits) / kWordBits, 0);
  if (const std::size_t byte_count = (partition.narrow.entry_count + kLinkPadding) * sizeof(Entry);
      entries_.size() < byte_count) {
    entries_ = ByteBuffer(byte_count);
  }
  std::uint32_t* const bitmap = bitmap_.data();
  auto* const entries = reinterpret_cast<Entry*>(entries_.data());

  // A set bit replaces the first entry of its hash that has the common totals.
  Entry* entries_end = entries;
  for (std::size_t index = 0; index < partition.narrow.payloads.size(); ++index) {
    partition.narrow.prefetch_after(index);
    entries_end = HWY_DYNAMIC_DISPATCH(mark_entries)(partition.narrow.payloads[index], *common,
                                                     bitmap, entries_end);
  }

  // An address with further entries gets that entry back.
  const auto restore_entry = [&, totals = *common](std::uint32_t remainder) {
    std::uint32_t& word = bitmap[remainder / kWordBits];
    if (const std::uint32_t bit = 1U << remainder % kWordBits; (word & bit) != 0) {
      word &= ~bit;
      *entries_end++ = remainder << NarrowEntry::kTotalsBits | totals;
    }
  };
  for (const Entry entry : std::span(entries, entries_end)) {
    restore_entry(NarrowEntry::get_remainder(entry));
  }
  partition.wide.visit_entries([&](auto entry) { restore_entry(WideEntry::get_remainder(entry)); });

  const std::size_t size = entries_end - entries;
  Remainder remainder{{.first_hash = partition.first_hash, .wide = partition.wide},
                      partition.narrow.entry_count - size};
  remainder.partition.narrow.add_payload({entries_.data(), size * sizeof(Entry)});
  return remainder;
}

}  // namespace trafmat
#endif
