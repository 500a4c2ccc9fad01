#include "cli/collect_progress.h"

#include <unistd.h>

#include <chrono>
#include <utility>

#include "capture/input_warnings.h"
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
        "{} spooled packets were lost, because the feed does not end where their frames begin",
        status.writer.unrecovered_header_count));
  }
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
  const std::lock_guard lock(mutex_);
  const auto& [input, statistics] = status.current;
  if (status.writer.is_open && (input.kind != InputKind::kFile || input.may_grow) &&
      !std::exchange(is_start_reported_, true)) {
    fmt::print(stderr, "collecting {} from sequence {}\n", input.get_display_name(),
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
  fmt::print(stderr, "{}{} packets acknowledged ({:.0f}/s), {} pending{}{}",
             statistics.progress ? fmt::format("{:.0f}% read, ", 100 * *statistics.progress) : "",
             count, rate, status.writer.buffered_header_count,
             status.writer.spooled_header_count > 0
                 ? fmt::format(" ({} spooled)", status.writer.spooled_header_count)
                 : "",
             is_terminal_ ? "" : "\n");
}

void CollectProgress::print_warnings(const CollectionStatus& status) {
  for (const std::string& problem : describe_problems(status)) {
    fmt::print(stderr, "warning: {}: {}\n", status.current.input.get_display_name(), problem);
  }
}

void CollectProgress::report_retry(const Error& cause) {
  const std::lock_guard lock(mutex_);
  if (const TimePoint now = Clock::now(); now >= next_retry_report_time_) {
    clear_line();
    fmt::print(stderr, "retrying: {}\n", cause.message);
    next_retry_report_time_ = now + kLineInterval;
  }
}

void CollectProgress::clear_line() const {
  if (is_terminal_) {
    fmt::print(stderr, "\r\x1b[K");
  }
}

}  // namespace trafmat
