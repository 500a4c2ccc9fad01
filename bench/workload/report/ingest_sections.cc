#include <fmt/format.h>

#include <map>

#include "workload/report/latency_sample.h"
#include "workload/report/sections.h"
#include "workload/simulated_collectors.h"

namespace trafmat {
namespace {

constexpr double kMaxBacklogGrowthSeconds = 0.2;
constexpr double kSecondsBeforeSeal = 0.25;
constexpr double kSecondsAfterSeal = 1.5;

// Latencies from the arrival of a batch's last header to its acknowledgement.
struct BatchLatencies {
  std::map<std::string_view, LatencySample> groups;
  LatencySample early;  // From 10% to 60% of the run.
  LatencySample late;   // The last 10%.
  // Of the feeds that are never attacked, without the first 10% of the run.
  LatencySample before_attack;
  LatencySample during_attack;
  double max_backlog_seconds = 0;
  double max_backlog_time = 0;
};

bool is_near_seal(const FeedSchedule& schedule, double time) {
  return schedule.count_valid_arrivals(std::max(time - kSecondsAfterSeal, 0.0)) >> kMaxLevel !=
         schedule.count_valid_arrivals(time + kSecondsBeforeSeal) >> kMaxLevel;
}

void add_batch_latencies(const wire::Scenario& scenario, const AcknowledgementHistory& feed,
                         BatchLatencies& latencies) {
  const bool is_attacked = !scenario.feeds(feed.record.feed()).profile_changes().empty();
  for (std::uint64_t index = 0; !feed.schedule.get_batch(index).empty(); ++index) {
    const OffsetRange batch = feed.schedule.get_batch(index);
    const double arrival_time = feed.schedule.get_arrival_time(batch.end);
    const double latency = feed.find_acknowledgement_time(batch.end) - arrival_time;
    latencies.groups["all"].add_latency(latency);
    latencies.groups[get_profile_name(feed.schedule.get_generator().get_profile(batch.begin))]
        .add_latency(latency);
    latencies
        .groups[is_near_seal(feed.schedule, arrival_time) ? "near_level_27_seal" : "not_near_seal"]
        .add_latency(latency);
    const double progress = arrival_time / scenario.end_time();
    if (progress >= 0.9) {
      latencies.late.add_latency(latency);
    } else if (progress >= 0.1 && progress < 0.6) {
      latencies.early.add_latency(latency);
    }
    if (scenario.attack_time() != 0 && !is_attacked && progress >= 0.1) {
      (arrival_time < scenario.attack_time() ? latencies.before_attack : latencies.during_attack)
          .add_latency(latency);
    }
    const double backlog_seconds =
        arrival_time + latency - feed.schedule.get_arrival_time(batch.begin);
    if (backlog_seconds > latencies.max_backlog_seconds) {
      latencies.max_backlog_seconds = backlog_seconds;
      latencies.max_backlog_time = arrival_time;
    }
  }
}

void check_backlog(BatchLatencies& latencies, Report& report) {
  if (latencies.max_backlog_seconds > kCollectorBufferSeconds) {
    report.add_violation(ViolationKind::kTiming,
                         "a collector buffer of {} s overflowed: a header that arrived at {:.1f} s "
                         "was unacknowledged for {:.2f} s",
                         kCollectorBufferSeconds, latencies.max_backlog_time,
                         latencies.max_backlog_seconds);
  }
  const double early_median = latencies.early.compute_quantile(0.5);
  const double late_median = latencies.late.compute_quantile(0.5);
  if (late_median > early_median + kMaxBacklogGrowthSeconds) {
    report.add_violation(
        ViolationKind::kTiming,
        "the backlog is growing: the median acknowledgement latency rose from {:.2f} s to {:.2f} s",
        early_median, late_median);
  }
}

void add_attack_section(const wire::Scenario& scenario, BatchLatencies& latencies, Report& report) {
  std::vector<std::string> attacks;
  for (int feed = 0; feed < scenario.feeds_size(); ++feed) {
    if (const auto& changes = scenario.feeds(feed).profile_changes(); !changes.empty()) {
      attacks.push_back(fmt::format(
          "{}:{}@{:.0f}s", feed, kTrafficProfileNames.at(changes[0].profile()), changes[0].time()));
    }
  }
  const double p99_before = latencies.before_attack.compute_quantile(0.99);
  const double p99_during = latencies.during_attack.compute_quantile(0.99);
  report.sections["attack"] = {
      {"attacked_feeds", fmt::to_string(fmt::join(attacks, " "))},
      {"unattacked_p99_before_ms", round_for_report(1000 * p99_before)},
      {"unattacked_p99_during_ms", round_for_report(1000 * p99_during)},
      {"unattacked_p99_rise_percent", round_for_report(100 * (p99_during / p99_before - 1))}};
}

}  // namespace

void add_ingest_sections(const wire::RunRecord& record, const AcknowledgementHistories& feeds,
                         Report& report) {
  BatchLatencies latencies;
  double end_time = record.scenario().end_time();
  double max_gap_seconds = 0;
  LatencySample frame_latencies;
  std::uint64_t retry_count = 0;
  for (const AcknowledgementHistory& feed : feeds) {
    add_batch_latencies(record.scenario(), feed, latencies);
    report.packet_count += feed.get_acknowledged_end() - feed.schedule.get_sequences().begin;
    retry_count += feed.record.retry_count();
    const auto& times = feed.record.times();
    for (int index = 0; index < times.size(); ++index) {
      end_time = std::max(end_time, times[index]);
      max_gap_seconds = std::max(max_gap_seconds, times[index] - times[std::max(index - 1, 0)]);
      frame_latencies.add_latency(times[index] -
                                  feed.schedule.get_arrival_time(feed.record.sequence_ends(index)));
    }
    if (!feed.record.failure().empty()) {
      report.add_violation(ViolationKind::kCorrectness, "the collector of feed={} failed: {}",
                           feed.record.feed(), feed.record.failure());
    }
  }
  check_backlog(latencies, report);
  report.packets_per_second = static_cast<double>(report.packet_count) / end_time;

  double max_lag_seconds = 0;
  for (const wire::ClusterSample& sample : record.driver().samples()) {
    max_lag_seconds = std::max(max_lag_seconds, sample.max_feed_lag_seconds());
  }
  report.sections["ingest"] = {
      {"acknowledged_packets", report.packet_count},
      {"retries", retry_count},
      {"max_collector_backlog_ms", round_for_report(1000 * latencies.max_backlog_seconds)},
      {"max_acknowledgement_gap_ms", round_for_report(1000 * max_gap_seconds)},
      {"max_tile_lag_ms", round_for_report(1000 * max_lag_seconds)}};
  report.sections["frame_latency"] = frame_latencies.summarize_quantiles({});
  boost::json::array& rows = report.sections["acknowledgement_latency"].emplace_array();
  for (auto& [group, sample] : latencies.groups) {
    rows.emplace_back(sample.summarize_quantiles({{"batches", group}}));
  }
  if (record.scenario().attack_time() != 0) {
    add_attack_section(record.scenario(), latencies, report);
  }
}

}  // namespace trafmat
