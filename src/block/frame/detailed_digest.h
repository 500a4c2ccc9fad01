#pragma once

#include <algorithm>
#include <functional>
#include <optional>

#include "block/frame/batch_digest.h"
#include "common/packet_details.h"

namespace trafmat {

// As BatchDigester::Stream, for a batch that may have details.
class DetailedDigestStream {
 public:
  DetailedDigestStream(const BatchDigester& digester, HeaderSpan batch, DetailSpan details)
      : headers_(digester, batch) {
    if (!details.empty()) {
      details_.emplace(digester, HeaderSpan(reinterpret_cast<const PacketHeader*>(details.data()),
                                            details.size()));
    }
  }

  void consume_headers(std::size_t header_count) {
    headers_.consume_headers(header_count);
    if (details_) {
      details_->consume_headers(header_count);
    }
  }

  [[nodiscard]] BatchDigest finish_digest() {
    BatchDigest digest = details_ ? details_->finish_digest() : BatchDigest{};
    // Otherwise headers and details with equal bytes would cancel.
    std::ranges::rotate(digest, digest.begin() + 1);
    std::ranges::transform(digest, headers_.finish_digest(), digest.begin(),
                           std::bit_xor<std::uint8_t>());
    return digest;
  }

 private:
  BatchDigester::Stream headers_;
  std::optional<BatchDigester::Stream> details_;
};

}  // namespace trafmat
