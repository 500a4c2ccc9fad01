#include <fmt/format.h>

#include <random>

#include "workload/answer_check.h"
#include "workload/report/latency_sample.h"
#include "workload/report/sections.h"
#include "workload/simulated_query.h"

namespace trafmat {
namespace {

bool has_check(const wire::RunRecord& record, std::size_t query_class, int level) {
  return std::ranges::any_of(record.checks(), [&](const wire::OracleCheck& check) {
    return check.query_class() == query_class && check.level() == level;
  });
}

void add_differences(const auto& checks, Report& report) {
  for (const wire::OracleCheck& check : checks) {
    if (!check.difference().empty()) {
      report.violations.push_back({ViolationKind::kCorrectness, check.difference()});
    }
  }
}

std::vector<const wire::SampledAnswer*> choose_answers(const wire::DriverMeasurements& driver,
                                                       std::size_t query_class, int level,
                                                       std::size_t count) {
  std::vector<const wire::SampledAnswer*> answers;
  for (const wire::SampledAnswer& answer : driver.answers()) {
    if (answer.query_class() == query_class && answer.level() == level) {
      answers.push_back(&answer);
    }
  }
  std::ranges::shuffle(answers, std::random_device());
  answers.resize(std::min(answers.size(), count));
  return answers;
}

// Returns the valid offset up to which every query class has windows.
std::uint64_t find_queryable_end(const wire::Scenario& scenario,
                                 const AcknowledgementHistories& feeds) {
  std::vector<std::uint64_t> valid_ends;
  for (const AcknowledgementHistory& feed : feeds) {
    valid_ends.push_back(
        feed.schedule.get_generator().count_valid_headers(feed.get_acknowledged_end()));
  }
  return scenario.has_uneven_rates() ? std::ranges::max(valid_ends) : std::ranges::min(valid_ends);
}

}  // namespace

Status add_oracle_section(const wire::RunRecord& record, const AcknowledgementHistories& feeds,
                          const ReportOptions& options, Report& report) {
  for (const std::string& message : record.driver().incorrect_answers()) {
    report.violations.push_back({ViolationKind::kCorrectness, message});
  }
  if (options.checks_per_class_and_level == 0) {
    report.add_violation(ViolationKind::kConfiguration, "no answer was checked against the oracle");
    return {};
  }
  const Oracle oracle{.generators = make_feed_generators(record.scenario()), .key = options.key};
  const std::uint64_t queryable_end = find_queryable_end(record.scenario(), feeds);
  const TimePoint start = Clock::now();
  boost::json::value max_level;
  const std::vector<std::size_t> classes = list_query_classes(record.scenario());
  const std::size_t class_count = classes.back() + 1;
  for (int level = kMinLevel; level <= kMaxLevel && queryable_end >> level != 0; ++level) {
    if (level > options.max_checked_level) {
      report.add_violation(ViolationKind::kConfiguration,
                           "the oracle checked no answer above level={}",
                           options.max_checked_level);
      break;
    }
    options.callbacks.report_progress(fmt::format("checking level {} against the oracle", level));
    max_level = level;
    for (const std::size_t query_class : classes) {
      const auto answers =
          choose_answers(record.driver(), query_class, level, options.checks_per_class_and_level);
      if (answers.empty()) {
        report.add_violation(ViolationKind::kCorrectness,
                             "query class={} got no answer at level={}",
                             kQueryClassNames[query_class], level);
      }
      if (has_check(record, query_class, level) ||
          (level * class_count + query_class) % options.share_count != options.share_index) {
        continue;
      }
      for (const wire::SampledAnswer* answer : answers) {
        TRAFMAT_TRY(options.callbacks.check_cancellation());
        report.new_checks.push_back(check_answer(oracle, *answer));
      }
    }
  }
  add_differences(record.checks(), report);
  add_differences(report.new_checks, report);
  if (options.share_count > 1) {
    report.add_violation(ViolationKind::kConfiguration, "the oracle checked only one of {} shares",
                         options.share_count);
  }
  if (max_level.is_null()) {
    report.add_violation(ViolationKind::kConfiguration, "the run sealed no merged window");
  }
  report.sections["oracle"] = {{"checked_answers", record.checks_size() + report.new_checks.size()},
                               {"max_level", max_level},
                               {"seconds", round_for_report(to_seconds(Clock::now() - start))}};
  return {};
}

}  // namespace trafmat
