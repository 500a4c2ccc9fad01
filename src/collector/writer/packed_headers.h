#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "anonymize/crypto_pan.h"
#include "common/packet_header.h"
#include "common/result.h"
#include "rpc/method.h"

// A compressed form of headers that keeps their order. A frame is smaller, but can be
// built only once the position of its headers in the feed is known.
namespace trafmat {

// CryptoPan::reveal_address for both halves of many link keys, which is an order of magnitude
// faster.
[[nodiscard]] std::vector<std::uint64_t> reveal_links(ByteSpan pseudonyms,
                                                      const CryptoPan& crypto_pan);

// `headers` has at most kMaxFrameHeaderCount elements. The result has their real addresses. Takes
// O(headers) time.
[[nodiscard]] Attachments pack_headers(std::span<const PacketHeader> headers);

// Returns the `header_count` original headers, except that the addresses of invalid ones are 0, or
// kCorrupt. Takes O(headers) time. Spool versions 1 and 2 have anonymized links; `crypto_pan`, if
// it is not null, reveals each with 32 anonymizations.
Result<std::vector<PacketHeader>> unpack_headers(const Attachments& packed,
                                                 std::size_t header_count,
                                                 const CryptoPan* crypto_pan);

}  // namespace trafmat
