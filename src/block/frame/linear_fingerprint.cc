// The fingerprint is the remainder of the polynomial whose coefficient i is byte i, modulo the
// primitive polynomial p(x) = x^32 + x^7 + x^6 + x^2 + 1. For a power of two s, p(x^s) equals
// p(x)^s, so a division by p(x^s), which moves whole vectors, preserves that remainder.
#include <algorithm>
#include <array>

#include "block/frame/parity.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "block/frame/linear_fingerprint.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace trafmat::HWY_NAMESPACE {
namespace {

constexpr std::size_t kDegree = sizeof(LinearFingerprint);
constexpr std::array<std::size_t, 4> kLowerExponents = {0, 2, 6, 7};

// Returns the remainder of `bytes` modulo p(x^s), where s is the size of Word.
template <typename Word>
std::array<Word, kDegree> compute_remainder(ByteSpan bytes) {
  constexpr std::size_t kStepSize = 4 * kDegree;
  // Long division from the highest word down. words[i] is a word of the quotient once it is
  // complete, and the last kDegree words are those of the previous step.
  std::array<Word, kStepSize + kDegree> words;
  std::fill_n(words.begin(), kDegree, Word{});
  const auto load_word = [&](std::size_t offset) HWY_ATTR {
    Word word{};
    if (offset + sizeof(Word) <= bytes.size()) [[likely]] {
      std::memcpy(&word, &bytes[offset], sizeof(Word));
    } else if (offset < bytes.size()) {
      std::memcpy(&word, &bytes[offset], bytes.size() - offset);
    }
    return word;
  };
  std::size_t end = std::max(round_up(bytes.size(), sizeof(Word)) / sizeof(Word), kDegree);
  while (end > kDegree) {
    const std::size_t size = std::min(end - kDegree, kStepSize);
    end -= size;
    std::memmove(&words[size], words.data(), kDegree * sizeof(Word));
    for (std::size_t i = size; i-- > 0;) {
      Word word = load_word((end + i) * sizeof(Word));
      HWY_UNROLL(4)
      for (const std::size_t exponent : kLowerExponents) {
        word ^= words[i + kDegree - exponent];
      }
      words[i] = word;
    }
  }
  std::array<Word, kDegree> remainder;
  for (std::size_t i = 0; i < kDegree; ++i) {
    remainder[i] = load_word(i * sizeof(Word));
    for (const std::size_t exponent : kLowerExponents) {
      remainder[i] ^= i >= exponent ? words[i - exponent] : Word{};
    }
  }
  return remainder;
}

template <typename Word>
ByteSpan view_bytes(const std::array<Word, kDegree>& words) {
  return {reinterpret_cast<const std::uint8_t*>(words.data()), sizeof(words)};
}

LinearFingerprint compute_fingerprint(ByteSpan part) {
  constexpr std::size_t kVectorBytes = std::clamp<std::size_t>(HWY_MAX_BYTES, 16, 64);
  using Vector [[gnu::vector_size(kVectorBytes)]] = std::uint64_t;
  return compute_remainder<std::uint8_t>(
      view_bytes(compute_remainder<std::uint64_t>(view_bytes(compute_remainder<Vector>(part)))));
}

}  // namespace
}  // namespace trafmat::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace trafmat {

HWY_EXPORT(compute_fingerprint);

LinearFingerprint compute_linear_fingerprint(ByteSpan part) {
  return HWY_DYNAMIC_DISPATCH(compute_fingerprint)(part);
}

}  // namespace trafmat
#endif
