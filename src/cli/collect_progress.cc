#include "cli/collect_progress.h"

#include <unistd.h>

#include <chrono>
#include <utility>

#include "capture/input_warnings.h"
#include "cli/diagnostics.h"
#include "cli/resampling_output.h"

namespace trafmat {
namespace {

constexpr Duration kRefreshInterval = std::chrono::milliseconds(500);
constexpr Duration kLineInterval = std::chrono::seconds(10);

std::vector<std::string> describe_problems(const CollectionStatus& status) {
  std::vector<std::string> problems =
      describe_warnings(status.current.input, status.current.statistics);
  if (status.dropped_header_count > 0) {
    problems.push_back(
        fmt::format("{} packets were lost while the buffer was full", status.dropped_header_count));
  }
  if (status.writer.unrecovered_header_count > 0) {
    problems.push_back(fmt::format(
        "{} spooled packets were lost, because their frames had to move to another position"
        " of the feed",
        status.writer.unrecovered_header_count));
  }
  problems.insert(problems.end(), status.writer.spool_warnings.begin(),
                  status.writer.spool_warnings.end());
  if (status.writer.spool_error) {
    problems.push_back("cannot spool: " + status.writer.spool_error->message);
  }
  if (const auto thinning = describe_thinning(status.resampling)) {
    problems.push_back(*thinning + "; --sampling-rate sets a lower one");
  }
  return problems;
}

}  // namespace

CollectProgress::CollectProgress() : is_terminal_(isatty(STDERR_FILENO) != 0) {}

void CollectProgress::report_status(const CollectionStatus& status) {
  print_retry_cause();
  const auto& [input, statistics] = status.current;
  if (status.writer.is_open && (input.kind != InputKind::kFile || input.may_grow) &&
      !std::exchange(is_start_reported_, true)) {
    print_diagnostic("collecting {} from sequence {}\n", input.get_display_name(),
                     status.writer.first_sequence);
  }
  const TimePoint now = Clock::now();
  if (now < status_time_ + (is_terminal_ ? kRefreshInterval : kLineInterval)) {
    return;
  }
  clear_line();
  if (auto warnings = describe_problems(status);
      warnings != reported_losses_ && now >= next_loss_report_time_) {
    print_warnings(status);
    reported_losses_ = std::move(warnings);
    next_loss_report_time_ = now + kLineInterval;
  }
  const std::uint64_t count = status.writer.acknowledged_header_count;
  const double rate = static_cast<double>(count - std::exchange(acknowledged_count_, count)) /
                      to_seconds(now - std::exchange(status_time_, now));
  print_diagnostic(
      "{}{} packets acknowledged ({:.0f}/s), {} pending{}{}{}",
      statistics.progress ? fmt::format("{:.0f}% read, ", 100 * *statistics.progress) : "", count,
      rate, status.writer.buffered_header_count + status.unsubmitted_header_count,
      status.writer.spooled_header_count > 0
          ? fmt::format(" ({} spooled)", status.writer.spooled_header_count)
          : "",
      status.undecoded_byte_count > 0
          ? fmt::format(", and {} undecoded bytes in memory", status.undecoded_byte_count)
          : "",
      is_terminal_ ? "" : "\n");
}

void CollectProgress::print_warnings(const CollectionStatus& status) {
  for (const std::string& problem : describe_problems(status)) {
    print_diagnostic("warning: {}: {}\n", status.current.input.get_display_name(), problem);
  }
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
