#include "query/execute/evaluator.h"

#include <array>
#include <atomic>
#include <boost/asio/post.hpp>
#include <future>
#include <latch>

#include "common/future.h"
#include "layers/layer_source.h"
#include "matrix/tile_split.h"
#include "support/reference_matrix.h"
#include "support/test_cluster.h"
#include "support/test_utilities.h"

namespace trafmat {
namespace {

constexpr NodeId kFaultyNode = 2;
constexpr Duration kShardDelay = std::chrono::milliseconds(500);  // Of Fault::kDelay.

enum class Fault : std::uint8_t {
  kNone,
  kStall,
  kDelay,
  kExpired,
  kMissingLayer,
  kFullDisk,
  kRefusal
};

// The matrix that every node serves, and a record of the requests. The last layer belongs to the
// last offset of the cut, and the others to the first.
struct SharedMatrix {
  [[nodiscard]] std::uint64_t count_packets() const {
    std::uint64_t packet_count = 0;
    for (const LayerPtr& layer : layers) {
      packet_count += layer->count_packets();
    }
    return packet_count;
  }

  std::vector<LayerPtr> layers;
  std::uint64_t cut_begin = 0;
  std::atomic<Fault> fault = Fault::kNone;
  std::atomic<std::uint32_t> faulty_node_mask = 1U << kFaultyNode;
  std::atomic<bool> defers_background_work = false;
  std::atomic<bool> is_mirrored = false;
  std::atomic<int> request_count = 0;
  std::array<std::atomic<int>, 16> node_request_counts{};
  std::atomic<int> head_request_count = 0;
  std::atomic<int> tail_request_count = 0;
  std::atomic<int> held_layer_count = 0;
};

class FakeLayerSource final : public LayerSource {
 public:
  FakeLayerSource(SharedMatrix& matrix, NodeId node) : matrix_(matrix), node_(node) {}

  Task<Result<std::vector<LayerPtr>>> acquire_layers(Cut cut, TileSet tiles,
                                                     Priority /*priority*/) override {
    std::vector<LayerPtr> parts;
    const auto has_offset = [&](std::uint64_t offset) {
      return std::ranges::any_of(cut, [&](const FeedRange& entry) {
        return entry.range.contains(matrix_.cut_begin + offset);
      });
    };
    const bool has_head = has_offset(0);
    const bool has_tail = has_offset(matrix_.count_packets() - 1);
    matrix_.head_request_count += has_head ? 1 : 0;
    matrix_.tail_request_count += has_tail ? 1 : 0;
    for (const LayerPtr& layer : matrix_.layers) {
      if (&layer == &matrix_.layers.back() ? !has_tail : !has_head) {
        continue;
      }
      const LayerPtr part = filter_layer(layer, tiles);
      ++matrix_.held_layer_count;
      parts.emplace_back(part.get(),
                         [part, &matrix = matrix_](const Layer*) { --matrix.held_layer_count; });
    }
    ++matrix_.node_request_counts.at(node_);
    ++matrix_.request_count;
    while (has_fault(Fault::kStall)) {
      co_await sleep_for(std::chrono::milliseconds(5));
    }
    if (has_fault(Fault::kDelay)) {
      co_await sleep_for(kShardDelay);
    }
    if (has_fault(Fault::kExpired)) {
      co_return make_error(ErrorCode::kExpired, "below the retention floor");
    }
    if (has_fault(Fault::kFullDisk)) {
      co_return make_error(ErrorCode::kDiskFull, "cannot spill");
    }
    if (has_fault(Fault::kRefusal)) {
      co_return make_error(ErrorCode::kOverloaded, "the node is saturated");
    }
    if (has_fault(Fault::kMissingLayer)) {
      parts.erase(parts.begin());
    }
    co_return parts;
  }

  [[nodiscard]] bool is_mirrored(const Cut& /*cut*/) const override { return matrix_.is_mirrored; }

  [[nodiscard]] bool is_fully_mirrored(const Cut& /*cut*/) const override { return true; }

  [[nodiscard]] bool should_defer_background_work() const override {
    return matrix_.defers_background_work;
  }

 private:
  [[nodiscard]] bool has_fault(Fault fault) const {
    return (matrix_.faulty_node_mask >> node_ & 1) != 0 && matrix_.fault == fault;
  }

  SharedMatrix& matrix_;
  NodeId node_;
};

struct Services {
  Services(TestNode& node, SharedMatrix& matrix, const EvaluatorConfig& config)
      : source(matrix, node.view.get_node_id()),
        evaluator(make_evaluator(node.context, config, node.view, source)) {}

  FakeLayerSource source;
  std::unique_ptr<Evaluator> evaluator;
};

// No shard is late, so a stalled one holds its evaluation.
EvaluatorConfig make_config(Duration placement_timeout = std::chrono::seconds(60)) {
  return {.hedging = {.delay = std::chrono::hours(1), .background_delay = std::chrono::hours(1)},
          .min_tiled_range_packets = 1,
          .min_owner_packets = 1000,
          .placement_timeout = placement_timeout,
          .timeout = std::chrono::hours(1)};
}

class EvaluatorTest : public testing::Test {
 protected:
  explicit EvaluatorTest(EvaluatorConfig config = make_config(), std::uint32_t node_count = 3,
                         std::uint32_t max_cell_count = kDefaultMaxCellCount)
      : config_(config), node_count_(node_count), max_cell_count_(max_cell_count) {}

  void generate_matrix(reference::Shape shape, std::size_t link_count) {
    matrix_.layers = reference::generate_layers(shape, 5, link_count, random_);
  }

  [[nodiscard]] Summary compute_expected(const QueryOptions& options = {}) const {
    return reference::summarize_links(reference::list_links(matrix_.layers), options);
  }

  Future<Result<Summary>> start_evaluation(NodeId coordinator, const QueryOptions& options = {},
                                           Priority priority = Priority::kQuery,
                                           const WorkContextPtr& work = nullptr) {
    const Cut cut = {{0, {matrix_.cut_begin, matrix_.cut_begin + matrix_.count_packets()}}};
    TestNode& node = cluster_.get_node(coordinator);
    return start_task(bind_work_context(node.context.runtime.get_next_executor(), work),
                      node.get_services<Services>().evaluator->evaluate(cut, options, priority));
  }

  // Returns once every node has acquired its layers.
  Future<Result<Summary>> start_stalled_evaluation(NodeId coordinator) {
    generate_matrix(reference::Shape::kHeavyTailed, 50'000);
    matrix_.fault = Fault::kStall;
    auto result = start_evaluation(coordinator);
    EXPECT_TRUE(wait_until([&] { return matrix_.request_count >= 3; }));
    return result;
  }

  static Result<Summary> wait_for_result(const Future<Result<Summary>>& result) {
    TRAFMAT_CHECK(wait_until([&] { return result.is_ready(); }));
    return result.get_value();
  }

  // Blocks the event loops of `node` until the result is destroyed.
  [[nodiscard]] std::promise<void> pause_node(NodeId node) {
    Runtime& runtime = cluster_.get_node(node).context.runtime;
    std::promise<void> resumption;
    const auto pause_loop = [resumed = resumption.get_future().share()] { resumed.wait(); };
    asio::post(runtime.get_control_executor(), pause_loop);
    asio::post(runtime.get_query_executor(), pause_loop);
    for (int loop_count = 0; loop_count < 16; ++loop_count) {
      asio::post(runtime.get_next_executor(), pause_loop);
    }
    return resumption;
  }

  void expect_exact_summary(const Future<Result<Summary>>& result,
                            const QueryOptions& options = {}) {
    const Result<Summary> summary = wait_for_result(result);
    ASSERT_OK(summary);
    EXPECT_EQ(*summary, compute_expected(options));
  }

  void expect_layers_are_released() {
    EXPECT_TRUE(wait_until([&] { return matrix_.held_layer_count == 0; }));
  }

  EvaluatorConfig config_;
  std::uint32_t node_count_;
  std::uint32_t max_cell_count_;
  std::mt19937_64 random_{8};
  SharedMatrix matrix_;
  // The small memory limit divides a full exchange into several rounds.
  TestCluster cluster_{
      {.node_count = node_count_,
       .memory_limit_bytes = std::size_t{4} << 20,
       .create_services =
           [this](TestNode& node) { return std::make_shared<Services>(node, matrix_, config_); },
       .adjust_config = [this](
                            RpcServerConfig&,
                            ClusterConfig& config) { config.max_cell_count = max_cell_count_; }}};
};

TEST_F(EvaluatorTest, NodeWithoutFreeMemoryAdmitsOnlyItsOldestEvaluation) {
  MemoryBudget& memory = cluster_.get_node(1).context.memory;
  const MemoryReservation reservation = memory.force_reserve(memory.get_limit_bytes());
  const auto oldest = start_stalled_evaluation(0);
  EXPECT_EQ(wait_for_result(start_evaluation(2)).error().code, ErrorCode::kOverloaded);
  EXPECT_LE(matrix_.request_count, 5);
  matrix_.fault = Fault::kNone;
  EXPECT_EQ(wait_for_result(oldest).value(), compute_expected());
  expect_layers_are_released();
}

TEST_F(EvaluatorTest, BackgroundEvaluationIsDeferredUntilAnAnalystJoinsIt) {
  generate_matrix(reference::Shape::kHeavyTailed, 50'000);
  matrix_.defers_background_work = true;
  const WorkContextPtr work = WorkContext::create({});
  const auto deferred = start_evaluation(0, {}, Priority::kBackgroundQuery, work);
  EXPECT_FALSE(cluster_.get_node(0).run_blocking(deferred.wait_for(std::chrono::seconds(1))));
  EXPECT_EQ(wait_for_result(start_evaluation(1)).value(), compute_expected());
  work->merge_attributes({.priority = Priority::kQuery});
  EXPECT_EQ(wait_for_result(deferred).value(), compute_expected());
  expect_layers_are_released();
}

TEST_F(EvaluatorTest, StandbysEvaluateAShardThatItsOwnerCannotSpill) {
  generate_matrix(reference::Shape::kHeavyTailed, 50'000);
  matrix_.fault = Fault::kFullDisk;
  expect_exact_summary(start_evaluation(0));
  expect_layers_are_released();
}

TEST_F(EvaluatorTest, ErrorOfEveryNodeFailsTheEvaluation) {
  generate_matrix(reference::Shape::kHeavyTailed, 50'000);
  matrix_.faulty_node_mask = UINT32_MAX;
  matrix_.fault = Fault::kFullDisk;
  EXPECT_EQ(wait_for_result(start_evaluation(0)).error().code, ErrorCode::kDiskFull);
  expect_layers_are_released();
}

TEST_F(EvaluatorTest, ConcurrentEvaluationsFromEveryNodeAreExact) {
  const std::vector<QueryOptions> all_options = {
      {},
      {.top_count = kMaxTopCount, .count_unique_addresses = true},
      {.top_count = 100,
       .group_prefix_length = 16,
       .source_filter = {.excluded = {{0, 8}}},
       .destination_filter = {.included = {{0, 1}, {0xC0000000, 3}}}}};
  for (const auto shape : {reference::Shape::kHeavyTailed, reference::Shape::kScan}) {
    generate_matrix(shape, 300'000);
    std::vector<Future<Result<Summary>>> results;
    results.reserve(all_options.size());
    for (NodeId node = 0; node < all_options.size(); ++node) {
      results.push_back(start_evaluation(node, all_options[node]));
    }
    for (NodeId node = 0; node < all_options.size(); ++node) {
      EXPECT_EQ(wait_for_result(results[node]).value(), compute_expected(all_options[node]));
    }
  }
  EXPECT_GE(matrix_.request_count, 2 * 3 * 3);
  expect_layers_are_released();
}

TEST_F(EvaluatorTest, KnownContendersNeedNoExchangeAndTheShardsAreReleased) {
  generate_matrix(reference::Shape::kHeavyTailed, 50'000);
  const auto count_requests = [&](const std::string& method) {
    return cluster_.get_node(1)
        .context.metrics.get_counter("rpc_requests_total", "", {{"method", method}})
        .Value();
  };
  expect_exact_summary(start_evaluation(0));
  expect_layers_are_released();
  const double fetch_count = count_requests("evaluate.fetch");
  const double release_count = count_requests("evaluate.release");
  expect_exact_summary(start_evaluation(0));
  expect_layers_are_released();
  EXPECT_EQ(count_requests("evaluate.fetch"), fetch_count);
  EXPECT_EQ(count_requests("evaluate.release"), release_count + 1);
}

TEST_F(EvaluatorTest, SmallCutIsEvaluatedOnTheCoordinatorAlone) {
  generate_matrix(reference::Shape::kFlood, 500);
  EXPECT_EQ(wait_for_result(start_evaluation(1)).value(), compute_expected());
  EXPECT_EQ(matrix_.request_count, 1);
}

TEST_F(EvaluatorTest, SlowNodeIsAwaitedWhileItAnswersProbes) {
  const auto result = start_stalled_evaluation(0);
  EXPECT_FALSE(cluster_.get_node(0).run_blocking(result.wait_for(std::chrono::milliseconds(2500))));
  matrix_.fault = Fault::kNone;
  EXPECT_EQ(wait_for_result(result).value(), compute_expected());
}

TEST_F(EvaluatorTest, CrashedShardIsRetriedOnTheNewPlacement) {
  const auto result = start_stalled_evaluation(0);
  cluster_.stop_node(kFaultyNode);
  EXPECT_EQ(wait_for_result(result).value(), compute_expected());
  expect_layers_are_released();
}

TEST_F(EvaluatorTest, CrashedCoordinatorLeavesNoLayersHeld) {
  static_cast<void>(start_stalled_evaluation(kFaultyNode));
  cluster_.stop_node(kFaultyNode);
  expect_layers_are_released();
}

TEST_F(EvaluatorTest, ErrorOfOneShardFailsTheEvaluation) {
  generate_matrix(reference::Shape::kHeavyTailed, 50'000);
  matrix_.fault = Fault::kExpired;
  EXPECT_EQ(wait_for_result(start_evaluation(0)).error().code, ErrorCode::kExpired);
  expect_layers_are_released();
}

TEST_F(EvaluatorTest, MissingPacketsAreAnErrorInsteadOfAPartialSummary) {
  generate_matrix(reference::Shape::kHeavyTailed, 50'000);
  matrix_.fault = Fault::kMissingLayer;
  EXPECT_EQ(wait_for_result(start_evaluation(0)).error().code, ErrorCode::kInternal);
}

class ShortTimeoutEvaluatorTest : public EvaluatorTest {
 protected:
  ShortTimeoutEvaluatorTest() : EvaluatorTest(make_short_timeout_config()) {
    generate_matrix(reference::Shape::kHeavyTailed, 50'000);
  }

  static EvaluatorConfig make_short_timeout_config() {
    EvaluatorConfig config = make_config();
    config.timeout = kShardDelay / 3;
    return config;
  }
};

TEST_F(ShortTimeoutEvaluatorTest, EvaluationThatAlwaysExceedsTheTimeoutFinishes) {
  matrix_.fault = Fault::kDelay;
  const Result<Summary> summary = wait_for_result(start_evaluation(0));
  ASSERT_OK(summary);
  EXPECT_EQ(*summary, compute_expected());
  expect_layers_are_released();
}

TEST_F(ShortTimeoutEvaluatorTest, StalledEvaluationRestartsUntilItIsCancelled) {
  matrix_.fault = Fault::kStall;
  const WorkContextPtr context = WorkContext::create({.priority = Priority::kQuery});
  TestNode& node = cluster_.get_node(0);
  const auto result =
      start_task(bind_work_context(node.context.runtime.get_next_executor(), context),
                 node.get_services<Services>().evaluator->evaluate(
                     {{0, {0, matrix_.count_packets()}}}, {}, Priority::kQuery));
  EXPECT_TRUE(wait_until([&] { return matrix_.request_count > 3 || result.is_ready(); }));
  EXPECT_FALSE(result.is_ready());
  context->cancel();
  EXPECT_EQ(wait_for_result(result).error().code, ErrorCode::kTimeout);
  matrix_.fault = Fault::kNone;
  expect_layers_are_released();
}

// The cells are {0, 3, 6}, {1, 4, 7} and {2, 5}.
class RelayedEvaluatorTest : public EvaluatorTest {
 protected:
  RelayedEvaluatorTest() : EvaluatorTest(make_relayed_config(), 8, 3) {}

  static EvaluatorConfig make_relayed_config() {
    EvaluatorConfig config = make_config();
    config.min_owner_packets = 1;
    return config;
  }

  // Returns the number of fetch requests that the evaluation caused on each node.
  std::vector<double> count_fetches(NodeId coordinator, const QueryOptions& options = {}) {
    const auto get_count = [this](NodeId node) {
      return cluster_.get_node(node)
          .context.metrics
          .get_counter("rpc_requests_total", "RPC requests received.",
                       {{"method", "evaluate.fetch"}})
          .Value();
    };
    std::vector<double> counts(node_count_);
    for (NodeId node = 0; node < node_count_; ++node) {
      counts[node] = -get_count(node);
    }
    EXPECT_EQ(wait_for_result(start_evaluation(coordinator, options)).value(),
              compute_expected(options));
    for (NodeId node = 0; node < node_count_; ++node) {
      counts[node] += get_count(node);
    }
    return counts;
  }
};

TEST_F(RelayedEvaluatorTest, EveryShapeAndSizeIsExact) {
  NodeId coordinator = 0;
  for (const auto shape : {reference::Shape::kHeavyTailed, reference::Shape::kScan}) {
    for (const std::size_t link_count : {20, 5'000, 14'000, 200'000}) {
      generate_matrix(shape, link_count);
      for (const QueryOptions& options : {QueryOptions{}, {.count_unique_addresses = true}}) {
        EXPECT_EQ(wait_for_result(start_evaluation(coordinator++ % 7, options)).value(),
                  compute_expected(options));
      }
    }
  }
  expect_layers_are_released();
}

TEST_F(RelayedEvaluatorTest, RelaysTakeOverSmallShards) {
  generate_matrix(reference::Shape::kHeavyTailed, 2'000);
  EXPECT_EQ(count_fetches(3), (std::vector<double>{0, 0, 0, 1, 1, 1, 0, 0}));
}

TEST_F(RelayedEvaluatorTest, MembersReturnLinksWithMoreThan32BitsOfPackets) {
  for (const LinkKey key : {LinkKey{0}, make_link_key(1, 2), LinkKey{UINT64_MAX}}) {
    const LayerPtr heavy_layer = reference::build_layer({{key, 3'000'000'000}});
    matrix_.layers = {heavy_layer, heavy_layer, heavy_layer, reference::build_layer({{9, 1}})};
    for (NodeId coordinator = 0; coordinator < 4; ++coordinator) {
      const Result<Summary> summary = wait_for_result(start_evaluation(coordinator));
      ASSERT_OK(summary);
      EXPECT_EQ(*summary, compute_expected());
    }
  }
}

TEST_F(RelayedEvaluatorTest, MemberWithManyLinksKeepsItsShard) {
  generate_matrix(reference::Shape::kScan, 400'000);
  const TileSet tiles = cluster_.wait_until_converged()->get_owned_tiles(7);
  for (LayerPtr& layer : matrix_.layers) {
    layer = filter_layer(layer, tiles);
  }
  // Node 4 is called as a relay and as a shard.
  EXPECT_EQ(count_fetches(3), (std::vector<double>{0, 0, 0, 1, 2, 1, 0, 1}));
}

TEST_F(RelayedEvaluatorTest, EachGroupReadsTheTailOnce) {
  generate_matrix(reference::Shape::kScan, 50'000);
  EXPECT_EQ(wait_for_result(start_evaluation(0)).value(), compute_expected());
  EXPECT_EQ(matrix_.tail_request_count, 3);
}

TEST_F(RelayedEvaluatorTest, EachGroupReadsAPartialFirstWindowOnce) {
  generate_matrix(reference::Shape::kScan, 50'000);
  matrix_.cut_begin = get_window_size(20) - 1;
  EXPECT_EQ(wait_for_result(start_evaluation(0)).value(), compute_expected());
  EXPECT_EQ(matrix_.head_request_count, 3);
}

TEST_F(RelayedEvaluatorTest, MembersKeepTheirShardsWhileAnotherGroupIsSlow) {
  const auto result = start_stalled_evaluation(3);
  EXPECT_FALSE(cluster_.get_node(0).run_blocking(result.wait_for(std::chrono::milliseconds(1500))));
  matrix_.fault = Fault::kNone;
  EXPECT_EQ(wait_for_result(result).value(), compute_expected());
}

TEST_F(RelayedEvaluatorTest, CrashOfARelayOrMemberIsRetried) {
  const auto result_with_relay = start_stalled_evaluation(0);
  const auto result_with_member = start_evaluation(3);
  cluster_.stop_node(kFaultyNode);
  EXPECT_EQ(wait_for_result(result_with_relay).value(), compute_expected());
  EXPECT_EQ(wait_for_result(result_with_member).value(), compute_expected());
  expect_layers_are_released();
}

TEST_F(RelayedEvaluatorTest, CrashedCoordinatorLeavesNoLayersHeld) {
  static_cast<void>(start_stalled_evaluation(kFaultyNode));
  cluster_.stop_node(kFaultyNode);
  expect_layers_are_released();
}

// Eight nodes without etcd, so that no node is marked down. The parameter is
// max_cell_count. With 3, the cells are {0, 3, 6}, {1, 4, 7} and {2, 5}.
class HedgedEvaluatorTest : public EvaluatorTest, public testing::WithParamInterface<std::size_t> {
 protected:
  HedgedEvaluatorTest() : EvaluatorTest(make_hedged_config(), 8, GetParam()) {
    cluster_.wait_until_converged();
    cluster_.stop_etcd();
    generate_matrix(reference::Shape::kScan, 200'000);
    // A smaller cut would get a single substitute.
    matrix_.layers.insert(matrix_.layers.begin(), reference::build_layer({{9, 1 << 22}}));
  }

  static EvaluatorConfig make_hedged_config() {
    EvaluatorConfig config = make_config(Duration::zero());
    config.hedging = {};
    config.min_shard_link_count = 1;
    return config;
  }

  [[nodiscard]] RetryBudget& get_budget(NodeId node) {
    return cluster_.get_node(node).context.peer_health.get_budget(PeerService::kShard);
  }

  void spend_budgets() {
    for (NodeId node = 0; node < node_count_; ++node) {
      while (get_budget(node).try_spend()) {
      }
    }
  }

  // The full exchange has several rounds, and a reducer on every shard.
  void expect_exact_summaries(NodeId coordinator) {
    for (const QueryOptions& options : {QueryOptions{}, {.count_unique_addresses = true}}) {
      expect_exact_summary(start_evaluation(coordinator, options), options);
    }
  }
};
INSTANTIATE_TEST_SUITE_P(RelayedAndDirect, HedgedEvaluatorTest, testing::Values(3, 8));

TEST_P(HedgedEvaluatorTest, StalledShardsAreReplacedByTheirStandbys) {
  matrix_.faulty_node_mask = 1U << 6 | 1U << 7;
  matrix_.fault = Fault::kStall;
  expect_exact_summaries(0);
  matrix_.fault = Fault::kNone;
  expect_layers_are_released();
}

class HedgeCostTest : public HedgedEvaluatorTest {};
INSTANTIATE_TEST_SUITE_P(Direct, HedgeCostTest, testing::Values(8));

TEST_P(HedgeCostTest, SmallCutGetsOneSubstitute) {
  matrix_.layers.erase(matrix_.layers.begin());
  spend_budgets();
  cluster_.stop_node(7);
  expect_exact_summary(start_evaluation(0));
  EXPECT_EQ(matrix_.request_count, 8);
}

TEST_P(HedgeCostTest, HedgeOfManyFeedsSpendsTheBudgetAlthoughItsAnswerIsUsed) {
  const std::uint64_t end = matrix_.count_packets();
  Cut cut = {{0, {0, end - 639}}};
  for (FeedId feed = 1; feed < 640; ++feed) {
    cut.push_back({feed, {end - 1, end}});
  }
  matrix_.faulty_node_mask = 1U << 7;
  matrix_.fault = Fault::kStall;
  TestNode& node = cluster_.get_node(0);
  expect_exact_summary(
      start_task(node.context.runtime.get_next_executor(),
                 node.get_services<Services>().evaluator->evaluate(cut, {}, Priority::kQuery)));
  EXPECT_FALSE(get_budget(0).try_spend());
  matrix_.fault = Fault::kNone;
  expect_layers_are_released();
}

TEST_P(HedgedEvaluatorTest, ShardThatBothItsOwnerAndItsStandbysAnswerCountsOnce) {
  for (int iteration = 0; iteration < 4; ++iteration) {
    for (NodeId node = 0; node < node_count_; ++node) {
      for (const NodeId suspect : {3, 4, 7}) {
        cluster_.get_node(node).context.peer_health.avoid_peer(suspect, PeerService::kShard,
                                                               TimePoint::max());
      }
    }
    expect_exact_summaries(iteration);
  }
  expect_layers_are_released();
}

TEST_P(HedgedEvaluatorTest, PausedNodesAreReplacedAlthoughTheBudgetIsSpent) {
  spend_budgets();
  {
    const std::promise<void> first_pause = pause_node(2);
    const std::promise<void> second_pause = pause_node(5);
    expect_exact_summaries(0);
    expect_exact_summaries(3);
  }
  expect_layers_are_released();
  expect_exact_summaries(0);
}

TEST_P(HedgedEvaluatorTest, CrashedNodesAreReplacedAlthoughTheBudgetIsSpent) {
  spend_budgets();
  cluster_.stop_node(1);
  cluster_.stop_node(6);
  expect_exact_summaries(0);
  expect_layers_are_released();
}

TEST_P(HedgedEvaluatorTest, LateShardIsAwaitedWhileTheBudgetIsSpent) {
  spend_budgets();
  matrix_.faulty_node_mask = 1U << 7;
  matrix_.fault = Fault::kStall;
  const auto result = start_evaluation(0);
  EXPECT_FALSE(cluster_.get_node(0).run_blocking(result.wait_for(std::chrono::seconds(1))));
  matrix_.fault = Fault::kNone;
  expect_exact_summary(result);
}

TEST_P(HedgedEvaluatorTest, NodeThatPausesAfterItsScanIsReplacedInTheExchange) {
  spend_budgets();
  matrix_.faulty_node_mask = 1U << 7;
  matrix_.fault = Fault::kStall;
  const QueryOptions options{.count_unique_addresses = true};
  const auto result = start_evaluation(0, options);
  prometheus::Counter& response_bytes = cluster_.get_node(2).context.metrics.get_counter(
      "rpc_response_bytes_total", "", {{"method", "evaluate.scan"}});
  ASSERT_TRUE(wait_until([&] { return response_bytes.Value() > 0; }));
  const std::promise<void> pause = pause_node(2);
  matrix_.fault = Fault::kNone;
  expect_exact_summary(result, options);
}

class MirroredEvaluatorTest : public HedgedEvaluatorTest {
 protected:
  MirroredEvaluatorTest() { matrix_.is_mirrored = true; }

  [[nodiscard]] PeerHealth& get_health() { return cluster_.get_node(0).context.peer_health; }
  void avoid_node(NodeId node) {
    get_health().avoid_peer(node, PeerService::kShard, TimePoint::max());
  }
};
INSTANTIATE_TEST_SUITE_P(Direct, MirroredEvaluatorTest, testing::Values(8));

TEST_P(MirroredEvaluatorTest, NodeThatIsLateTwiceIsAvoided) {
  matrix_.faulty_node_mask = 1U << 5;
  matrix_.fault = Fault::kStall;
  const TimePoint start_time = Clock::now();
  expect_exact_summary(start_evaluation(0));
  EXPECT_FALSE(get_health().is_avoided(5, PeerService::kShard, start_time));
  expect_exact_summary(start_evaluation(0));
  EXPECT_TRUE(get_health().is_avoided(5, PeerService::kShard, start_time));
  matrix_.fault = Fault::kNone;
  expect_layers_are_released();
}

TEST_P(MirroredEvaluatorTest, RefusalFailsTheEvaluationOnlyIfManyNodesRefuse) {
  matrix_.faulty_node_mask = 1U << 5;
  matrix_.fault = Fault::kRefusal;
  expect_exact_summary(start_evaluation(0));
  matrix_.faulty_node_mask = UINT32_MAX;
  const Result<Summary> summary = wait_for_result(start_evaluation(0));
  ASSERT_FALSE(summary.ok());
  EXPECT_EQ(summary.error().code, ErrorCode::kOverloaded);
}

TEST_P(MirroredEvaluatorTest, MirrorReplacesAnAvoidedNodeWithoutAToken) {
  spend_budgets();
  avoid_node(5);
  expect_exact_summary(start_evaluation(0));
  EXPECT_EQ(matrix_.node_request_counts[5], 0);
  EXPECT_EQ(matrix_.node_request_counts[6], 2);
}

TEST_P(MirroredEvaluatorTest, StandbysReplaceAnAvoidedNodeForALargeCut) {
  matrix_.layers.insert(matrix_.layers.begin(), reference::build_layer({{10, 1 << 25}}));
  spend_budgets();
  avoid_node(5);
  expect_exact_summary(start_evaluation(0));
  EXPECT_EQ(matrix_.node_request_counts[5], 0);
  EXPECT_EQ(matrix_.request_count, 2 * 7);
}

TEST_P(MirroredEvaluatorTest, AvoidedNodeIsNoStandbyOfAnother) {
  matrix_.layers.insert(matrix_.layers.begin(), reference::build_layer({{10, 1 << 25}}));
  spend_budgets();
  avoid_node(2);
  avoid_node(5);
  expect_exact_summary(start_evaluation(0));
  EXPECT_EQ(matrix_.node_request_counts[2] + matrix_.node_request_counts[5], 0);
}

TEST_P(MirroredEvaluatorTest, SilentNodeIsHedgedOnlyWithATokenUntilItsCallFails) {
  spend_budgets();
  const std::promise<void> pause = pause_node(5);
  const auto result = start_evaluation(0);
  EXPECT_FALSE(cluster_.get_node(0).run_blocking(result.wait_for(std::chrono::seconds(1))));
  expect_exact_summary(result);
}

TEST_P(MirroredEvaluatorTest, AvoidedNodeIsCalledIfItsMirrorIsLate) {
  avoid_node(5);
  matrix_.faulty_node_mask = 1U << 6;
  matrix_.fault = Fault::kStall;
  expect_exact_summary(start_evaluation(0));
  EXPECT_GE(matrix_.node_request_counts[5], 1);
  matrix_.fault = Fault::kNone;
  expect_layers_are_released();
}

TEST_P(MirroredEvaluatorTest, NodeThatIsLateOnlyInTheExchangeIsReplaced) {
  matrix_.faulty_node_mask = 1U << 7;
  matrix_.fault = Fault::kStall;
  const QueryOptions options{.count_unique_addresses = true};
  const auto result = start_evaluation(0, options);
  prometheus::Counter& response_bytes = cluster_.get_node(2).context.metrics.get_counter(
      "rpc_response_bytes_total", "", {{"method", "evaluate.scan"}});
  ASSERT_TRUE(wait_until([&] { return response_bytes.Value() > 0; }));
  // The node still answers pings.
  WorkerPool& workers = cluster_.get_node(2).context.workers;
  const auto release = std::make_shared<std::latch>(1);
  for (std::size_t index = 0; index < workers.get_thread_count(); ++index) {
    workers.post(Priority::kIngest, [release] { release->wait(); });
  }
  matrix_.fault = Fault::kNone;
  expect_exact_summary(result, options);
  release->count_down();
  expect_layers_are_released();
}

// The parameter is max_cell_count.
class PagedEvaluatorTest : public EvaluatorTest, public testing::WithParamInterface<std::size_t> {
 protected:
  PagedEvaluatorTest() : EvaluatorTest(make_paged_config(), 5, GetParam()) {}

  static EvaluatorConfig make_paged_config() {
    EvaluatorConfig config = make_config();
    config.fetch_page_bytes = 1;
    return config;
  }
};
INSTANTIATE_TEST_SUITE_P(RelayedAndDirect, PagedEvaluatorTest, testing::Values(2, 5));

TEST_P(PagedEvaluatorTest, FullExchangeWithOneMessagePerPageIsExact) {
  generate_matrix(reference::Shape::kScan, 200'000);
  const QueryOptions options{.count_unique_addresses = true};
  EXPECT_EQ(wait_for_result(start_evaluation(0, options)).value(), compute_expected(options));
  expect_layers_are_released();
}

}  // namespace
}  // namespace trafmat
