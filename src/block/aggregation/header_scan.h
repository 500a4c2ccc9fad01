#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

#include "common/packet_header.h"
#include "matrix/layer.h"

namespace trafmat {

using HeaderSpan = std::span<const PacketHeader>;

inline constexpr std::size_t kMaxExtractedHeaderCount = 256;

// Gives the next frame's FeedPosition before this one is built, so frames can be built in parallel.
[[nodiscard]] std::uint64_t count_valid_headers(HeaderSpan headers);

// Copies the keys of the valid `headers` to `keys`, returns their number, and adds all `headers` to
// `status_counts`. Overwrites up to kLinkPadding more keys. Aborts if headers.size() >
// kMaxExtractedHeaderCount.
[[nodiscard]] std::size_t extract_valid_keys(HeaderSpan headers, LinkKey* keys,
                                             StatusCounts& status_counts);

}  // namespace trafmat
