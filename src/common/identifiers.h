#pragma once

#include <cstdint>

namespace trafmat {

using NodeId = std::uint32_t;
using FeedId = std::uint32_t;
using Epoch = std::uint64_t;

// A feed's log has the feed's id.
using LogId = std::uint32_t;
inline constexpr LogId kPublisherLog = 0xFFFFFFFF;
// The publisher's node also leads these two.
inline constexpr LogId kRollupLog = 0xFFFFFFFD;
inline constexpr LogId kLabelLog = 0xFFFFFFFC;

[[nodiscard]] constexpr bool is_feed_log(LogId log) { return log < kLabelLog; }

inline constexpr std::uint32_t kMaxFeedCount = 1024;
inline constexpr std::uint32_t kMaxNodeCount = 1024;

}  // namespace trafmat
