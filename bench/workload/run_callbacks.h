#pragma once

#include <functional>
#include <string>

#include "common/result.h"

namespace trafmat {

// Progress and cancellation of a long blocking operation. Both are called on the calling thread.
struct RunCallbacks {
  std::function<void(const std::string& line)> report_progress = [](const std::string&) {};
  std::function<bool()> is_cancelled = [] { return false; };

  Status check_cancellation() const {
    return is_cancelled() ? make_error(ErrorCode::kUnavailable, "interrupted") : Status();
  }
};

}  // namespace trafmat
