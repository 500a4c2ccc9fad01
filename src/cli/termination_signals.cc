#include "cli/termination_signals.h"

#include <absl/time/time.h>

#include <csignal>

namespace trafmat {
namespace {

sigset_t get_termination_signals() {
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGINT);
  sigaddset(&signals, SIGTERM);
  return signals;
}

}  // namespace

void block_termination_signals() {
  const sigset_t signals = get_termination_signals();
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
}

bool wait_for_termination_signal(Duration timeout) {
  const sigset_t signals = get_termination_signals();
  const timespec limit = absl::ToTimespec(absl::FromChrono(timeout));
  return sigtimedwait(&signals, nullptr, &limit) > 0;
}

}  // namespace trafmat
