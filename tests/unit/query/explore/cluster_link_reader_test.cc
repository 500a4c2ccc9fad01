#include "query/explore/cluster_link_reader.h"

#include <atomic>

#include "matrix/tile_split.h"
#include "query/explore/export_server.h"
#include "support/reference_matrix.h"
#include "support/test_cluster.h"
#include "support/test_utilities.h"

namespace trafmat {
namespace {

constexpr std::uint32_t kLinkCount = 1U << 14;
constexpr std::uint32_t kPacketsPerLink = 1U << 10;
constexpr std::uint64_t kPacketCount = std::uint64_t{kLinkCount} * kPacketsPerLink;

// Serves one matrix for every cut, on every node.
struct FakeLayerSource final : LayerSource {
  FakeLayerSource() {
    for (std::uint32_t index = 0; index < kLinkCount; ++index) {
      links.emplace_back(make_link_key(index / 3, index), kPacketsPerLink);
    }
  }

  Task<Result<std::vector<LayerPtr>>> acquire_layers(Cut /*cut*/, TileSet tiles,
                                                     Priority /*priority*/) override {
    const LayerPtr part = filter_layer(reference::build_layer(links), tiles);
    ++acquired_count;
    while (is_blocked) {
      TRAFMAT_CO_TRY(check_not_cancelled());
      co_await sleep_for(std::chrono::milliseconds(5));
    }
    co_return std::vector{LayerPtr(part.get(), [part, this](const Layer*) { ++released_count; })};
  }

  reference::Links links;
  std::atomic<bool> is_blocked = false;
  std::atomic<int> acquired_count = 0;
  std::atomic<int> released_count = 0;
};

class ClusterLinkReaderTest : public testing::Test {
 protected:
  ClusterLinkReader make_reader(std::uint64_t packet_count) {
    return {node_.view,
            source_,
            {{0, {0, packet_count}}},
            {},
            {node_.context.workers, node_.context.memory, Priority::kQuery}};
  }

  void expect_whole_matrix(ClusterLinkReader& reader) {
    const auto layers = node_.run_blocking(reader.read_links({}));
    ASSERT_OK(layers);
    EXPECT_EQ(reference::sum_links(reference::list_links(*layers)), source_.links);
  }

  FakeLayerSource source_;
  TestCluster cluster_{{.create_services = [this](TestNode& node) {
    return std::make_shared<ExportServer>(node.context, node.server, source_);
  }}};
  TestNode& node_ = cluster_.get_node(0);
};

TEST_F(ClusterLinkReaderTest, IdleSessionsReleaseTheirLayersAndAreRecreated) {
  ClusterLinkReader reader = make_reader(kPacketCount);
  EXPECT_EQ(node_.run_blocking(reader.build_index(100))->totals.link_count, kLinkCount);
  EXPECT_GE(source_.acquired_count, 3);
  ASSERT_TRUE(wait_until([&] { return source_.released_count == source_.acquired_count; }));
  expect_whole_matrix(reader);
}

TEST_F(ClusterLinkReaderTest, ReadingContinuesAfterAShardCrashes) {
  ClusterLinkReader reader = make_reader(kPacketCount);
  expect_whole_matrix(reader);
  cluster_.stop_node(2);
  cluster_.wait_until_converged();
  expect_whole_matrix(reader);
}

TEST_F(ClusterLinkReaderTest, CancelledReadDoesNotFailOneThatSharesItsSessions) {
  ClusterLinkReader reader = make_reader(kPacketCount);
  const Executor executor = node_.context.runtime.get_next_executor();
  const WorkContextPtr context = WorkContext::create({.priority = Priority::kQuery});
  const auto wait_for_requests = [&](double count) {
    for (const NodeId node : {0, 1, 2}) {
      const prometheus::Counter& requests = cluster_.get_node(node).context.metrics.get_counter(
          "rpc_requests_total", "RPC requests received.", {{"method", "export.read"}});
      ASSERT_TRUE(wait_until([&] { return requests.Value() >= count; }));
    }
  };
  cluster_.wait_until_converged();
  source_.is_blocked = true;
  const auto first = start_task(bind_work_context(executor, context), reader.read_links({}));
  wait_for_requests(1);
  const auto second = start_task(executor, reader.read_links({}));
  wait_for_requests(2);
  context->cancel();
  // Lets the cancellation reach the shards.
  node_.run_blocking(second.wait_for(std::chrono::milliseconds(500)));
  source_.is_blocked = false;
  ASSERT_TRUE(wait_until([&] { return first.is_ready() && second.is_ready(); }));
  ASSERT_OK(second.get_value());
  EXPECT_EQ(reference::sum_links(reference::list_links(*second.get_value())), source_.links);
}

TEST_F(ClusterLinkReaderTest, MissingPacketsAreAnErrorInsteadOfAPartialExport) {
  ClusterLinkReader reader = make_reader(2 * kPacketCount);
  EXPECT_EQ(node_.run_blocking(reader.build_index(100)).error().code, ErrorCode::kInternal);
}

}  // namespace
}  // namespace trafmat
