#pragma once

#include <cstddef>
#include <span>

#include "anonymize/crypto_pan.h"
#include "capture/input.h"
#include "cli/export_output.h"
#include "query/explore/export_format.h"

namespace trafmat {

// Writes the matrix of the valid packets of `inputs`, read in order, and warns about lost packets.
// Addresses stay unchanged if `crypto_pan` is null. Returns kInvalidArgument for a live input.
Status export_inputs(std::span<const Input> inputs, const CryptoPan* crypto_pan,
                     const ExportOptions& options, std::size_t thread_count, ExportOutput& output);

}  // namespace trafmat
