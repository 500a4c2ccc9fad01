#pragma once

#include <memory>

#include "collector/writer/feed_writer.h"
#include "workload/cluster_access.h"

namespace trafmat {

// Returns a FeedWriter that posts raw batches from `first_sequence` over one pipelined HTTP/1.1
// connection, and sends the unacknowledged ones to the next node after a retryable failure.
//
// It uses feed, max_buffered_headers, retry_timeout and on_acknowledged of `config`; valid_end is
// reported as 0. Stop the runtime of `executor` before destroying the writer or `access`.
Result<std::unique_ptr<FeedWriter>> open_http_feed_writer(const Executor& executor,
                                                          const ClusterAccess& access,
                                                          FeedWriterConfig config,
                                                          std::uint64_t first_sequence);

}  // namespace trafmat
