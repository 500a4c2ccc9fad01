#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <span>

#include "matrix/address_totals.h"

namespace trafmat {

// A set of /16 prefixes.
class PrefixFilter {
 public:
  static constexpr int kHostBits = 16;
  static constexpr std::size_t kPrefixCount = std::size_t{1} << (32 - kHostBits);

  void insert_all() { words_.fill(UINT32_MAX); }
  void insert_address(std::uint32_t address) {
    words_[(address >> kHostBits) / 32] |= 1U << (address >> kHostBits) % 32;
  }

  // Copies the addresses that are in the set, and their counts. Returns their number. The arrays of
  // `links` and the outputs need kLinkPadding further entries.
  std::size_t select_links(const LinkColumns& links, Axis axis, std::uint32_t* addresses,
                           std::uint32_t* counts) const;

 private:
  std::array<std::uint32_t, kPrefixCount / 32> words_ = {};
};

}  // namespace trafmat
