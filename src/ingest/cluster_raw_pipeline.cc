#include "ingest/cluster_raw_pipeline.h"

#include <map>

#include "capture/files/hdr_plausibility.h"
#include "control/unknown_feed.h"
#include "feed_protocol/batch_rules.h"
#include "feed_protocol/raw_batch.h"
#include "ingest/raw_batch_queue.h"

namespace trafmat {
namespace {

Task<Result<BatchOutcome>> refuse_unknown_feed(ClusterView& cluster, FeedId feed) {
  co_return co_await explain_unknown_feed(cluster, feed);
}

// Replaces a client's `body` with its raw batch, and returns the header count.
Result<std::size_t> convert_body(std::uint64_t first_sequence, SharedBytes& body, bool is_hdrx) {
  if (is_hdrx) {
    TRAFMAT_ASSIGN(body, convert_hdrx_batch(body.span()));
    return check_raw_batch(first_sequence, body.size());
  }
  TRAFMAT_TRY(check_hdr_content(body.span()));
  return check_batch_size(first_sequence, body.size());
}

class ClusterRawPipeline final : public RawBatchPipeline {
 public:
  ClusterRawPipeline(ServiceContext& context, const FrameBuilder& builder, ClusterView& cluster,
                     PartLayoutCache& layouts)
      : context_(context),
        builder_(builder),
        cluster_(cluster),
        layouts_(layouts),
        executor_(context.runtime.get_next_executor()) {}

  Future<Result<BatchOutcome>> submit_batch(FeedId feed, std::uint64_t first_sequence,
                                            SharedBytes body, bool is_hdrx) override {
    if (const auto rejection = rejections_.find(feed); rejection != rejections_.end()) {
      return rejection->second;
    }
    const PlacementPtr placement = cluster_.get_placement();
    if (placement->find_feed(feed) == nullptr) {
      return rejections_[feed] = start_task(executor_, refuse_unknown_feed(cluster_, feed));
    }
    Future<Result<BatchOutcome>> outcome;
    const Result<NodeId> leader = find_feed_leader(*placement, feed);
    const auto header_count = convert_body(first_sequence, body, is_hdrx);
    if (!leader || !header_count) {
      outcome.set_value(leader ? header_count.error() : leader.error());
      return rejections_[feed] = outcome;
    }
    enqueue_batch(feed,
                  {{first_sequence, first_sequence + *header_count}, std::move(body), outcome});
    return outcome;
  }

 private:
  void enqueue_batch(FeedId feed, RawBatch batch) {
    std::shared_ptr<RawBatchQueue>& queue = queues_[feed];
    if (!queue) {
      queue = std::make_shared<RawBatchQueue>(
          context_, builder_, feed, std::make_unique<PlacementChannel>(cluster_, layouts_, feed));
    }
    spawn_task(executor_, [queue, batch = std::move(batch)]() mutable {
      return queue->process_batch(std::move(batch));
    });
  }

  ServiceContext& context_;
  const FrameBuilder& builder_;
  ClusterView& cluster_;
  PartLayoutCache& layouts_;
  Executor executor_;
  std::map<FeedId, std::shared_ptr<RawBatchQueue>> queues_;
  // The outcomes of batches that failed before they were queued. A queue voids after the others.
  std::map<FeedId, Future<Result<BatchOutcome>>> rejections_;
};

}  // namespace

std::unique_ptr<RawBatchPipeline> make_cluster_raw_pipeline(ServiceContext& context,
                                                            const FrameBuilder& builder,
                                                            ClusterView& cluster,
                                                            PartLayoutCache& layouts) {
  return std::make_unique<ClusterRawPipeline>(context, builder, cluster, layouts);
}

}  // namespace trafmat
