#pragma once

#include <cstdint>
#include <random>

namespace trafmat {

// Returns a nonzero number that no other call, in any process, is likely to return. Not a secret.
[[nodiscard]] inline std::uint64_t generate_random_id() {
  thread_local std::mt19937_64 generator = [] {
    std::random_device device;
    std::seed_seq seed{device(), device(), device(), device()};
    return std::mt19937_64(seed);
  }();
  return generator() | 1;
}

}  // namespace trafmat
