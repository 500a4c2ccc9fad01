#pragma once

#include <compare>
#include <cstdint>

#include "common/identifiers.h"

namespace trafmat {

// Names the bytes of one data or parity part. Equal ids have equal bytes.
struct PartId {
  FeedId feed = 0;
  std::uint64_t valid_begin = 0;  // Of its frame.
  std::uint64_t attempt = 0;      // Random. It differs whenever a frame is split or grouped anew.
  std::uint32_t index = 0;        // In the frame's manifest.

  auto operator<=>(const PartId&) const = default;
};

// What a node knows about a part without reading it.
struct PartInfo {
  PartId id;
  std::uint64_t valid_end = 0;  // Of its frame.
  std::uint32_t byte_count = 0;
  bool is_parity = false;
  // Repair wrote it, so the manifest may name another node.
  bool is_relocated = false;
  // A committed manifest is known to name it. Kept in memory only, so false after a restart.
  bool is_committed = false;

  bool operator==(const PartInfo&) const = default;
};

}  // namespace trafmat
