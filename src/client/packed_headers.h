#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "anonymize/crypto_pan.h"
#include "common/packet_header.h"
#include "common/result.h"
#include "rpc/method.h"

// An anonymized, compressed form of headers that keeps their order. A frame is smaller, but can be
// built only once the position of its headers in the feed is known.
namespace trafmat {

// CryptoPan::reveal_address for both halves of many link keys, which is an order of magnitude
// faster.
[[nodiscard]] std::vector<std::uint64_t> reveal_links(ByteSpan pseudonyms,
                                                      const CryptoPan& crypto_pan);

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
