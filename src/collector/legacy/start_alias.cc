#include "collector/legacy/start_alias.h"

#include <fmt/compile.h>
#include <xxh_x86dispatch.h>

#include <algorithm>
#include <array>
#include <boost/unordered/unordered_flat_set.hpp>

namespace trafmat {
namespace {

constexpr std::uint64_t kMaxTriedTimestampCount = std::uint64_t{1} << 27;

struct TimeEncoding {
  // Returns the bits of the first tick of the microsecond `time`.
  [[nodiscard]] std::uint64_t encode_time(CaptureTime time) const {
    return is_pcap ? (time / kMicrosecondsPerSecond << 32) |
                         (time % kMicrosecondsPerSecond * ticks_per_microsecond)
                   : time * ticks_per_microsecond;
  }

  bool is_pcap = false;  // Otherwise pcapng.
  std::uint64_t ticks_per_microsecond = 1;
};

constexpr std::array<TimeEncoding, 4> kTimeEncodings{
    {{true, 1}, {true, 1000}, {false, 1}, {false, 1000}}};

std::uint64_t hash_start_alias(InputFormat format, std::uint64_t timestamp_bits) {
  std::array<char, 24> text{};
  const char* end = fmt::format_to(text.data(), FMT_COMPILE("{}@*"), timestamp_bits);
  return hash_alias(format, {text.data(), end});
}

using AliasSet = boost::unordered_flat_set<std::uint64_t>;

const TimeEncoding* find_time_encoding(const EncodedTime& example) {
  const auto* encoding = std::ranges::find_if(kTimeEncodings, [&](const TimeEncoding& candidate) {
    return example.bits - candidate.encode_time(example.time) < candidate.ticks_per_microsecond;
  });
  return encoding != kTimeEncodings.end() ? encoding : nullptr;
}

bool has_start_alias(InputFormat format, const TimeEncoding& encoding, CaptureTime time,
                     const AliasSet& aliases) {
  const std::uint64_t bits = encoding.encode_time(time);
  for (std::uint64_t tick = 0; tick < encoding.ticks_per_microsecond; ++tick) {
    if (aliases.contains(hash_start_alias(format, bits + tick))) {
      return true;
    }
  }
  return false;
}

}  // namespace

std::uint64_t hash_alias(InputFormat format, std::string_view text) {
  return XXH3_64bits_withSeed(text.data(), text.size(), static_cast<XXH64_hash_t>(format));
}

std::vector<std::uint64_t> compute_start_aliases(InputFormat format, CaptureTime time,
                                                 std::uint64_t timestamp_bits) {
  std::vector<std::uint64_t> aliases{hash_start_alias(format, timestamp_bits)};
  for (const TimeEncoding& encoding : kTimeEncodings) {
    for (std::uint64_t tick = 0; tick < encoding.ticks_per_microsecond; ++tick) {
      aliases.push_back(hash_start_alias(format, encoding.encode_time(time) + tick));
    }
  }
  std::ranges::sort(aliases);
  return aliases;
}

bool may_start_within(InputFormat format, const EncodedTime& example, const CaptureRange& period,
                      std::span<const std::uint64_t> aliases) {
  const TimeEncoding* encoding = find_time_encoding(example);
  if (encoding == nullptr ||
      period.end - period.begin >= kMaxTriedTimestampCount / encoding->ticks_per_microsecond) {
    return true;
  }
  const AliasSet alias_set(aliases.begin(), aliases.end());
  for (CaptureTime offset = 0; offset <= period.end - period.begin; ++offset) {
    if (has_start_alias(format, *encoding, period.begin + offset, alias_set)) {
      return true;
    }
  }
  return false;
}

std::function<bool(CaptureTime)> make_start_time_predicate(InputFormat format,
                                                           const EncodedTime& example,
                                                           std::span<const std::uint64_t> aliases) {
  return [format, encoding = find_time_encoding(example),
          alias_set = AliasSet(aliases.begin(), aliases.end()),
          tried_count = std::uint64_t{0}](CaptureTime time) mutable {
    if (encoding == nullptr) {
      return true;
    }
    tried_count += encoding->ticks_per_microsecond - 1;
    return tried_count < kMaxTriedTimestampCount &&
           has_start_alias(format, *encoding, time, alias_set);
  };
}

}  // namespace trafmat
