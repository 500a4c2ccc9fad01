#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

#include "common/bytes.h"
#include "common/packet_details.h"
#include "common/result.h"

// A *raw batch* is a .hdr stream, or else such a stream, the PacketDetails of its headers and one
// more byte. Only its size tells the two apart, so check that of a client's .hdr body first.
namespace trafmat {

struct RawBatchView {
  // `bytes` must pass check_raw_batch(), and outlive the result.
  [[nodiscard]] static RawBatchView from_bytes(ByteSpan bytes);

  std::span<const PacketHeader> headers;
  DetailSpan details;
};

[[nodiscard]] constexpr std::size_t get_raw_batch_size(std::size_t header_count, bool has_details) {
  return (header_count * sizeof(PacketHeader)) +
         (has_details ? (header_count * sizeof(PacketDetails)) + 1 : 0);
}

[[nodiscard]] SharedBytes make_raw_batch(std::span<const PacketHeader> headers, DetailSpan details);

// Returns the raw batch of a .hdrx stream, kTooLarge, or kInvalidArgument.
Result<SharedBytes> convert_hdrx_batch(ByteSpan body);

// As check_batch_size(), for both forms.
Result<std::size_t> check_raw_batch(std::uint64_t first_sequence, std::size_t byte_count);

}  // namespace trafmat
