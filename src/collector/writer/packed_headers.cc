#include "collector/writer/packed_headers.h"

#include <zstd.h>

#include <algorithm>
#include <boost/unordered/unordered_flat_map.hpp>
#include <cstdint>

#include "block/frame/frame.h"

// There are two attachments: the distinct links in order of first occurrence, and one
// 24-bit code per header, as three byte planes under Zstandard.
namespace trafmat {
namespace {

// Code 0 stands for the next new link, a lower code than this for that status of an invalid header,
// and any other for an earlier link.
constexpr std::uint32_t kFirstLinkCode = 256;
constexpr std::size_t kPlaneCount = 3;
static_assert(kFirstLinkCode + kMaxFrameHeaderCount < std::size_t{1} << (8 * kPlaneCount));
constexpr int kCompressionLevel = 1;

}  // namespace

std::vector<std::uint64_t> reveal_links(ByteSpan pseudonyms, const CryptoPan& crypto_pan) {
  constexpr std::uint64_t kHighestBits = 0x8000'0000'8000'0000;
  std::vector<std::uint64_t> links(pseudonyms.size() / sizeof(std::uint64_t));
  std::vector<std::uint64_t> guesses;
  for (int bit = 0; bit < 32; ++bit) {
    guesses = links;
    crypto_pan.anonymize_links(guesses);
    for (std::size_t index = 0; index < links.size(); ++index) {
      const auto pseudonym =
          load_unaligned<std::uint64_t>(&pseudonyms[index * sizeof(std::uint64_t)]);
      links[index] |= (guesses[index] ^ pseudonym) & (kHighestBits >> bit);
    }
  }
  return links;
}

Attachments pack_headers(std::span<const PacketHeader> headers) {
  const std::size_t header_count = headers.size();
  TRAFMAT_CHECK(header_count <= kMaxFrameHeaderCount, "header_count={}", header_count);
  boost::unordered_flat_map<std::uint64_t, std::uint32_t> codes_by_link;
  std::vector<std::uint64_t> links;
  std::vector<std::uint8_t> planes(kPlaneCount * header_count);
  std::size_t index = 0;
  for (const PacketHeader& header : headers) {
    std::uint32_t code = header.status;
    if (code == 0) {
      const std::uint64_t link = (std::uint64_t{header.source} << 32) | header.destination;
      const auto [entry, is_new] = codes_by_link.try_emplace(link, kFirstLinkCode + links.size());
      if (is_new) {
        links.push_back(link);
      } else {
        code = entry->second;
      }
    }
    for (std::size_t plane = 0; plane < kPlaneCount; ++plane) {
      planes[(plane * header_count) + index] = static_cast<std::uint8_t>(code >> (8 * plane));
    }
    ++index;
  }

  std::vector<std::uint8_t> compressed(ZSTD_compressBound(planes.size()));
  const std::size_t size = ZSTD_compress(compressed.data(), compressed.size(), planes.data(),
                                         planes.size(), kCompressionLevel);
  TRAFMAT_CHECK(ZSTD_isError(size) == 0, "{}", ZSTD_getErrorName(size));
  return {SharedBytes::copy_from({reinterpret_cast<const std::uint8_t*>(links.data()),
                                  links.size() * sizeof(std::uint64_t)}),
          SharedBytes::copy_from({compressed.data(), size})};
}

Result<std::vector<PacketHeader>> unpack_headers(const Attachments& packed,
                                                 std::size_t header_count,
                                                 const CryptoPan* crypto_pan) {
  const Error corrupt =
      make_error(ErrorCode::kCorrupt, "the packed form of {} headers is malformed", header_count);
  if (packed.size() != 2 || header_count == 0 || header_count > kMaxFrameHeaderCount) {
    return corrupt;
  }
  std::vector<std::uint8_t> planes(kPlaneCount * header_count);
  if (ZSTD_decompress(planes.data(), planes.size(), packed[1].data(), packed[1].size()) !=
      planes.size()) {
    return corrupt;
  }
  std::vector<std::uint64_t> links(packed[0].size() / sizeof(std::uint64_t));
  if (crypto_pan != nullptr) {
    links = reveal_links(packed[0].span(), *crypto_pan);
  } else {
    std::copy_n(packed[0].data(), std::span(links).size_bytes(),
                reinterpret_cast<std::uint8_t*>(links.data()));
  }
  std::vector<PacketHeader> headers(header_count);
  std::size_t next_link_index = 0;
  for (std::size_t index = 0; index < header_count; ++index) {
    std::uint32_t code = 0;
    for (std::size_t plane = 0; plane < kPlaneCount; ++plane) {
      code |= std::uint32_t{planes[(plane * header_count) + index]} << (8 * plane);
    }
    if (code != 0 && code < kFirstLinkCode) {
      headers[index].status = static_cast<std::uint8_t>(code);
      continue;
    }
    const std::size_t link_index = code == 0 ? next_link_index++ : code - kFirstLinkCode;
    if (link_index >= links.size()) {
      return corrupt;
    }
    headers[index].source = static_cast<std::uint32_t>(links[link_index] >> 32);
    headers[index].destination = static_cast<std::uint32_t>(links[link_index]);
  }
  return headers;
}

}  // namespace trafmat
