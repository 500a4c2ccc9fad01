#include "storage/log/replica/copy_reader.h"

#include <gmock/gmock.h>

#include <atomic>

#include "storage/log/wire_format.h"
#include "support/test_cluster.h"
#include "support/test_utilities.h"

namespace trafmat {
namespace {

constexpr RpcMethod<wire::log::ReplicaRequest, wire::log::ReplicaResponse> kReadMethod{
    "log.replica.bulk"};

// Node 0 never finishes a read, node 1 fails it, and node 2 answers it.
Task<RpcResult<wire::log::ReplicaResponse>> answer_read(NodeId node) {
  if (node == 0) {
    co_await sleep_for(std::chrono::hours(1));
  }
  if (node == 1) {
    co_return Error{ErrorCode::kCorrupt, "bad checksum"};
  }
  co_return wire::log::ReplicaResponse();
}

TEST(CopyReaderTest, ReadBySequenceBypassesBulkTraffic) {
  TestCluster cluster({.create_services = [&](TestNode& node) {
    node.server.register_handler(decltype(kReadMethod){"log.replica.replication"},
                                 [](const auto&) { return answer_read(2); });
    return std::make_shared<CopyReader>(node.view);
  }});
  TestNode& node = cluster.get_node(0);
  EXPECT_OK(node.run_blocking(node.get_services<CopyReader>().read_records(
      {.nodes = {1}}, {.key = SegmentReadRequest::Key::kSequence})));
}

TEST(CopyReaderTest, StalledCopyIsOvertakenAndThenAskedLast) {
  std::atomic<int> stalled_count = 0;
  TestCluster cluster({.create_services = [&](TestNode& node) {
    node.server.register_handler(kReadMethod, [&](const auto&) {
      stalled_count += node.view.get_node_id() == 0 ? 1 : 0;
      return answer_read(node.view.get_node_id());
    });
    return std::make_shared<CopyReader>(node.view);
  }});
  TestNode& node = cluster.get_node(0);
  const Executor executor = node.context.runtime.get_next_executor();
  const auto read_from = [&](std::vector<NodeId> nodes) {
    return node.run_blocking(run_on(executor, node.get_services<CopyReader>().read_records(
                                                  {.nodes = std::move(nodes)},
                                                  {.key = SegmentReadRequest::Key::kValidOffset})));
  };

  EXPECT_OK(read_from({2, 1, 0}));
  EXPECT_TRUE(wait_until([&] { return stalled_count == 1; }));
  EXPECT_TRUE(wait_until([&] {
    const int previous_count = stalled_count;
    return read_from({0, 1, 2}).ok() && stalled_count == previous_count;
  }));
  EXPECT_THAT(read_from({1}).error().message, testing::HasSubstr("node 1: bad checksum"));
}

}  // namespace
}  // namespace trafmat
