#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <string>
#include <string_view>

namespace trafmat {

// The results of SampleDecoder::serialize_exporters(), by the digest of their id.
using ExporterStates = std::map<std::uint32_t, std::string>;

// Larger states are compressed.
inline constexpr std::size_t kMaxUncompressedStateBytes = 2560;

// Returns at most `max_bytes`, which is at least kMaxUncompressedStateBytes. States that do not fit
// are stored as empty strings.
[[nodiscard]] std::string serialize_exporter_states(ExporterStates states, std::size_t max_bytes);
[[nodiscard]] ExporterStates parse_exporter_states(std::string_view serialized);

}  // namespace trafmat
