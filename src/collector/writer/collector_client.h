#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "collector/writer/session_writer.h"
#include "common/async.h"
#include "common/cluster_file.h"
#include "common/result.h"
#include "common/service_context.h"

namespace trafmat {

// The connections and the anonymization tables that the feed writers of one process share.
// Thread-safe. Call context.stop() before destroying it.
class CollectorClient {
 public:
  // Blocks for one attempt to get the nodes' RPC addresses.
  using AddressSource = std::function<Result<std::vector<std::string>>()>;

  // With cluster.key_file, frames are built on context.workers and real addresses stay in this
  // process. Without it, raw batches are sent and the nodes anonymize them. If `cluster` has no RPC
  // address, each writer calls `fetch_addresses` in the background.
  static Result<std::unique_ptr<CollectorClient>> create(ServiceContext& context,
                                                         const ClusterFile& cluster,
                                                         AddressSource fetch_addresses = {});

  virtual ~CollectorClient() = default;

  // Opens a session that fences the feed's previous collector and continues where the log ends.
  // Retries for config.retry_timeout. `token` is the feed's credential, if the cluster needs one.
  Task<Result<std::unique_ptr<FeedWriter>>> open_feed_writer(FeedWriterConfig config,
                                                             std::string token = {});

  // As open_feed_writer, but the session opens in the background while the writer buffers batches.
  // If `token_path` is set, `token` is read from it again for each new connection. Blocks while it
  // lists the spool.
  virtual Result<std::unique_ptr<SessionWriter>> start_feed_writer(
      FeedWriterConfig config, const std::string& token, const std::string& token_path) = 0;
};

}  // namespace trafmat
