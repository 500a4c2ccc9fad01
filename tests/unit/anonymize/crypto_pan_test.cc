#include "anonymize/crypto_pan.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <bit>
#include <random>
#include <thread>
#include <vector>

#include "anonymize/aes_cipher.h"
#include "common/bytes.h"
#include "common/text.h"
#include "support/simd_targets.h"

namespace trafmat {
namespace {

// The key of the sample trace that is published with Crypto-PAn.
constexpr AnonymizationKey kSampleKey = {{21,  34, 23,  141, 51, 164, 207, 128, 19,  10,  91,
                                          22,  73, 144, 125, 16, 216, 152, 143, 131, 121, 121,
                                          101, 39, 98,  87,  76, 45,  42,  132, 34,  2}};

// Follows the definition bit by bit.
std::uint32_t anonymize_by_definition(const AnonymizationKey& key, std::uint32_t address) {
  const AesCipher cipher(load_unaligned<AesKey>(key.bytes.data()));
  AesBlock block = cipher.encrypt_block(load_unaligned<AesBlock>(&key.bytes[16]));
  std::uint32_t pseudonym = 0;
  for (int bit = 0; bit < 32; ++bit) {
    const std::uint32_t address_bit = address >> (31 - bit) & 1;
    pseudonym = pseudonym << 1 | (address_bit ^ cipher.encrypt_block(block)[0] >> 7);
    const int shift = 7 - bit % 8;
    block[bit / 8] = (block[bit / 8] & ~(1 << shift)) | address_bit << shift;
  }
  return pseudonym;
}

std::vector<std::uint32_t> make_addresses(std::size_t count) {
  std::vector<std::uint32_t> addresses(count);
  std::ranges::generate(addresses, std::mt19937(count));
  if (count >= 2) {
    addresses.front() = 0;
    addresses.back() = UINT32_MAX;
  }
  return addresses;
}

class CryptoPanTest : public testing::TestWithParam<AesTarget> {
 protected:
  static void expect_definition(const CryptoPan& crypto_pan, const AnonymizationKey& key) {
    for (const std::size_t count : {0, 1, 31, 32, 33, 64, 65, 129, 3000}) {
      const std::vector<std::uint32_t> addresses = make_addresses(count);
      std::vector<std::uint32_t> pseudonyms = addresses;
      crypto_pan.anonymize_addresses(pseudonyms);
      for (std::size_t i = 0; i < count; ++i) {
        ASSERT_EQ(pseudonyms[i], anonymize_by_definition(key, addresses[i])) << "count=" << count;
      }
    }
  }
};

TEST_P(CryptoPanTest, ReproducesThePublishedPairs) {
  const CryptoPan crypto_pan(kSampleKey, GetParam());
  const std::vector<std::pair<std::string_view, std::string_view>> pairs = {
      {"128.11.68.132", "135.242.180.132"},   {"129.118.74.4", "134.136.186.123"},
      {"130.132.252.244", "133.68.164.234"},  {"141.223.7.43", "141.167.8.160"},
      {"141.233.145.108", "141.129.237.235"}, {"152.163.225.39", "151.140.114.167"},
      {"192.102.249.13", "252.138.62.131"},   {"205.188.147.153", "242.96.16.101"},
      {"205.188.248.25", "242.96.88.27"},     {"24.0.250.221", "100.15.198.226"},
      {"4.3.88.225", "124.60.155.63"},        {"64.14.118.196", "0.255.183.58"}};
  for (const auto& [address, pseudonym] : pairs) {
    EXPECT_EQ(format_address(crypto_pan.anonymize_address(*parse_address("address", address))),
              pseudonym);
  }
}

TEST_P(CryptoPanTest, MatchesTheDefinitionWithAndWithoutThePrefixTable) {
  AnonymizationKey key;
  std::ranges::generate(key.bytes, std::mt19937(5));
  const CryptoPan crypto_pan(key, GetParam());
  expect_definition(crypto_pan, key);

  std::vector<std::uint32_t> addresses(CryptoPan::kPrefixTableThreshold);
  crypto_pan.anonymize_addresses(addresses);
  expect_definition(crypto_pan, key);
}

TEST_P(CryptoPanTest, PreservesCommonPrefixLengths) {
  const CryptoPan crypto_pan(kSampleKey, GetParam());
  for (const std::uint32_t address : make_addresses(20)) {
    for (int prefix_length = 0; prefix_length < 32; ++prefix_length) {
      const std::uint32_t other = address ^ UINT32_MAX >> prefix_length;
      EXPECT_EQ(std::countl_zero(crypto_pan.anonymize_address(address) ^
                                 crypto_pan.anonymize_address(other)),
                prefix_length);
    }
  }
}

TEST_P(CryptoPanTest, RevealInvertsAnonymize) {
  const CryptoPan crypto_pan(kSampleKey, GetParam());
  for (const std::uint32_t address : make_addresses(100)) {
    EXPECT_EQ(crypto_pan.reveal_address(crypto_pan.anonymize_address(address)), address);
  }
}

TEST_P(CryptoPanTest, AnonymizesBothHalvesOfALink) {
  const CryptoPan crypto_pan(kSampleKey, GetParam());
  std::uint64_t link_key = 0x01020304'05060708;
  crypto_pan.anonymize_links({&link_key, 1});
  EXPECT_EQ(link_key >> 32, crypto_pan.anonymize_address(0x01020304));
  EXPECT_EQ(link_key & UINT32_MAX, crypto_pan.anonymize_address(0x05060708));
}

INSTANTIATE_TEST_SUITE_P(SupportedTargets, CryptoPanTest,
                         testing::ValuesIn(get_supported_aes_targets()));

using CryptoPanSimdTest = SimdTargetTest;

// The number of AES calls of an address is that of the bits in which it differs from the pad.
TEST_P(CryptoPanSimdTest, MatchesTheDefinitionAtEveryDistanceFromThePad) {
  const AesBlock pad = AesCipher(load_unaligned<AesKey>(kSampleKey.bytes.data()))
                           .encrypt_block(load_unaligned<AesBlock>(&kSampleKey.bytes[16]));
  const std::uint32_t pad_bits = __builtin_bswap32(load_unaligned<std::uint32_t>(pad.data()));
  std::vector<std::uint32_t> addresses(1024, pad_bits);
  addresses.resize(2048, ~pad_bits);
  for (int shift = 0; shift <= 24; ++shift) {
    for (std::uint32_t byte = 0; byte < 256; ++byte) {
      addresses.push_back(pad_bits ^ byte << shift);
      addresses.push_back(~pad_bits ^ byte << shift);
    }
  }
  std::vector<std::uint32_t> expected = addresses;
  for (std::uint32_t& address : expected) {
    address = anonymize_by_definition(kSampleKey, address);
  }

  const CryptoPan crypto_pan(kSampleKey);
  for (const bool has_table : {false, true}) {
    std::vector<std::uint32_t> pseudonyms(has_table ? CryptoPan::kPrefixTableThreshold : 0);
    crypto_pan.anonymize_addresses(pseudonyms);
    pseudonyms = addresses;
    crypto_pan.anonymize_addresses(pseudonyms);
    EXPECT_EQ(pseudonyms, expected) << "has_table=" << has_table;
  }
}

INSTANTIATE_FOR_SIMD_TARGETS(CryptoPanSimdTest);

TEST(CryptoPanConcurrencyTest, ThreadsAgreeWhileThePrefixTableIsBuilt) {
  const CryptoPan crypto_pan(kSampleKey);
  const std::vector<std::uint32_t> addresses =
      make_addresses(CryptoPan::kPrefixTableThreshold / 64);
  std::vector<std::uint32_t> expected = addresses;
  crypto_pan.anonymize_addresses(expected);

  std::array<std::jthread, 4> threads;
  for (std::jthread& thread : threads) {
    thread = std::jthread([&] {
      for (int iteration = 0; iteration < 64; ++iteration) {
        std::vector<std::uint32_t> pseudonyms = addresses;
        crypto_pan.anonymize_addresses(pseudonyms);
        ASSERT_EQ(pseudonyms, expected);
      }
    });
  }
}

}  // namespace
}  // namespace trafmat
