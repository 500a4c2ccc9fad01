#pragma once

#include <vector>

#include "common/memory_budget.h"
#include "common/tile_set.h"
#include "common/worker_pool.h"
#include "matrix/layer.h"
#include "rpc/method.h"

// The layers in the response to a scan or to a read from a holder. Each function is a job of
// `memory`, so its caller must hold no other job's reservation.
namespace trafmat {

// Encodes the sum of `layers`, restricted to `tiles`, as one attachment per key range. They
// are charged to `memory` until they have been sent.
Task<Result<Attachments>> encode_scan_response(WorkerPool& workers, MemoryBudget& memory,
                                               Priority priority, std::vector<LayerPtr> layers,
                                               TileSet tiles);

Task<Result<LayerPtr>> decode_scan_response(WorkerPool& workers, MemoryBudget& memory,
                                            Priority priority, Attachments attachments);

}  // namespace trafmat
