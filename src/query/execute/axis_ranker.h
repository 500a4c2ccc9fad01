#pragma once

#include <cstdint>
#include <span>
#include <utility>

#include "matrix/address_totals.h"
#include "matrix/top_selector.h"

namespace trafmat {

// The two rankings of one axis over a set of addresses whose complete totals are known.
struct AxisRanker {
  explicit AxisRanker(std::uint32_t top_count) : by_packets(top_count), by_degree(top_count) {}

  // These two ignore the addresses whose totals are zero. The others must not have been offered
  // before.
  void offer_address(std::uint32_t address, AddressTotals totals) {
    by_packets.offer_entry({address, totals.packets});
    by_degree.offer_entry({address, totals.degree});
  }
  void offer_addresses(std::span<const std::uint32_t> addresses,
                       std::span<const AddressTotals> totals) {
    const std::uint64_t min_packets = by_packets.get_threshold().value;
    const std::uint64_t min_degree = by_degree.get_threshold().value;
    for (std::size_t index = 0; index < addresses.size(); ++index) {
      if (totals[index].packets >= min_packets || totals[index].degree >= min_degree) [[unlikely]] {
        offer_address(addresses[index], totals[index]);
      }
    }
  }

  // As the TopSelector functions. The two rankers must see disjoint sets of addresses.
  [[nodiscard]] AxisRanker fork_ranker() const {
    return {by_packets.fork_selector(), by_degree.fork_selector()};
  }
  void merge_ranker(const AxisRanker& other) {
    by_packets.merge_selector(other.by_packets);
    by_degree.merge_selector(other.by_degree);
    address_count += other.address_count;
  }

  TopSelector by_packets;
  TopSelector by_degree;
  std::uint64_t address_count = 0;

 private:
  AxisRanker(TopSelector packets, TopSelector degree)
      : by_packets(std::move(packets)), by_degree(std::move(degree)) {}
};

using Rankers = PerAxis<AxisRanker>;

[[nodiscard]] inline Rankers make_rankers(std::uint32_t top_count) {
  return {AxisRanker(top_count), AxisRanker(top_count)};
}

}  // namespace trafmat
