#include "workload/report/report.h"

#include <gmock/gmock.h>

#include <boost/json/parse.hpp>
#include <boost/json/serialize.hpp>

#include "common/summary_json.h"
#include "support/test_utilities.h"
#include "workload/answer_check.h"
#include "workload/fault_schedule.h"
#include "workload/feed_schedule.h"
#include "workload/oracle.h"
#include "workload/run_record.h"
#include "workload/scenario.h"
#include "workload/simulated_query.h"

namespace trafmat {
namespace {

using enum ViolationKind;
using testing::ElementsAre;
using testing::FieldsAre;
using testing::HasSubstr;

// Starts from a valid record of two feeds that each seal one level-17 window at 13.2 s of 20 s.
class ReportTest : public testing::Test {
 protected:
  ReportTest() {
    *record_.mutable_scenario() = *make_scenario(
        {.name = "smoke", .seed = 3, .rate = 20'000, .duration_seconds = 20, .feed_count = 2});
    acknowledge_batches([](double) { return 0.1; });
    add_sample(0, 10);
    add_sample(21, 10.1);
    driver_.set_cpu_seconds(0.04);
    driver_.set_etcd_cpu_seconds(0.06);
    const std::string body = make_answer_body(/*seed=*/3);
    for (std::uint32_t query_class = 0; query_class < kAnalystClassCount; ++query_class) {
      wire::SampledAnswer& answer = *driver_.add_answers();
      answer.set_query_class(query_class);
      answer.set_level(kMinLevel);
      answer.set_top_count(kDefaultTopCount);
      answer.set_body(body);
    }
  }

  static std::string make_answer_body(std::uint64_t seed) {
    const boost::json::object window = {{"feed", 0},           {"index", 0},
                                        {"valid_begin", 0},    {"valid_end", 1000},
                                        {"sequence_begin", 0}, {"sequence_end", 0}};
    boost::json::object body = {
        {"state", "open"}, {"level", kMinLevel}, {"windows", boost::json::array{window}}};
    append_summary_json(Oracle{{{seed, 0}}}.summarize_cut({{0, {0, 1000}}}, {}), QueryOptions{},
                        body);
    return boost::json::serialize(body);
  }

  void acknowledge_batches(const std::function<double(double arrival_time)>& get_latency) {
    record_.clear_collectors();
    for (const FeedId feed : {0, 1}) {
      wire::CollectorMeasurements& collector = *record_.add_collectors();
      collector.set_cpu_seconds(0.2);
      wire::FeedAcknowledgements& acknowledgements = *collector.add_feeds();
      acknowledgements.set_feed(feed);
      const FeedSchedule schedule(record_.scenario(), feed);
      for (std::uint64_t index = 0; !schedule.get_batch(index).empty(); ++index) {
        const double arrival_time = schedule.get_arrival_time(schedule.get_batch(index).end);
        acknowledgements.add_sequence_ends(schedule.get_batch(index).end);
        acknowledgements.add_times(arrival_time + get_latency(arrival_time));
      }
    }
  }

  void add_sample(double time, double cpu_seconds, double resident_bytes = 0) {
    wire::ClusterSample& sample = *driver_.add_samples();
    sample.set_time(time);
    for (const NodeId node : {0, 1, 2}) {
      auto& fields = *(*sample.mutable_nodes())[node].mutable_fields();
      fields["cpu_seconds"] = cpu_seconds;
      fields["resident_bytes"] = resident_bytes;
    }
  }

  wire::QueryMeasurement& add_query(double scheduled_time, double latency) {
    wire::QueryMeasurement& query = *driver_.add_queries();
    query.set_level(kMinLevel);
    query.set_scheduled_time(scheduled_time);
    query.set_send_time(scheduled_time + latency);
    query.set_response_time(scheduled_time + latency);
    return query;
  }

  wire::AppliedFault& apply_fault(const std::string& step) {
    EXPECT_OK(add_faults({step}, 1, *record_.mutable_scenario()));
    const wire::ScheduledFault& fault = *record_.scenario().faults().rbegin();
    wire::AppliedFault& applied = *record_.add_applied_faults();
    applied.set_index(record_.scenario().faults_size() - 1);
    applied.set_time(fault.time());
    *applied.mutable_nodes() = fault.nodes();
    return applied;
  }

  [[nodiscard]] Report build_report() const { return *make_report(record_, {}); }

  void expect_only_violation(ViolationKind kind, const std::string& text) const {
    EXPECT_THAT(build_report().violations, ElementsAre(FieldsAre(kind, HasSubstr(text))));
  }

  void expect_valid_run() const {
    EXPECT_EQ(build_report().to_json()["violations"], boost::json::array());
  }

  wire::RunRecord record_;
  wire::DriverMeasurements& driver_ = *record_.mutable_driver();
};

TEST_F(ReportTest, RateAndCpuTimeCoverEveryProcess) {
  expect_valid_run();
  EXPECT_NEAR(build_report().packets_per_second, 400'000 / 20.1, 0.01);
  EXPECT_NEAR(build_report().cpu_ns_per_packet, 0.8e9 / 400'000, 0.01);
}

TEST_F(ReportTest, CpuTimeOfRestartedNodesIsAdded) {
  add_sample(22, 0.4);
  EXPECT_NEAR(build_report().cpu_ns_per_packet, 2e9 / 400'000, 0.01);
}

TEST_F(ReportTest, StallOverflowsTheCollectorBuffer) {
  acknowledge_batches([](double time) { return time > 5 ? std::max(7.1 - time, 0.1) : 0.1; });
  expect_only_violation(kTiming, "overflowed");
}

TEST_F(ReportTest, UnacknowledgedBatchOverflowsTheCollectorBuffer) {
  record_.mutable_collectors(1)->mutable_feeds(0)->mutable_sequence_ends()->RemoveLast();
  expect_only_violation(kTiming, "overflowed");
}

TEST_F(ReportTest, GrowingBacklogIsAViolation) {
  acknowledge_batches([](double time) { return time / 20; });
  expect_only_violation(kTiming, "backlog is growing");
}

TEST_F(ReportTest, RefusalsAndDelayedSendsCountTowardQueryP99) {
  for (int index = 0; index < 150; ++index) {
    add_query(1, 0.01);
  }
  add_query(1, 0.01).set_error("status=503");
  expect_valid_run();
  add_query(1, 1.5);
  expect_only_violation(kTiming, "class=newest_merged has p99=1.50 s");
}

TEST_F(ReportTest, InvestigatorsLargeRequestsHaveFiveSeconds) {
  wire::QueryMeasurement& query = add_query(1, 4);
  query.set_query_class(static_cast<std::uint32_t>(QueryClass::kHistory));
  query.set_packet_count(1 << 30);
  expect_only_violation(kTiming, "class=history has p99=4.00 s");
  query.set_packet_count((1 << 30) + 1);
  expect_valid_run();
  query.set_response_time(7);
  expect_only_violation(kTiming, "class=history_large has p99=6.00 s");
}

TEST_F(ReportTest, AttackComparesUnattackedFeedsBeforeAndDuring) {
  record_.mutable_scenario()->set_attack_time(10);
  record_.mutable_scenario()->mutable_feeds(1)->add_profile_changes()->set_time(10);
  acknowledge_batches([](double time) { return time < 10 ? 0.1 : 0.15; });
  for (double& time : *record_.mutable_collectors(1)->mutable_feeds(0)->mutable_times()) {
    time += 1;
  }
  EXPECT_EQ(build_report().sections["attack"].at("unattacked_p99_rise_percent"), 50.0);
}

TEST_F(ReportTest, DrillDownIsComparedWithTheOracle) {
  const Oracle oracle{{{3, 0}}};
  const Summary summary = oracle.summarize_cut({{0, {0, 1000}}}, {});
  boost::json::object body = boost::json::parse(make_answer_body(/*seed=*/3)).as_object();
  for (const char* name : {"sent_packets", "received_packets"}) {
    body[name] = 1000;
  }
  for (const char* name : {"sent_links", "received_links", "fan_out", "fan_in"}) {
    body[name] = summary.unique_links;
  }
  body["feeds"] = boost::json::array{body};
  wire::SampledAnswer sample;  // Of 0.0.0.0/0.
  sample.set_query_class(static_cast<std::uint32_t>(QueryClass::kDrillDown));
  sample.set_top_count(kDefaultTopCount);
  sample.set_body(boost::json::serialize(body));
  EXPECT_THAT(check_answer(oracle, sample).difference(),
              testing::EndsWith(": fan_out differs; fan_in differs"));
}

TEST_F(ReportTest, ProbeIsTimedFromTheAcknowledgementOfItsLastPacket) {
  wire::ProbeMeasurement& probe = *driver_.add_probes();
  probe.set_level(kMinLevel);
  probe.add_feeds(1);
  expect_only_violation(kTiming, "answerable after inf s");
  probe.set_answer_time(18.4);
  expect_only_violation(kTiming, "answerable after 5.1");
  probe.set_answer_time(18.25);
  expect_valid_run();
  probe.clear_answer_time();
  probe.set_index(1);  // This window never seals.
  expect_valid_run();
}

TEST_F(ReportTest, StaleNewestWindowIsAViolation) {
  wire::QueryMeasurement& query = add_query(19, 0.01);
  query.set_selector(static_cast<std::uint32_t>(SimulatedSelector::kNow));
  query.add_valid_ends(1 << 17);
  query.add_valid_ends(0);
  expect_only_violation(kTiming, "at=now was 5.7");
}

TEST_F(ReportTest, AnswerForOtherTrafficDiffersFromTheOracle) {
  driver_.mutable_answers(2)->set_body(make_answer_body(/*seed=*/4));
  expect_only_violation(kCorrectness, "top_fan_in differs at index=0");
}

TEST_F(ReportTest, EveryClassNeedsACheckedAnswer) {
  driver_.mutable_answers()->RemoveLast();
  expect_only_violation(kCorrectness, "class=feed_subset got no answer at level=17");
}

TEST_F(ReportTest, LostNodeAndMemoryFileSystemAreViolations) {
  driver_.set_uses_memory_file_system(true);
  expect_only_violation(kConfiguration, "memory file system");
  driver_.set_uses_memory_file_system(false);
  driver_.mutable_samples(1)->mutable_nodes()->erase(2);
  expect_only_violation(kCorrectness, "2 nodes responded");
}

TEST_F(ReportTest, SoakRequiresFlatMemoryUsage) {
  record_.mutable_scenario()->set_requires_flat_usage(true);
  add_sample(10, 11, 100);
  add_sample(18, 12, 110);
  expect_valid_run();
  add_sample(19, 13, 120);
  expect_only_violation(kTiming, "resident_bytes grew");
}

TEST_F(ReportTest, EachFaultIsMeasuredUntilTheNext) {
  apply_fault("5:kill:1");
  apply_fault("10:start");
  acknowledge_batches([](double time) { return time > 4.9 ? std::max(5.7 - time, 0.1) : 0.1; });
  add_query(6.5, 0).set_error("status=503");
  wire::QueryMeasurement& repeated_query = add_query(7, 0.25);
  repeated_query.set_send_time(7);
  repeated_query.set_abandoned_seconds(0.125);
  add_query(9.9, 0.5);  // Most of its time follows the start.
  add_query(12, 0).set_error("status=503");
  const boost::json::value faults = build_report().sections["faults"];
  EXPECT_EQ(faults.at(0).at("refused"), 0);
  EXPECT_EQ(faults.at(1).at("fault"), "kill 1");
  EXPECT_EQ(faults.at(1).at("acknowledgements_resumed_ms"), 700.0);
  EXPECT_NEAR(faults.at(1).at("max_acknowledgement_gap_ms").as_double(), 700, 30);
  EXPECT_EQ(faults.at(1).at("all_levels_answered_ms"), 1500.0);
  EXPECT_EQ(faults.at(1).at("max_query_ms"), 250.0);
  EXPECT_EQ(faults.at(1).at("max_response_ms"), 125.0);
  EXPECT_EQ(faults.at(1).at("refused"), 1);
  EXPECT_EQ(faults.at(2).at("max_query_ms"), 500.0);
  EXPECT_EQ(faults.at(2).at("all_levels_answered_ms"), nullptr);
}

TEST_F(ReportTest, OnlyANodeThatStaysKilledMayBeMissing) {
  driver_.mutable_samples(1)->mutable_nodes()->erase(2);
  apply_fault("5:kill:2");
  expect_valid_run();
  apply_fault("10:start");
  expect_only_violation(kCorrectness, "2 nodes responded");
}

TEST_F(ReportTest, FaultThatFailedOrWasNeverAppliedIsAViolation) {
  apply_fault("5:restart:2").set_error("timeout");
  expect_only_violation(kConfiguration, "'restart 2' was not completed: timeout");
  record_.clear_applied_faults();
  expect_only_violation(kConfiguration, "no record has it");
}

TEST_F(ReportTest, CountersIncludeProcessesThatWereKilled) {
  const auto set_counters = [](wire::NodeCounters* counters, NodeId node, double value) {
    counters->set_node(node);
    for (const char* series : {R"(rpc_requests_total{method="part.write"})",
                               R"(rpc_request_bytes_total{method="part.write"})",
                               R"(rpc_response_bytes_total{method="part.write"})"}) {
      (*counters->mutable_values())[series] = value;
    }
  };
  set_counters(driver_.add_initial_counters(), 0, 1000);
  set_counters(apply_fault("5:kill:0").add_final_counters(), 0, 31'000);
  apply_fault("10:start");
  set_counters(driver_.add_final_counters(), 0, 10'000);
  set_counters(driver_.add_initial_counters(), 1, 500);  // It was never read again.
  const boost::json::value row = build_report().sections["rpc"].at(1);
  EXPECT_EQ(row.at("method"), "part.write");
  EXPECT_EQ(row.at("calls"), 40'000);
  EXPECT_EQ(row.at("bytes_per_packet"), 0.2);
}

TEST_F(ReportTest, OverloadHasAGoodputAndARecoveryTime) {
  *record_.mutable_scenario() = *make_scenario(
      {.name = "overload", .seed = 3, .rate = 20'000, .duration_seconds = 30, .feed_count = 2});
  // 10 s of traffic arrive by 5 s. At a goodput of 90%, the delay falls to 2 s at 16.25 s.
  acknowledge_batches([](double time) {
    return std::max((std::min(2 * time, 7.5 + (time / 2)) / 0.9) - time, 0.0);
  });
  add_query(18, 1.5);
  add_query(25, 0.1);
  const boost::json::value overload = build_report().sections["overload"];
  EXPECT_NEAR(overload.at("overload_goodput_percent").as_double(), 90, 1);
  EXPECT_NEAR(overload.at("min_5s_goodput_percent").as_double(), 90, 1);
  EXPECT_NEAR(overload.at("backlog_end_time").as_double(), 16.25, 0.1);
  EXPECT_EQ(overload.at("recovery_seconds"), 2.0);
}

TEST_F(ReportTest, RecordsOfOneRunAreMergedAndOthersAreRefused) {
  const TemporaryDirectory directory;
  const std::filesystem::path path = directory.get_path() / "part.record";
  wire::RunRecord part;
  *part.mutable_scenario() = record_.scenario();
  part.mutable_collectors()->AddAllocated(record_.mutable_collectors()->ReleaseLast());
  EXPECT_THAT(make_report(record_, {}).error().message,
              HasSubstr("feed=1 has 0 collector records"));
  ASSERT_OK(write_run_record(path, part));
  ASSERT_OK(merge_run_record(path, record_));
  expect_valid_run();

  part.mutable_scenario()->set_seed(4);
  ASSERT_OK(write_run_record(path, part));
  EXPECT_THAT(merge_run_record(path, record_).error().message, HasSubstr("seed=4"));
  std::filesystem::resize_file(path, 100);
  EXPECT_THAT(merge_run_record(path, record_).error().message,
              HasSubstr("not a complete run record"));
}

}  // namespace
}  // namespace trafmat
