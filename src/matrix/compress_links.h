#pragma once

#include <cstddef>
#include <cstdint>

#include "matrix/layer.h"

// Stream compaction. Kernels first record which links to keep and then call these functions,
// because a store whose address depends on a comparison delays later loads
// (journal/merge-kernel.md).
namespace trafmat {

inline constexpr std::size_t kBitmapWordBits = 64;

// Copies to `output`, in order, each link i for which bit i % 64 of bitmap[i / 64] is set, and
// returns their number. Bits from links.size on are ignored. `links` and the copied links must be
// followed by kLinkPadding accessible entries.
std::size_t compress_links(LinkSpan links, const std::uint64_t* bitmap, MutableLinkSpan output);

// Sets bit i of `bitmap` to whether labels[i] == label, for `word_count` * 64 labels. Returns the
// number of set bits.
std::size_t match_labels(const std::uint8_t* labels, std::size_t word_count, std::uint8_t label,
                         std::uint64_t* bitmap);

}  // namespace trafmat
