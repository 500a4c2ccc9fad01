#pragma once

#include <memory>

#include "cluster/cluster_view.h"
#include "log/log_service.h"
#include "storage/segment_store.h"

namespace trafmat {

// Creates a node's LogService and registers its RPC handlers. `cluster` must be initialized. Stop
// `context` and `store` before destroying the result.
[[nodiscard]] std::unique_ptr<LogService> make_log_service(ServiceContext& context,
                                                           LogConfig config, ClusterView& cluster,
                                                           SegmentStore& store);

}  // namespace trafmat
