#pragma once

#include <atomic>
#include <cstdint>
#include <memory>
#include <vector>

#include "collector/writer/collector_client.h"
#include "common/feed_totals.h"
#include "ingest/ingest_service.h"
#include "support/test_cluster.h"
#include "support/test_utilities.h"

namespace trafmat {

// The headers at `sequences` of the generated stream `seed`.
[[nodiscard]] SharedBytes make_batch(OffsetRange sequences, std::uint64_t seed = 1);

// In-process nodes that run the log and ingest for feed 0, and a collector process's context.
class IngestCluster : public testing::Test {
 public:
  explicit IngestCluster(std::uint32_t node_count = 3);
  ~IngestCluster() override { context.stop(); }

  [[nodiscard]] NodeId find_leader() { return cluster.wait_until_converged()->get_log_leader(0); }
  [[nodiscard]] std::unique_ptr<RawBatchPipeline> make_pipeline(NodeId node);

  // `writer_key` may be null.
  Result<std::unique_ptr<FeedWriter>> open_writer(const AnonymizationKey* writer_key,
                                                  FeedWriterConfig config = {});

  Result<std::unique_ptr<SessionWriter>> start_writer(FeedWriterConfig config);

  [[nodiscard]] Result<LogTail> read_tail(FeedId feed);

  // Of the feed's last record.
  [[nodiscard]] FeedTotals read_totals();

  // Expects the log to hold exactly the first `header_count` headers of stream 1.
  void expect_log_contents(std::uint64_t header_count);

  [[nodiscard]] std::size_t count_split_frames();

  const AnonymizationKey key{{1, 2, 3}};
  std::atomic<UnixMicros> feed_start_time = 0;  // Of added feeds.
  std::atomic<bool> has_credit = true;
  std::atomic<int> credit_request_count = 0;
  TestCluster cluster;
  ServiceContext context{1, 2, SIZE_MAX};

 private:
  Result<std::vector<LogRecord>> read_log();
  Result<CollectorClient*> add_client(const AnonymizationKey* writer_key);

  TemporaryDirectory directory_;
  ClusterFile cluster_file_;
  std::vector<std::unique_ptr<CollectorClient>> clients_;
};

}  // namespace trafmat
