#include <gtest/gtest.h>

#include <boost/asio/post.hpp>
#include <future>
#include <latch>
#include <random>
#include <thread>

#include "layers/delivery/seal_latency_tracker.h"
#include "support/test_utilities.h"
#include "unit/layers/layer_fingerprint.h"
#include "unit/layers/tile_expectations.h"

namespace trafmat {
namespace {

TEST(TileServiceTest, OwnersCascadeDeliveredWindowsWithoutReadingTheLog) {
  TileCluster cluster({.profiles = {TrafficProfile::kBackbone, TrafficProfile::kChurn}});
  cluster.set_log_readable(false);
  cluster.commit_packets(0, kMergedWindow + kSplitWindow + 5);
  cluster.commit_packets(1, 2 * kSplitWindow, kSplitWindow);

  expect_exact_on_owners(cluster, {{0, {0, 5 * kSplitWindow}}, {1, {0, 2 * kSplitWindow}}});
  const Cut merged_cut = {{0, {0, kMergedWindow}}};
  EXPECT_EQ(compute_fingerprint(wait_for_merges(cluster, merged_cut, 1)),
            cluster.compute_expected(merged_cut));
  expect_exact_on_owners(cluster, {{0, get_window_range(21, 1)}, {1, {0, 0}}});
}

TEST(TileServiceTest, ForwardedWindowsReachTheOwnersAlsoAfterAHolderFails) {
  TileCluster cluster({.node_count = 4, .max_cell_count = 2});
  cluster.set_log_readable(false);
  cluster.commit_packets(0, kSplitWindow);
  expect_exact_on_owners(cluster, {{0, {0, kSplitWindow}}});
  // The cells are {0, 2} and {1, 3}, and the holders are 0 and 1.
  EXPECT_GT(cluster.get_counter(1, "tile_sent_bytes_total"), 0);
  EXPECT_EQ(cluster.get_counter(3, "tile_sent_bytes_total"), 0);

  cluster.stop_node(1);
  cluster.set_log_readable(true);
  cluster.commit_packets(0, 2 * kSplitWindow);
  wait_for_owners(cluster, 2 * kSplitWindow);
  expect_exact_on_owners(cluster, {{0, {0, 2 * kSplitWindow}}});
}

TEST(TileServiceTest, AnyNodeSuppliesAnyTilesOfAnyRange) {
  TileCluster cluster({});
  constexpr std::uint64_t kValidEnd = 3 * kSplitWindow + 200001;
  cluster.commit_packets(0, kValidEnd, 700001);
  std::mt19937 random(1);
  for (int trial = 0; trial < 24; ++trial) {
    TileSet tiles;
    for (std::size_t tile = 0; tile < kTileCount; ++tile) {
      tiles[tile] = random() % (1 + trial % 4) == 0;
    }
    const auto draw_offset = [&] { return std::min(random() % 30 * kSmallestWindow, kValidEnd); };
    const auto [begin, end] = std::minmax({draw_offset(), draw_offset()});
    const Cut cut = {{0, {begin, end}}};
    const auto layers = cluster.acquire_layers(trial % 3, cut, tiles);
    ASSERT_OK(layers);
    EXPECT_EQ(compute_fingerprint(*layers), cluster.compute_expected(cut, tiles));
  }
}

TEST(TileServiceTest, GrowingOpenWindowIsScannedOnlyBeyondItsCachedPrefix) {
  TileCluster cluster({});
  const TileSet tiles = cluster.get_placement().get_owned_tiles(1);
  cluster.commit_packets(0, 5000, 5000);
  const auto prefix = cluster.acquire_layers(1, {{0, {0, 5000}}}, tiles);
  ASSERT_OK(prefix);
  cluster.commit_packets(0, 10000, 5000);

  const Cut cut = {{0, {0, 10000}}};
  const auto layers = cluster.acquire_layers(1, cut, tiles);

  ASSERT_OK(layers);
  EXPECT_EQ(compute_fingerprint(*layers), cluster.compute_expected(cut, tiles));
  EXPECT_EQ(std::ranges::count(*layers, prefix->at(0)), 1);
}

TEST(TileServiceTest, AdjacentScansReadTheirCommonFrameOnce) {
  TileCluster cluster({});
  cluster.commit_packets(0, 3 * kMergedWindow, 3 * kMergedWindow / 10 + 1);
  wait_for_owners(cluster, 3 * kMergedWindow);
  const Cut cut = {{0, {0, 3 * kMergedWindow}}};
  cluster.set_log_blocked(true);
  auto result = std::async(std::launch::async,
                           [&] { return cluster.acquire_layers(0, cut, get_all_tiles()); });
  EXPECT_TRUE(wait_until([&] { return cluster.sum_counters(kScanRequests) == 3; }));
  cluster.set_log_blocked(false);
  const auto layers = result.get();
  ASSERT_OK(layers);
  EXPECT_EQ(compute_fingerprint(*layers), cluster.compute_expected(cut));
  EXPECT_EQ(cluster.get_read_record_count(), 10U);
}

TEST(TileServiceTest, ScansOfALargeRangeUseSeveralReplicas) {
  TileCluster cluster({});
  const Cut cut = {{0, {7 * kMergedWindow, 9 * kMergedWindow}}};
  cluster.commit_packets(0, 9 * kMergedWindow);
  wait_for_owners(cluster, 9 * kMergedWindow);
  ASSERT_OK(cluster.acquire_layers(0, cut, get_all_tiles()));
  for (const NodeId node : {0, 1, 2}) {
    EXPECT_LE(cluster.get_counter(node, kScannedPackets), kMergedWindow);
  }
}

TEST(TileServiceTest, OneHeaderFramesReachOpenAndSealedWindows) {
  TileCluster cluster({});
  for (const std::uint64_t valid_end : {1, 1500, 3000}) {
    cluster.commit_packets(0, valid_end, 1);
    expect_exact_on_owners(cluster, {{0, {0, valid_end}}});
  }
  cluster.commit_packets(0, kSplitWindow + 1);
  cluster.set_log_readable(false);
  expect_exact_on_owners(cluster, {{0, {0, kSplitWindow}}});
}

TEST(TileServiceTest, LostLeadersTilesAreRebuiltWithOneScanAndMoveBack) {
  TileCluster cluster({.node_count = 4});
  cluster.commit_packets(0, kMergedWindow + kSplitWindow + 77);
  const Cut old_cut = {{0, {0, kMergedWindow + kSplitWindow}}};
  wait_for_owners(cluster, count_packets(old_cut));

  const NodeId leader = cluster.get_placement().get_log_leader(0);
  cluster.stop_node(leader);
  wait_for_owners(cluster, count_packets(old_cut));
  EXPECT_EQ(cluster.sum_counters(kScannedPackets), count_packets(old_cut));
  cluster.set_log_readable(false);
  expect_exact_on_owners(cluster, old_cut);

  // The first of these windows began in the lost leader's epoch.
  cluster.set_log_readable(true);
  cluster.commit_packets(0, kMergedWindow + 3 * kSplitWindow);
  const Cut new_cut = {{0, {0, kMergedWindow + 3 * kSplitWindow}}};
  expect_exact_on_owners(cluster, new_cut);

  // The feed is silent, so only an announcement can start the restarted node's rebuild.
  cluster.start_node(leader);
  ASSERT_TRUE(cluster.get_placement().get_owned_tiles(leader).any());
  wait_for_owners(cluster, count_packets(new_cut));
  cluster.set_log_readable(false);
  expect_exact_on_owners(cluster, new_cut);
}

TEST(TileServiceTest, MergedSplitWindowsStayExactWhileTilesMove) {
  TileCluster cluster({});
  const NodeId follower = (cluster.get_placement().get_log_leader(0) + 1) % 3;
  cluster.commit_packets(0, kMergedWindow);
  wait_for_merges(cluster, {{0, get_window_range(22, 0)}}, 1);

  // The cached deliveries have a subset of the owned tiles.
  cluster.stop_node(follower);
  wait_for_owners(cluster, kMergedWindow);
  expect_exact_on_owners(cluster, {{0, get_window_range(kSplitLevel, 1)}});
  cluster.set_log_readable(false);
  expect_exact_on_owners(cluster, {{0, get_window_range(22, 0)}});
  cluster.set_log_readable(true);

  // These have a superset.
  cluster.commit_packets(0, 2 * kMergedWindow);
  wait_for_merges(cluster, {{0, get_window_range(22, 1)}}, 1);
  cluster.start_node(follower);
  expect_exact_on_owners(cluster, {{0, get_window_range(21, 3)}});
  expect_exact_on_owners(cluster, {{0, get_window_range(23, 0)}});
}

TEST(TileServiceTest, PlannedMovesNeverReadTheLog) {
  TileCluster cluster({.profiles = {TrafficProfile::kBackbone, TrafficProfile::kScan}});
  cluster.set_log_readable(false);
  const Cut cut = {{0, {0, kMergedWindow + kSplitWindow}}, {1, {0, kSplitWindow}}};
  for (const auto& [feed, range] : cut) {
    cluster.commit_packets(feed, range.end);
  }
  wait_for_owners(cluster, count_packets(cut));

  cluster.start_node(3);
  ASSERT_TRUE(cluster.get_placement().get_owned_tiles(3).any());
  const double copied_link_count = cluster.get_counter(3, "tile_copied_links_total");
  expect_exact_on_owners(cluster, cut);
  EXPECT_EQ(cluster.get_counter(3, "tile_copied_links_total"), copied_link_count);
  // A window that was merged before the move is copied on demand.
  expect_exact_on_owners(cluster, {{0, get_window_range(kSplitLevel, 1)}});

  cluster.drain_node(1);
  ASSERT_TRUE(cluster.get_placement().get_owned_tiles(1).none());
  cluster.stop_node(1);
  expect_exact_on_owners(cluster, cut);
}

TEST(TileServiceTest, PlannedMoveCopiesAMergedLayerWithMorePacketsThanABatch) {
  TileCluster cluster({.memory_limit_bytes = std::size_t{256} << 20, .caches_deliveries = false});
  cluster.commit_packets(0, kMergedWindow);
  const Cut cut = {{0, {0, kMergedWindow}}};
  wait_for_merges(cluster, cut, 1);
  cluster.set_log_readable(false);
  cluster.start_node(3);
  expect_exact_on_owners(cluster, cut);
}

TEST(TileServiceTest, PlannedMoveWaitsForABusyDonorInsteadOfRepeatingItsRequest) {
  constexpr Duration kUrgentTimeout = std::chrono::milliseconds(20);
  TileCluster cluster({.node_count = 4, .urgent_fetch_timeout = kUrgentTimeout});
  cluster.commit_packets(0, kSplitWindow);
  wait_for_owners(cluster, kSplitWindow);
  const NodeId donor = (cluster.get_placement().get_log_leader(0) + 1) % 4;
  const auto get_request_count = [&] {
    return cluster.get_context(donor)
        .metrics
        .get_counter("rpc_requests_total", "RPC requests received.", {{"method", "tile.fetch"}})
        .Value();
  };
  WorkerPool& workers = cluster.get_context(donor).workers;
  const auto release = std::make_shared<std::latch>(1);
  for (std::size_t index = 0; index < workers.get_thread_count(); ++index) {
    workers.post(Priority::kIngest, [release] { release->wait(); });
  }
  cluster.drain_node(donor, [&] {
    EXPECT_TRUE(wait_until([&] { return get_request_count() >= 3; }));
    std::this_thread::sleep_for(50 * kUrgentTimeout);
    EXPECT_EQ(get_request_count(), 3);
    release->count_down();
  });
  wait_for_owners(cluster, kSplitWindow);
  expect_exact_on_owners(cluster, {{0, {0, kSplitWindow}}});
  EXPECT_EQ(cluster.sum_counters(kScannedPackets), 0);
}

TEST(TileServiceTest, LateEvaluationOfANewWindowWithholdsNoCredit) {
  TileCluster cluster({.node_count = 1});
  TileService& service = cluster.get_service(0);
  // Blocked workers delay the delivery of a window.
  const auto overload_feed = [&] {
    WorkerPool& workers = cluster.get_context(0).workers;
    const auto release = std::make_shared<std::latch>(1);
    for (std::size_t index = 0; index < workers.get_thread_count(); ++index) {
      workers.post(Priority::kIngest, [release] { release->wait(); });
    }
    cluster.commit_packets(0, 2 * kSplitWindow, kSplitWindow);
    EXPECT_TRUE(wait_until([&] { return !service.has_credit(0); }));
    release->count_down();
    EXPECT_TRUE(wait_until([&] { return service.has_credit(0); }));
  };
  const auto has_credit_during_late_evaluation = [&] {
    const WorkScope scope(WorkContext::create({.priority = Priority::kQuery}));
    const auto tracking =
        service.track_evaluation({{0, get_window_range(kSplitLevel, 9)}}, /*is_costly=*/false);
    std::this_thread::sleep_for(SealLatencyTracker::kLateEvaluationTime);
    return service.has_credit(0);
  };
  cluster.commit_packets(0, kSplitWindow);
  wait_for_owners(cluster, kSplitWindow);
  EXPECT_TRUE(has_credit_during_late_evaluation());
  overload_feed();
  EXPECT_TRUE(has_credit_during_late_evaluation());
}

TEST(TileServiceTest, OnlySaturatedWorkersLimitTheUncommittedPacketsOfAFeed) {
  TileCluster cluster({.node_count = 1});
  const TileService& service = cluster.get_service(0);
  EXPECT_TRUE(wait_until([&] { return service.has_credit(0, 16 * kSplitWindow); }));

  WorkerPool& workers = cluster.get_context(0).workers;
  const auto release = std::make_shared<std::latch>(1);
  for (std::size_t index = 0; index <= workers.get_thread_count(); ++index) {
    workers.post(Priority::kMerge, [release] { release->wait(); });
  }
  EXPECT_TRUE(wait_until([&] { return !service.has_credit(0, 2 * kSplitWindow); }));
  EXPECT_TRUE(service.has_credit(0, kSplitWindow));
  release->count_down();
  EXPECT_TRUE(wait_until([&] { return service.has_credit(0, 16 * kSplitWindow); }));
}

TEST(TileServiceTest, ScanReservesOneLargeFrameBeforeItReads) {
  TileCluster cluster({.node_count = 1,
                       .profiles = {TrafficProfile::kScan},
                       .memory_limit_bytes = std::size_t{64} << 20});
  constexpr std::uint64_t kFrameSize = 2 * kSplitWindow + kSmallestWindow;
  cluster.commit_packets(0, 2 * kFrameSize, kFrameSize);
  wait_for_owners(cluster, 4 * kSplitWindow);
  const std::size_t frame_bytes = cluster.get_log(0).estimate_record_bytes(0, {0, 1});
  MemoryBudget& memory = cluster.get_context(0).memory;
  MemoryReservation running_job = cluster.get_context(0).runtime.run_blocking(
      memory.reserve_for_job(memory.get_limit_bytes() / 16));
  MemoryReservation other_work = memory.force_reserve(memory.get_limit_bytes());

  const Cut cut = {{0, {kFrameSize - kSmallestWindow, kFrameSize + kSmallestWindow}}};
  const std::jthread query([&] { expect_exact_on_owners(cluster, cut); });
  EXPECT_TRUE(wait_until([&] { return memory.get_waiting_bytes() > frame_bytes; }));
  EXPECT_LT(memory.get_waiting_bytes(), 2 * frame_bytes);
  other_work = {};
  running_job = {};
}

TEST(TileServiceTest, WindowsCommittedDuringAPlannedMoveNeedNoLog) {
  TileCluster cluster({.node_count = 4});
  cluster.set_log_readable(false);
  const NodeId follower = (cluster.get_placement().get_log_leader(0) + 1) % 4;
  cluster.drain_node(follower, [&] {
    // A window that is in flight at the move is read from the log.
    cluster.run_with_fixed_placement([&] {
      cluster.commit_packets(0, 2 * kSplitWindow, kSplitWindow);
      expect_exact_on_owners(cluster, {{0, {0, 2 * kSplitWindow}}});
    });
  });
  expect_exact_on_owners(cluster, {{0, {0, 2 * kSplitWindow}}});
}

TEST(TileServiceTest, CascadeCompletesTheWindowsThatSpanMoves) {
  TileCluster cluster({});
  cluster.commit_packets(0, kSplitWindow);
  wait_for_owners(cluster, kSplitWindow);
  cluster.start_node(3);
  cluster.commit_packets(0, 2 * kSplitWindow);
  cluster.stop_node(1);
  cluster.commit_packets(0, kMergedWindow);
  const Cut cut = {{0, {0, kMergedWindow}}};
  EXPECT_EQ(compute_fingerprint(wait_for_merges(cluster, cut, 1)), cluster.compute_expected(cut));
}

TEST(TileServiceTest, RebuildWaitsForSlowScansInsteadOfRepeatingThem) {
  constexpr Duration kSilenceTimeout = std::chrono::seconds(2);
  TileCluster cluster({.scanner_silence_timeout = kSilenceTimeout});
  cluster.commit_packets(0, kSplitWindow);
  wait_for_owners(cluster, kSplitWindow);
  cluster.set_log_read_delay(2 * kSilenceTimeout);
  cluster.stop_node((cluster.get_placement().get_log_leader(0) + 1) % 3);
  expect_exact_on_owners(cluster, {{0, {0, kSplitWindow}}});
  wait_for_owners(cluster, kSplitWindow);
  EXPECT_EQ(cluster.sum_counters(kScannedPackets), kSplitWindow);
}

TEST(TileServiceTest, ScansOfARebuildAreInItsClassOnOtherNodes) {
  TileCluster cluster({});
  cluster.commit_packets(0, kSplitWindow);
  wait_for_owners(cluster, kSplitWindow);
  cluster.set_log_blocked(true);
  cluster.stop_node((cluster.get_placement().get_log_leader(0) + 1) % 3);
  EXPECT_TRUE(
      wait_until([&] { return cluster.get_blocked_read_principal() == kRebuildPrincipal; }));
  cluster.set_log_blocked(false);
  expect_exact_on_owners(cluster, {{0, {0, kSplitWindow}}});
}

TEST(TileServiceTest, FeedsOfAllGroupsStayExactThroughAFailure) {
  constexpr FeedId kFeedCount = 5;
  TileCluster cluster({.profiles = std::vector(kFeedCount, TrafficProfile::kBackbone)});
  Cut cut;
  for (FeedId feed = 0; feed < kFeedCount; ++feed) {
    cluster.commit_packets(feed, kSplitWindow);
    cut.push_back({feed, {0, kSplitWindow}});
  }
  wait_for_owners(cluster, count_packets(cut));
  cluster.stop_node(1);
  expect_exact_on_owners(cluster, cut);
  wait_for_owners(cluster, count_packets(cut));
  EXPECT_EQ(cluster.sum_counters(kScannedPackets), count_packets(cut));
}

TEST(TileServiceTest, StoredLayersAreAcquiredWhileTheMainLoopIsBlocked) {
  TileCluster cluster({});
  cluster.commit_packets(0, kSplitWindow + kSmallestWindow);
  wait_for_owners(cluster, kSplitWindow);
  const auto release = std::make_shared<std::latch>(1);
  asio::post(cluster.get_context(0).runtime.get_tile_executor(), [release] { release->wait(); });
  expect_exact_on_owners(cluster, {{0, {0, kSplitWindow}}});
  // A partial window takes a group loop.
  expect_exact_on_owners(cluster, {{0, {0, kSplitWindow + kSmallestWindow}}});
  release->count_down();
}

TEST(TileServiceTest, SmallScansOfALoadTakeOneRound) {
  constexpr FeedId kFeedCount = 80;
  TileCluster cluster({.profiles = std::vector(kFeedCount, TrafficProfile::kBackbone)});
  Cut cut;
  for (FeedId feed = 0; feed < kFeedCount; ++feed) {
    cluster.commit_packets(feed, 1000);
    cut.push_back({feed, {0, 1000}});
  }
  const TileSet tiles = cluster.get_placement().get_owned_tiles(0);
  cluster.set_log_blocked(true);
  auto layers =
      std::async(std::launch::async, [&] { return cluster.acquire_layers(0, cut, tiles); });
  EXPECT_TRUE(wait_until([&] { return cluster.get_blocked_read_count() >= kFeedCount; }));
  cluster.set_log_blocked(false);
  EXPECT_EQ(compute_fingerprint(layers.get().value()), cluster.compute_expected(cut, tiles));
}

TEST(TileServiceTest, CancelledQueryStopsWaitingForADelivery) {
  TileCluster cluster({});
  const WorkContextPtr work = WorkContext::create({.priority = Priority::kQuery});
  const auto layers = start_task(
      bind_work_context(cluster.get_context(0).runtime.get_query_executor(), work),
      cluster.get_service(0).acquire_layers(
          {{0, {0, kSplitWindow}}}, cluster.get_placement().get_owned_tiles(0), Priority::kQuery));
  work->cancel();
  // The delivery_wait_timeout is one minute.
  ASSERT_TRUE(
      cluster.get_context(0).runtime.run_blocking(layers.wait_for(std::chrono::seconds(30))));
  EXPECT_EQ(layers.get_value().error().code, ErrorCode::kTimeout);
}

TEST(TileServiceTest, UnreadableLogGivesAnErrorInsteadOfPartialLayers) {
  TileCluster cluster({});
  cluster.commit_packets(0, 2 * kSplitWindow);
  const Cut cut = {{0, {0, 2 * kSplitWindow}}};
  wait_for_owners(cluster, count_packets(cut));
  cluster.set_log_readable(false);
  cluster.stop_node((cluster.get_placement().get_log_leader(0) + 1) % 3);

  const Result<std::uint64_t> refused = cluster.read_from_owners(cut);
  ASSERT_FALSE(refused.ok());
  EXPECT_TRUE(is_retryable(refused.error().code));
  cluster.set_log_readable(true);
  expect_exact_on_owners(cluster, cut);
}

TEST(TileServiceTest, SimultaneousScanAndFloodSealsStayBalancedAndPacked) {
  TileCluster cluster({.profiles = {TrafficProfile::kScan, TrafficProfile::kFlood}});
  for (const std::uint64_t valid_end : {kMergedWindow - 1, kMergedWindow}) {
    cluster.commit_packets(0, valid_end);
    cluster.commit_packets(1, valid_end);
  }
  const Cut cut = {{0, {0, kMergedWindow}}, {1, {0, kMergedWindow}}};
  const std::vector<LayerPtr> layers = wait_for_merges(cluster, cut, 2);
  EXPECT_EQ(compute_fingerprint(layers), cluster.compute_expected(cut));
  const std::size_t mean_link_count = count_stored_links(layers) / layers.size();
  for (const LayerPtr& layer : layers) {
    EXPECT_LT(layer->get_link_count(), 1.05 * mean_link_count);
    EXPECT_LT(layer->get_memory_bytes(), 7 * layer->get_link_count());
  }
}

constexpr std::size_t kSmallMemoryLimit = std::size_t{48} << 20;

TEST(TileServiceTest, SmallNodeQueuesRebuildsApartFromPartialWindows) {
  TileCluster cluster({.memory_limit_bytes = kSmallMemoryLimit});
  cluster.commit_packets(0, kSplitWindow + kSmallestWindow, kSplitWindow);
  wait_for_owners(cluster, kSplitWindow);
  const NodeId leader = cluster.get_placement().get_log_leader(0);
  cluster.set_log_blocked(true);
  cluster.stop_node((leader + 1) % 3);
  EXPECT_TRUE(wait_until([&] { return cluster.get_blocked_read_count() > 0; }));

  const Cut cut = {{0, {kSplitWindow, kSplitWindow + kSmallestWindow}}};
  const std::jthread query([&] { expect_exact_on_owners(cluster, cut); });
  EXPECT_TRUE(wait_until([&] { return cluster.get_blocked_read_count() > 1; }));
  cluster.set_log_blocked(false);
}

TEST(TileServiceTest, SecondFailureDuringARebuildSharesItsRemainingScans) {
  constexpr std::uint64_t kValidEnd = 24 * kSplitWindow;
  TileCluster cluster({.node_count = 5, .memory_limit_bytes = kSmallMemoryLimit});
  cluster.commit_packets(0, kValidEnd, kSplitWindow);
  wait_for_owners(cluster, kValidEnd);

  const NodeId leader = cluster.get_placement().get_log_leader(0);
  cluster.set_log_blocked(true);
  cluster.stop_node((leader + 1) % 5);
  ASSERT_TRUE(wait_until([&] { return cluster.sum_counters(kScanRequests) > 0; }));
  cluster.stop_node((leader + 2) % 5);
  cluster.set_log_blocked(false);
  wait_for_owners(cluster, kValidEnd);
  EXPECT_LT(cluster.sum_counters(kScannedPackets), 1.5 * kValidEnd);
  expect_exact_on_owners(cluster, {{0, {0, kSplitWindow}}});
}

TEST(TileServiceTest, WindowLargerThanMemorySpillsAndStaysExact) {
  TileCluster cluster({.node_count = 2,
                       .profiles = {TrafficProfile::kScan},
                       .memory_limit_bytes = kSmallMemoryLimit});
  cluster.commit_packets(0, 12 * kSplitWindow, kSplitWindow);
  cluster.set_log_readable(false);
  expect_exact_on_owners(cluster, {{0, {0, 12 * kSplitWindow}}});
  for (const NodeId node : {0, 1}) {
    EXPECT_TRUE(wait_until([&] {
      return cluster.get_service(node).get_status().spilled_bytes > 0 &&
             cluster.get_context(node).memory.get_used_bytes() <= kSmallMemoryLimit;
    }));
  }
}

TEST(TileServiceTest, OpenWindowsOfManyFeedsStayWithinTheBudget) {
  constexpr FeedId kFeedCount = 12;
  constexpr std::uint64_t kOpenEnd = 7 * kSmallestWindow;
  TileCluster cluster({.node_count = 1,
                       .profiles = std::vector(kFeedCount, TrafficProfile::kScan),
                       .memory_limit_bytes = kSmallMemoryLimit});
  Cut open_cut;
  for (FeedId feed = 0; feed < kFeedCount; ++feed) {
    cluster.commit_packets(feed, kOpenEnd, kSmallestWindow);
    open_cut.push_back({feed, {0, kOpenEnd}});
  }
  const auto layers = cluster.acquire_layers(0, open_cut, get_all_tiles());
  ASSERT_OK(layers);
  EXPECT_EQ(compute_fingerprint(*layers), cluster.compute_expected(open_cut));
  MemoryBudget& memory = cluster.get_context(0).memory;
  ASSERT_TRUE(wait_until([&] { return memory.try_reserve(kSmallMemoryLimit / 4).has_value(); }));

  for (FeedId feed = 0; feed < kFeedCount; ++feed) {
    cluster.commit_packets(feed, kSplitWindow);
  }
  wait_for_owners(cluster, kFeedCount * kSplitWindow);
  expect_exact_on_owners(cluster, {{0, {0, kSplitWindow}}, {kFeedCount - 1, {0, kSplitWindow}}});
}

TEST(TileServiceTest, LeaderDeliversOpenWindowsThatExceedItsShareOfMemory) {
  TileCluster cluster({.node_count = 1,
                       .profiles = std::vector(4, TrafficProfile::kScan),
                       .memory_limit_bytes = kSmallMemoryLimit});
  for (FeedId feed = 0; feed < 4; ++feed) {
    cluster.commit_packets(feed, 7 * kSmallestWindow);
  }
  EXPECT_TRUE(wait_until([&] { return cluster.get_counter(0, "tile_sent_bytes_total") > 0; }));
}

TEST(TileServiceTest, FailedSpillDropsLayersThatTheLogSuppliesAgain) {
  TileCluster cluster({.profiles = {TrafficProfile::kScan},
                       .memory_limit_bytes = kSmallMemoryLimit,
                       .can_spill = false});
  cluster.commit_packets(0, 12 * kSplitWindow, kSplitWindow);
  ASSERT_TRUE(wait_until([&] { return cluster.sum_counters("tile_spill_failures_total") > 0; }));
  for (std::uint64_t index = 0; index < 12; ++index) {
    const Cut cut = {{0, get_window_range(kSplitLevel, index)}};
    Result<std::uint64_t> fingerprint;
    ASSERT_TRUE(wait_until([&] { return (fingerprint = cluster.read_from_owners(cut)).ok(); }));
    EXPECT_EQ(*fingerprint, cluster.compute_expected(cut));
  }
  EXPECT_GT(cluster.sum_counters(kScannedPackets), 0);
}

}  // namespace
}  // namespace trafmat
