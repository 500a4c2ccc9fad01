#pragma once

#include <boost/json/object.hpp>
#include <optional>
#include <string>

#include "capture/sampling/resampler.h"

namespace trafmat {

// Appends the input's loss, if it has any, and its sampling, if it is sampled.
void append_resampling_json(const ResamplingStatistics& statistics, boost::json::object& output);

// Sets the sampling fields of `output` to null if an input has samples of an unknown rate.
void clear_unknown_rate_json(std::span<const InputStatistics> inputs, boost::json::object& output);

// Returns a sentence if samples had a lower rate than the output, so that some were discarded.
[[nodiscard]] std::optional<std::string> describe_thinning(const ResamplingStatistics& statistics);

void print_resampling_warnings(const ResamplingStatistics& statistics);

}  // namespace trafmat
