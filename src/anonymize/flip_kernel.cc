#include "anonymize/flip_kernel.h"

#ifdef __x86_64__
#include <cpuid.h>
#include <immintrin.h>
#endif

#include <algorithm>
#include <array>

#include "anonymize/aes_cipher.h"
#include "common/bytes.h"
#include "common/check.h"

namespace trafmat {
namespace {

std::uint32_t load_pad_bits(const AesBlock& pad) {
  return __builtin_bswap32(load_unaligned<std::uint32_t>(pad.data()));
}

class OpenSslKernel final : public FlipKernel {
 public:
  OpenSslKernel(const AesKey& key, const AesBlock& pad)
      : FlipKernel(load_pad_bits(pad)), cipher_(key), pad_(pad) {}

  void compute_flips(std::span<std::uint32_t> differences,
                     PrefetchedEntries /*entries*/) const override {
    std::array<AesBlock, 512> blocks;
    while (!differences.empty()) {
      const std::size_t count = std::min(differences.size(), blocks.size());
      for (std::size_t i = 0; i < count; ++i) {
        blocks[i] = pad_;
        store_unaligned(blocks[i].data(), __builtin_bswap32(differences[i] ^ get_pad_bits()));
      }
      cipher_.encrypt_blocks({blocks.data(), count});
      for (std::size_t i = 0; i < count; ++i) {
        differences[i] = blocks[i][0] >= 0x80 ? UINT32_MAX : 0;
      }
      differences = differences.subspan(count);
    }
  }

 private:
  AesCipher cipher_;
  AesBlock pad_;
};

#ifdef __x86_64__

constexpr std::size_t kColumnCount = 4;
constexpr int kSeparateRoundCount = 8;

using Columns = std::array<std::uint32_t, kColumnCount>;

// A block in each 128-bit part of the widest vector.
struct alignas(64) RepeatedBlock : std::array<std::uint32_t, 16> {};

// Element c is a block whose column 0 has been rotated to column c.
using RotatedBlocks = std::array<RepeatedBlock, kColumnCount>;

RotatedBlocks rotate_columns(const Columns& columns) {
  RotatedBlocks blocks;
  for (std::size_t rotation = 0; rotation < kColumnCount; ++rotation) {
    for (std::size_t i = 0; i < blocks[rotation].size(); ++i) {
      blocks[rotation][i] = columns[(i - rotation) % kColumnCount];
    }
  }
  return blocks;
}

// A step of the AES-128 key expansion, which OpenSSL 3 exposes only through a deprecated API.
[[gnu::target("aes,ssse3")]] __m128i compute_round_key(__m128i previous_key, int round) {
  constexpr std::array kRoundConstants = {1, 2, 4, 8, 16, 32, 64, 128, 27, 54};
  // With four equal columns ShiftRows has no effect, so the last round computes SubWord.
  const __m128i rotated = _mm_shuffle_epi8(previous_key, _mm_set1_epi32(0x0C0F0E0D));
  const __m128i words = previous_key ^ _mm_slli_si128(previous_key, 4);
  return words ^ _mm_slli_si128(words, 8) ^
         _mm_aesenclast_si128(rotated, _mm_set1_epi32(kRoundConstants[round - 1]));
}

// The constants of flip_rounds-inl.h.
struct KeySchedule {
  KeySchedule(const AesKey& key, const AesBlock& pad) {
    auto round_key = load_unaligned<__m128i>(key.data());
    round_keys[0] =
        rotate_columns(std::bit_cast<Columns>(round_key ^ load_unaligned<__m128i>(pad.data())));
    int round = 1;
    for (; round <= kSeparateRoundCount; ++round) {
      round_key = compute_round_key(round_key, round);
      round_keys[round] = rotate_columns(std::bit_cast<Columns>(round_key));
    }
    for (RepeatedBlock& merged_key : merged_keys) {
      round_key = compute_round_key(round_key, round++);
      merged_key.fill(_mm_cvtsi128_si32(round_key));
    }
  }

  std::array<RotatedBlocks, 1 + kSeparateRoundCount>
      round_keys;                            // The first is XORed with the pad.
  std::array<RepeatedBlock, 2> merged_keys;  // Column 0 of the last two round keys.
  RotatedBlocks column_masks = rotate_columns({UINT32_MAX, 0, 0, 0});
  RotatedBlocks diagonal_masks = rotate_columns({0xFF, 0xFF00, 0xFF0000, 0xFF000000});
};

// NOLINTBEGIN(readability-duplicate-include)
#pragma clang attribute push(__attribute__((target("aes,ssse3"))), apply_to = function)
namespace aes_ni {
using Words [[gnu::vector_size(16)]] = std::uint32_t;
Words run_round(Words state, Words key) { return _mm_aesenc_si128(state, key); }
Words run_last_round(Words state, Words key) { return _mm_aesenclast_si128(state, key); }
#include "anonymize/flip_rounds-inl.h"
}  // namespace aes_ni
#pragma clang attribute pop

#pragma clang attribute push(__attribute__((target("vaes,avx2"))), apply_to = function)
namespace vaes_256 {
using Words [[gnu::vector_size(32)]] = std::uint32_t;
Words run_round(Words state, Words key) { return _mm256_aesenc_epi128(state, key); }
Words run_last_round(Words state, Words key) { return _mm256_aesenclast_epi128(state, key); }
#include "anonymize/flip_rounds-inl.h"
}  // namespace vaes_256
#pragma clang attribute pop

#pragma clang attribute push(__attribute__((target("vaes,avx512bw"))), apply_to = function)
namespace vaes_512 {
using Words [[gnu::vector_size(64)]] = std::uint32_t;
Words run_round(Words state, Words key) { return _mm512_aesenc_epi128(state, key); }
Words run_last_round(Words state, Words key) { return _mm512_aesenclast_epi128(state, key); }
#include "anonymize/flip_rounds-inl.h"
}  // namespace vaes_512
#pragma clang attribute pop
// NOLINTEND(readability-duplicate-include)

template <auto kComputeFlips>
class X86Kernel final : public FlipKernel {
 public:
  X86Kernel(const AesKey& key, const AesBlock& pad)
      : FlipKernel(load_pad_bits(pad)), schedule_(key, pad) {}

  void compute_flips(std::span<std::uint32_t> differences,
                     PrefetchedEntries entries) const override {
    kComputeFlips(schedule_, differences, entries);
  }

 private:
  KeySchedule schedule_;
};

// __builtin_cpu_supports("vaes") needs a newer runtime library than Debian 12 has.
bool has_vaes() {
  unsigned eax = 0;
  unsigned ebx = 0;
  unsigned ecx = 0;
  unsigned edx = 0;
  return __get_cpuid_count(7, 0, &eax, &ebx, &ecx, &edx) != 0 && (ecx & bit_VAES) != 0;
}

#endif

}  // namespace

std::vector<AesTarget> get_supported_aes_targets() {
  std::vector<AesTarget> targets;
#ifdef __x86_64__
  if (__builtin_cpu_supports("aes") && __builtin_cpu_supports("ssse3")) {
    if (__builtin_cpu_supports("avx512bw") && has_vaes()) {
      targets.push_back(AesTarget::kVaes512);
    }
    if (__builtin_cpu_supports("avx2") && has_vaes()) {
      targets.push_back(AesTarget::kVaes256);
    }
    targets.push_back(AesTarget::kAesNi);
  }
#endif
  targets.push_back(AesTarget::kOpenSsl);
  return targets;
}

std::unique_ptr<FlipKernel> make_flip_kernel(const AnonymizationKey& key, AesTarget target) {
  const auto cipher_key = load_unaligned<AesKey>(key.bytes.data());
  const AesBlock pad =
      AesCipher(cipher_key).encrypt_block(load_unaligned<AesBlock>(&key.bytes[16]));
#ifdef __x86_64__
  if (target == AesTarget::kVaes512) {
    return std::make_unique<X86Kernel<vaes_512::compute_flips>>(cipher_key, pad);
  }
  if (target == AesTarget::kVaes256) {
    return std::make_unique<X86Kernel<vaes_256::compute_flips>>(cipher_key, pad);
  }
  if (target == AesTarget::kAesNi) {
    return std::make_unique<X86Kernel<aes_ni::compute_flips>>(cipher_key, pad);
  }
#endif
  TRAFMAT_CHECK(target == AesTarget::kOpenSsl);
  return std::make_unique<OpenSslKernel>(cipher_key, pad);
}

}  // namespace trafmat
