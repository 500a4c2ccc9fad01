#pragma once

#include <array>
#include <cstddef>
#include <cstdint>

#include "matrix/link_columns.h"

namespace trafmat {

// A Bloom filter over link keys that fits the first-level cache. With kCapacity keys, about 2% of
// the other keys pass it.
class LinkBloomFilter {
 public:
  static constexpr std::size_t kCapacity = 8192;
  static constexpr int kWordIndexBits = 12;

  // Replaces the keys by those of `links`. Takes O(links.size) time.
  void assign_keys(const LinkColumns& links);

  // Appends the links that pass the filter to `output`. Takes O(links.size) time.
  void append_matching_links(const LinkColumns& links, ColumnBuffer& output) const;

 private:
  alignas(64) std::array<std::uint32_t, std::size_t{1} << kWordIndexBits> words_ = {};
};

}  // namespace trafmat
