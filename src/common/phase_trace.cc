#include "common/phase_trace.h"

#include <spdlog/spdlog.h>

#include <chrono>
#include <iterator>
#include <memory>

#include "common/random_id.h"

namespace trafmat {
namespace {

spdlog::logger& get_logger() {
  static const std::shared_ptr<spdlog::logger> kLogger = [] {
    std::shared_ptr<spdlog::logger> logger = spdlog::default_logger()->clone("phases");
    spdlog::initialize_logger(logger);
    return logger;
  }();
  return *kLogger;
}

bool is_enabled() { return get_logger().should_log(spdlog::level::debug); }

}  // namespace

PhaseTrace::PhaseTrace(std::string_view kind, std::uint64_t id, std::uint64_t sample_period) {
  if (id % sample_period == 0 && is_enabled()) {
    line_ = fmt::format("trace={} id={:x} start={}", kind, id, get_unix_micros());
    phase_start_time_ = Clock::now();
  }
}

PhaseTrace::PhaseTrace(std::string_view kind, std::uint64_t sample_period)
    : PhaseTrace(kind, is_enabled() ? generate_random_id() / 2 : 0, sample_period) {}

PhaseTrace::~PhaseTrace() {
  if (!line_.empty()) {
    get_logger().debug(line_);
  }
}

void PhaseTrace::add_value(std::string_view name, std::uint64_t value) {
  if (!line_.empty()) {
    fmt::format_to(std::back_inserter(line_), " {}={}", name, value);
  }
}

void PhaseTrace::end_phase(std::string_view name) {
  if (!line_.empty()) {
    const TimePoint now = Clock::now();
    fmt::format_to(std::back_inserter(line_), " {}_us={}", name,
                   (now - phase_start_time_) / std::chrono::microseconds(1));
    phase_start_time_ = now;
  }
}

}  // namespace trafmat
