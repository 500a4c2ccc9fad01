#pragma once

#include <algorithm>
#include <array>
#include <boost/json/object.hpp>
#include <cstdint>
#include <map>
#include <optional>
#include <span>
#include <string_view>

#include "common/summary.h"
#include "query/select/resolved_cut.h"

namespace trafmat {

struct PeakMetric {
  std::string_view name;
  std::string_view grouped_name;  // With group_prefix_length below 32.
  bool counts_packets = false;
  // One of the two is set. The first entry of a ranking is its maximum.
  std::uint64_t Summary::* total = nullptr;
  Ranking Summary::* ranking = nullptr;
};

// The order is part of the stored format.
inline constexpr std::array kPeakMetrics = {
    PeakMetric{"valid_packets", "valid_packets", true, &Summary::valid_packets},
    PeakMetric{"unique_links", "unique_links", false, &Summary::unique_links},
    PeakMetric{"max_link_packets", "max_link_packets", true, &Summary::max_link_packets},
    PeakMetric{"max_source_packets", "max_source_packets", true, nullptr, &Summary::top_sources},
    PeakMetric{"max_destination_packets", "max_destination_packets", true, nullptr,
               &Summary::top_destinations},
    PeakMetric{"max_fan_out", "max_source_links", false, nullptr, &Summary::top_fan_out},
    PeakMetric{"max_fan_in", "max_destination_links", false, nullptr, &Summary::top_fan_in}};

inline constexpr std::uint32_t kMixedSamplingRates = 0;

// The largest value of one metric over several cuts, and the earliest cut that has it.
struct Peak {
  std::uint64_t value = 0;  // 0 if no cut has the metric.
  // Of a packet count. If it is kMixedSamplingRates, `value` counts represented packets.
  std::uint32_t sampling_rate = 1;
  std::uint32_t address = 0;  // Of a ranking.
  TimeRange time;
  std::optional<FeedRange> window;  // If the cut is one window. Not stored.
  std::uint64_t max_error = 0;      // By which the peak of a prefix can be higher. Not stored.

  // Becomes `other` if that is higher, or equal and earlier.
  void raise_to(const Peak& other);
  [[nodiscard]] std::uint64_t get_represented_value() const {
    return value * std::max(sampling_rate, 1U);
  }
  bool operator==(const Peak&) const = default;
};

struct Peaks {
  std::array<Peak, kPeakMetrics.size()> values;
  std::uint64_t cut_count = 0;
  std::uint64_t skipped_cut_count = 0;  // Cuts that `values` omits.
  Peak valid_bytes;                     // Only the rollups store it.

  // Commutative and associative.
  Peaks& operator+=(const Peaks& other);
  bool operator==(const Peaks&) const = default;
};

struct TrafficGauges {
  std::array<std::uint64_t, kPeakMetrics.size()> values = {};  // Represented values of peaks.
  std::uint64_t abandoned_interval_count = 0;                  // They can no longer be evaluated.

  bool operator==(const TrafficGauges&) const = default;
};

// Returns the peaks of one cut, located as `location` is. Unless `windows` have a common
// sampling rate, they have no packet counts, and the cut counts as skipped.
[[nodiscard]] Peaks make_peaks(std::span<const Window> windows, const Summary& summary,
                               const Peak& location);

// Returns the packet counts of a cut from the summaries of its parts, each of one sampling rate,
// without counting the cut. The value of a link or an address omits the parts in which it is not
// ranked, so it is a lower bound.
[[nodiscard]] Peaks make_mixed_packet_peaks(const std::multimap<std::uint32_t, Summary>& summaries,
                                            const Peak& location);

// Returns an object with one field per metric, which is null for a value of 0. With Weight::kBytes,
// the packets of addresses are named as bytes.
[[nodiscard]] boost::json::object make_peaks_json(const Peaks& peaks, const QueryOptions& options);

}  // namespace trafmat
