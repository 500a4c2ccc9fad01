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

// Selects address bits [0, bit_count) in the first 4 bytes of a block, which are big-endian.
std::uint32_t get_prefix_mask(int bit_count) {
  return __builtin_bswap32(~(UINT32_MAX >> bit_count));
}

class OpenSslKernel final : public FlipKernel {
 public:
  OpenSslKernel(const AesKey& key, const AesBlock& pad) : cipher_(key), pad_(pad) {}

  void compute_flips(std::span<const std::uint32_t> addresses, int first_bit, int end_bit,
                     std::uint32_t* flips) const override {
    const auto pad_word = load_unaligned<std::uint32_t>(pad_.data());
    std::array<AesBlock, kMaxAddressCount> blocks;
    std::fill_n(flips, addresses.size(), 0);
    for (int bit = first_bit; bit < end_bit; ++bit) {
      const std::uint32_t mask = get_prefix_mask(bit);
      for (std::size_t i = 0; i < addresses.size(); ++i) {
        blocks[i] = pad_;
        store_unaligned(blocks[i].data(),
                        (__builtin_bswap32(addresses[i]) & mask) | (pad_word & ~mask));
      }
      cipher_.encrypt_blocks({blocks.data(), addresses.size()});
      for (std::size_t i = 0; i < addresses.size(); ++i) {
        flips[i] = flips[i] << 1 | blocks[i][0] >> 7;
      }
    }
  }

 private:
  AesCipher cipher_;
  AesBlock pad_;
};

#ifdef __x86_64__

constexpr int kRoundCount = 10;
// Independent AES chains that hide a latency of 4 cycles at 2 instructions per cycle.
constexpr int kChainCount = 8;

struct KeySchedule {
  // The AES-128 key expansion of FIPS 197, which OpenSSL 3 exposes only through a deprecated API.
  [[gnu::target("aes,ssse3")]] KeySchedule(const AesKey& key, const AesBlock& pad_block)
      : pad(load_unaligned<__m128i>(pad_block.data())) {
    constexpr std::array<int, kRoundCount> kRoundConstants = {1, 2, 4, 8, 16, 32, 64, 128, 27, 54};
    round_keys[0] = load_unaligned<__m128i>(key.data());
    for (int round = 0; round < kRoundCount; ++round) {
      __m128i words = round_keys[round];
      // With four equal columns ShiftRows has no effect, so the last round computes SubWord.
      const __m128i rotated = _mm_shuffle_epi8(words, _mm_set1_epi32(0x0C0F0E0D));
      const __m128i substituted =
          _mm_aesenclast_si128(rotated, _mm_set1_epi32(kRoundConstants[round]));
      words ^= _mm_slli_si128(words, 4);
      words ^= _mm_slli_si128(words, 8);
      round_keys[round + 1] = words ^ substituted;
    }
  }

  __m128i pad;
  __m128i round_keys[kRoundCount + 1];
};

class AesNiKernel final : public FlipKernel {
 public:
  AesNiKernel(const AesKey& key, const AesBlock& pad) : schedule_(key, pad) {}

  void compute_flips(std::span<const std::uint32_t> addresses, int first_bit, int end_bit,
                     std::uint32_t* flips) const override {
    for (std::size_t i = 0; i < addresses.size(); i += kChainCount) {
      compute_group(&addresses[i], first_bit, end_bit, flips + i);
    }
  }

 private:
  [[gnu::target("aes")]] void compute_group(const std::uint32_t* addresses, int first_bit,
                                            int end_bit, std::uint32_t* __restrict flips) const {
    __m128i differences[kChainCount];  // Address XOR pad.
    for (int chain = 0; chain < kChainCount; ++chain) {
      differences[chain] = _mm_cvtsi32_si128(__builtin_bswap32(addresses[chain])) ^ schedule_.pad;
      flips[chain] = 0;
    }
    const __m128i whitened_pad = schedule_.pad ^ schedule_.round_keys[0];
    for (int bit = first_bit; bit < end_bit; ++bit) {
      const __m128i mask = _mm_cvtsi32_si128(get_prefix_mask(bit));
      __m128i states[kChainCount];
      for (int chain = 0; chain < kChainCount; ++chain) {
        states[chain] = (differences[chain] & mask) ^ whitened_pad;
      }
#pragma GCC unroll 1  // Once unrolled, the compiler emits the chains one after another.
      for (int round = 1; round < kRoundCount; ++round) {
        for (__m128i& state : states) {
          state = _mm_aesenc_si128(state, schedule_.round_keys[round]);
        }
      }
      for (int chain = 0; chain < kChainCount; ++chain) {
        const __m128i output =
            _mm_aesenclast_si128(states[chain], schedule_.round_keys[kRoundCount]);
        flips[chain] = flips[chain] << 1 | (_mm_movemask_epi8(output) & 1);
      }
    }
  }

  KeySchedule schedule_;
};

class VaesKernel final : public FlipKernel {
 public:
  VaesKernel(const AesKey& key, const AesBlock& pad) : schedule_(key, pad) {}

  void compute_flips(std::span<const std::uint32_t> addresses, int first_bit, int end_bit,
                     std::uint32_t* flips) const override {
    static_assert(kAddressMultiple == 4 * kChainCount);
    for (std::size_t i = 0; i < addresses.size(); i += kAddressMultiple) {
      compute_group(&addresses[i], first_bit, end_bit, flips + i);
    }
  }

 private:
  // Each chain holds four addresses, one in the first word of each 128-bit block.
  [[gnu::target("vaes,avx512f,avx512bw")]] void compute_group(const std::uint32_t* addresses,
                                                              int first_bit, int end_bit,
                                                              std::uint32_t* flips) const {
    constexpr __mmask16 kFirstWords = 0x1111;
    const __m512i pad = _mm512_broadcast_i32x4(schedule_.pad);
    const __m512i whitened_pad = pad ^ _mm512_broadcast_i32x4(schedule_.round_keys[0]);
    const __m512i last_key = _mm512_broadcast_i32x4(schedule_.round_keys[kRoundCount]);
    __m512i differences[kChainCount];  // Address XOR pad.
    __m512i results[kChainCount];      // Flip bits, shifted left by 7.
#pragma GCC unroll 8
    for (int chain = 0; chain < kChainCount; ++chain) {
      const __m512i byte_indexes = _mm512_set1_epi32(0x00010203 + chain % 4 * 0x04040404);
      differences[chain] =
          _mm512_shuffle_epi8(_mm512_loadu_si512(addresses + chain / 4 * 16), byte_indexes) ^ pad;
      results[chain] = _mm512_setzero_si512();
    }
    for (int bit = first_bit; bit < end_bit; ++bit) {
      const __m512i mask = _mm512_maskz_set1_epi32(kFirstWords, get_prefix_mask(bit));
      __m512i states[kChainCount];
      for (int chain = 0; chain < kChainCount; ++chain) {
        states[chain] = (differences[chain] & mask) ^ whitened_pad;
      }
#pragma GCC unroll 1  // Once unrolled, the compiler emits the chains one after another.
      for (int round = 1; round < kRoundCount; ++round) {
        const __m512i round_key = _mm512_broadcast_i32x4(schedule_.round_keys[round]);
        for (__m512i& state : states) {
          state = _mm512_aesenc_epi128(state, round_key);
        }
      }
      for (int chain = 0; chain < kChainCount; ++chain) {
        const __m512i output = _mm512_aesenclast_epi128(states[chain], last_key);
        results[chain] = _mm512_slli_epi64(results[chain], 1) | (output & _mm512_set1_epi64(0x80));
      }
    }
    for (int chain = 0; chain < kChainCount; chain += 4) {
      const __m512i low =
          _mm512_srli_epi64(results[chain], 7) | _mm512_slli_epi64(results[chain + 1], 25);
      const __m512i high =
          _mm512_srli_epi64(results[chain + 2], 7) | _mm512_slli_epi64(results[chain + 3], 25);
      _mm512_storeu_si512(flips + 4 * chain, _mm512_unpacklo_epi64(low, high));
    }
  }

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
      targets.push_back(AesTarget::kVaes);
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
  if (target == AesTarget::kVaes) {
    return std::make_unique<VaesKernel>(cipher_key, pad);
  }
  if (target == AesTarget::kAesNi) {
    return std::make_unique<AesNiKernel>(cipher_key, pad);
  }
#endif
  TRAFMAT_CHECK(target == AesTarget::kOpenSsl);
  return std::make_unique<OpenSslKernel>(cipher_key, pad);
}

}  // namespace trafmat
