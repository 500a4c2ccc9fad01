#include "client/exporter_states.h"

#include <zstd.h>

#include "capture/files/byte_reader.h"
#include "capture/sampling/sample_position.h"

namespace trafmat {
namespace {

// The uncompressed format is any number of these, each followed by its state. The compressed format
// is kCompressedPrefix, and a zstd frame of the uncompressed one.
struct StateHeader {
  std::uint32_t id_digest = 0;
  std::uint32_t byte_count = 0;
};
static_assert(sizeof(StateHeader) == kExporterStateHeaderBytes);
static_assert(kMaxExporterStateCount * sizeof(StateHeader) <= kMaxUncompressedStateBytes);

constexpr std::string_view kCompressedPrefix = "zstd\xFF\xFF\xFF\xFF";  // An invalid StateHeader.
constexpr int kZstdLevel = 1;

std::string concatenate_states(const ExporterStates& states) {
  std::string output;
  for (const auto& [id_digest, state] : states) {
    const StateHeader header{id_digest, static_cast<std::uint32_t>(state.size())};
    output.append(reinterpret_cast<const char*>(&header), sizeof(header));
    output += state;
  }
  return output;
}

}  // namespace

std::string serialize_exporter_states(ExporterStates states, std::size_t max_bytes) {
  for (auto next_state = states.begin();;) {
    std::string uncompressed = concatenate_states(states);
    if (uncompressed.size() <= kMaxUncompressedStateBytes || next_state == states.end()) {
      return uncompressed;
    }
    std::string frame(ZSTD_compressBound(uncompressed.size()), '\0');
    const std::size_t frame_bytes = ZSTD_compress(frame.data(), frame.size(), uncompressed.data(),
                                                  uncompressed.size(), kZstdLevel);
    if (ZSTD_isError(frame_bytes) == 0 && kCompressedPrefix.size() + frame_bytes <= max_bytes) {
      return std::string(kCompressedPrefix).append(frame, 0, frame_bytes);
    }
    // Clearing an eighth of the bytes at once limits the number of compressions.
    for (std::size_t cleared_bytes = 0;
         cleared_bytes < uncompressed.size() / 8 && next_state != states.end(); ++next_state) {
      cleared_bytes += next_state->second.size();
      next_state->second.clear();
    }
  }
}

ExporterStates parse_exporter_states(std::string_view serialized) {
  std::string uncompressed;
  if (serialized.starts_with(kCompressedPrefix)) {
    serialized.remove_prefix(kCompressedPrefix.size());
    uncompressed.resize(kMaxExporterStateBytes);
    const std::size_t byte_count = ZSTD_decompress(uncompressed.data(), uncompressed.size(),
                                                   serialized.data(), serialized.size());
    uncompressed.resize(ZSTD_isError(byte_count) == 0 ? byte_count : 0);
    serialized = uncompressed;
  }
  ExporterStates states;
  for (ByteReader reader(as_byte_span(serialized));
       reader.get_remaining().size() >= sizeof(StateHeader);) {
    const auto header = load_unaligned<StateHeader>(reader.read_bytes(sizeof(StateHeader)).data());
    states.emplace(header.id_digest, as_string_view(reader.read_bytes(header.byte_count)));
  }
  return states;
}

}  // namespace trafmat
