#pragma once

#include <cstddef>

namespace trafmat {

// Calls visit(i) for each i in [0, count), eight per iteration. For loops of indexed loads or
// stores, which are slower as gather or scatter instructions. Clang ignores an unroll count on a
// loop that it must not vectorize. Inline, so that it is compiled for the caller's SIMD target.
template <typename Visitor>
[[gnu::always_inline]] inline void visit_indexes(std::size_t count, Visitor visit) {
  constexpr std::size_t kGroupSize = 8;
  std::size_t begin = 0;
#pragma clang loop vectorize(disable) unroll(disable)
  for (; begin < count / kGroupSize * kGroupSize; begin += kGroupSize) {
#pragma GCC unroll 8
    for (std::size_t i = 0; i < kGroupSize; ++i) {
      [[clang::always_inline]] visit(begin + i);
      asm volatile("");  // Keeps the compiler from combining the calls.
    }
  }
#pragma clang loop vectorize(disable) unroll(disable)
  for (; begin < count; ++begin) {
    [[clang::always_inline]] visit(begin);
  }
}

}  // namespace trafmat
