// The fingerprint is the remainder of the polynomial whose coefficient i is byte i, modulo the
// primitive polynomial p(x) = x^32 + x^7 + x^6 + x^2 + 1. For a power of two s, p(x^s) equals
// p(x)^s, so a division by p(x^s), which moves whole vectors, preserves that remainder.
#include <algorithm>
#include <array>

#include "block/parity.h"

namespace trafmat {
namespace {

constexpr std::size_t kDegree = sizeof(LinearFingerprint);
constexpr std::array<std::size_t, 4> kLowerExponents = {0, 2, 6, 7};
constexpr std::array<std::size_t, 3> kStrides = {64, 8, 1};
constexpr std::size_t kStepSize = 8192;

void add_bytes(const std::uint8_t* __restrict input, std::size_t byte_count,
               std::uint8_t* __restrict output) {
  for (std::size_t i = 0; i < byte_count; ++i) {
    output[i] ^= input[i];
  }
}

// Leaves the remainder modulo p(x^stride) in the first kDegree * stride `coefficients`.
void reduce_polynomial(std::span<std::uint8_t> coefficients, std::size_t stride) {
  const std::size_t degree = kDegree * stride;
  const std::size_t max_term_count = degree - (kLowerExponents.back() * stride);
  for (std::size_t end = coefficients.size(); end > degree;) {
    const std::size_t term_count = std::min(end - degree, max_term_count);
    end -= term_count;
    for (const std::size_t exponent : kLowerExponents) {
      add_bytes(&coefficients[end], term_count, &coefficients[end - degree + (exponent * stride)]);
    }
  }
}

}  // namespace

LinearFingerprint compute_linear_fingerprint(ByteSpan part) {
  constexpr std::size_t kRemainderSize = kDegree * kStrides[0];
  alignas(64) std::array<std::uint8_t, kStepSize + kRemainderSize> buffer;
  std::fill_n(buffer.begin(), kRemainderSize, 0);
  while (!part.empty()) {  // Horner's rule.
    const ByteSpan step = part.subspan((part.size() - 1) / kStepSize * kStepSize);
    std::memmove(&buffer[step.size()], buffer.data(), kRemainderSize);
    std::ranges::copy(step, buffer.begin());
    reduce_polynomial({buffer.data(), step.size() + kRemainderSize}, kStrides[0]);
    part = part.first(part.size() - step.size());
  }
  for (std::size_t index = 1; index < kStrides.size(); ++index) {
    reduce_polynomial({buffer.data(), kDegree * kStrides[index - 1]}, kStrides[index]);
  }
  return load_unaligned<LinearFingerprint>(buffer.data());
}

}  // namespace trafmat
