#pragma once

#include <cstddef>
#include <span>
#include <vector>

#include "anonymize/crypto_pan.h"
#include "capture/input.h"
#include "capture/sampling/resampler.h"
#include "matrix/layer.h"

namespace trafmat {

struct InputMatrix {
  std::vector<LayerPtr> layers;  // Their sum is the matrix of the valid headers.
  StatusCounts status_counts{};
  ResamplingStatistics resampling;
  std::vector<InputStatistics> statistics;  // One per input.
};

// Returns kInvalidArgument for a live input.
Status check_inputs_are_finite(std::span<const Input> inputs);

// Reads `inputs` to their ends, in order, on `thread_count` threads. Addresses stay unchanged if
// `crypto_pan` is null. Returns kInvalidArgument for a live input, and for one whose options keep
// details that it lacks.
Result<InputMatrix> build_input_matrix(std::span<const Input> inputs, const CryptoPan* crypto_pan,
                                       std::size_t thread_count);

}  // namespace trafmat
