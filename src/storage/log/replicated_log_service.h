#pragma once

#include <memory>

#include "control/cluster_view.h"
#include "storage/files/segment_store.h"
#include "storage/log/log_service.h"

namespace trafmat {

// Creates a node's LogService and registers its RPC handlers. `cluster` must be initialized. Stop
// `context` and `store` before destroying the result.
[[nodiscard]] std::unique_ptr<LogService> make_log_service(ServiceContext& context,
                                                           LogConfig config, ClusterView& cluster,
                                                           SegmentStore& store);

}  // namespace trafmat
