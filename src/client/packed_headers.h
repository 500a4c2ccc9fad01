#pragma once

#include <cstddef>
#include <span>
#include <vector>

#include "anonymize/crypto_pan.h"
#include "common/packet_header.h"
#include "common/result.h"
#include "rpc/method.h"

// An anonymized, compressed form of headers that keeps their order. A frame is smaller, but can be
// built only once the position of its headers in the feed is known.
namespace trafmat {

// `batches` are .hdr streams of at most kMaxFrameHeaderCount headers in total. Takes O(headers)
// time.
[[nodiscard]] Attachments pack_headers(std::span<const SharedBytes> batches,
                                       const CryptoPan& crypto_pan);

// Returns the `header_count` original headers, except that the addresses of invalid ones are 0, or
// kCorrupt. Takes O(headers) time, plus 32 anonymizations of each distinct link.
Result<std::vector<PacketHeader>> unpack_headers(const Attachments& packed,
                                                 std::size_t header_count,
                                                 const CryptoPan& crypto_pan);

}  // namespace trafmat
