#include "query/history/peaks.h"

#include <boost/json/value.hpp>
#include <tuple>

#include "common/summary_json.h"
#include "query/select/cut_quality.h"

namespace trafmat {
namespace {

namespace json = boost::json;

bool is_higher(const Peak& left, const Peak& right) {
  return std::tuple(left.get_represented_value(), right.time.from, right.window) >
         std::tuple(right.get_represented_value(), left.time.from, left.window);
}

json::object make_peak_json(const Peak& peak, const PeakMetric& metric,
                            const QueryOptions& options) {
  json::object output{{"value", peak.value}};
  if (metric.ranking != nullptr) {
    output = convert_ranking({{peak.address, peak.value}}, 1, options.group_prefix_length)
                 .front()
                 .as_object();
  }
  if (peak.max_error != 0) {
    output["max_error"] = peak.max_error;
  }
  if (peak.sampling_rate > 1) {
    output["sampling_rate"] = peak.sampling_rate;
  } else if (peak.sampling_rate == kMixedSamplingRates) {
    output["mixed_rates"] = true;
  }
  output["from"] = format_time(peak.time.from);
  output["to"] = format_time(peak.time.to);
  if (peak.window) {
    output["feed"] = peak.window->feed;
    output["index"] = peak.window->range.begin / peak.window->range.size();
  }
  return output;
}

}  // namespace

void Peak::raise_to(const Peak& other) {
  if (other.value != 0 && is_higher(other, *this)) {
    *this = other;
  }
}

Peaks& Peaks::operator+=(const Peaks& other) {
  for (std::size_t index = 0; index < values.size(); ++index) {
    values[index].raise_to(other.values[index]);
  }
  valid_bytes.raise_to(other.valid_bytes);
  cut_count += other.cut_count;
  skipped_cut_count += other.skipped_cut_count;
  return *this;
}

Peaks make_peaks(std::span<const Window> windows, const Summary& summary, const Peak& location) {
  const std::optional<std::uint32_t> sampling_rate = find_common_sampling_rate(windows);
  Peaks peaks = sampling_rate ? Peaks{.cut_count = 1} : Peaks{.skipped_cut_count = 1};
  for (std::size_t index = 0; index < kPeakMetrics.size(); ++index) {
    const PeakMetric& metric = kPeakMetrics[index];
    Peak peak = location;
    if (metric.total != nullptr) {
      peak.value = summary.*metric.total;
    } else if (const Ranking& ranking = summary.*metric.ranking; !ranking.empty()) {
      peak.value = ranking.front().value;
      peak.address = ranking.front().address;
    }
    peak.sampling_rate = metric.counts_packets ? sampling_rate.value_or(1) : 1;
    if (peak.value != 0 && (sampling_rate || !metric.counts_packets)) {
      peaks.values[index] = peak;
    }
  }
  if (summary.valid_bytes && sampling_rate) {
    peaks.valid_bytes.raise_to(
        {*summary.valid_bytes, *sampling_rate, 0, location.time, location.window});
  }
  return peaks;
}

Peaks make_mixed_packet_peaks(const std::multimap<std::uint32_t, Summary>& summaries,
                              const Peak& location) {
  Peaks peaks;
  for (std::size_t index = 0; index < kPeakMetrics.size(); ++index) {
    const PeakMetric& metric = kPeakMetrics[index];
    if (!metric.counts_packets) {
      continue;
    }
    std::map<std::uint32_t, std::uint64_t> values;  // By address, which is 0 for a total.
    for (const auto& [rate, summary] : summaries) {
      if (metric.ranking != nullptr) {
        for (const RankedAddress& entry : summary.*metric.ranking) {
          values[entry.address] += entry.value * rate;
        }
      } else if (metric.total == &Summary::valid_packets) {
        values[0] += summary.valid_packets * rate;
      } else {
        values[0] = std::max(values[0], summary.*metric.total * rate);
      }
    }
    Peak& peak = peaks.values[index];
    for (const auto& [address, value] : values) {
      if (value > peak.value) {
        peak = {value, kMixedSamplingRates, address, location.time, location.window};
      }
    }
  }
  return peaks;
}

json::object make_peaks_json(const Peaks& peaks, const QueryOptions& options) {
  json::object output;
  const auto append_peak = [&](std::string_view name, const Peak& peak, const PeakMetric& metric) {
    output[name] = peak.value == 0 ? json::value() : make_peak_json(peak, metric, options);
  };
  for (std::size_t index = 0; index < kPeakMetrics.size(); ++index) {
    const PeakMetric& metric = kPeakMetrics[index];
    std::string_view name = options.group_prefix_length == 32 ? metric.name : metric.grouped_name;
    if (options.weight == Weight::kBytes && metric.counts_packets && metric.ranking != nullptr) {
      name = metric.ranking == &Summary::top_sources ? "max_source_bytes" : "max_destination_bytes";
    }
    append_peak(name, peaks.values[index], metric);
  }
  if (options.weight == Weight::kBytes) {
    append_peak("valid_bytes", peaks.valid_bytes, {});
  }
  return output;
}

}  // namespace trafmat
