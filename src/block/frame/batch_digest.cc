#include "block/frame/batch_digest.h"

#include <openssl/evp.h>

#include <algorithm>

#include "common/bytes.h"
#include "common/check.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "block/frame/batch_digest.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace trafmat::HWY_NAMESPACE {
namespace {

namespace hn = hwy::HWY_NAMESPACE;

// For each chunk of `headers` and each key, stores the sum over word pairs of
// (m[2i] + k[2i] mod 2^32) * (m[2i + 1] + k[2i + 1] mod 2^32).
void compute_nh_sums(HeaderSpan headers, const BatchDigester::PassKeys& keys, std::uint64_t* sums) {
  for (std::size_t begin = 0; begin < headers.size(); begin += BatchDigester::kChunkSize) {
    const auto* const message = reinterpret_cast<const std::uint8_t*>(&headers[begin]);
    const auto get_key_bytes = [&](std::size_t pass) {
      return reinterpret_cast<const std::uint8_t*>(keys[pass].data());
    };
#if HWY_TARGET == HWY_SCALAR
    for (std::size_t pass = 0; pass < keys.size(); ++pass, ++sums) {
      const auto load_factor = [&](std::size_t offset) -> std::uint64_t {
        return load_unaligned<std::uint32_t>(message + offset) +
               load_unaligned<std::uint32_t>(get_key_bytes(pass) + offset);
      };
      *sums = 0;
      for (std::size_t offset = 0; offset < sizeof(keys[pass]); offset += 8) {
        *sums += load_factor(offset) * load_factor(offset + 4);
      }
    }
#else
    const hn::CappedTag<std::uint64_t, 8> d;
    const hn::Repartition<std::uint32_t, decltype(d)> word_tag;
    const hn::Repartition<std::uint8_t, decltype(d)> byte_tag;
    std::array lane_sums = {hn::Zero(d), hn::Zero(d)};
    static_assert(lane_sums.size() == BatchDigester::kPassCount);
    HWY_UNROLL(6)
    for (std::size_t offset = 0; offset < sizeof(keys[0]); offset += hn::Lanes(byte_tag)) {
      const auto words = hn::BitCast(word_tag, hn::LoadU(byte_tag, message + offset));
      HWY_UNROLL(2)
      for (std::size_t pass = 0; pass < keys.size(); ++pass) {
        const auto factors =
            words + hn::BitCast(word_tag, hn::LoadU(byte_tag, get_key_bytes(pass) + offset));
        lane_sums[pass] += hn::MulEven(factors, hn::Shuffle2301(factors));
      }
    }
    for (const auto& lanes : lane_sums) {
      *sums++ = hn::GetLane(hn::SumOfLanes(d, lanes));
    }
#endif
  }
}

}  // namespace
}  // namespace trafmat::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace trafmat {

HWY_EXPORT(compute_nh_sums);

BatchDigester::BatchDigester(const AnonymizationKey& key)
    : poly1305_key_(derive_key(key, "trafmat batch poly1305")),
      cipher_(derive_key(key, "trafmat batch digest")),
      poly1305_(EVP_MAC_fetch(nullptr, "POLY1305", nullptr), EVP_MAC_free) {
  TRAFMAT_CHECK(poly1305_ != nullptr, "OpenSSL does not provide Poly1305");
  const AesCipher key_generator(derive_key(key, "trafmat batch nh"));
  std::uint32_t counter = 0;
  for (PassKey& pass_key : pass_keys_) {
    for (AesBlock& block : pass_key) {
      store_unaligned(block.data(), counter++);
    }
    key_generator.encrypt_blocks(pass_key);
  }
}

BatchDigester::Stream::Stream(const BatchDigester& digester, HeaderSpan batch)
    : digester_(digester),
      batch_(batch),
      context_(EVP_MAC_CTX_new(digester.poly1305_.get()), EVP_MAC_CTX_free) {
  std::array<std::uint8_t, 32> key{};  // The multiplier r, then the addend s = 0.
  std::ranges::copy(digester.poly1305_key_, key.begin());
  TRAFMAT_CHECK(context_ != nullptr &&
                EVP_MAC_init(context_.get(), key.data(), key.size(), nullptr) == 1);
}

void BatchDigester::Stream::consume_headers(std::size_t header_count) {
  consumed_count_ = std::min(consumed_count_ + header_count, batch_.size());
  while (hashed_count_ + kChunkSize <= consumed_count_) {
    constexpr std::size_t kMaxChunkCount = 32;
    const std::size_t chunk_count =
        std::min((consumed_count_ - hashed_count_) / kChunkSize, kMaxChunkCount);
    std::array<std::uint64_t, kMaxChunkCount * kPassCount> sums;
    HWY_DYNAMIC_DISPATCH(compute_nh_sums)(batch_.subspan(hashed_count_, chunk_count * kChunkSize),
                                          digester_.pass_keys_, sums.data());
    append_bytes(sums.data(), chunk_count * kPassCount * sizeof(std::uint64_t));
    hashed_count_ += chunk_count * kChunkSize;
  }
}

BatchDigest BatchDigester::Stream::finish_digest() {
  consume_headers(batch_.size());
  const HeaderSpan remainder = batch_.subspan(hashed_count_);
  append_bytes(remainder.data(), remainder.size_bytes());
  const std::uint64_t header_count = batch_.size();
  append_bytes(&header_count, sizeof(header_count));

  AesBlock hash;
  std::size_t hash_size = 0;
  TRAFMAT_CHECK(EVP_MAC_final(context_.get(), hash.data(), &hash_size, hash.size()) == 1);
  return digester_.cipher_.encrypt_block(hash);
}

void BatchDigester::Stream::append_bytes(const void* bytes, std::size_t byte_count) {
  TRAFMAT_CHECK(
      EVP_MAC_update(context_.get(), static_cast<const std::uint8_t*>(bytes), byte_count) == 1);
}

}  // namespace trafmat
#endif
