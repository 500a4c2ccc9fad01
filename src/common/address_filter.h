#pragma once

#include <algorithm>
#include <compare>
#include <cstddef>
#include <cstdint>
#include <vector>

namespace trafmat {

// The most prefixes in one list of an AddressFilter.
inline constexpr std::size_t kMaxFilterPrefixCount = 256;

// Returns the mask of the top `length` bits, for `length` in [0, 32].
[[nodiscard]] constexpr std::uint32_t get_prefix_mask(std::uint32_t length) {
  return static_cast<std::uint32_t>(0xFFFFFFFF00000000 >> length);
}

// A CIDR prefix of anonymized addresses.
struct AddressPrefix {
  std::uint32_t address = 0;  // The bits after the first `length` are ignored.
  std::uint32_t length = 32;  // In [0, 32].

  [[nodiscard]] constexpr std::uint32_t get_first_address() const {
    return address & get_prefix_mask(length);
  }
  [[nodiscard]] constexpr std::uint32_t get_last_address() const {
    return address | ~get_prefix_mask(length);
  }
  [[nodiscard]] constexpr bool contains(std::uint32_t other_address) const {
    return (other_address & get_prefix_mask(length)) == get_first_address();
  }
  auto operator<=>(const AddressPrefix&) const = default;
};

// Selects the addresses that are in an included prefix and in no excluded one.
struct AddressFilter {
  std::vector<AddressPrefix> included;  // Empty means every address.
  std::vector<AddressPrefix> excluded;

  [[nodiscard]] bool empty() const { return included.empty() && excluded.empty(); }
  [[nodiscard]] bool accepts(std::uint32_t address) const {
    const auto matches = [address](AddressPrefix prefix) { return prefix.contains(address); };
    return (included.empty() || std::any_of(included.begin(), included.end(), matches)) &&
           std::none_of(excluded.begin(), excluded.end(), matches);
  }
  auto operator<=>(const AddressFilter&) const = default;
};

}  // namespace trafmat
