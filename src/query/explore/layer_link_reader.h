#pragma once

#include <memory>
#include <vector>

#include "query/execute/job_context.h"
#include "query/explore/link_reader.h"
#include "query/explore/link_transform.h"

namespace trafmat {

// Returns a reader of the selected links of the sum of `layers`, which may be packed. It computes
// the sum as it is read. With selection.swaps_bytes it first sorts a copy instead, and returns
// kTooLarge if that needs more than a quarter of the memory limit.
Task<Result<std::unique_ptr<LinkReader>>> open_layer_reader(std::vector<LayerPtr> layers,
                                                            LinkSelection selection,
                                                            JobContext context);

}  // namespace trafmat
