#include "block/destination_dictionary.h"

#include <algorithm>
#include <array>
#include <bit>
#include <numeric>

namespace trafmat {
namespace {

constexpr int kMaxSlotBits = 14;
constexpr std::size_t kLinksPerSample = 4;
constexpr std::size_t kMinSampleSize = 1024;
constexpr std::size_t kMaxSampleSize = 65536;
constexpr std::uint32_t kMinVoteCount = 2;
// The dictionary must cover one link in this many.
constexpr std::size_t kMaxLinksPerHit = 32;

std::uint32_t hash_destination(std::uint32_t destination, std::uint32_t index_mask) {
  return destination * 0x9E3779B1 >> (32 - kMaxSlotBits) & index_mask;
}

}  // namespace

DestinationDictionary::DestinationDictionary(std::span<const LinkSpan> runs, std::size_t link_count)
    : slots_(std::min(std::bit_ceil(link_count / 4), std::size_t{1} << kMaxSlotBits)) {
  const std::size_t sample_size =
      std::clamp(link_count / kLinksPerSample, kMinSampleSize, kMaxSampleSize);
  std::size_t vote_count = 0;
  for (const LinkSpan& run : runs) {
    const std::size_t size = std::min(run.size, run.size * sample_size / link_count + 1);
    count_votes({run.keys, size});
    vote_count += size;
  }
  assign_references(vote_count);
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
  std::vector<Slot> frequent(slots_.size() + 1);
  std::size_t frequent_count = 0;
  for (Slot& slot : slots_) {
    frequent[frequent_count] = slot;
    frequent_count += slot.value >= kMinVoteCount ? 1 : 0;
    slot.value = 0;
  }
  frequent.resize(frequent_count);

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
  const std::uint32_t index_mask = slots_.size() - 1;
  const Slot* const slots = slots_.data();
#pragma GCC unroll 4
  for (const LinkKey key : keys) {
    const Slot slot = slots[hash_destination(get_destination(key), index_mask)];
    *references++ =
        __builtin_unpredictable(slot.destination == get_destination(key)) ? slot.value : 0;
  }
}

}  // namespace trafmat
