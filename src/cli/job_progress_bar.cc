#include "cli/job_progress_bar.h"

#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <csignal>
#include <cstdio>

namespace trafmat {
namespace {

constexpr std::array kSignals = {SIGINT, SIGTERM};
constexpr const char* kEraseLine = "\r\x1b[K";

std::atomic<int> pending_signal = 0;

class JobProgressBar final : public JobObserver {
 public:
  JobProgressBar() {
    for (std::size_t index = 0; index < kSignals.size(); ++index) {
      previous_handlers_[index] =
          std::signal(kSignals[index], [](int signal_number) { pending_signal = signal_number; });
      if (previous_handlers_[index] == SIG_IGN) {
        std::signal(kSignals[index], SIG_IGN);
      }
    }
  }

  ~JobProgressBar() override {
    if (is_terminal_) {
      std::fputs(kEraseLine, stderr);
    }
    for (std::size_t index = 0; index < kSignals.size(); ++index) {
      std::signal(kSignals[index], previous_handlers_[index]);
    }
    if (const int signal_number = pending_signal.exchange(0); signal_number != 0) {
      std::raise(signal_number);
    }
  }

  bool report_progress(std::uint64_t loaded_packet_count, std::uint64_t packet_count) override {
    if (is_terminal_) {
      const std::uint64_t percent = std::min<std::uint64_t>(
          100 * loaded_packet_count / std::max<std::uint64_t>(packet_count, 1), 99);
      std::fputs(fmt::format("{}[{:<50}] {:2}% of {} packets", kEraseLine,
                             std::string(percent / 2, '#'), percent, packet_count)
                     .c_str(),
                 stderr);
    }
    return pending_signal == 0;
  }

 private:
  const bool is_terminal_ = isatty(STDERR_FILENO) != 0;
  std::array<void (*)(int), kSignals.size()> previous_handlers_{};
};

}  // namespace

std::unique_ptr<JobObserver> create_job_progress_bar() {
  return std::make_unique<JobProgressBar>();
}

}  // namespace trafmat
