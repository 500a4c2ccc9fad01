#pragma once

#include <memory>

#include "block/frame_builder.h"
#include "client/feed_writer.h"
#include "common/service_context.h"
#include "ingest/leader_channel.h"

namespace trafmat {

// Opens a collector session through `channel`. If `builder` is null, the writer sends raw batches.
// The writer's background work runs on the executor of the returned task.
Task<Result<std::unique_ptr<FeedWriter>>> open_session_writer(
    ServiceContext& context, const FrameBuilder* builder, std::unique_ptr<LeaderChannel> channel,
    FeedWriterConfig config);

}  // namespace trafmat
