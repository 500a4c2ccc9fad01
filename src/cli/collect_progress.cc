#include "cli/collect_progress.h"

#include <unistd.h>

#include <algorithm>
#include <chrono>
#include <iterator>
#include <utility>

#include "capture/input_warnings.h"
#include "cli/diagnostics.h"
#include "cli/resampling_output.h"

namespace trafmat {
namespace {

constexpr Duration kRefreshInterval = std::chrono::milliseconds(500);
constexpr Duration kLineInterval = std::chrono::seconds(10);

std::vector<std::string> describe_input_problems(const InputReport& report) {
  const InputOutcome& outcome = report.outcome;
  std::vector<std::string> problems = describe_warnings(report.input, outcome.statistics);
  if (!outcome.discard_message.empty()) {
    problems.push_back(fmt::format("{} packets were discarded, with a loss of unknown size: {}",
                                   outcome.discarded_record_count, outcome.discard_message));
  }
  return problems;
}

std::vector<std::string> describe_writer_problems(const CollectionStatus& status) {
  std::vector<std::string> problems;
  if (status.sink.dropped_header_count > 0) {
    problems.push_back(fmt::format("{} packets were lost while the buffer was full",
                                   status.sink.dropped_header_count));
  }
  if (status.writer.dropped_record_count > 0) {
    problems.push_back(fmt::format("{} undecoded records were lost while the buffer was full",
                                   status.writer.dropped_record_count));
  }
  if (status.writer.unrecovered_header_count > 0) {
    problems.push_back(fmt::format(
        "{} spooled packets are stated as lost, because another writer has continued the feed",
        status.writer.unrecovered_header_count));
  }
  problems.insert(problems.end(), status.writer.spool_warnings.begin(),
                  status.writer.spool_warnings.end());
  if (status.writer.spool_error) {
    problems.push_back("cannot spool: " + status.writer.spool_error->message);
  }
  if (const auto thinning = describe_thinning(status.sink.resampling)) {
    problems.push_back(*thinning + "; --sampling-rate sets a lower one");
  }
  return problems;
}

void print_problems(const Input& input, const std::vector<std::string>& problems) {
  for (const std::string& problem : problems) {
    print_diagnostic("warning: {}: {}\n", input.get_display_name(), problem);
  }
}

}  // namespace

CollectProgress::CollectProgress(std::string followed_directory)
    : followed_directory_(std::move(followed_directory)),
      is_terminal_(isatty(STDERR_FILENO) != 0) {}

void CollectProgress::report_status(const CollectionStatus& status) {
  print_retry_cause();
  const Input& input = status.current.input;
  const InputStatistics& statistics = status.current.outcome.statistics;
  if (status.writer.is_open && !status.writer.is_intent_pending &&
      (input.kind != InputKind::kFile || !followed_directory_.empty()) &&
      !std::exchange(is_start_reported_, true)) {
    print_diagnostic("collecting {} from sequence {}\n",
                     followed_directory_.empty() ? input.get_display_name() : followed_directory_,
                     status.writer.first_sequence);
  }
  const TimePoint now = Clock::now();
  const bool is_first_netflow = statistics.samples &&
                                statistics.samples->netflow_datagram_count != 0 &&
                                !std::exchange(is_netflow_reported_, true);
  if (is_first_netflow) {
    next_loss_report_time_ = now;
  } else if (now < status_time_ + (is_terminal_ ? kRefreshInterval : kLineInterval)) {
    return;
  }
  clear_line();
  std::vector<std::string> warnings = describe_input_problems(status.current);
  std::ranges::move(describe_writer_problems(status), std::back_inserter(warnings));
  if (warnings != reported_losses_ && now >= next_loss_report_time_) {
    print_problems(input, warnings);
    reported_losses_ = std::move(warnings);
    next_loss_report_time_ = now + kLineInterval;
  }
  const std::uint64_t count = status.writer.acknowledged_header_count;
  const double rate = static_cast<double>(count - std::exchange(acknowledged_count_, count)) /
                      to_seconds(now - std::exchange(status_time_, now));
  print_diagnostic(
      "{}{} packets acknowledged ({:.0f}/s), {} pending{}{}",
      statistics.progress ? fmt::format("{:.0f}% read, ", 100 * *statistics.progress) : "", count,
      rate, status.writer.buffered_header_count,
      status.writer.spooled_header_count > 0
          ? fmt::format(" ({} spooled)", status.writer.spooled_header_count)
          : "",
      is_terminal_ ? "" : "\n");
}

void CollectProgress::print_input_warnings(const InputReport& report) {
  print_problems(report.input, describe_input_problems(report));
}

void CollectProgress::print_writer_warnings(const CollectionStatus& status) {
  print_problems(status.current.input, describe_writer_problems(status));
}

void CollectProgress::report_retry(const Error& cause) {
  const std::lock_guard lock(mutex_);
  retry_message_ = cause.message;
}

void CollectProgress::print_retry_cause() {
  std::unique_lock lock(mutex_);
  const std::optional<std::string> message = std::exchange(retry_message_, std::nullopt);
  lock.unlock();
  if (const TimePoint now = Clock::now(); message && now >= next_retry_report_time_) {
    clear_line();
    print_diagnostic("retrying: {}\n", *message);
    next_retry_report_time_ = now + kLineInterval;
  }
}

void CollectProgress::clear_line() const {
  if (is_terminal_) {
    print_diagnostic("\r\x1b[K");
  }
}

}  // namespace trafmat
