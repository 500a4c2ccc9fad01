#pragma once

#include <vector>

#include "common/async.h"
#include "protocol/volume.pb.h"
#include "query/execute/job_context.h"
#include "query/volume/marginal_cache.h"

// One shard's side of a ranking of volumes. A shard keeps no session: each request is about the
// sum of its marginals, and the responses of any partition of the tiles add up.
//
//   candidate_count  The largest keys with bounds, the coverage and the selected bytes.
//   lookups          The exact totals of the given keys.
//   page_count       The exact totals of all keys of one page, at feature version 4.
//
// A shard can decline to list candidates if an exchange of all totals would be faster: where no key
// stands out, or the marginals exceed the cache.
namespace trafmat {

// Ignores request.shard. Holds the marginals of one part of a volume per worker, besides those in
// `cache`.
Task<Result<wire::VolumeResponse>> answer_volume_request(const wire::VolumeRequest& request,
                                                         std::vector<LayerPtr> layers,
                                                         MarginalCache& cache, JobContext context);

}  // namespace trafmat
