#include "query/peaks.h"

#include <boost/json/value.hpp>
#include <tuple>

#include "common/summary_json.h"
#include "query/cut_quality.h"

namespace trafmat {
namespace {

namespace json = boost::json;

bool is_higher(const Peak& left, const Peak& right) {
  return std::tuple(left.value * left.sampling_rate, right.time.from, right.window) >
         std::tuple(right.value * right.sampling_rate, left.time.from, left.window);
}

json::object make_peak_json(const Peak& peak, const PeakMetric& metric,
                            const QueryOptions& options) {
  json::object output{{"value", peak.value}};
  if (metric.ranking != nullptr) {
    output = convert_ranking({{peak.address, peak.value}}, 1, options.group_prefix_length)
                 .front()
                 .as_object();
  }
  if (peak.sampling_rate > 1) {
    output["sampling_rate"] = peak.sampling_rate;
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

Peaks& Peaks::operator+=(const Peaks& other) {
  for (std::size_t index = 0; index < values.size(); ++index) {
    if (other.values[index].value != 0 && is_higher(other.values[index], values[index])) {
      values[index] = other.values[index];
    }
  }
  cut_count += other.cut_count;
  skipped_cut_count += other.skipped_cut_count;
  return *this;
}

Peaks make_peaks(std::span<const Window> windows, const Summary& summary, const Peak& location) {
  const std::optional<std::uint32_t> sampling_rate = find_common_sampling_rate(windows);
  Peaks peaks{.cut_count = 1};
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
  return peaks;
}

json::object make_peaks_json(const Peaks& peaks, const QueryOptions& options) {
  json::object output;
  for (std::size_t index = 0; index < kPeakMetrics.size(); ++index) {
    const PeakMetric& metric = kPeakMetrics[index];
    json::value& field =
        output[options.group_prefix_length == 32 ? metric.name : metric.grouped_name];
    if (peaks.values[index].value != 0) {
      field = make_peak_json(peaks.values[index], metric, options);
    }
  }
  return output;
}

}  // namespace trafmat
