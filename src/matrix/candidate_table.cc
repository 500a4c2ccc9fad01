#include "matrix/candidate_table.h"

#include <algorithm>
#include <utility>

namespace trafmat {

CandidateTable::CandidateTable(int slot_bits, std::span<const AddressHash> required)
    : slot_bits_(slot_bits), hashes_(std::size_t{1} << slot_bits) {
  std::array<std::vector<AddressHash>, kGroupCount> groups;
  for (const AddressHash hash : required) {
    groups[get_group(hash)].push_back(hash);
  }
  const std::size_t group_size = size() / kGroupCount;
  for (std::uint32_t group = 0; group < kGroupCount; ++group) {
    multipliers_[group] = choose_multiplier(groups[group]);
    std::fill_n(&hashes_[group * group_size], group_size, ~group << (32 - kGroupBits));
    for (const AddressHash hash : groups[group]) {
      insert_hash(hash);
    }
  }
}

std::vector<std::uint32_t> CandidateTable::find_slots(AddressHash first, AddressHash last) const {
  if (first == last) {
    return contains(first) ? std::vector{get_slot(first)} : std::vector<std::uint32_t>();
  }
  std::vector<std::uint32_t> slots;
  const std::size_t group_size = size() / kGroupCount;
  for (std::uint32_t slot = get_group(first) * group_size;
       slot < (get_group(last) + 1) * group_size; ++slot) {
    if (hashes_[slot] - first <= last - first && is_occupied(slot)) {
      slots.push_back(slot);
    }
  }
  return slots;
}

// Returns the tried multiplier with the longest prefix of `group_hashes` that has no collision.
std::uint32_t CandidateTable::choose_multiplier(std::span<const AddressHash> group_hashes) const {
  constexpr std::uint16_t kMaxTrialCount = 2048;
  std::vector<std::uint16_t> last_trials(size() / kGroupCount);
  std::pair<std::size_t, std::uint32_t> best = {0, kAddressMultiplier};
  std::uint32_t multiplier = 1;
  for (std::uint16_t trial = 1; trial <= kMaxTrialCount && best.first < group_hashes.size();
       ++trial) {
    multiplier *= 0x2C9277B5;
    std::size_t count = 0;
    while (count < group_hashes.size() &&
           std::exchange(last_trials[get_offset(group_hashes[count], multiplier)], trial) !=
               trial) {
      ++count;
    }
    best = std::max(best, {count, multiplier});
  }
  return best.second;
}

}  // namespace trafmat
