#pragma once

#include <cstdint>

#include "common/bytes.h"
#include "common/future.h"
#include "common/identifiers.h"
#include "common/result.h"
#include "feed_protocol/batch_outcome.h"

namespace trafmat {

// The raw batches of one client connection. It anonymizes them on this node and sends the frames
// to the feeds' leaders. Created by IngestService::make_raw_pipeline(). Not thread-safe. It may be
// destroyed at any time; batches already submitted still get their outcomes.
class RawBatchPipeline {
 public:
  virtual ~RawBatchPipeline() = default;

  // Submits `body`, a .hdr stream or with `is_hdrx` a .hdrx stream. A feed's batches are decided in
  // submission order, and consecutive ones share frames, so submit the next without awaiting the
  // previous. The caller bounds the bytes that it has outstanding; `body` is held until the outcome
  // is set.
  //
  // A refusal or an error voids every batch of the feed that is submitted after it, at any time.
  // They get the same code, so a retry needs a new pipeline.
  //
  // Errors: kInvalidArgument (empty body, partial record, sequence overflow), kTooLarge (more than
  // kMaxBatchHeaderCount headers), kNotFound (unknown or retired feed), or a retryable code, after
  // which the outcome is unknown. The future is always set within a bounded time.
  [[nodiscard]] virtual Future<Result<BatchOutcome>> submit_batch(FeedId feed,
                                                                  std::uint64_t first_sequence,
                                                                  SharedBytes body,
                                                                  bool is_hdrx = false) = 0;
};

}  // namespace trafmat
