#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "anonymize/crypto_pan.h"
#include "anonymize/key.h"
#include "block/aggregation/header_scan.h"
#include "block/frame/frame.h"
#include "common/bytes.h"
#include "common/packet_details.h"
#include "common/packet_header.h"
#include "matrix/layer.h"

namespace trafmat {

class BatchDigester;
class TileSplitter;

// The position of a header in its feed.
struct FeedPosition {
  std::uint64_t sequence = 0;
  std::uint64_t valid_offset = 0;  // The number of valid headers before it.

  bool operator==(const FeedPosition&) const = default;
};

// Turns raw batches into encoded frames. Thread-safe, and cheap to construct; share one instance
// per process. Scratch memory is allocated per call. Besides two copies of the output, a call
// touches about 9 MiB for 2^20 or more backbone headers, and up to 52 MiB if no link repeats.
class FrameBuilder {
 public:
  explicit FrameBuilder(const AnonymizationKey& key);
  ~FrameBuilder();

  // Encodes the consecutive `batches`, whose first header is at `position`. The bytes depend only
  // on the key and the arguments. Aborts unless there are 1 to kMaxFrameBatchCount batches of 1 to
  // kMaxBatchHeaderCount headers each, and at most kMaxFrameHeaderCount headers in total.
  [[nodiscard]] SharedBytes build_frame(FeedPosition position,
                                        std::span<const HeaderSpan> batches) const;

  // As above, with the result of FrameAssembler::finish_frame. A split frame pairs its fragments.
  // `details` is empty, or has an element for each batch.
  [[nodiscard]] std::vector<SharedBytes> build_frame(
      FeedPosition position, std::span<const HeaderSpan> batches, const TileSplitter* splitter,
      std::size_t min_split_bytes, std::span<const DetailSpan> details = {}) const;

  // Returns the digest that build_frame stores for `batch`.
  [[nodiscard]] BatchDigest compute_batch_digest(HeaderSpan batch, DetailSpan details = {}) const;

  [[nodiscard]] KeyFingerprint get_key_fingerprint() const { return key_fingerprint_; }
  [[nodiscard]] const CryptoPan& get_crypto_pan() const { return crypto_pan_; }
  [[nodiscard]] const BatchDigester& get_digester() const { return *digester_; }

 private:
  KeyFingerprint key_fingerprint_;
  CryptoPan crypto_pan_;
  std::unique_ptr<const BatchDigester> digester_;
};

// Returns the matrix of the valid `headers`, without encoding it. Addresses stay unchanged if
// `crypto_pan` is null. Aborts if headers.size() > 2^kBlockLevel.
[[nodiscard]] LayerPtr aggregate_headers(HeaderSpan headers, const CryptoPan* crypto_pan,
                                         DetailSpan details = {});

}  // namespace trafmat
