#pragma once

#include "common/async.h"
#include "common/result.h"
#include "common/summary.h"
#include "query/execute/axis_ranker.h"
#include "query/execute/job_context.h"
#include "query/execute/totals_format.h"

namespace trafmat {

// Adds up the entries of `messages` by address and ranks the addresses, in parallel. Takes
// O(n) expected time for n entries, with scratch memory for one partition per worker. Returns
// kInvalidArgument if a message is malformed. Counts the addresses only if `options` asks for it.
//
// For Weight::kBytes, an entry has no degree, and that field of a wide one holds the higher bits of
// its value, so that large totals take few entries. `options` must then ask for the count.
Task<Result<Rankers>> reduce_totals(TotalsMessages messages, const QueryOptions& options,
                                    JobContext context, Weight weight = Weight::kPackets);

}  // namespace trafmat
