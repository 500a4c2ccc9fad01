#pragma once

#include <memory>

#include "client/api_client.h"

namespace trafmat {

// Returns an observer that draws a progress bar if standard error is a terminal. It defers SIGINT
// and SIGTERM until it is destroyed, and cancels the job when one arrives. Only one may exist.
[[nodiscard]] std::unique_ptr<JobObserver> create_job_progress_bar();

}  // namespace trafmat
