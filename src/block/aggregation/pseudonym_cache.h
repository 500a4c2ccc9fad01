#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "anonymize/crypto_pan.h"
#include "matrix/layer.h"

namespace trafmat {

// A direct-mapped cache in front of Crypto-PAn, for the links of one block. Not thread-safe.
class PseudonymCache {
 public:
  static constexpr std::size_t kMaxLinkCount = 256;

  // `max_link_count` only sizes the cache.
  PseudonymCache(const CryptoPan& crypto_pan, std::size_t max_link_count);

  // Like CryptoPan::anonymize_links, for at most kMaxLinkCount keys. Overwrites up to kLinkPadding
  // more keys.
  void anonymize_links(std::span<LinkKey> keys);

 private:
  const CryptoPan& crypto_pan_;
  std::vector<std::uint64_t> slots_;  // An address in the high half, its pseudonym in the low half.
  std::size_t slow_call_count_ = 0;
  std::size_t bypass_count_ = 0;
};

}  // namespace trafmat
