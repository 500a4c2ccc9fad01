#pragma once

#include <cstdint>
#include <span>

#include "block/extraction/block_links.h"
#include "common/bytes.h"

namespace trafmat {

// Moves `entries` to `output` in key order, unstably. Their keys must be in [min_key, max_key].
// Overwrites `scratch`. All three need the capacity for the entries. Takes O(n log n) time.
void sort_entries(TableEntries& entries, LinkKey min_key, LinkKey max_key, TableEntries& scratch,
                  TableEntries& output);

// As sort_entries, for the first `entry_count` entries, which must be ordered by the first
// `prefix_bits` bits of their keys. The other entries remain.
void sort_leading_entries(TableEntries& entries, std::size_t entry_count, int prefix_bits,
                          TableEntries& scratch, TableEntries& output);

inline constexpr std::uint64_t kMaxSortedWord = UINT64_MAX >> 2;

// Sorts `words`, which must be at most kMaxSortedWord and ordered by their first `prefix_bits`
// bits, into `output`. Overwrites `words` and `scratch`. All three arrays are followed by
// kLinkPadding accessible words, which only `words` keeps. Meanwhile prefetches about as many bytes
// from the start of `later_chunks`.
void sort_words(std::span<std::uint64_t> words, int prefix_bits, std::uint64_t* scratch,
                std::uint64_t* output, std::span<const ByteSpan> later_chunks);

}  // namespace trafmat
