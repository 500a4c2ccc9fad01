#include "cli/collect_progress.h"

#include <unistd.h>

#include <chrono>
#include <utility>

#include "cli/input_options.h"

namespace trafmat {
namespace {

constexpr Duration kRefreshInterval = std::chrono::milliseconds(500);
constexpr Duration kLineInterval = std::chrono::seconds(10);

}  // namespace

CollectProgress::CollectProgress(const Input& input)
    : input_(input), is_terminal_(isatty(STDERR_FILENO) != 0) {}

void CollectProgress::report_status(const CollectionStatus& status) {
  const std::lock_guard lock(mutex_);
  if (status.is_started && input_.kind != InputKind::kFile &&
      !std::exchange(is_start_reported_, true)) {
    fmt::print(stderr, "collecting {} from sequence {}\n", input_.get_display_name(),
               status.writer.first_sequence);
  }
  const TimePoint now = Clock::now();
  if (!status.is_started ||
      now < status_time_ + (is_terminal_ ? kRefreshInterval : kLineInterval)) {
    return;
  }
  clear_line();
  if (auto losses = describe_losses(status.input);
      losses != reported_losses_ && now >= next_loss_report_time_) {
    print_input_warnings(input_, status.input);
    reported_losses_ = std::move(losses);
    next_loss_report_time_ = now + kLineInterval;
  }
  const std::uint64_t count = status.writer.acknowledged_header_count;
  const double rate = static_cast<double>(count - std::exchange(acknowledged_count_, count)) /
                      to_seconds(now - std::exchange(status_time_, now));
  fmt::print(
      stderr, "{}{} packets acknowledged ({:.0f}/s), {} pending{}",
      status.input.progress ? fmt::format("{:.0f}% read, ", 100 * *status.input.progress) : "",
      count, rate, status.writer.buffered_header_count, is_terminal_ ? "" : "\n");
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
