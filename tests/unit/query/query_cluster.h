#pragma once

#include <atomic>
#include <boost/json/value.hpp>
#include <string>

#include "query/execute/evaluator.h"
#include "query/query_service.h"
#include "support/log_cluster.h"

namespace trafmat {

// Derives a summary from the cut alone. Shared by all nodes.
class FakeEvaluator final : public Evaluator {
 public:
  Task<Result<Summary>> evaluate(Cut cut, QueryOptions options, Priority priority) override;
  Task<Result<Summary>> exchange_volume(Cut, QueryOptions, std::vector<Dimension>,
                                        Priority) override {
    co_return Error{ErrorCode::kInternal, "a FakeEvaluator has no volumes"};
  }

  // The counts omit the intervals of the peaks.
  std::atomic<int> call_count = 0;
  std::atomic<int> running_count = 0;
  std::atomic<bool> is_paused = false;
  std::atomic<std::uint64_t> paused_end = 0;  // Also pauses the cuts that end by this offset.
  std::atomic<std::uint64_t> min_paused_packet_count = UINT64_MAX;  // And those of this size.
  std::atomic<bool> is_failing = false;
};

// Nodes with real logs and query services. The feeds' records have no frames.
class QueryCluster {
 public:
  explicit QueryCluster(const LogClusterOptions& options, const QueryConfig& config = {});

  // Commits one invalid header, then `valid_count` valid ones.
  void append_packets(FeedId feed, std::uint64_t valid_count, UnixMicros time = get_unix_micros(),
                      std::string checkpoint = {});

  // Both wait until the publisher has applied the change.
  void add_feed(FeedId feed);
  void retire_feed(FeedId feed);

  [[nodiscard]] std::shared_ptr<LogWriter> wait_for_writer(LogId log);
  [[nodiscard]] QueryService& get_service(NodeId node);
  [[nodiscard]] LogService& get_logs(NodeId node);

  // `target` is the part of a URL after "/v1/". Requests go to the running nodes in rotation.
  Result<std::string> send_request(const std::string& target);
  // This and the following methods repeat the request after a retryable error.
  Result<std::string> retry_request(const std::string& target);
  [[nodiscard]] boost::json::value get_answer(const std::string& target);

  // Returns the windows of an answer as "feed:index feed:index", or the name of the error.
  [[nodiscard]] std::string get_windows(const std::string& target);
  [[nodiscard]] bool wait_for_windows(const std::string& target, const std::string& expected);

  FakeEvaluator evaluator;
  TestCluster nodes;

 private:
  NodeId choose_node();
  void wait_for_feed_change(FeedId feed);

  std::uint32_t node_count_;
  std::atomic<NodeId> next_node_ = 0;
};

[[nodiscard]] std::string format_windows(const boost::json::value& answer);

}  // namespace trafmat
