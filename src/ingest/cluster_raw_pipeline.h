#pragma once

#include <memory>

#include "block/frame/frame_builder.h"
#include "control/cluster_view.h"
#include "ingest/placement_channel.h"
#include "ingest/raw_batch_pipeline.h"

namespace trafmat {

// Returns a pipeline that reaches the leaders through `cluster`.
[[nodiscard]] std::unique_ptr<RawBatchPipeline> make_cluster_raw_pipeline(
    ServiceContext& context, const FrameBuilder& builder, ClusterView& cluster,
    PartLayoutCache& layouts);

}  // namespace trafmat
