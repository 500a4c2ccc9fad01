#pragma once

#include <array>
#include <bit>
#include <cstddef>
#include <cstdint>
#include <string_view>

namespace trafmat {

static_assert(std::endian::native == std::endian::little, "all formats are little-endian");

// Why a header belongs to no window. A status above kOther is counted as kOther.
enum class HeaderStatus : std::uint8_t {
  kValid = 0,
  kNotIp = 1,
  kIpv6 = 2,
  kTruncated = 3,  // The capture ends before both addresses.
  kMalformed = 4,  // Wrong IP version or header length.
  kUnsupportedEncapsulation = 5,
  kOther = 6,
};

inline constexpr std::array<std::string_view, 7> kHeaderStatusNames = {
    "valid", "not_ip", "ipv6", "truncated", "malformed", "unsupported_encapsulation", "other"};

// Header counts, indexed by HeaderStatus.
using StatusCounts = std::array<std::uint64_t, kHeaderStatusNames.size()>;

[[nodiscard]] constexpr std::size_t get_status_index(std::uint8_t status) {
  constexpr auto kOtherIndex = static_cast<std::size_t>(HeaderStatus::kOther);
  return status < kOtherIndex ? status : kOtherIndex;
}

// One record of a .hdr stream. Addresses are numeric: 1.2.3.4 is 0x01020304.
struct [[gnu::packed, gnu::may_alias]] PacketHeader {
  std::uint32_t source;
  std::uint32_t destination;
  std::uint8_t status;  // A HeaderStatus; any nonzero value is invalid.

  bool operator==(const PacketHeader&) const = default;
};
static_assert(sizeof(PacketHeader) == 9);

inline constexpr std::size_t kMaxBatchHeaderCount = std::size_t{1} << 22;

}  // namespace trafmat
