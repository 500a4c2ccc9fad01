#include "query/explore/drill_down.h"

#include "layers/layer_source.h"
#include "matrix/tile_split.h"
#include "query/execute/evaluator.h"
#include "support/test_cluster.h"
#include "support/test_utilities.h"

namespace trafmat {
namespace {

// Too many for the drill-down to find the peers without evaluations.
constexpr std::uint32_t kLinkCount = 1U << 18;

struct DiagonalLayerSource final : LayerSource {
  Task<Result<std::vector<LayerPtr>>> acquire_layers(Cut /*cut*/, TileSet tiles,
                                                     Priority /*priority*/) override {
    LayerBuilder builder;
    for (std::uint32_t address = 0; address < kLinkCount; ++address) {
      builder.append_link(make_link_key(address, address), 1);
    }
    co_return std::vector{filter_layer(builder.finish_layer(), tiles)};
  }
};

// Only one evaluation fits in the deadline of a request.
struct SlowEvaluator final : Evaluator {
  Task<Result<Summary>> exchange_volume(Cut, QueryOptions, std::vector<Dimension>,
                                        Priority) override {
    co_return Error{ErrorCode::kInternal, "a SlowEvaluator has no volumes"};
  }
  Task<Result<Summary>> evaluate(Cut /*cut*/, QueryOptions /*options*/,
                                 Priority /*priority*/) override {
    if (!std::exchange(has_time, false)) {
      co_return make_error(ErrorCode::kTimeout, "the deadline has passed");
    }
    co_return Summary{.unique_sources = kLinkCount, .unique_destinations = kLinkCount};
  }

  bool has_time = true;
};

TEST(DrillDownTest, RetryContinuesAfterTheFinishedEvaluation) {
  DiagonalLayerSource source;
  SlowEvaluator evaluator;
  TestCluster cluster(
      {.node_count = 1, .create_services = [&](TestNode& node) {
         return std::make_shared<DrillDownEvaluator>(
             JobContext{node.context.workers, node.context.memory, Priority::kQuery}, node.view,
             source, evaluator);
       }});
  cluster.wait_until_converged();
  TestNode& node = cluster.get_node(0);
  const auto run_drill_down = [&] {
    evaluator.has_time = true;
    return node.run_blocking(
        node.get_services<DrillDownEvaluator>().evaluate_query({{{0, {0, kLinkCount}}}, {0, 0}}));
  };
  EXPECT_EQ(run_drill_down().error().code, ErrorCode::kTimeout);
  const Result<PerAxis<PeerSummary>> summaries = run_drill_down();
  ASSERT_OK(summaries);
  for (const PeerSummary& summary : *summaries) {
    EXPECT_EQ(summary.peer_count, kLinkCount);
  }
}

}  // namespace
}  // namespace trafmat
