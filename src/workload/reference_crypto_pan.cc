#include "workload/reference_crypto_pan.h"

#include <openssl/evp.h>

#include <algorithm>
#include <boost/endian/conversion.hpp>

#include "common/check.h"

namespace trafmat {

ReferenceCryptoPan::ReferenceCryptoPan(const KeyBytes& key)
    : cipher_(EVP_CIPHER_CTX_new(), &EVP_CIPHER_CTX_free) {
  TRAFMAT_CHECK(EVP_EncryptInit(cipher_.get(), EVP_aes_128_ecb(), key.data(), nullptr) == 1);
  std::ranges::copy(std::span(key).last(pad_.size()), pad_.begin());
  encrypt_blocks({&pad_, 1});
}

std::uint32_t ReferenceCryptoPan::anonymize_address(std::uint32_t address) {
  const std::uint32_t pad_prefix = boost::endian::load_big_u32(pad_.data());
  std::array<AesBlock, 32> blocks{};
  for (std::size_t prefix_length = 0; prefix_length < blocks.size(); ++prefix_length) {
    const std::uint32_t pad_mask = UINT32_MAX >> prefix_length;
    blocks[prefix_length] = pad_;
    boost::endian::store_big_u32(blocks[prefix_length].data(),
                                 (address & ~pad_mask) | (pad_prefix & pad_mask));
  }
  encrypt_blocks(blocks);
  std::uint32_t flipped_bits = 0;
  for (const AesBlock& block : blocks) {
    flipped_bits = (flipped_bits << 1) | (block[0] >> 7);
  }
  return address ^ flipped_bits;
}

void ReferenceCryptoPan::encrypt_blocks(std::span<AesBlock> blocks) {
  auto* const bytes = reinterpret_cast<std::uint8_t*>(blocks.data());
  int length = static_cast<int>(blocks.size_bytes());
  TRAFMAT_CHECK(EVP_EncryptUpdate(cipher_.get(), bytes, &length, bytes, length) == 1);
}

}  // namespace trafmat
