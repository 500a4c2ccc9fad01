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
  encrypt_blocks({&pad_, 1}, &pad_);
  plaintexts_.fill(pad_);
}

std::uint32_t ReferenceCryptoPan::anonymize_address(std::uint32_t address) {
  const std::uint32_t pad_prefix = boost::endian::load_big_u32(pad_.data());
  for (std::size_t prefix_length = 0; prefix_length < plaintexts_.size(); ++prefix_length) {
    const std::uint32_t pad_mask = UINT32_MAX >> prefix_length;
    boost::endian::store_big_u32(plaintexts_[prefix_length].data(),
                                 (address & ~pad_mask) | (pad_prefix & pad_mask));
  }
  std::array<AesBlock, 32> ciphertexts;
  encrypt_blocks(plaintexts_, ciphertexts.data());
  std::uint32_t flipped_bits = 0;
  for (const AesBlock& block : ciphertexts) {
    flipped_bits = (flipped_bits << 1) | (block[0] >> 7);
  }
  return address ^ flipped_bits;
}

std::uint32_t ReferenceCryptoPan::reveal_address(std::uint32_t anonymized_address) {
  std::uint32_t address = 0;
  for (std::uint32_t bit = std::uint32_t{1} << 31; bit != 0; bit >>= 1) {
    address |= (anonymize_address(address) ^ anonymized_address) & bit;
  }
  return address;
}

void ReferenceCryptoPan::encrypt_blocks(std::span<const AesBlock> input, AesBlock* output) {
  int length = static_cast<int>(input.size_bytes());
  TRAFMAT_CHECK(
      EVP_EncryptUpdate(cipher_.get(), output->data(), &length, input.front().data(), length) == 1);
}

}  // namespace trafmat
