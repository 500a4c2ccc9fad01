#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "common/clock.h"
#include "common/result.h"
#include "control/placement/failure_domains.h"
#include "control/placement/placement.h"
#include "matrix/tile_split.h"
#include "protocol/part.pb.h"

namespace trafmat {

// A write or read of a part waits at most this much longer for one node than for the others, before
// it goes around that node. Doing so sends more bytes, so it would overload a link that is merely
// busy. By then, a node that has failed or keeps falling behind has usually lost its tiles.
inline constexpr Duration kMaxPartDelay = std::chrono::milliseconds(750);

// With fewer nodes a group has one data part, so its parity is no smaller than the log's copies.
inline constexpr std::size_t kMinLayoutNodeCount = 5;

struct PartNode {
  NodeId id = 0;
  std::string rpc_address;
  TileSet tiles;
  // Its share of the parts that no owner needs, relative to the other nodes. 0 if it gets no part.
  std::size_t weight = 0;
  TileSet standby_tiles;
};

// How to split frames, and where to send their parts. Any layout is safe: an outdated one only
// makes holders forward tiles that they do not own, or the leader ask for other parts. Immutable.
struct PartLayout {
  // Returns kInvalidArgument unless the tiles of message.nodes() are disjoint and complete.
  static Result<std::shared_ptr<const PartLayout>> parse(const wire::PartLayout& message);

  // Null if frames stay whole.
  [[nodiscard]] const TileSplitter* get_splitter() const { return splitter ? &*splitter : nullptr; }

  std::uint64_t placement_version = 0;
  std::vector<PartNode> nodes;
  FailureDomains domains;
  std::optional<TileSplitter> splitter;   // One tile set per node that has tiles.
  std::size_t min_split_bytes = 0;        // A smaller frame stays whole.
  std::uint64_t min_split_byte_rate = 0;  // As in wire::PartLayout.
};

using PartLayoutPtr = std::shared_ptr<const PartLayout>;

// With cells, the feed's holder has all tiles of each cell. Otherwise all feeds have one layout.
[[nodiscard]] wire::PartLayout make_part_layout(const PlacementPtr& placement, FeedId feed);

}  // namespace trafmat
