#include <gmock/gmock.h>

#include <boost/json/parse.hpp>
#include <boost/json/serialize.hpp>
#include <filesystem>
#include <future>
#include <thread>

#include "protocol/ingest.pb.h"
#include "query/history/follow_request.h"
#include "query/publish/frontier.h"
#include "query/query_request.h"
#include "storage/files/segment_format.h"
#include "support/test_utilities.h"
#include "unit/query/query_cluster.h"

namespace trafmat {
namespace {

namespace json = boost::json;
using namespace std::chrono_literals;
using testing::EndsWith;

constexpr std::uint64_t kWindow = get_window_size(kMinLevel);

std::string format_current_time() { return format_time(get_unix_micros()); }

// Waits, without an evaluation, until `at=now` selects this window of the only feed.
bool wait_for_published_window(QueryCluster& cluster, int level, std::uint64_t index) {
  return wait_until([&] {
    const Result<ResolvedCut> cut = cluster.nodes.get_node(0).run_blocking(
        cluster.get_service(0).resolve_cut({{"level", std::to_string(level)}}));
    return cut && cut->get_cut() == Cut{{0, get_window_range(level, index)}};
  });
}

TEST(QueryServiceTest, ExplicitIndexIsRefusedUntilEveryFeedHasSealedIt) {
  QueryCluster cluster({.feed_count = 3});
  cluster.append_packets(0, kWindow - 1);
  cluster.append_packets(1, 3 * kWindow);
  const Error error = cluster.retry_request("query?level=17&index=0").error();
  EXPECT_EQ(error.code, ErrorCode::kNotSealed);
  EXPECT_THAT(error.message, EndsWith("feeds=0,2"));
  EXPECT_EQ(cluster.get_windows("query?level=17&index=2&feeds=1"), "1:2");

  cluster.append_packets(0, 1);
  cluster.append_packets(2, kWindow);
  EXPECT_EQ(cluster.get_windows("query?level=17&index=0"), "0:0 1:0 2:0");
  EXPECT_EQ(cluster.get_windows("query?level=17&index=0,2,0"), "0:0 1:2 2:0");
  EXPECT_EQ(cluster.get_windows("query?level=17&index=0,3,0"), "not_sealed");
  for (const char* suffix : {"index=0,0", "feeds=3", "unknown=1", "at=2200-01-01T00:00:00Z"}) {
    EXPECT_EQ(cluster.retry_request(std::string("query?level=17&") + suffix).error().code,
              ErrorCode::kInvalidArgument);
  }
}

TEST(QueryServiceTest, AnswerStatesItsRangesTimesAndMetrics) {
  QueryCluster cluster({.node_count = 1});
  std::vector<std::string> times;
  for (const std::uint64_t valid_count : {kWindow, std::uint64_t{10}, kWindow}) {
    cluster.append_packets(0, valid_count);
    times.push_back(format_time(cluster.wait_for_writer(0)->get_tail().time));
  }
  EXPECT_EQ(*cluster.retry_request("query?level=17&index=1&top=1&metrics=all"),
            R"({"state":"sealed","level":17,"windows":[{"feed":0,"index":1,"valid_begin":131072,)"
            R"("valid_end":262144,"sequence_begin":131073,"sequence_end":262147,"time_begin":")" +
                times[1] + R"(","time_end":")" + times[2] +
                R"("}],"valid_packets":131072,"unique_links":262144,"max_link_packets":1,)"
                R"("unique_sources":5,"unique_destinations":6,)"
                R"("top_sources":[{"address":"0.0.0.0","value":20000}],)"
                R"("top_destinations":[{"address":"0.0.0.1","value":2}],)"
                R"("top_fan_out":[{"address":"0.0.0.3","value":4}],)"
                R"("top_fan_in":[{"address":"255.255.255.255","value":1099511627776}]})");
  for (const std::size_t top_count : {10, 101, 10'000}) {
    const json::value answer =
        cluster.get_answer(fmt::format("query?level=17&index=1&top={}", top_count));
    EXPECT_EQ(answer.at("top_sources").as_array().size(), top_count);
    EXPECT_FALSE(answer.as_object().contains("unique_sources"));
  }
}

TEST(QueryServiceTest, FirstSealedWindowIsNeverReportedAsNotSealed) {
  QueryCluster cluster({.feed_count = 2});
  cluster.append_packets(0, 3 * kWindow);
  EXPECT_EQ(cluster.get_windows("query?level=17"), "0:2");
  EXPECT_EQ(cluster.get_windows("query?level=17&index=latest"), "not_sealed");
  cluster.append_packets(1, kWindow);
  EXPECT_EQ(cluster.get_windows("query?level=17&index=latest"), "0:0 1:0");
  EXPECT_EQ(cluster.get_windows("query?level=18&index=latest&feeds=0"), "0:0");
  EXPECT_EQ(cluster.get_windows("query?level=19"), "not_sealed");
}

TEST(QueryServiceTest, NowNamesSilentFeedsAndFeedsWithoutAWindow) {
  QueryCluster cluster({.feed_count = 3}, {.publisher = {.silence_threshold = 1h}});
  cluster.append_packets(0, kWindow);
  cluster.append_packets(1, 5);
  ASSERT_TRUE(wait_until([&] {
    return cluster.get_answer("query?level=17").at("silent_feeds") == json::parse("[2]");
  }));
  const json::value answer = cluster.get_answer("query?level=17");
  EXPECT_EQ(format_windows(answer), "0:0");
  EXPECT_EQ(answer.at("missing_feeds"), json::parse("[1,2]"));
}

TEST(QueryServiceTest, OpenWindowsStateTheCommittedPrefixEvenIfEmpty) {
  QueryCluster cluster({.feed_count = 2});
  EXPECT_EQ(cluster.get_answer("query?level=17&index=open&metrics=all").at("unique_sources"), 0);
  cluster.append_packets(0, kWindow + 7);
  cluster.append_packets(1, kWindow);
  cluster.append_packets(1, 0);
  json::value answer;
  ASSERT_TRUE(wait_until([&] {
    answer = cluster.get_answer("query?level=17&index=open");
    return answer.at("valid_packets") == 7 &&
           answer.at_pointer("/windows/1/sequence_end") == kWindow + 2;
  }));
  EXPECT_EQ(answer.at("state"), "open");
  EXPECT_EQ(answer.at_pointer("/windows/0/sequence_end"), kWindow + 8);
  EXPECT_EQ(json::serialize(answer.at_pointer("/windows/1")),
            R"({"feed":1,"index":1,"valid_begin":131072,"valid_end":131072,)"
            R"("sequence_begin":131073,"sequence_end":131074,"time_begin":null,"time_end":null})");
}

TEST(QueryServiceTest, PastTimeRepeatsWhatNowWasAfterAFullRestart) {
  QueryCluster cluster({.node_count = 1}, {.publisher = {.silence_threshold = 1h}});
  const std::string initial_time = format_current_time();
  std::map<std::string, std::string> bodies_by_time;
  for (int index = 0; index < 20; ++index) {
    cluster.append_packets(0, kWindow);
    ASSERT_TRUE(cluster.wait_for_windows("query?level=17", fmt::format("0:{}", index)));
    bodies_by_time[format_current_time()] = *cluster.retry_request("query?level=17");
  }
  cluster.nodes.stop_node(0);
  cluster.nodes.start_node(0);
  for (const auto& [time, body] : bodies_by_time) {
    EXPECT_EQ(*cluster.retry_request("query?level=17&at=" + time), body);
  }
  EXPECT_EQ(cluster.get_windows("query?level=17&at=" + initial_time), "not_sealed");
}

TEST(QueryServiceTest, AnswersSurvivePublisherFailoverAndStopWithoutAQuorum) {
  QueryCluster cluster({.feed_count = 2},
                       {.publisher = {.silence_threshold = 1h}, .frontier_timeout = 1s});
  cluster.append_packets(0, 5 * kWindow + 1);
  cluster.append_packets(1, 3 * kWindow + 1);
  std::map<std::string, std::string> bodies = {{"query?level=17", "0:4 1:2"},
                                               {"query?level=17&index=latest", "0:2 1:2"},
                                               {"query?level=17&index=open", "0:5 1:3"}};
  for (auto& [target, body] : bodies) {
    ASSERT_TRUE(cluster.wait_for_windows(target, body));
    body = *cluster.retry_request(target);
  }

  const NodeId first_publisher = cluster.nodes.wait_until_converged()->publisher;
  cluster.nodes.stop_node(first_publisher);
  for (const auto& [target, body] : bodies) {
    EXPECT_EQ(*cluster.retry_request(target), body);
  }

  const NodeId second_publisher = cluster.nodes.wait_until_converged()->publisher;
  cluster.nodes.stop_node(3 - first_publisher - second_publisher);
  bodies["query?level=17&index=9"] = "";
  for (const auto& [target, body] : bodies) {
    EXPECT_EQ(cluster.send_request(target).error().code, ErrorCode::kUnavailable);
  }
}

TEST(QueryServiceTest, AddingAndRetiringFeedsChangesNoEarlierAnswer) {
  QueryCluster cluster({.feed_count = 2});
  cluster.append_packets(0, 6 * kWindow);
  cluster.append_packets(1, 2 * kWindow);
  cluster.add_feed(2);
  cluster.append_packets(1, 2 * kWindow);
  ASSERT_TRUE(cluster.wait_for_windows("query?level=17&index=latest", "0:1 1:1"));
  EXPECT_EQ(cluster.get_windows("query?level=17&index=2"), "not_sealed");

  cluster.append_packets(2, 5 * kWindow);
  ASSERT_TRUE(cluster.wait_for_windows("query?level=17", "0:5 1:3 2:4"));
  const std::string time = format_current_time();
  cluster.retire_feed(1);

  EXPECT_EQ(cluster.get_windows("query?level=17&index=1"), "0:1 1:1");
  EXPECT_EQ(cluster.get_windows("query?level=17&index=5,1"), "0:5 1:1");
  EXPECT_EQ(cluster.get_windows("query?level=17&index=3"), "0:3 1:3 2:3");
  EXPECT_EQ(cluster.get_windows("query?level=19&index=0"), "0:0 1:0 2:0");
  EXPECT_EQ(cluster.get_windows("query?level=17&index=latest"), "0:4 2:4");
  EXPECT_EQ(cluster.get_windows("query?level=17"), "0:5 2:4");
  EXPECT_EQ(cluster.get_windows("query?level=17&feeds=1"), "1:3");
  EXPECT_EQ(cluster.get_windows("query?level=17&at=" + time), "0:5 1:3 2:4");
}

std::string format_range_feeds(const json::value& answer) {
  std::string text(answer.at("state").as_string());
  for (const json::value& window : answer.at("windows").as_array()) {
    text += fmt::format(" {}", window.at("feed").as_int64());
  }
  return text;
}

TEST(QueryServiceTest, RetirementClosesTheLogAndSealsItsTimeRanges) {
  QueryCluster cluster({.feed_count = 2});
  const std::string from = format_current_time();
  cluster.append_packets(0, 5);
  cluster.retire_feed(0);
  const std::string target = "query?from=" + from + "&to=" + format_current_time();
  const Result<Future<Status>> commit = cluster.wait_for_writer(0)->append(
      {{.sequences = {6, 7}, .valid = {5, 6}, .time = get_unix_micros()}, {}});
  ASSERT_FALSE(commit);
  EXPECT_EQ(commit.error().code, ErrorCode::kNotFound);
  cluster.append_packets(1, 5);
  EXPECT_TRUE(
      wait_until([&] { return format_range_feeds(cluster.get_answer(target)) == "sealed 0 1"; }));

  // A feed can still be added before a future time.
  cluster.retire_feed(1);
  EXPECT_EQ(format_range_feeds(cluster.get_answer("query?from=-1h&to=2200-01-01T00:00:00Z")),
            "open 0 1");
}

TEST(QueryServiceTest, FeedsThatAreAddedLaterNeitherJoinNorExpireASealedRange) {
  QueryCluster cluster({.node_count = 1,
                        .log = {.feed_retention = {.max_bytes = 1},
                                .publisher_retention = {.max_bytes = 1},
                                .retention_delay = 0s,
                                .segment_bytes = 1}});
  const std::string from = format_current_time();
  cluster.append_packets(0, kWindow);
  const std::string to = format_current_time();
  const std::string target = "query?from=" + from + "&to=" + to;
  cluster.append_packets(0, kWindow);
  const std::string body = cluster.retry_request(target).value();
  ASSERT_EQ(format_range_feeds(json::parse(body)), "sealed 0");

  cluster.add_feed(1);
  cluster.add_feed(2);
  ASSERT_TRUE(wait_until([&] {
    cluster.append_packets(1, get_window_size(kMaxLevel));
    return cluster.wait_for_writer(1)->get_tail().valid_floor > 0;
  }));
  ASSERT_TRUE(wait_until([&] {
    cluster.nodes.stop_node(0);  // Empties the cache of frontiers.
    cluster.nodes.start_node(0);
    cluster.append_packets(0, kWindow);
    return cluster.get_windows("query?level=17&at=" + to) == "expired";
  }));
  const Result<std::string> later_body = cluster.retry_request(target);
  ASSERT_OK(later_body);
  EXPECT_EQ(*later_body, body);
  EXPECT_EQ(cluster.get_answer("history?level=17&feeds=0&from=" + from + "&to=" + to)
                .at_pointer("/points/0/error"),
            "expired");

  // The step that begins at an expired frontier is split, so that its end has a sample.
  const json::array points =
      cluster.get_answer("history?level=17&feeds=0&step=1h&from=" + from).at("points").as_array();
  ASSERT_EQ(points.size(), 2U);
  EXPECT_EQ(points[0].at("error"), "expired");
  EXPECT_EQ(points[0].at_pointer("/step/to"), points[1].at_pointer("/step/from"));
  EXPECT_NE(points[1].at_pointer("/step/from"), points[1].at_pointer("/step/to"));
}

// Restarts the only node without its segments of `log` from `begin_epoch` to before `end_epoch`.
void restart_without_segments(QueryCluster& cluster, LogId log, Epoch end_epoch,
                              Epoch begin_epoch = 0) {
  const std::filesystem::path directory = cluster.nodes.get_node(0).data_directory / "segments";
  cluster.nodes.stop_node(0);
  for (const auto& file : std::filesystem::directory_iterator(directory)) {
    const std::optional<SegmentId> id = parse_segment_name(file.path().filename().string());
    if (id && id->log == log && begin_epoch <= id->epoch && id->epoch < end_epoch) {
      std::filesystem::remove(file.path());
    }
  }
  cluster.nodes.start_node(0);
}

TEST(QueryServiceTest, UnreachableRetiredFeedBlocksOnlyTheRangesOfItsFrames) {
  QueryCluster cluster({.node_count = 1, .feed_count = 2});
  const std::string early_time = format_current_time();
  cluster.append_packets(1, 5);
  cluster.retire_feed(1);
  const std::string late_time = format_current_time();
  restart_without_segments(cluster, 1, UINT64_MAX);
  cluster.append_packets(0, 5);
  const Result<std::string> body = cluster.retry_request("query?from=" + late_time);
  ASSERT_OK(body);
  EXPECT_EQ(format_range_feeds(json::parse(*body)), "open 0");
  EXPECT_EQ(cluster.send_request("query?from=" + early_time).error().code, ErrorCode::kUnavailable);
}

TEST(QueryServiceTest, UndecidedFeedChangeBlocksNoOtherFeed) {
  QueryCluster cluster({.node_count = 1, .feed_count = 2});
  cluster.append_packets(0, kWindow);
  cluster.append_packets(1, kWindow);
  restart_without_segments(cluster, 1, UINT64_MAX);
  TestNode& node = cluster.nodes.get_node(0);
  ASSERT_OK(node.run_blocking(node.view.retire_feed(1)));
  ASSERT_TRUE(cluster.wait_for_windows("query?level=17", "0:0"));
  ASSERT_FALSE(node.run_blocking(cluster.get_service(0).wait_for_feed_change(1)));
  for (const char* target : {"follow?level=17&feeds=0&cursor=17", "history?level=17&feeds=0",
                             "windows?level=17&feeds=0", "history?from=-1m"}) {
    EXPECT_TRUE(cluster.retry_request(target).ok()) << target;
  }
}

TEST(QueryServiceTest, HistoryHasTheWindowsOfAFeedThatWasRetiredWithinAStep) {
  QueryCluster cluster({.node_count = 1});
  const auto count_peak_windows = [&] {
    std::int64_t window_count = 0;
    const json::value history = cluster.get_answer("history?level=17&peaks=windows&step=1h");
    for (const json::value& point : history.at("points").as_array()) {
      window_count += point.at_pointer("/step/peak_cuts").as_int64();
    }
    return window_count;
  };
  cluster.append_packets(0, 2 * kWindow);
  cluster.add_feed(1);
  cluster.retire_feed(0);
  EXPECT_EQ(count_peak_windows(), 2);

  cluster.append_packets(1, kWindow);
  ASSERT_TRUE(cluster.wait_for_windows("query?level=17", "1:0"));
  cluster.add_feed(2);
  cluster.append_packets(2, 3 * kWindow);
  cluster.retire_feed(2);
  EXPECT_EQ(count_peak_windows(), 6);
}

TEST(QueryServiceTest, OpenPrefixIsNeverBehindAnEarlierAnswerOfAnyNode) {
  // The publisher's evaluations never end, so its frontiers stand still.
  QueryCluster cluster({}, {.publisher = {.sealed_lag = {1h, 1h, 1h}, .open_lag = {1h, 1h, 1h}}});
  const auto get_open_end = [&](const char* level) {
    Result<ResolvedCut> cut;
    EXPECT_TRUE(wait_until([&] {
      cut = cluster.nodes.get_node(0).run_blocking(
          cluster.get_service(0).resolve_cut({{"level", level}, {"index", "open"}}));
      return cut.ok();
    }));
    return cut.value().windows.at(0).valid.end;
  };
  ASSERT_EQ(get_open_end("27"), 0U);
  cluster.evaluator.is_paused = true;
  std::uint64_t valid_end = 0;
  for (const Parameters& earlier : std::vector<Parameters>{{{"from", "-1h"}},
                                                           {{"level", "17"}, {"index", "1"}},
                                                           {{"from", "-1h"}, {"feeds", "0"}}}) {
    cluster.append_packets(0, kWindow + 1);
    valid_end += kWindow + 1;
    ASSERT_TRUE(wait_until([&] {
      return cluster.nodes.get_node(1)
          .run_blocking(cluster.get_service(1).resolve_cut(earlier))
          .ok();
    }));
    EXPECT_EQ(get_open_end("17"), valid_end);
    EXPECT_EQ(get_open_end("27"), valid_end);
  }
  // A refusal states no prefix, so it does not move the cut.
  cluster.append_packets(0, 1);
  const Result<ResolvedCut> refusal = cluster.nodes.get_node(1).run_blocking(
      cluster.get_service(1).resolve_cut({{"level", "17"}, {"index", "9"}}));
  EXPECT_FALSE(refusal.ok());
  EXPECT_EQ(get_open_end("27"), valid_end);
  cluster.evaluator.is_paused = false;
}

TEST(QueryServiceTest, IndexQueryMovesTheOpenPrefixOnlyWithAnAnswerBeyondIt) {
  QueryCluster cluster({}, {.publisher = {.sealed_lag = {1h, 1h, 1h}, .open_lag = {1h, 1h, 1h}},
                            .small_cut_timeout = 1h,
                            .disclosure_interval = 20ms});
  const auto get_open_end = [&] {
    Result<ResolvedCut> cut;
    EXPECT_TRUE(wait_until([&] {
      cut = cluster.nodes.get_node(0).run_blocking(
          cluster.get_service(0).resolve_cut({{"level", "27"}, {"index", "open"}}));
      return cut.ok();
    }));
    return cut.value().windows.at(0).valid.end;
  };
  ASSERT_EQ(get_open_end(), 0U);
  cluster.evaluator.is_paused = true;
  cluster.append_packets(0, 2 * kWindow);
  auto answer = std::async(std::launch::async,
                           [&] { return cluster.get_answer("query?level=17&index=0&feeds=0"); });
  EXPECT_EQ(answer.wait_for(100ms), std::future_status::timeout);
  EXPECT_EQ(get_open_end(), 0U);
  cluster.evaluator.is_paused = false;
  answer.wait();
  EXPECT_EQ(get_open_end(), 2 * kWindow);
}

TEST(QueryServiceTest, OpenQueriesThatWaitAtALevelShareTheNextEvaluation) {
  QueryCluster cluster({}, {.publisher = {.sealed_lag = {1h, 1h, 1h}, .open_lag = {1h, 1h, 1h}},
                            .small_cut_timeout = 1h,
                            .recheck_threshold = 1h,
                            .small_batch_timeout = 1h});
  ASSERT_TRUE(cluster.retry_request("query?level=27&index=open").ok());
  cluster.evaluator.is_paused = true;
  cluster.append_packets(0, 1);
  // The publisher's evaluation does not end, so its frontier stands still.
  ASSERT_TRUE(wait_until([&] { return cluster.evaluator.running_count == 1; }));
  std::vector<std::future<boost::json::value>> answers;
  for (int index = 0; index < 6; ++index) {
    cluster.append_packets(0, 1);
    EXPECT_TRUE(cluster.retry_request("windows?level=17").ok());  // Discloses the tail.
    // The open windows of these levels are equal.
    answers.push_back(std::async(std::launch::async, [&cluster, index] {
      return cluster.get_answer(fmt::format("query?level={}&index=open", kMaxLevel - index));
    }));
    EXPECT_EQ(answers.back().wait_for(50ms), std::future_status::timeout);
  }
  EXPECT_LE(cluster.evaluator.running_count, 2);
  cluster.evaluator.is_paused = false;
  for (std::size_t index = 0; index < answers.size(); ++index) {
    EXPECT_GE(answers[index].get().at("windows").at(0).at("sequence_end").to_number<std::size_t>(),
              2 * (index + 2));
  }
}

TEST(QueryServiceTest, SlowOpenLevelDelaysNoOtherLevel) {
  QueryCluster cluster({.node_count = 1},
                       {.publisher = {.sealed_lag = {1h, 1h, 1h}, .open_lag = {1h, 1h, 1h}},
                        .small_cut_timeout = 100ms,
                        .large_cut_timeout = 100ms,
                        .retry_timeout = 0s,
                        .recheck_threshold = 100ms,
                        .small_batch_timeout = 100ms});
  cluster.evaluator.min_paused_packet_count = get_window_size(26);
  cluster.append_packets(0, get_window_size(26));
  for (int round = 0; round < 4; ++round) {
    cluster.append_packets(0, 1);
    EXPECT_TRUE(cluster.retry_request("windows?level=26").ok());  // Discloses the tail.
    auto slow = std::async(std::launch::async,
                           [&] { return cluster.send_request("query?level=27&index=open"); });
    EXPECT_TRUE(cluster.retry_request("query?level=25&index=open").ok());
    EXPECT_FALSE(slow.get().ok());
  }
}

TEST(QueryServiceTest, AnswerBeyondTheOpenCutWaitsUntilItsEvaluationHasServedAllQueries) {
  QueryCluster cluster({}, {.publisher = {.sealed_lag = {1h, 1h, 1h}, .open_lag = {1h, 1h, 1h}},
                            .small_cut_timeout = 1h,
                            .recheck_threshold = 1h,
                            .small_batch_timeout = 1h,
                            .disclosure_timeout = 1h});
  const auto start_query = [&](const char* target) {
    return std::async(std::launch::async, [&, target] { return cluster.get_answer(target); });
  };
  ASSERT_TRUE(cluster.retry_request("query?level=27&index=open").ok());
  cluster.evaluator.min_paused_packet_count = 2 * kWindow;
  cluster.append_packets(0, 2 * kWindow);
  // The publisher's evaluation does not end, so its frontier stands still.
  ASSERT_TRUE(wait_until([&] { return cluster.evaluator.running_count > 0; }));
  cluster.append_packets(0, 1);
  const int call_count = cluster.evaluator.call_count;
  EXPECT_TRUE(cluster.retry_request("windows?level=17").ok());  // Discloses the tail.
  auto first = start_query("query?level=27&index=open");
  ASSERT_TRUE(wait_until([&] { return cluster.evaluator.call_count > call_count; }));

  cluster.append_packets(0, kWindow);
  auto sealed = start_query("query?level=17&index=2&feeds=0");
  EXPECT_EQ(sealed.wait_for(100ms), std::future_status::timeout);
  auto second = start_query("query?level=27&index=open");
  EXPECT_EQ(second.wait_for(50ms), std::future_status::timeout);
  cluster.evaluator.min_paused_packet_count = UINT64_MAX;
  EXPECT_EQ(first.get().at("valid_packets"), second.get().at("valid_packets"));
  sealed.wait();
  EXPECT_EQ(cluster.get_answer("query?level=27&index=open").at("valid_packets"), (3 * kWindow) + 1);
}

TEST(QueryServiceTest, QueriesForLargeNewestCutsShareOneRunningAndOnePendingEvaluation) {
  constexpr int kFeedCount = 9;
  QueryConfig config{.large_cut_timeout = 1h, .frontier_timeout = 1h, .recheck_threshold = 1h};
  config.publisher.sealed_lag = {.evaluation = 20ms, .publication = 50ms, .refusal = 1h};
  QueryCluster cluster({.node_count = 1, .feed_count = kFeedCount}, config);
  const auto seal_window = [&](FeedId feed, std::uint64_t index) {
    cluster.append_packets(feed, get_window_size(23));
    return wait_until([&] {
      const Result<ResolvedCut> cut = cluster.nodes.get_node(0).run_blocking(
          cluster.get_service(0).resolve_cut({{"level", "23"}, {"feeds", std::to_string(feed)}}));
      return cut && cut->get_cut() == Cut{{feed, get_window_range(23, index)}};
    });
  };
  cluster.evaluator.is_paused = true;
  std::vector<std::future<std::string>> results;
  for (FeedId feed = 0; feed < kFeedCount; ++feed) {
    ASSERT_TRUE(seal_window(feed, 0));
  }
  for (FeedId feed = 0; feed < 4; ++feed) {
    ASSERT_TRUE(seal_window(feed, 1));
    results.push_back(
        std::async(std::launch::async, [&] { return cluster.get_windows("query?level=23"); }));
    EXPECT_EQ(results.back().wait_for(100ms), std::future_status::timeout);
  }
  cluster.evaluator.is_paused = false;
  std::set<std::string> cuts;
  for (auto& result : results) {
    cuts.insert(result.get());
  }
  EXPECT_LE(cuts.size(), 2U);
}

TEST(QueryServiceTest, SlowSummaryIsAnAnswerIfItsCutWasSupersededOnlyRecently) {
  QueryCluster cluster({.node_count = 1}, {.publisher = {.sealed_lag = {20ms, 50ms, 1h}},
                                           .small_cut_timeout = 1h,
                                           .frontier_timeout = 1h,
                                           .recheck_interval = 10ms,
                                           .recheck_threshold = 2s});
  cluster.append_packets(0, 2 * kWindow);
  ASSERT_TRUE(cluster.wait_for_windows("query?level=17", "0:1"));
  cluster.evaluator.min_paused_packet_count = 0;
  auto result = std::async(std::launch::async,
                           [&] { return cluster.send_request("query?level=17&metrics=all"); });
  EXPECT_EQ(result.wait_for(2100ms), std::future_status::timeout);
  cluster.append_packets(0, kWindow);
  EXPECT_TRUE(wait_for_published_window(cluster, 17, 2));
  cluster.evaluator.min_paused_packet_count = UINT64_MAX;
  EXPECT_TRUE(result.get().ok());
}

TEST(QueryServiceTest, BelowTheRetentionFloorOnlyStoredSummariesAreAnswered) {
  QueryCluster cluster(
      {.node_count = 1,
       .log = {.feed_retention = {.max_bytes = 1}, .retention_delay = 0s, .segment_bytes = 1}},
      {.publisher = {.silence_threshold = 1h}});
  cluster.append_packets(0, get_window_size(kMaxLevel));
  ASSERT_TRUE(cluster.wait_for_windows("query?level=25", "0:3"));
  std::map<std::string, std::string> bodies = {{"query?level=24&index=2", ""},
                                               {"query?level=27&index=0&top=100", ""},
                                               {"query?level=25&at=" + format_current_time(), ""}};
  for (auto& [target, body] : bodies) {
    body = *cluster.retry_request(target);
  }
  // The windows of levels 24 to 27, and the newest one of level 17.
  ASSERT_TRUE(wait_until([&] { return cluster.evaluator.call_count == 8 + 4 + 2 + 1 + 1; }));
  int last_index = 0;
  ASSERT_TRUE(wait_until([&] {
    cluster.append_packets(0, get_window_size(kMaxLevel));
    return cluster.wait_for_windows("query?level=27", fmt::format("0:{}", ++last_index)) &&
           cluster.wait_for_writer(0)->get_tail().valid_floor > 0;
  }));

  cluster.nodes.stop_node(0);
  cluster.nodes.start_node(0);
  for (const auto& [target, body] : bodies) {
    EXPECT_EQ(*cluster.retry_request(target), body);
  }
  EXPECT_EQ(cluster.get_windows("query?level=23&index=0"), "expired");
  EXPECT_EQ(cluster.get_windows("query?level=24&index=2&top=101"), "expired");
  EXPECT_EQ(cluster.get_windows("query?level=24&index=2&metrics=all"), "expired");
}

TEST(QueryServiceTest, StoredSummaryIsAnsweredAlthoughAJoinedRequestFails) {
  QueryCluster cluster({.node_count = 1, .feed_count = 2}, {.cache_fraction = 0});
  constexpr std::uint64_t kStoredWindow = get_window_size(kMinStoredLevel);
  cluster.append_packets(1, kStoredWindow);
  cluster.append_packets(0, 2 * kStoredWindow);
  // Without a cache, only a stored summary needs no evaluation.
  std::string past_target;
  ASSERT_TRUE(wait_until([&] {
    const int call_count = cluster.evaluator.call_count;
    past_target = "query?level=24&at=" + format_current_time();
    return cluster.get_windows(past_target) == "0:1 1:0" &&
           cluster.evaluator.call_count == call_count;
  }));
  cluster.append_packets(0, kStoredWindow);
  ASSERT_TRUE(cluster.wait_for_windows("query?level=24", "0:2 1:0"));

  // The indexes select the same cut, but give no hint of its stored summary.
  cluster.evaluator.is_paused = true;
  cluster.evaluator.is_failing = true;
  const auto start_request = [&](const std::string& target) {
    auto body =
        std::async(std::launch::async, [&, target] { return cluster.send_request(target); });
    std::this_thread::sleep_for(200ms);
    return body;
  };
  auto indexed_body = start_request("query?level=24&index=1,0&feeds=0,1");
  auto past_body = start_request(past_target);
  cluster.evaluator.is_paused = false;
  EXPECT_OK(past_body.get());
  indexed_body.wait();
}

TEST(QueryServiceTest, NodesCacheStoredSummariesBeforeAnyQueryForThem) {
  constexpr NodeId kNodeCount = 4;  // More than the publisher and the coordinators of its two cuts.
  QueryCluster cluster({.node_count = kNodeCount}, {.publisher = {.silence_threshold = 1h}});
  const auto fetch_frontier_and_count_cached_bytes = [&](NodeId id) {
    TestNode& node = cluster.nodes.get_node(id);
    std::ignore = node.run_blocking(cluster.get_service(id).wait_for_feed_change(0));
    return node.run_blocking(cluster.get_service(id).get_status()).cached_summary_bytes;
  };
  for (NodeId id = 0; id < kNodeCount; ++id) {
    ASSERT_EQ(fetch_frontier_and_count_cached_bytes(id), 0U);
  }
  cluster.append_packets(0, get_window_size(kMinStoredLevel));
  for (NodeId id = 0; id < kNodeCount; ++id) {
    EXPECT_TRUE(wait_until([&] { return fetch_frontier_and_count_cached_bytes(id) > 0; }));
  }
}

TEST(QueryServiceTest, ConcurrentQueriesOnAllNodesShareOneEvaluation) {
  QueryCluster cluster({});
  cluster.append_packets(0, 2 * kWindow);
  cluster.evaluator.is_paused = true;
  ASSERT_TRUE(wait_until([&] { return cluster.evaluator.call_count == 1; }));  // The publisher's.
  std::vector<std::future<std::string>> results(12);
  for (int top_count = 20; auto& result : results) {
    const std::string target = fmt::format("query?level=17&index=0&top={}", top_count++);
    result = std::async(std::launch::async, [&, target] { return cluster.get_windows(target); });
  }
  ASSERT_TRUE(wait_until([&] { return cluster.evaluator.call_count > 1; }));
  cluster.evaluator.is_paused = false;
  for (auto& result : results) {
    EXPECT_EQ(result.get(), "0:0");
  }
  EXPECT_EQ(cluster.get_windows("query?level=17&index=0&top=1"), "0:0");
  EXPECT_EQ(cluster.evaluator.call_count, 2);
}

TEST(QueryServiceTest, ShortRankingOfAMergedWindowJoinsThePublishersEvaluation) {
  QueryCluster cluster({.node_count = 1});
  cluster.append_packets(0, get_window_size(24) - 1);
  ASSERT_TRUE(wait_for_published_window(cluster, 23, 0));
  cluster.evaluator.min_paused_packet_count = get_window_size(24);
  cluster.append_packets(0, 1);
  ASSERT_TRUE(wait_until([&] { return cluster.evaluator.running_count == 1; }));
  auto result =
      std::async(std::launch::async, [&] { return cluster.get_windows("query?level=24&index=0"); });
  EXPECT_EQ(result.wait_for(200ms), std::future_status::timeout);
  EXPECT_EQ(cluster.evaluator.running_count, 1);
  cluster.evaluator.min_paused_packet_count = UINT64_MAX;
  EXPECT_EQ(result.get(), "0:0");
}

TEST(QueryServiceTest, CutThatIsSupersededDuringASlowEvaluationIsRefused) {
  QueryCluster cluster({.node_count = 1},
                       {.small_cut_timeout = 1h, .frontier_timeout = 1h, .recheck_threshold = 0s});
  cluster.append_packets(0, 2 * kWindow);
  ASSERT_TRUE(cluster.wait_for_windows("query?level=17", "0:1"));
  cluster.evaluator.is_paused = true;
  auto result = std::async(std::launch::async,
                           [&] { return cluster.send_request("query?level=17&metrics=all"); });
  EXPECT_TRUE(wait_until([&] { return cluster.evaluator.call_count == 2; }));
  cluster.append_packets(0, kWindow);
  EXPECT_TRUE(wait_for_published_window(cluster, 17, 2));
  cluster.evaluator.is_paused = false;
  EXPECT_EQ(result.get().error().code, ErrorCode::kUnavailable);
}

// Frontiers are published without waiting long for their evaluation.
QueryConfig make_stall_config() {
  QueryConfig config{.small_cut_timeout = 1h, .large_cut_timeout = 1h, .frontier_timeout = 1h};
  config.publisher.sealed_lag = {.evaluation = 20ms, .publication = 50ms, .refusal = 1h};
  config.recheck_interval = 10ms;
  config.recheck_threshold = 100ms;
  return config;
}

TEST(QueryServiceTest, StalledQueriesMoveToTheNewestCutAndObsoleteEvaluationsStop) {
  constexpr std::uint64_t kStalledWindowCount = 6;
  QueryCluster cluster({}, make_stall_config());
  cluster.evaluator.paused_end = kStalledWindowCount * kWindow;
  std::vector<std::future<std::string>> results;
  for (std::uint64_t index = 0; index < kStalledWindowCount; ++index) {
    cluster.append_packets(0, kWindow);
    EXPECT_TRUE(wait_for_published_window(cluster, 17, index));
    results.push_back(
        std::async(std::launch::async, [&] { return cluster.get_windows("query?level=17"); }));
  }
  for (std::uint64_t index = kStalledWindowCount; index < kStalledWindowCount + 2; ++index) {
    cluster.append_packets(0, kWindow);
    EXPECT_TRUE(wait_for_published_window(cluster, 17, index));
  }
  EXPECT_TRUE(wait_until([&] {
    return cluster.evaluator.running_count == 0 &&
           std::ranges::all_of(results, [](const std::future<std::string>& result) {
             return result.wait_for(0s) == std::future_status::ready;
           });
  }));
  cluster.evaluator.paused_end = 0;
  for (auto& result : results) {
    EXPECT_THAT(result.get(), testing::AnyOf("0:6", "0:7"));
  }
}

TEST(QueryServiceTest, ArchivingAbandonsAWindowThatItsFeedHasOvertaken) {
  QueryCluster cluster({}, make_stall_config());
  cluster.evaluator.paused_end = get_window_size(24);
  cluster.append_packets(0, get_window_size(24));
  ASSERT_TRUE(wait_for_published_window(cluster, 24, 0));
  for (std::uint64_t index = 0; index < 3; ++index) {
    cluster.append_packets(0, get_window_size(27));
    ASSERT_TRUE(wait_for_published_window(cluster, 27, index));
  }
  EXPECT_TRUE(wait_until([&] { return cluster.evaluator.running_count == 0; }));
}

TEST(QueryServiceTest, EvaluationOutlivesItsQueryOnlyUntilTheRetryTimeout) {
  for (const Duration retry_timeout : {Duration(1h), Duration(0s)}) {
    QueryCluster cluster({.node_count = 1},
                         {.small_cut_timeout = 50ms, .retry_timeout = retry_timeout});
    cluster.append_packets(0, kWindow);
    ASSERT_TRUE(cluster.wait_for_windows("query?level=17", "0:0"));
    const int call_count = cluster.evaluator.call_count;
    cluster.evaluator.is_paused = true;
    const std::string target = "query?level=17&index=0&metrics=all";
    EXPECT_EQ(cluster.send_request(target).error().code, ErrorCode::kTimeout);
    if (retry_timeout == 0s) {
      EXPECT_TRUE(wait_until([&] { return cluster.evaluator.running_count == 0; }));
    } else {
      EXPECT_EQ(cluster.send_request(target).error().code, ErrorCode::kTimeout);
      cluster.evaluator.is_paused = false;
      EXPECT_EQ(cluster.get_windows(target), "0:0");
      EXPECT_EQ(cluster.evaluator.call_count, call_count + 1);
    }
  }
}

TEST(QueryServiceTest, FailingSharedCutIsNotEvaluatedByEveryNode) {
  constexpr int kNodeCount = 5;
  QueryCluster cluster({.node_count = kNodeCount});
  cluster.evaluator.is_failing = true;
  cluster.append_packets(0, 5);
  ASSERT_TRUE(wait_until([&] { return !cluster.send_request("query?level=17&index=open"); }));
  const int call_count = cluster.evaluator.call_count;
  for (int index = 0; index < kNodeCount; ++index) {
    EXPECT_EQ(cluster.send_request("query?level=17&index=open").error().code,
              ErrorCode::kUnavailable);
  }
  // The coordinator and its substitute, for each query and for a round of the publisher.
  EXPECT_LE(cluster.evaluator.call_count - call_count, 2 * (kNodeCount + 1));
}

TEST(QueryServiceTest, FailedEvaluationIsNotCachedAndDoesNotDelayTheFrontier) {
  QueryCluster cluster({});
  cluster.evaluator.is_failing = true;
  cluster.append_packets(0, get_window_size(24));
  EXPECT_EQ(cluster.send_request("query?level=24").error().code, ErrorCode::kUnavailable);
  ASSERT_TRUE(wait_for_published_window(cluster, 24, 0));
  cluster.evaluator.is_failing = false;
  EXPECT_EQ(cluster.get_windows("query?level=24"), "0:0");
}

TEST(QueryServiceTest, HistoryAndWindowListFollowThePublishedFrontiers) {
  QueryCluster cluster({.feed_count = 2});
  std::vector<std::string> times;
  for (int index = 1; index < 6; index += 2) {
    cluster.append_packets(0, 2 * kWindow);
    ASSERT_TRUE(cluster.wait_for_windows("query?level=17", fmt::format("0:{}", index)));
    times.push_back(format_current_time());
  }

  const json::array points =
      cluster.get_answer("history?level=17&from=" + times[0] + "&to=" + times[1])
          .at("points")
          .as_array();
  ASSERT_THAT(points.size(), testing::AnyOf(1, 2));
  EXPECT_EQ(format_windows(points.back()), "0:3");
  for (json::value point : points) {
    const std::string time(point.at("time").as_string());
    point.as_object().erase("time");
    point.as_object().erase("step");
    EXPECT_EQ(point, cluster.get_answer("query?level=17&top=1&at=" + time));
  }

  const auto list_windows = [&](const std::string& suffix) {
    return format_windows(cluster.get_answer("windows?level=17&" + suffix).at_pointer("/feeds/0"));
  };
  EXPECT_EQ(list_windows("limit=2"), "0:4 0:5");
  EXPECT_EQ(list_windows("limit=2&before=4"), "0:2 0:3");
  EXPECT_EQ(list_windows("from=" + times[0] + "&to=" + times[1]), "0:2 0:3");
  EXPECT_EQ(*cluster.retry_request("windows?level=18&limit=0"),
            R"({"level":18,"feeds":[)"
            R"({"feed":0,"retired":false,"index_begin":0,"index_end":3,"windows":[]},)"
            R"({"feed":1,"retired":false,"index_begin":0,"index_end":0,"windows":[]}]})");
}

TEST(QueryServiceTest, FirstWindowOfASlowFeedIsSelectedWhileThePublisherCannotEvaluate) {
  QueryCluster cluster({.feed_count = 2}, {.publisher = {.sealed_lag = {1h, 1h, 1h}}});
  cluster.append_packets(0, 8 * kWindow);
  ASSERT_TRUE(cluster.wait_for_windows("query?level=17", "0:7"));
  cluster.evaluator.is_paused = true;
  cluster.append_packets(0, kWindow);
  cluster.append_packets(1, kWindow);
  const Result<ResolvedCut> cut = cluster.nodes.get_node(0).run_blocking(
      cluster.get_service(0).resolve_cut({{"level", "17"}, {"feeds", "1"}}));
  cluster.evaluator.is_paused = false;
  ASSERT_OK(cut);
  EXPECT_EQ(cut->get_cut(), (Cut{{1, {0, kWindow}}}));
}

TEST(QueryServiceTest, HistoryAboveThePacketLimitIsRefusedWithoutAnEvaluation) {
  QueryCluster cluster({.node_count = 1});
  cluster.evaluator.is_failing = true;
  for (int index = 0; index <= 32; ++index) {
    cluster.append_packets(0, get_window_size(kMaxLevel));
  }
  // A history covers the published frontier, which follows the log.
  Error error;
  ASSERT_TRUE(wait_until([&] {
    const auto response =
        cluster.send_request("history?level=27&peaks=windows&to=2200-01-01T00:00:00Z");
    error = response ? Error() : response.error();
    return error.message.find("has 4429185024") != std::string::npos;
  }));
  EXPECT_EQ(error.code, ErrorCode::kTooLarge);
  EXPECT_THAT(error.message,
              testing::ContainsRegex("has 4429185024 valid packets.*limit.* is [0-9]+"));
  EXPECT_EQ(
      cluster.retry_request("history?level=17&peaks=windows&to=2200-01-01T00:00:00Z").error().code,
      ErrorCode::kTooLarge);
}

TEST(QueryServiceTest, ExpiredPacketsAreRefusedInsteadOfOmitted) {
  QueryCluster cluster(
      {.node_count = 1,
       .log = {.feed_retention = {.max_bytes = 1}, .retention_delay = 0s, .segment_bytes = 1}});
  ASSERT_TRUE(wait_until([&] {
    cluster.append_packets(0, get_window_size(kMaxLevel));
    return cluster.wait_for_writer(0)->get_tail().valid_floor > 0;
  }));
  for (const char* target :
       {"query?from=-1h", "follow?level=20&cursor=20", "follow?level=20&cursor=20&metrics=none"}) {
    EXPECT_EQ(cluster.get_windows(target), "expired") << target;
  }
}

TEST(QueryServiceTest, TimeBeyondTheSummaryRetentionNamesTheSetting) {
  QueryCluster cluster(
      {.node_count = 1,
       .log = {
           .publisher_retention = {.max_bytes = 1}, .retention_delay = 0s, .segment_bytes = 1}});
  int window_count = 0;
  const auto seal_window = [&] {
    cluster.append_packets(0, get_window_size(kMinLevel));
    return cluster.wait_for_windows("query?level=17", fmt::format("0:{}", window_count++));
  };
  ASSERT_TRUE(seal_window());
  const std::string cursor(cluster.get_answer("follow?level=17").at("cursor").as_string());
  const std::string target = "query?level=17&at=" + format_current_time();
  ASSERT_TRUE(wait_until([&] {
    cluster.nodes.stop_node(0);  // Empties the cache of frontiers.
    cluster.nodes.start_node(0);
    return seal_window() && cluster.get_windows(target) == "expired";
  }));
  EXPECT_NE(cluster.retry_request(target).error().message.find("summary_retention_age"),
            std::string::npos);
  const Error refusal = cluster.retry_request("follow?level=17&cursor=" + cursor).error();
  EXPECT_EQ(refusal.code, ErrorCode::kExpired);
  EXPECT_THAT(refusal.message, testing::EndsWith("continue with cursor=17,0:1"));
}

TEST(QueryServiceTest, PeaksCoverEveryPacketOnceAcrossAPublisherFailover) {
  QueryCluster cluster({.feed_count = 2}, {.publisher = {.peak_interval = 200ms}});
  std::uint64_t packet_count = 0;
  const auto has_covered_every_packet = [&] {
    std::uint64_t covered_count = 0;
    const json::value history = cluster.get_answer("history?from=-100s&step=200ms");
    for (const json::value& point : history.at("points").as_array()) {
      if (const json::value& peak = point.at_pointer("/step/peaks/valid_packets");
          !peak.is_null()) {
        covered_count += peak.at("value").as_int64();
      }
    }
    return covered_count == packet_count;
  };
  for (int round = 0; round < 4; ++round) {
    if (round == 3) {
      cluster.nodes.stop_node(cluster.nodes.wait_until_converged()->publisher);
    }
    for (FeedId feed = 0; feed < 2; ++feed) {
      // The leader of feed 1 has a clock that is far behind.
      cluster.append_packets(feed, 1000 + round, feed == 1 && round > 0 ? 0 : get_unix_micros());
      packet_count += 1000 + round;
    }
    ASSERT_TRUE(wait_until(has_covered_every_packet));
  }
}

// Returns the highest peak of `metric` in the last minute, or null.
json::value get_recent_peak(QueryCluster& cluster, const std::string& metric) {
  json::value highest;
  const json::value history = cluster.get_answer("history?from=-1m&step=1h");
  for (const json::value& point : history.at("points").as_array()) {
    const json::value& peak = point.at_pointer("/step/peaks/" + metric);
    if (!peak.is_null() &&
        (highest.is_null() || peak.at("value").as_int64() > highest.at("value").as_int64())) {
      highest = peak;
    }
  }
  return highest;
}

TEST(QueryServiceTest, PeaksContinueFromAnIndexThatWasRestored) {
  QueryCluster cluster({.node_count = 1}, {.publisher = {.peak_interval = 200ms}});
  cluster.append_packets(0, 1000);
  ASSERT_TRUE(wait_until([&] { return !get_recent_peak(cluster, "valid_packets").is_null(); }));
  const std::filesystem::path directory = cluster.nodes.get_node(0).data_directory;
  cluster.nodes.stop_node(0);
  std::vector<std::filesystem::path> paths;
  for (const auto& file : std::filesystem::directory_iterator(directory / "segments")) {
    if (file.path().filename().string().starts_with(std::to_string(kPublisherLog))) {
      paths.push_back(file.path());
    }
  }
  cluster.nodes.start_node(0);
  cluster.add_feed(1);  // The last record is now in another segment than the index.
  cluster.nodes.stop_node(0);
  for (const std::filesystem::path& path : paths) {
    std::filesystem::rename(path, directory / path.filename());
  }
  cluster.nodes.start_node(0);
  // The leader's clock is behind, so only the cursor finds these packets.
  cluster.append_packets(0, 2000, 1);
  cluster.append_packets(0, 500);  // Would start a new index.
  std::this_thread::sleep_for(2s);
  cluster.nodes.stop_node(0);
  for (const std::filesystem::path& path : paths) {
    std::filesystem::rename(directory / path.filename(), path);
  }
  cluster.nodes.start_node(0);

  EXPECT_TRUE(wait_until(
      [&] { return get_recent_peak(cluster, "valid_packets").at("value").as_int64() >= 2000; }));
}

TEST(QueryServiceTest, PeaksHaveTheFramesOfAFeedWhoseClockWasAhead) {
  QueryCluster cluster({.node_count = 1}, {.publisher = {.peak_interval = 200ms}});
  cluster.append_packets(0, 10, get_unix_micros() + (1h / 1us));
  cluster.append_packets(0, 1000);
  EXPECT_TRUE(wait_until([&] {
    const json::value peak = get_recent_peak(cluster, "valid_packets");
    return !peak.is_null() && peak.at("value").as_int64() >= 1000;
  }));
}

TEST(QueryServiceTest, HistoryHasTheIntervalThatContainsItsStart) {
  QueryCluster cluster({.node_count = 1}, {.publisher = {.peak_interval = 200ms}});
  cluster.append_packets(0, 10);
  ASSERT_TRUE(wait_until([&] { return !get_recent_peak(cluster, "valid_packets").is_null(); }));
  const json::value end = get_recent_peak(cluster, "valid_packets").at("to");
  const TimeRange range =
      *parse_time_range({{"from", "-1h"}, {"to", std::string(end.as_string())}}, get_unix_micros());
  const json::value history = cluster.get_answer("history?from=" + format_time(range.to - 1));
  EXPECT_EQ(history.at_pointer("/points/0/step/peaks/valid_packets/value"), 10);
  const json::value later = cluster.get_answer("history?from=" + format_time(range.to));
  EXPECT_TRUE(later.at_pointer("/points/0/step/peaks/valid_packets").is_null());
}

TEST(QueryServiceTest, IntervalsAfterAnExpiredOneAreEvaluatedOrSkipped) {
  QueryCluster cluster(
      {.node_count = 1,
       .log = {.feed_retention = {.max_bytes = 1}, .retention_delay = 0s, .segment_bytes = 1}},
      {.publisher = {.peak_interval = 200ms}});
  cluster.evaluator.is_paused = true;  // Blocks the recorder in the first frame's interval.
  constexpr int kFrameCount = 8;
  for (int index = 0; index < kFrameCount; ++index) {
    cluster.append_packets(0, get_window_size(kMaxLevel));
    std::this_thread::sleep_for(200ms);  // Each frame has its own interval.
  }
  ASSERT_TRUE(wait_until([&] {
    return cluster.wait_for_writer(0)->get_tail().valid_floor >= 3 * get_window_size(kMaxLevel);
  }));
  cluster.evaluator.is_paused = false;

  EXPECT_TRUE(wait_until([&] {
    std::int64_t cut_count = 0;
    const json::value history = cluster.get_answer("history?from=-10m&step=1h");
    for (const json::value& point : history.at("points").as_array()) {
      cut_count += point.at_pointer("/step/peak_cuts").as_int64() +
                   point.at_pointer("/step/skipped_peak_cuts").as_int64();
    }
    return cut_count >= kFrameCount;
  }));
}

TEST(QueryServiceTest, GaugesCountTheIntervalsThatAreOverdue) {
  QueryCluster cluster({.node_count = 1}, {.publisher = {.peak_interval = 100ms}});
  cluster.evaluator.is_paused = true;
  cluster.append_packets(0, 10);
  EXPECT_TRUE(wait_until([&] {
    Metrics metrics;
    cluster.nodes.get_node(0).run_blocking(cluster.get_service(0).export_metrics(metrics));
    return testing::Value(metrics.serialize_text(),
                          testing::ContainsRegex("\ntrafmat_traffic_skipped_intervals [1-9]"));
  }));
  cluster.evaluator.is_paused = false;
}

// Returns -1 if the gauge trafmat_traffic_`name` is absent.
double read_traffic_gauge(QueryCluster& cluster, NodeId node, const std::string& name) {
  Metrics metrics;
  cluster.nodes.get_node(node).run_blocking(cluster.get_service(node).export_metrics(metrics));
  const std::string text = metrics.serialize_text();
  const std::string prefix = "\ntrafmat_traffic_" + name + " ";
  const std::size_t offset = text.find(prefix);
  return offset == std::string::npos ? -1 : std::stod(text.substr(offset + prefix.size()));
}

struct IntervalTotals {
  std::int64_t cut_count = 0;
  std::int64_t skipped_count = 0;
  std::int64_t packet_count = 0;  // Over the steps' peaks.
};

IntervalTotals sum_intervals(QueryCluster& cluster, const std::string& step = "200ms") {
  IntervalTotals totals;
  const json::value history = cluster.get_answer("history?from=-95s&step=" + step);
  for (const json::value& point : history.at("points").as_array()) {
    totals.cut_count += point.at_pointer("/step/peak_cuts").as_int64();
    totals.skipped_count += point.at_pointer("/step/skipped_peak_cuts").as_int64();
    if (const json::value& peak = point.at_pointer("/step/peaks/valid_packets"); !peak.is_null()) {
      totals.packet_count += peak.at("value").as_int64();
    }
  }
  return totals;
}

// Appends a frame to feed 0, and waits until its interval is skipped.
void append_skipped_interval(QueryCluster& cluster, std::uint64_t packet_count) {
  const std::int64_t skipped_count = sum_intervals(cluster).skipped_count;
  cluster.append_packets(0, packet_count);
  ASSERT_TRUE(wait_until([&] { return sum_intervals(cluster).skipped_count > skipped_count; }));
}

TEST(QueryServiceTest, FailedIntervalsAreEvaluatedLaterByTheNextPublisher) {
  QueryCluster cluster({}, {.publisher = {.peak_interval = 200ms}});
  cluster.evaluator.is_failing = true;
  for (const std::uint64_t packet_count : {1000, 7000, 2000}) {
    append_skipped_interval(cluster, packet_count);
  }
  const NodeId publisher = cluster.nodes.wait_until_converged()->publisher;
  const NodeId node = (publisher + 1) % 3;
  EXPECT_TRUE(
      wait_until([&] { return read_traffic_gauge(cluster, node, "skipped_intervals") == 3; }));
  cluster.nodes.stop_node(publisher);
  cluster.evaluator.is_failing = false;

  ASSERT_TRUE(wait_until([&] { return sum_intervals(cluster).skipped_count == 0; }));
  EXPECT_EQ(sum_intervals(cluster).packet_count, 10'000);
  EXPECT_EQ(sum_intervals(cluster, "1h").cut_count, 3);
  EXPECT_TRUE(
      wait_until([&] { return read_traffic_gauge(cluster, node, "skipped_intervals") == 0; }));
  EXPECT_TRUE(
      wait_until([&] { return read_traffic_gauge(cluster, node, "valid_packets") == 7000; }));
}

TEST(QueryServiceTest, LateIntervalsSurviveARestart) {
  QueryCluster cluster({.node_count = 1}, {.publisher = {.peak_interval = 200ms}});
  for (int round = 1; round <= 2; ++round) {
    cluster.evaluator.is_failing = true;
    append_skipped_interval(cluster, 1000);
    cluster.evaluator.is_failing = false;
    ASSERT_TRUE(wait_until([&] { return sum_intervals(cluster).skipped_count == 0; }));
    cluster.nodes.stop_node(0);
    cluster.nodes.start_node(0);
    EXPECT_EQ(sum_intervals(cluster).packet_count, round * 1000);
  }
}

TEST(QueryServiceTest, IntervalsThatIngestOvertookAreEvaluatedLater) {
  QueryCluster cluster({.node_count = 1}, {.publisher = {.peak_interval = 200ms}});
  cluster.evaluator.is_paused = true;  // Blocks the recorder in the first frame's interval.
  constexpr std::int64_t kFrameCount = 8;
  constexpr auto kFrameSize = static_cast<std::int64_t>(get_window_size(kMaxLevel));
  for (int index = 0; index < kFrameCount; ++index) {
    cluster.append_packets(0, kFrameSize);
    std::this_thread::sleep_for(200ms);  // Each frame has its own interval.
  }
  cluster.evaluator.is_paused = false;

  EXPECT_TRUE(
      wait_until([&] { return sum_intervals(cluster).packet_count == kFrameCount * kFrameSize; }));
  EXPECT_EQ(sum_intervals(cluster).skipped_count, 0);
}

TEST(QueryServiceTest, DeferredIntervalWhosePacketsExpireStaysSkippedAndBlocksNoOther) {
  QueryCluster cluster(
      {.node_count = 1,
       .log = {.feed_retention = {.max_bytes = 1}, .retention_delay = 0s, .segment_bytes = 1}},
      {.publisher = {.peak_interval = 200ms}});
  cluster.evaluator.is_failing = true;
  append_skipped_interval(cluster, get_window_size(kMaxLevel));
  ASSERT_TRUE(wait_until([&] {
    append_skipped_interval(cluster, get_window_size(kMaxLevel));
    return cluster.wait_for_writer(0)->get_tail().valid_floor > 0;
  }));
  append_skipped_interval(cluster, 1000);
  cluster.evaluator.is_failing = false;

  EXPECT_TRUE(wait_until([&] { return sum_intervals(cluster).packet_count % kWindow == 1000; }));
  EXPECT_GE(sum_intervals(cluster).skipped_count, 1);
  EXPECT_TRUE(wait_until([&] { return read_traffic_gauge(cluster, 0, "skipped_intervals") >= 1; }));
}

TEST(QueryServiceTest, IntervalInWhichASamplingRateChangesHasPacketPeaks) {
  QueryCluster cluster({.node_count = 1}, {.publisher = {.peak_interval = 200ms}});
  cluster.evaluator.is_paused = true;  // The next frames wait for one interval.
  cluster.append_packets(0, 1);
  const UnixMicros time = get_unix_micros() + 200'000;
  std::uint64_t valid_end = 1;
  for (const auto& [rate, packet_count] : {std::pair(10, 3), {1000, 5}, {10, 7}}) {
    wire::FeedCheckpoint checkpoint;
    checkpoint.mutable_totals()->set_sampling_rate(rate);
    checkpoint.mutable_totals()->set_sampling_begin(
        std::exchange(valid_end, valid_end + packet_count));
    cluster.append_packets(0, packet_count, time, checkpoint.SerializeAsString());
  }
  cluster.evaluator.is_paused = false;

  ASSERT_TRUE(wait_until([&] { return sum_intervals(cluster).packet_count == 5101; }));
  EXPECT_EQ(sum_intervals(cluster).skipped_count, 0);
  EXPECT_EQ(get_recent_peak(cluster, "valid_packets").at("mixed_rates"), true);
  // FakeEvaluator ranks one destination with 2 packets in every cut.
  EXPECT_EQ(get_recent_peak(cluster, "max_destination_packets").at("value"), 2 * (10 + 1000 + 10));
}

TEST(QueryServiceTest, IntervalOfMixedSamplingRatesHasPacketPeaks) {
  QueryCluster cluster({.node_count = 1, .feed_count = 2}, {.publisher = {.peak_interval = 1s}});
  wire::FeedCheckpoint sampled;
  sampled.mutable_totals()->set_sampling_rate(1000);
  // The frames share an interval unless the recorder runs between their commits.
  json::value peak;
  for (int attempt = 1; attempt < 20 && peak.is_null(); ++attempt) {
    const UnixMicros time = get_unix_micros();
    cluster.append_packets(0, 3'000'000 * attempt, time);
    cluster.append_packets(1, 5, time, sampled.SerializeAsString());
    ASSERT_TRUE(wait_until([&] {
      peak = get_recent_peak(cluster, "valid_packets");
      return !peak.is_null() && peak.at("value").as_int64() >= 3'000'000 * attempt;
    }));
    if (peak.as_object().contains("mixed_rates")) {
      // The samples of an earlier attempt can be in the same interval.
      EXPECT_THAT(peak.at("value").as_int64() - (std::int64_t{3'000'000} * attempt),
                  testing::AnyOf(5000, 10'000));
    } else {
      peak = nullptr;
    }
  }
  ASSERT_FALSE(peak.is_null());
  // FakeEvaluator ranks one destination with 2 packets in every cut.
  EXPECT_EQ(get_recent_peak(cluster, "max_destination_packets").at("value"), 2 + (2 * 1000));
}

TEST(QueryServiceTest, PublisherContinuesWithoutACopyOfItsLastRecord) {
  QueryCluster cluster({.node_count = 1});
  cluster.append_packets(0, kWindow);
  cluster.add_feed(1);
  cluster.retire_feed(1);
  ASSERT_TRUE(cluster.wait_for_windows("query?level=17", "0:0"));
  // The first restart closes the segment of the last record.
  cluster.nodes.stop_node(0);
  cluster.nodes.start_node(0);
  restart_without_segments(cluster, kPublisherLog,
                           cluster.wait_for_writer(kPublisherLog)->get_epoch());
  cluster.append_packets(0, kWindow);
  ASSERT_TRUE(cluster.wait_for_windows("query?level=17", "0:1"));
  const std::string target = "query?level=17&at=" + format_current_time();
  cluster.append_packets(0, kWindow);
  ASSERT_TRUE(cluster.wait_for_windows("query?level=17", "0:2"));
  EXPECT_EQ(cluster.get_windows(target), "0:1");
}

// A successor's records are later than the last one, whatever its clock says.
TEST(QueryServiceTest, PastTimeIsAnsweredOnlyOnceThePublishersLogHasReachedIt) {
  QueryCluster cluster({.node_count = 1},
                       {.publisher = {.silence_threshold = 1h, .peak_interval = 1h}});
  cluster.append_packets(0, kWindow);
  ASSERT_TRUE(cluster.wait_for_windows("query?level=17", "0:0"));
  const UnixMicros time = get_unix_micros();
  EXPECT_EQ(cluster.get_windows("query?level=17&at=" + format_time(time)), "0:0");
  EXPECT_GE(cluster.wait_for_writer(kPublisherLog)->get_tail().time, time);
}

TEST(QueryServiceTest, TimeBoundsAreAnsweredOnlyOnceThePublishersLogHasReachedThem) {
  QueryCluster cluster({.node_count = 1},
                       {.publisher = {.silence_threshold = 1h, .peak_interval = 1h}});
  cluster.append_packets(0, kWindow);
  ASSERT_TRUE(cluster.wait_for_windows("query?level=17", "0:0"));
  const std::shared_ptr<LogWriter> writer = cluster.wait_for_writer(kPublisherLog);
  for (const std::string prefix : {"history?level=17&from=-1m&to=", "windows?level=17&from=",
                                   "windows?level=17&to=", "follow?level=17&from="}) {
    ASSERT_TRUE(wait_until([&] { return writer->get_tail().time < get_unix_micros(); }));
    const UnixMicros time = get_unix_micros();
    ASSERT_OK(cluster.retry_request(prefix + format_time(time)));
    EXPECT_GE(writer->get_tail().time, time) << prefix;
  }
}

TEST(QueryServiceTest, HistoryUpToNowCommitsNoRecordWithinAStep) {
  QueryCluster cluster({.node_count = 1},
                       {.publisher = {.silence_threshold = 1h, .peak_interval = 1h}});
  cluster.append_packets(0, kWindow);
  ASSERT_TRUE(cluster.wait_for_windows("query?level=17", "0:0"));
  const std::shared_ptr<LogWriter> writer = cluster.wait_for_writer(kPublisherLog);
  const std::uint64_t initial_end = writer->get_tail().sequence_end;
  for (int count = 0; count < 20; ++count) {
    ASSERT_TRUE(wait_until([&] { return writer->get_tail().time < get_unix_micros(); }));
    ASSERT_OK(cluster.retry_request("history?level=17&from=-1h&step=1h"));
  }
  // An hour may have ended, which ends a step and an interval.
  EXPECT_LE(writer->get_tail().sequence_end, initial_end + 2);
}

TEST(QueryServiceTest, TimeRangeThatEndsAtTheTailDoesNotReadTheLastRecord) {
  QueryCluster cluster({.node_count = 1});
  cluster.append_packets(0, kWindow);
  // Each restart closes a segment.
  cluster.nodes.stop_node(0);
  cluster.nodes.start_node(0);
  const UnixMicros time = get_unix_micros();
  cluster.append_packets(0, kWindow, time);
  const Epoch epoch = cluster.wait_for_writer(0)->get_epoch();
  cluster.nodes.stop_node(0);
  cluster.nodes.start_node(0);
  std::ignore = cluster.wait_for_writer(0);
  restart_without_segments(cluster, 0, epoch + 1, epoch);
  std::ignore = cluster.wait_for_writer(0);
  const Result<ResolvedCut> cut = cluster.nodes.get_node(0).run_blocking(
      cluster.get_service(0).resolve_cut({{"from", "-1h"}, {"feeds", "0"}}));
  ASSERT_OK(cut);
  EXPECT_EQ(cut->windows.at(0).time_end, time);
}

TEST(QueryServiceTest, EvaluationOutlivesItsQueryForASlowRetry) {
  QueryCluster cluster({.node_count = 1}, {.small_cut_timeout = 50ms});
  cluster.append_packets(0, kWindow);
  ASSERT_TRUE(cluster.wait_for_windows("query?level=17", "0:0"));
  const int call_count = cluster.evaluator.call_count;
  cluster.evaluator.is_paused = true;
  const std::string target = "query?level=17&index=0&metrics=all";
  EXPECT_EQ(cluster.send_request(target).error().code, ErrorCode::kTimeout);
  std::this_thread::sleep_for(6s);
  cluster.evaluator.is_paused = false;
  EXPECT_EQ(cluster.get_windows(target), "0:0");
  EXPECT_EQ(cluster.evaluator.call_count, call_count + 1);
}

TEST(QueryServiceTest, UnsentFollowResponsesAreBounded) {
  QueryCluster cluster({.node_count = 1});
  cluster.append_packets(0, 256 * kWindow);
  ASSERT_TRUE(cluster.wait_for_windows("query?level=17", "0:255"));
  TestNode& node = cluster.nodes.get_node(0);
  const auto follow_windows = [&] {
    return node.run_blocking(
        cluster.get_service(0).follow_windows({{"level", "17"}, {"cursor", "17"}, {"top", "100"}}));
  };
  std::vector<SharedBytes> bodies;
  std::size_t byte_count = 0;
  Result<SharedBytes> body = follow_windows();
  for (; body; body = follow_windows()) {
    byte_count += bodies.emplace_back(*body).size();
    ASSERT_LE(byte_count, node.context.memory.get_limit_bytes() / 8);
  }
  EXPECT_EQ(body.error().code, ErrorCode::kOverloaded);
  bodies.clear();
  EXPECT_TRUE(wait_until([&] { return follow_windows().ok(); }));
}

TEST(QueryServiceTest, HistoryThatExceedsTheMemoryOfAResponseIsRefused) {
  QueryCluster cluster({.node_count = 1}, {.response_fraction = 1.0 / 32768});
  const std::string from = format_current_time();
  cluster.append_packets(0, kWindow);
  ASSERT_TRUE(cluster.wait_for_windows("query?level=17", "0:0"));
  const std::string target = "history?level=17&from=" + from;
  EXPECT_EQ(cluster.get_windows(target + "&top=100"), "too_large");
  EXPECT_TRUE(cluster.retry_request(target).ok());
}

TEST(QueryServiceTest, HistoryHasAtMost500Steps) {
  QueryCluster cluster({.node_count = 1});
  EXPECT_EQ(cluster.get_answer("history?from=-100s&step=200ms").at("points").as_array().size(),
            500U);
}

TEST(QueryServiceTest, CursorIsAcceptedOnlyWithTheTimeAndIdOfAFrontier) {
  QueryCluster cluster({.node_count = 1});
  cluster.append_packets(0, kWindow);
  ASSERT_TRUE(cluster.wait_for_windows("query?level=17", "0:0"));
  const std::string text(cluster.get_answer("follow?level=17").at("cursor").as_string());
  const FollowCursor issued = *parse_follow_request({{"level", "17"}, {"cursor", text}}, 0)->cursor;
  const auto follow_from = [&](const FrontierName& frontier) {
    const Result<std::string> response = cluster.retry_request(
        "follow?level=17&wait=0s&cursor=" + format_cursor(17, {issued.positions, frontier}));
    return response ? "ok" : std::string(get_error_name(response.error().code));
  };
  const auto [time, id, outages] = *issued.frontier;
  for (int index = 1; index < 4; ++index) {
    EXPECT_EQ(follow_from({time, id}), "ok");
    EXPECT_EQ(follow_from({time, id, outages}), "ok");
    EXPECT_EQ(follow_from({time, id + 1}), "expired");
    EXPECT_EQ(follow_from({time + 1, id}), "expired");
    EXPECT_EQ(follow_from({0, id}), "expired");
    cluster.nodes.stop_node(0);
    cluster.nodes.start_node(0);
    cluster.append_packets(0, kWindow);
    ASSERT_TRUE(cluster.wait_for_windows("query?level=17", fmt::format("0:{}", index)));
  }
}

TEST(QueryServiceTest, FollowerGetsEveryWindowOnceAndNoFeedStarves) {
  QueryCluster cluster({.feed_count = 2});
  cluster.append_packets(0, kWindow);
  ASSERT_TRUE(cluster.wait_for_windows("query?level=17", "0:0"));
  std::string cursor(cluster.get_answer("follow?level=17").at("cursor").as_string());
  EXPECT_THAT(cursor, testing::MatchesRegex("17@[0-9]+(-[0-9]+){3},0:1,1:0"));
  const auto follow_window = [&] {
    json::value response;
    do {
      response = cluster.get_answer("follow?level=17&limit=1&cursor=" + cursor);
    } while (response.at("answers").as_array().empty());
    cursor = response.at("cursor").as_string();
    EXPECT_EQ(response.at_pointer("/answers/0/cursor"), response.at("cursor"));
    return format_windows(response.at_pointer("/answers/0"));
  };
  auto waiting = std::async(std::launch::async, follow_window);
  cluster.append_packets(1, kWindow);
  EXPECT_EQ(waiting.get(), "1:0");

  cluster.add_feed(2);
  cluster.append_packets(0, 9 * kWindow);
  cluster.append_packets(2, 2 * kWindow);
  ASSERT_TRUE(cluster.wait_for_windows("query?level=17", "0:9 1:0 2:1"));
  cluster.nodes.stop_node(cluster.nodes.wait_until_converged()->publisher);
  for (const char* expected : {"0:1", "2:0", "0:2", "2:1", "0:3"}) {
    EXPECT_EQ(follow_window(), expected);
  }
  for (const char* suffix :
       {"cursor=18", "cursor=17,0:11", "cursor=17,0", "cursor=17,0:1,0:2", "cursor=", "cursor=17@",
        "cursor=17@1", "cursor=17@-1-1", "cursor=17@1-2-3", "wait=31s", "top=101", "at=now"}) {
    EXPECT_EQ(cluster.get_windows(std::string("follow?level=17&") + suffix), "invalid_argument");
  }
}

}  // namespace
}  // namespace trafmat
