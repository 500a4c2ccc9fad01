#pragma once

#include <cstdint>
#include <span>

#include "common/packet_header.h"

namespace trafmat {

inline void add_status_counts(std::span<const PacketHeader> headers, StatusCounts& counts) {
  // Incrementing one counter for every valid header would serialize the loop on that counter.
  std::uint64_t valid_count = headers.size();
#pragma GCC unroll 8
  for (const PacketHeader& header : headers) {
    if (header.status != 0) [[unlikely]] {
      ++counts[get_status_index(header.status)];
      --valid_count;
    }
  }
  counts[0] += valid_count;
}

}  // namespace trafmat
