#include "support/test_utilities.h"

#include <spdlog/spdlog.h>

#include <cstdlib>
#include <thread>

namespace trafmat {
namespace {

// Creates the logger before any thread starts, as the binary does. ThreadSanitizer cannot see the
// guard of its lazy initialization, which is in the uninstrumented libspdlog.
[[maybe_unused]] const spdlog::logger* const kDefaultLogger = spdlog::default_logger_raw();

}  // namespace

TemporaryDirectory::TemporaryDirectory() {
  std::string path = std::filesystem::temp_directory_path() / "trafmat-test-XXXXXX";
  TRAFMAT_CHECK(mkdtemp(path.data()) != nullptr, "cannot create {}", path);
  path_ = path;
}

TemporaryDirectory::~TemporaryDirectory() {
  std::error_code ignored;
  std::filesystem::remove_all(path_, ignored);
}

bool wait_until(const std::function<bool()>& condition, Duration timeout) {
  const TimePoint deadline = Clock::now() + timeout;
  while (!condition()) {
    if (Clock::now() >= deadline) {
      return false;
    }
    std::this_thread::sleep_for(std::chrono::milliseconds(10));
  }
  return true;
}

}  // namespace trafmat
