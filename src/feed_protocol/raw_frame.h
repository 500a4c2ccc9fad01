#pragma once

#include <span>
#include <vector>

#include "block/frame/frame_builder.h"
#include "common/async.h"
#include "common/service_context.h"
#include "feed_protocol/raw_batch.h"
#include "storage/parts/part_layout.h"

namespace trafmat {

// For a node's calls to the leader. Covers a failover, so that most clients never see one.
inline constexpr Duration kRawFrameRetryTimeout = std::chrono::seconds(3);
// Frames that wait for tile credit must not fill the connection that carries the tiles.
inline constexpr std::uint32_t kRawFrameConnectionIndex = 0x100;

// Backpressure is passed on to the client instead of being retried.
[[nodiscard]] inline bool should_retry_raw_frame(const Error& error, TimePoint deadline) {
  return error.code != ErrorCode::kOverloaded && error.code != ErrorCode::kDiskFull &&
         Clock::now() < deadline;
}

[[nodiscard]] inline HeaderSpan as_header_span(const SharedBytes& raw_batch) {
  return RawBatchView::from_bytes(raw_batch.span()).headers;
}

// Runs `function`, which reads `byte_count` bytes, on a worker, unless it is shorter than the two
// thread handoffs.
template <typename Function>
Task<std::invoke_result_t<Function&>> run_ingest_job(WorkerPool& workers, std::size_t byte_count,
                                                     Function function) {
  constexpr std::size_t kMaxInlineBytes = 2048;
  if (byte_count <= kMaxInlineBytes) {
    co_return function();
  }
  co_return co_await workers.run(Priority::kIngest, std::move(function));
}

// Builds the frame of the consecutive raw `batches`, split by `layout` if it is large. Returns
// kInvalidArgument or kTooLarge if they violate the limits of a batch or a frame. The references
// must outlive the task.
Task<Result<std::vector<SharedBytes>>> build_raw_frame(ServiceContext& context,
                                                       const FrameBuilder& builder,
                                                       PartLayoutPtr layout, FeedPosition position,
                                                       std::vector<SharedBytes> batches);

}  // namespace trafmat
