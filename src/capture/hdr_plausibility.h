#pragma once

#include "common/bytes.h"

// Any bytes are a valid .hdr stream, and any signature is a valid source address. So data is taken
// for another format only if its signature and its would-be statuses both say so.
namespace trafmat {

inline constexpr std::size_t kProbeBytes = 4096;

// Returns whether the first kProbeBytes hold at least two records, of which a third or more have no
// defined status.
[[nodiscard]] bool has_many_undefined_statuses(ByteSpan bytes);

// Returns whether `bytes` begins like a capture or like a compressed format other than gzip.
[[nodiscard]] bool has_foreign_signature(ByteSpan bytes);

}  // namespace trafmat
