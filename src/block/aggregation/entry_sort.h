#pragma once

#include <cstdint>
#include <span>

#include "block/extraction/block_links.h"
#include "common/bytes.h"

namespace trafmat {

// Moves the first `entry_count` entries to the end of `output` in key order, unstably. They must be
// ordered by the first `prefix_bits` bits of their keys. The other entries remain. Overwrites
// `scratch`, which needs the capacity for them. Takes O(n log n) time. Meanwhile prefetches about
// as many entries from the start of `later_chunks`.
void sort_leading_entries(TableEntries& entries, std::size_t entry_count, int prefix_bits,
                          TableEntries& scratch, TableEntries& output,
                          std::span<const ByteSpan> later_chunks = {});

inline constexpr std::uint64_t kMaxSortedWord = UINT64_MAX >> 2;

// Sorts `words`, which must be at most kMaxSortedWord and ordered by their first `prefix_bits`
// bits, into `output`. Overwrites `words` and `scratch`. All three arrays are followed by
// kLinkPadding accessible words, which only `words` keeps. Meanwhile prefetches about as many bytes
// from the start of `later_chunks`.
void sort_words(std::span<std::uint64_t> words, int prefix_bits, std::uint64_t* scratch,
                std::uint64_t* output, std::span<const ByteSpan> later_chunks);

}  // namespace trafmat
