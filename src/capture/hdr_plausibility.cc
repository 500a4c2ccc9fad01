#include "capture/hdr_plausibility.h"

#include <algorithm>
#include <array>
#include <string_view>

#include "capture/status_counts.h"

namespace trafmat {

bool has_many_undefined_statuses(ByteSpan bytes) {
  const std::span headers(reinterpret_cast<const PacketHeader*>(bytes.data()),
                          std::min(bytes.size(), kProbeBytes) / sizeof(PacketHeader));
  StatusCounts counts{};
  add_status_counts(headers, counts);
  return headers.size() >= 2 && 3 * counts.back() >= headers.size();
}

bool has_foreign_signature(ByteSpan bytes) {
  static constexpr auto kSignatures = std::to_array<std::string_view>({
      "\xA1\xB2\xC3\xD4", "\xD4\xC3\xB2\xA1", "\xA1\xB2\x3C\x4D", "\x4D\x3C\xB2\xA1",  // pcap
      "\n\r\r\n",                                                                      // pcapng
      "\x28\xB5\x2F\xFD",                                                              // Zstandard
      "\xFD\x37\x7A\x58",                                                              // xz
      "BZh9",                                                                          // bzip2
  });
  return std::ranges::count(kSignatures, as_string_view(bytes).substr(0, 4)) != 0;
}

}  // namespace trafmat
