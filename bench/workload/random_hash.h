#pragma once

#include <cstdint>

namespace trafmat {

// Returns element `index` of the pseudorandom SplitMix64 stream with seed `key`.
[[nodiscard]] constexpr std::uint64_t get_random_value(std::uint64_t key, std::uint64_t index) {
  std::uint64_t value = key + ((index + 1) * 0x9E3779B97F4A7C15);
  value = (value ^ (value >> 30)) * 0xBF58476D1CE4E5B9;
  value = (value ^ (value >> 27)) * 0x94D049BB133111EB;
  return value ^ (value >> 31);
}

}  // namespace trafmat
