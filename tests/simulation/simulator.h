#pragma once

#include <fmt/core.h>

#include <cstdint>
#include <functional>
#include <map>
#include <random>
#include <string>
#include <string_view>
#include <vector>

#include "common/clock.h"

namespace trafmat::simulation {

using namespace std::chrono_literals;

// How often each situation occurred, by name.
using Coverage = std::map<std::string_view, std::uint64_t>;

// Virtual time, the only source of randomness, and the outcome of one run.
class Simulator {
 public:
  Simulator(std::uint64_t seed, bool is_tracing) : random_(seed), is_tracing_(is_tracing) {}

  [[nodiscard]] TimePoint get_time() const { return now_; }

  // Events with equal times run in the order of these calls.
  void schedule_event(Duration delay, std::function<void()> action);
  // Returns early after a violation.
  void run_for(Duration duration);

  // Unlike the standard distributions, these are the same in every standard library.
  std::uint64_t draw_integer(std::uint64_t min, std::uint64_t max) {
    return min + random_() % (max - min + 1);
  }
  bool draw_boolean(double probability) {
    return static_cast<double>(random_() >> 11) * 0x1p-53 < probability;
  }
  // Each binary order of magnitude in [max / 256, max] is about equally likely.
  Duration draw_duration(Duration max) {
    return Duration(draw_integer(0, max.count() >> draw_integer(0, 7)));
  }
  template <typename T>
  T draw_element(std::initializer_list<T> values) {
    return values.begin()[draw_integer(0, values.size() - 1)];
  }

  // Records the first violated `condition` of the run, and returns `condition`.
  template <typename... Args>
  bool check_condition(bool condition, fmt::format_string<Args...> format, Args&&... args) {
    if (!condition && violation_.empty()) {
      violation_ = fmt::format(format, std::forward<Args>(args)...);
      trace_event("violation: {}", violation_);
    }
    return condition;
  }

  [[nodiscard]] bool is_tracing() const { return is_tracing_; }
  template <typename... Args>
  void trace_event(fmt::format_string<Args...> format, Args&&... args) const {
    if (is_tracing_) {
      fmt::print("{:.6f} {}\n", to_seconds(now_.time_since_epoch()),
                 fmt::format(format, std::forward<Args>(args)...));
    }
  }

  // `name` must be a literal.
  void count_situation(std::string_view name) { ++coverage_[name]; }

  [[nodiscard]] const std::string& get_violation() const { return violation_; }
  [[nodiscard]] const Coverage& get_coverage() const { return coverage_; }
  // A hash of the time and order of all events so far.
  [[nodiscard]] std::uint64_t get_schedule_hash() const { return schedule_hash_; }

 private:
  struct Event {
    TimePoint time;
    std::size_t action_index = 0;

    auto operator<=>(const Event&) const = default;
  };

  std::mt19937_64 random_;
  bool is_tracing_;
  TimePoint now_;
  std::vector<Event> event_heap_;
  std::vector<std::function<void()>> actions_;
  std::uint64_t schedule_hash_ = 0;
  std::string violation_;
  Coverage coverage_;
};

}  // namespace trafmat::simulation
