#include "block/frame/parity.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>
#include <vector>

#include "support/simd_targets.h"

namespace trafmat {
namespace {

using Bytes = std::vector<std::uint8_t>;

Bytes make_random_bytes(std::size_t size, std::mt19937& random) {
  Bytes bytes(size);
  std::ranges::generate(bytes, std::ref(random));
  return bytes;
}

Bytes copy_bytes(const SharedBytes& bytes) { return {bytes.span().begin(), bytes.span().end()}; }

// Returns data parts of unequal sizes, followed by their parity parts.
std::vector<SharedBytes> make_group(std::size_t data_count, std::size_t max_size,
                                    std::mt19937& random) {
  std::vector<SharedBytes> parts(data_count);
  for (SharedBytes& part : parts) {
    part = SharedBytes::copy_from(make_random_bytes(1 + (random() % max_size), random));
  }
  std::ranges::copy(compute_parity(parts), std::back_inserter(parts));
  return parts;
}

TEST(ParityTest, ParityMatchesTheDocumentedEquations) {
  std::mt19937 random(1);
  for (std::size_t data_count = 1; data_count <= kMaxGroupDataPartCount; ++data_count) {
    const std::vector<SharedBytes> parts = make_group(data_count, 500, random);
    Bytes sum(std::ranges::max(std::span(parts).first(data_count), {}, &SharedBytes::size).size());
    Bytes weighted_sum(sum.size());
    for (std::size_t index = data_count; index-- > 0;) {
      for (std::size_t i = 0; i < sum.size(); ++i) {
        const std::uint8_t value = i < parts[index].size() ? parts[index].span()[i] : 0;
        sum[i] ^= value;
        weighted_sum[i] = (weighted_sum[i] << 1) ^ (weighted_sum[i] >= 0x80 ? 0x1D : 0) ^ value;
      }
    }
    EXPECT_EQ(copy_bytes(parts[data_count]), sum);
    EXPECT_EQ(copy_bytes(parts[data_count + 1]), weighted_sum);
  }
}

TEST(ParityTest, EveryPartIsReconstructedAfterAnyTwoLosses) {
  std::mt19937 random(2);
  for (std::size_t data_count = 1; data_count <= kMaxGroupDataPartCount; ++data_count) {
    for (const std::size_t max_size : {3, 100, 5000}) {
      const std::vector<SharedBytes> parts = make_group(data_count, max_size, random);
      for (std::size_t pair = 0; pair < parts.size() * parts.size(); ++pair) {
        const std::size_t index = pair / parts.size();
        std::vector<SharedBytes> remaining = parts;
        remaining[index] = remaining[pair % parts.size()] = {};
        ASSERT_EQ(copy_bytes(reconstruct_part(remaining, index, parts[index].size())),
                  copy_bytes(parts[index]))
            << "data_count=" << data_count << " pair=" << pair;
      }
    }
  }
}

class FingerprintTest : public SimdTargetTest {};

TEST_P(FingerprintTest, FingerprintIsTheDocumentedRemainderAndIgnoresTrailingZeros) {
  std::mt19937 random(3);
  for (const std::size_t size : {0, 1, 32, 33, 257, 2048, 2049, 8191, 8192, 8193, 70001}) {
    Bytes bytes = make_random_bytes(size, random);
    const LinearFingerprint fingerprint = compute_linear_fingerprint(bytes);
    bytes.resize(size + 32 + (random() % 10000));
    EXPECT_EQ(compute_linear_fingerprint(bytes), fingerprint) << "size=" << size;
    for (std::size_t i = bytes.size() - 1; i >= 32; --i) {
      for (const std::size_t exponent : {0, 2, 6, 7}) {
        bytes[i - 32 + exponent] ^= bytes[i];
      }
    }
    EXPECT_TRUE(std::ranges::equal(fingerprint, std::span(bytes).first(32))) << "size=" << size;
  }
}

INSTANTIATE_FOR_SIMD_TARGETS(FingerprintTest);

TEST(ParityTest, FingerprintsExposeAChangedByteOfAnyPart) {
  std::mt19937 random(4);
  for (std::size_t data_count = 1; data_count <= kMaxGroupDataPartCount; ++data_count) {
    const std::vector<SharedBytes> parts = make_group(data_count, 40000, random);
    std::vector<LinearFingerprint> fingerprints(parts.size());
    std::ranges::transform(parts, fingerprints.begin(), compute_linear_fingerprint,
                           &SharedBytes::span);
    EXPECT_TRUE(is_parity_consistent(fingerprints));
    for (std::size_t index = 0; index < parts.size(); ++index) {
      Bytes changed = copy_bytes(parts[index]);
      changed[random() % changed.size()] ^= 1 + (random() % 255);
      std::vector<LinearFingerprint> changed_fingerprints = fingerprints;
      changed_fingerprints[index] = compute_linear_fingerprint(changed);
      EXPECT_FALSE(is_parity_consistent(changed_fingerprints)) << "index=" << index;
    }
  }
}

}  // namespace
}  // namespace trafmat
