#pragma once

#include <memory>
#include <string>

#include "client/feed_writer.h"
#include "common/async.h"
#include "common/cluster_file.h"
#include "common/result.h"
#include "common/service_context.h"

namespace trafmat {

// The connections and the anonymization tables that the feed writers of one process share.
// Thread-safe. Call context.stop() before destroying it.
class CollectorClient {
 public:
  // With cluster.key_file, frames are built on context.workers and real addresses stay in this
  // process. Without it, raw batches are sent and the feed's leader anonymizes them.
  static Result<std::unique_ptr<CollectorClient>> create(ServiceContext& context,
                                                         const ClusterFile& cluster);

  virtual ~CollectorClient() = default;

  // Opens a session that fences the feed's previous collector and continues where the log ends.
  // Retries for config.retry_timeout. `token` is the feed's credential, if the cluster needs one.
  virtual Task<Result<std::unique_ptr<FeedWriter>>> open_feed_writer(FeedWriterConfig config,
                                                                     std::string token = {}) = 0;
};

}  // namespace trafmat
