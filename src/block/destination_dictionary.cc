#include "block/destination_dictionary.h"

#include <algorithm>
#include <array>
#include <bit>
#include <numeric>

namespace trafmat {
namespace {

constexpr int kMaxSlotBits = 14;
constexpr std::uint32_t kMinVoteCount = 2;
// The dictionary must cover one link in this many.
constexpr std::size_t kMaxLinksPerHit = 32;

std::uint32_t hash_destination(std::uint32_t destination, int slot_bits) {
  return destination * 0x9E3779B1 >> (32 - slot_bits);
}

}  // namespace

DestinationDictionary::DestinationDictionary(std::span<const LinkSpan> runs,
                                             std::size_t sample_size)
    : slot_bits_(std::clamp<int>(std::bit_width(sample_size / 2), 1, kMaxSlotBits)),
      slots_(std::size_t{1} << slot_bits_) {
  std::size_t link_count = 0;
  for (const LinkSpan& run : runs) {
    link_count += run.size;
  }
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
  const int slot_bits = slot_bits_;
  Slot* const slots = slots_.data();
  for (const LinkKey key : keys) {
    const std::uint32_t destination = get_destination(key);
    Slot& slot = slots[hash_destination(destination, slot_bits)];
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
    slots_[hash_destination(slot.destination, slot_bits_)].value = index + 1;
  }
}

void DestinationDictionary::find_references(std::span<const LinkKey> keys,
                                            std::uint32_t* references) const {
  if (destinations_.empty()) {
    std::fill_n(references, keys.size(), 0);
    return;
  }
  const int slot_bits = slot_bits_;
  const Slot* const slots = slots_.data();
  for (const LinkKey key : keys) {
    const Slot slot = slots[hash_destination(get_destination(key), slot_bits)];
    *references++ =
        __builtin_unpredictable(slot.destination == get_destination(key)) ? slot.value : 0;
  }
}

}  // namespace trafmat
