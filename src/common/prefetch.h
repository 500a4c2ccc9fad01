#pragma once

#include <cstddef>

#include "common/bytes.h"

namespace trafmat {

inline void prefetch_bytes(ByteSpan bytes) {
  constexpr std::size_t kCacheLineBytes = 64;
  for (std::size_t offset = 0; offset < bytes.size(); offset += kCacheLineBytes) {
    __builtin_prefetch(bytes.data() + offset);
  }
}

}  // namespace trafmat
