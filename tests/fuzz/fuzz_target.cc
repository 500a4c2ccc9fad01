#include "fuzz/fuzz_target.h"

#include <algorithm>

// NOLINTBEGIN(readability-identifier-naming): libFuzzer defines these names.
extern "C" {

std::size_t LLVMFuzzerMutate(std::uint8_t* data, std::size_t size, std::size_t max_size);

int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  trafmat::test_input({data, size});
  return 0;
}

// Replaces about one mutation in 64 with a seed input.
std::size_t LLVMFuzzerCustomMutator(std::uint8_t* data, std::size_t size, std::size_t max_size,
                                    unsigned random_value) {
  static const std::vector<std::string> seeds = trafmat::make_seed_inputs();
  const std::size_t index = random_value % (64 * seeds.size());
  if (index >= seeds.size() || seeds[index].size() > max_size) {
    return LLVMFuzzerMutate(data, size, max_size);
  }
  std::ranges::copy(trafmat::as_byte_span(seeds[index]), data);
  return seeds[index].size();
}
}
// NOLINTEND(readability-identifier-naming)
