#include "cli/resampling_output.h"

#include <fmt/format.h>

#include <boost/json/value.hpp>

#include "cli/diagnostics.h"

namespace trafmat {

void append_resampling_json(const ResamplingStatistics& statistics, boost::json::object& output) {
  if (statistics.loss.packet_count != 0 || statistics.loss.unknown_loss_count != 0) {
    output["lost_packets"] = statistics.loss.packet_count;
    output["unknown_losses"] = statistics.loss.unknown_loss_count;
  }
  if (statistics.loss.unobserved_microseconds != 0) {
    output["unobserved_seconds"] = statistics.loss.get_unobserved_seconds();
  }
  if (statistics.is_sampled) {
    output["sampling_rate"] = statistics.sampling_rate;
    output["represented_packets"] = statistics.represented_packet_count;
    output["resampled_samples"] =
        statistics.thinned_sample_count + statistics.repeated_sample_count;
  }
}

void clear_unknown_rate_json(std::span<const InputStatistics> inputs, boost::json::object& output) {
  for (const InputStatistics& input : inputs) {
    for (const std::string_view name :
         {"sampling_rate", "represented_packets", "represented_bytes"}) {
      if (input.samples && input.samples->has_unknown_rate && output.contains(name)) {
        output[name] = nullptr;
      }
    }
  }
}

std::optional<std::string> describe_thinning(const ResamplingStatistics& statistics) {
  if (statistics.thinned_sample_count == 0) {
    return std::nullopt;
  }
  return fmt::format("{} samples were thinned to the sampling rate of 1:{}",
                     statistics.thinned_sample_count, statistics.sampling_rate);
}

void print_resampling_warnings(const ResamplingStatistics& statistics) {
  if (const auto thinning = describe_thinning(statistics)) {
    print_diagnostic("warning: {}\n", *thinning);
  }
}

}  // namespace trafmat
