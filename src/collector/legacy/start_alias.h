#pragma once

#include <cstdint>
#include <functional>
#include <span>
#include <string_view>
#include <vector>

#include "capture/decoding/decode_options.h"
#include "collector/ledger/capture_ranges.h"

// Release 0.1.0 stored no capture time, but one alias of a file is a hash of the bits of its first
// timestamp, which depend on the file's format.
namespace trafmat {

[[nodiscard]] std::uint64_t hash_alias(InputFormat format, std::string_view text);

// Returns the aliases of `timestamp_bits`, and of `time` in pcap and pcapng with microseconds and
// with any nanoseconds, which a conversion may have truncated. The result is sorted.
[[nodiscard]] std::vector<std::uint64_t> compute_start_aliases(InputFormat format, CaptureTime time,
                                                               std::uint64_t timestamp_bits);

// A timestamp of a file, which shows that file's encoding of times.
struct EncodedTime {
  CaptureTime time = 0;
  std::uint64_t bits = 0;  // As InputStatistics::first_timestamp.
};

// Returns false only if no timestamp of `period` in the encoding of `example` has one of
// `aliases`. Takes a few seconds at most, because it tries no period of over 2^27 timestamps.
[[nodiscard]] bool may_start_within(InputFormat format, const EncodedTime& example,
                                    const CaptureRange& period,
                                    std::span<const std::uint64_t> aliases);

// Returns a function that tells whether a time in the encoding of `example` has one of `aliases`.
// In an encoding of nanoseconds, it tries only the first 2^27 timestamps.
[[nodiscard]] std::function<bool(CaptureTime)> make_start_time_predicate(
    InputFormat format, const EncodedTime& example, std::span<const std::uint64_t> aliases);

}  // namespace trafmat
