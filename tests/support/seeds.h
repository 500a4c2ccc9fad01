#pragma once

#include <cstdint>
#include <cstdlib>
#include <numeric>
#include <string>
#include <vector>

namespace trafmat {

// Returns the seeds of a simulation test: TRAFMAT_SEED_COUNT of them, or else `default_count`,
// starting at TRAFMAT_FIRST_SEED, or else at 0.
[[nodiscard]] inline std::vector<std::uint64_t> list_seeds(std::uint64_t default_count) {
  const auto read_variable = [](const char* name, std::uint64_t default_value) -> std::uint64_t {
    const char* text = std::getenv(name);
    return text == nullptr ? default_value : std::stoull(text);
  };
  std::vector<std::uint64_t> seeds(read_variable("TRAFMAT_SEED_COUNT", default_count));
  std::iota(seeds.begin(), seeds.end(), read_variable("TRAFMAT_FIRST_SEED", 0));
  return seeds;
}

}  // namespace trafmat
