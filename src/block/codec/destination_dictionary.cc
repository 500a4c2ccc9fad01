#include "block/codec/destination_dictionary.h"

#include <algorithm>
#include <array>
#include <bit>
#include <memory>
#include <numeric>

#include "block/codec/scalar_loop.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "block/codec/destination_dictionary.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "matrix/vector_ops-inl.h"

HWY_BEFORE_NAMESPACE();
namespace trafmat::HWY_NAMESPACE {
namespace {

void look_up_references(std::span<const LinkKey> keys,
                        std::span<const DestinationDictionary::Slot> slots,
                        std::uint32_t* references) {
  constexpr std::size_t kStepSize = 256;
  const WordTag d;
  for (std::size_t begin = 0; begin < keys.size(); begin += kStepSize) {
    const std::size_t size = std::min(kStepSize, keys.size() - begin);
    alignas(64) std::array<std::uint32_t, kStepSize> destinations;
    alignas(64) std::array<std::uint32_t, kStepSize> indexes;
    alignas(64) std::array<std::uint64_t, kStepSize> found;
    for (std::size_t i = 0; i < size; i += hn::Lanes(d)) {
      Words source;
      Words destination;
      prefetch_halves(&keys[begin + i]);
      load_halves(&keys[begin + i], destination, source);
      const Words hash = hn::ShiftRight<32 - DestinationDictionary::kMaxSlotBits>(
          destination * hn::Set(d, DestinationDictionary::kHashMultiplier));
      hn::Store(destination, d, &destinations[i]);
      hn::Store(hash & hn::Set(d, slots.size() - 1), d, &indexes[i]);
    }
    visit_indexes(
        size, [&](std::size_t i) { found[i] = std::bit_cast<std::uint64_t>(slots[indexes[i]]); });
    for (std::size_t i = 0; i < size; i += hn::Lanes(d)) {
      Words destination;
      Words reference;
      load_halves(&found[i], destination, reference);
      const WordMask is_equal = hn::Eq(destination, hn::Load(d, &destinations[i]));
      hn::StoreU(hn::IfThenElseZero(is_equal, reference), d, references + begin + i);
    }
  }
}

// Copies the slots that have at least `min_vote_count` votes, and resets all votes.
std::size_t take_frequent_slots(std::span<DestinationDictionary::Slot> slots,
                                std::uint32_t min_vote_count, DestinationDictionary::Slot* output) {
  const KeyTag d;
  std::size_t count = 0;
  for (std::size_t i = 0; i < slots.size(); i += hn::Lanes(d)) {
    Keys words;
    hwy::CopyBytes<sizeof(Keys)>(&slots[i], &words);
    const auto is_frequent = hn::Gt(hn::ShiftRight<32>(words), hn::Set(d, min_vote_count - 1));
    const Keys frequent = compress_lanes(words, is_frequent);
    hwy::CopyBytes<sizeof(Keys)>(&frequent, output + count);
    count += hn::CountTrue(d, is_frequent);
    words &= hn::Set(d, UINT32_MAX);
    hwy::CopyBytes<sizeof(Keys)>(&words, &slots[i]);
  }
  return count;
}

}  // namespace
}  // namespace trafmat::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace trafmat {
namespace {

HWY_EXPORT(look_up_references);
HWY_EXPORT(take_frequent_slots);

constexpr std::size_t kMinSlotCount = 8;  // A whole vector.
constexpr std::size_t kLinksPerSample = 4;
constexpr std::size_t kMinSampleSize = 1024;
constexpr std::size_t kMaxSampleSize = 65536;
// A sample of this many times kMinSampleSize is taken only if the smallest one has a repeat.
constexpr std::size_t kMinPilotRatio = 4;
constexpr std::uint32_t kMinVoteCount = 2;
// The dictionary must cover one link in this many.
constexpr std::size_t kMaxLinksPerHit = 32;

std::uint32_t hash_destination(std::uint32_t destination, std::uint32_t index_mask) {
  return destination * DestinationDictionary::kHashMultiplier >>
             (32 - DestinationDictionary::kMaxSlotBits) &
         index_mask;
}

}  // namespace

DestinationDictionary::DestinationDictionary(std::span<const KeySpan> runs,
                                             std::size_t link_count) {
  const std::size_t sample_size =
      std::clamp(link_count / kLinksPerSample, kMinSampleSize, kMaxSampleSize);
  if (sample_size >= kMinPilotRatio * kMinSampleSize) {
    sample_runs(runs, link_count, kMinSampleSize, kMinSampleSize);
    if (std::ranges::max(slots_, {}, &Slot::value).value < kMinVoteCount) {
      return;
    }
  }
  const std::size_t slot_count =
      std::clamp(std::bit_ceil(link_count / 4), kMinSlotCount, std::size_t{1} << kMaxSlotBits);
  assign_references(sample_runs(runs, link_count, sample_size, slot_count));
}

std::size_t DestinationDictionary::sample_runs(std::span<const KeySpan> runs,
                                               std::size_t link_count, std::size_t sample_size,
                                               std::size_t slot_count) {
  slots_.assign(slot_count, {});
  std::size_t vote_count = 0;
  for (const KeySpan run : runs) {
    const std::size_t size = std::min(run.size(), run.size() * sample_size / link_count + 1);
    count_votes(run.first(size));
    vote_count += size;
  }
  return vote_count;
}

// Runs the Boyer-Moore majority vote in each slot. Uses masks, since matches are unpredictable.
void DestinationDictionary::count_votes(std::span<const LinkKey> keys) {
  const std::uint32_t index_mask = slots_.size() - 1;
  Slot* const slots = slots_.data();
  for (const LinkKey key : keys) {
    const std::uint32_t destination = get_destination(key);
    Slot& slot = slots[hash_destination(destination, index_mask)];
    const Slot previous = slot;
    const std::uint32_t candidate =
        __builtin_unpredictable(previous.value == 0) ? destination : previous.destination;
    slot = {candidate,
            previous.value - 1 + 2 * static_cast<std::uint32_t>(candidate == destination)};
  }
}

// Orders the frequent destinations by the bit length of their votes, with a counting sort.
void DestinationDictionary::assign_references(std::size_t vote_count) {
  const auto storage = std::make_unique_for_overwrite<Slot[]>(slots_.size());
  const std::span frequent(storage.get(), HWY_DYNAMIC_DISPATCH(take_frequent_slots)(
                                              slots_, kMinVoteCount, storage.get()));

  std::array<std::uint32_t, 32> next_indexes{};
  std::size_t hit_count = 0;
  for (const Slot& slot : frequent) {
    ++next_indexes[std::countl_zero(slot.value)];
    hit_count += slot.value - 1;
  }
  if (hit_count * kMaxLinksPerHit < vote_count) {
    return;
  }
  std::exclusive_scan(next_indexes.begin(), next_indexes.end(), next_indexes.begin(), 0U);
  destinations_.resize(frequent.size());
  for (const Slot& slot : frequent) {
    const std::uint32_t index = next_indexes[std::countl_zero(slot.value)]++;
    destinations_[index] = slot.destination;
    slots_[hash_destination(slot.destination, slots_.size() - 1)].value = index + 1;
  }
}

void DestinationDictionary::find_references(std::span<const LinkKey> keys,
                                            std::uint32_t* references) const {
  if (destinations_.empty()) {
    std::fill_n(references, keys.size(), 0);
    return;
  }
  HWY_DYNAMIC_DISPATCH(look_up_references)(keys, slots_, references);
}

}  // namespace trafmat
#endif
