#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "matrix/address_totals.h"

namespace trafmat {

// A direct-mapped set of address hashes. The top bits of a hash select a group of slots, and the
// group's multiplier selects the slot, so that chosen hashes can be kept from colliding.
class CandidateTable {
 public:
  static constexpr int kGroupBits = 4;
  static constexpr std::size_t kGroupCount = std::size_t{1} << kGroupBits;

  // Holds `required`, which must be distinct. If they fill more than about a sixth of the slots,
  // some may be missing. `slot_bits` must be in (kGroupBits, 32).
  CandidateTable(int slot_bits, std::span<const AddressHash> required);

  [[nodiscard]] std::size_t size() const { return hashes_.size(); }
  [[nodiscard]] int get_slot_bits() const { return slot_bits_; }
  [[nodiscard]] std::span<const AddressHash> get_hashes() const { return hashes_; }
  [[nodiscard]] const auto& get_multipliers() const { return multipliers_; }

  [[nodiscard]] std::uint32_t get_slot(AddressHash hash) const {
    const std::uint32_t group = get_group(hash);
    return group << (slot_bits_ - kGroupBits) | get_offset(hash, multipliers_[group]);
  }
  [[nodiscard]] bool contains(AddressHash hash) const { return hashes_[get_slot(hash)] == hash; }
  // An empty slot holds a hash of another group.
  [[nodiscard]] bool is_occupied(std::uint32_t slot) const {
    return get_group(hashes_[slot]) == slot >> (slot_bits_ - kGroupBits);
  }

  // Replaces the hash in the same slot, if any.
  void insert_hash(AddressHash hash) { hashes_[get_slot(hash)] = hash; }

  // Returns the slots of the hashes in [first, last].
  [[nodiscard]] std::vector<std::uint32_t> find_slots(AddressHash first, AddressHash last) const;

 private:
  [[nodiscard]] static std::uint32_t get_group(AddressHash hash) {
    return hash >> (32 - kGroupBits);
  }
  [[nodiscard]] std::uint32_t get_offset(AddressHash hash, std::uint32_t multiplier) const {
    return hash * multiplier >> (32 + kGroupBits - slot_bits_);
  }
  [[nodiscard]] std::uint32_t choose_multiplier(std::span<const AddressHash> group_hashes) const;

  int slot_bits_;
  std::array<std::uint32_t, kGroupCount> multipliers_ = {};
  std::vector<AddressHash> hashes_;
};

}  // namespace trafmat
