#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

#include "common/cut.h"
#include "common/process.h"
#include "common/summary.h"
#include "workload/reference_crypto_pan.h"
#include "workload/traffic_generator.h"

namespace trafmat {

// Computes exact answers by generating the traffic again and counting it in hash tables. It shares
// no matrix or anonymization code with the system that it checks.
struct Oracle {
  struct ServiceTotals {
    ServiceKey service = 0;
    std::uint64_t packet_count = 0;
    std::uint64_t byte_count = 0;
  };

  std::vector<TrafficGenerator> generators;  // Indexed by feed.
  KeyBytes key{};
  std::size_t thread_count = get_cpu_count();
  // An approximate limit. A cut that needs more is generated repeatedly, each time keeping a
  // different share of the addresses. One address's links are never divided between passes.
  std::uint64_t memory_limit_bytes = get_physical_memory_bytes() / 4 * 3;

  // Requires that each feed received its generator's headers from sequence number 0. Blocks for
  // O(packets) time per pass. Thread-safe.
  [[nodiscard]] Summary summarize_cut(const Cut& cut, const QueryOptions& options) const;

  // Returns every service of the links that the filters of `options` select, in ranking order.
  [[nodiscard]] std::vector<ServiceTotals> rank_services(const Cut& cut,
                                                         const QueryOptions& options) const;
};

}  // namespace trafmat
