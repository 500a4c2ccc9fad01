#pragma once

#include <boost/json/object.hpp>
#include <cstdint>
#include <string>
#include <vector>

#include "common/cut.h"
#include "common/result.h"
#include "protocol/workload.pb.h"
#include "workload/reference_crypto_pan.h"
#include "workload/run_callbacks.h"

namespace trafmat {

enum class ViolationKind : std::uint8_t { kCorrectness, kTiming, kConfiguration };

// One reason why a run is not valid.
struct Violation {
  ViolationKind kind = ViolationKind::kCorrectness;
  std::string message;
};

struct Report {
  std::uint64_t packet_count = 0;  // Acknowledged headers.
  double packets_per_second = 0;
  double cpu_ns_per_packet = 0;
  std::vector<Violation> violations;
  std::vector<wire::OracleCheck> new_checks;  // Those that the record did not have.
  boost::json::object sections;  // Each is an object of scalars, or an array of such objects.

  template <typename... Args>
  void add_violation(ViolationKind kind, fmt::format_string<Args...> format, Args&&... args) {
    violations.push_back({kind, fmt::format(format, std::forward<Args>(args)...)});
  }

  [[nodiscard]] bool has_violation(ViolationKind kind) const;

  // Returns the document that docs/reference/benchmarking.md describes.
  [[nodiscard]] boost::json::object to_json() const;
};

struct ReportOptions {
  KeyBytes key{};
  std::size_t checks_per_class_and_level = 1;
  RunCallbacks callbacks;
  // Divides the pairs of query class and level among machines.
  std::size_t share_index = 0;
  std::size_t share_count = 1;
  int max_checked_level = kMaxLevel;
};

// Applies the validity conditions to a run and checks a random sample of its answers against the
// oracle. Returns kInvalidArgument unless `record` has a driver and one collector per feed.
Result<Report> make_report(const wire::RunRecord& record, const ReportOptions& options);

}  // namespace trafmat
