#pragma once

#include <cstddef>
#include <memory>
#include <string_view>

#include "capture/decoding/decode_options.h"
#include "capture/record_decoder.h"

namespace trafmat {

// A larger state omits the exporters that were seen least recently.
inline constexpr std::size_t kMaxSampleSnapshotBytes = std::size_t{1} << 20;

// Returns a decoder for which all inputs are one stream of sFlow or IPFIX datagrams. It continues
// the decoder whose serialize_state() returned `snapshot`, unless that is empty. Fails if
// `snapshot` is malformed or of another version.
//
// A snapshot names the last record that it includes. If the feed has later records, skip_records()
// decodes them again. Without those records, the sequence numbers are discarded, with one unknown
// loss unless they were of a stream, whose intent states that loss.
Result<std::unique_ptr<RecordDecoder>> make_sample_decoder(InputFormat format,
                                                           const DecodeOptions& options,
                                                           std::string_view snapshot = {});

}  // namespace trafmat
