#include "feed_protocol/raw_frame.h"

#include <algorithm>
#include <vector>

#include "feed_protocol/batch_rules.h"

namespace trafmat {
namespace {

// The scratch memory of FrameBuilder when every link is distinct.
constexpr std::size_t kScratchBytesPerInputByte = 6;
constexpr std::size_t kScratchBytesPerDetail = 56;
constexpr std::size_t kMaxScratchBytes = std::size_t{72} << 20;

}  // namespace

Task<Result<std::vector<SharedBytes>>> build_raw_frame(ServiceContext& context,
                                                       const FrameBuilder& builder,
                                                       PartLayoutPtr layout, FeedPosition position,
                                                       std::vector<SharedBytes> batches) {
  std::vector<HeaderSpan> spans;
  std::vector<DetailSpan> details;
  std::size_t header_count = 0;
  std::size_t detail_count = 0;
  for (const SharedBytes& batch : batches) {
    TRAFMAT_CO_TRY(check_raw_batch(position.sequence + header_count, batch.size()));
    const RawBatchView view = RawBatchView::from_bytes(batch.span());
    header_count += spans.emplace_back(view.headers).size();
    detail_count += details.emplace_back(view.details).size();
  }
  if (batches.empty() || position.valid_offset > position.sequence) {
    co_return make_error(ErrorCode::kInvalidArgument,
                         "a frame needs a batch and valid_offset={} <= sequence={}",
                         position.valid_offset, position.sequence);
  }
  if (batches.size() > kMaxFrameBatchCount || header_count + detail_count > kMaxFrameHeaderCount) {
    co_return make_error(
        ErrorCode::kTooLarge, "frame has {} batches and {} headers; the limits are {} and {}",
        batches.size(), header_count + detail_count, kMaxFrameBatchCount, kMaxFrameHeaderCount);
  }
  const std::size_t byte_count = header_count * sizeof(PacketHeader);
  const std::size_t scratch_bytes =
      std::min(kScratchBytesPerInputByte * byte_count, kMaxScratchBytes) +
      (kScratchBytesPerDetail * detail_count);
  MemoryReservation scratch =
      co_await context.memory.reserve_for_job(scratch_bytes, JobKind::kCompute);
  const auto build_frame = [&] {
    return builder.build_frame(position, spans, layout->get_splitter(), layout->min_split_bytes,
                               details);
  };
  std::vector<SharedBytes> outputs =
      co_await run_ingest_job(context.workers, byte_count, build_frame);
  // A frame waits for its predecessor, and outlives its request while a replica lags.
  for (SharedBytes& output : outputs) {
    if (context.memory.is_large(output.size())) {
      scratch.shrink_to(scratch.size() - std::min(scratch.size(), output.size()));
      output = charge_bytes(context.memory, output);
    }
  }
  co_return outputs;
}

}  // namespace trafmat
