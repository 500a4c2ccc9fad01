#pragma once

#include <array>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "common/clock.h"
#include "common/cut.h"
#include "common/summary.h"

namespace trafmat {

enum class QueryClass : std::uint8_t {
  kNewestMerged,
  kEarlierMerged,
  kSingleFeed,
  kOpenMerged,
  kFeedSubset
};

inline constexpr std::array<std::string_view, 5> kQueryClassNames = {
    "newest_merged", "earlier_merged", "single_feed", "open_merged", "feed_subset"};

enum class SimulatedSelector : std::uint8_t { kIndex, kLatest, kOpen, kNow, kTime };

inline constexpr std::array<std::string_view, 5> kSelectorNames = {
    "index=K", "index=latest", "index=open", "at=now", "at=TIME"};

// One GET /v1/query with the default metrics.
struct SimulatedQuery {
  SimulatedSelector selector = SimulatedSelector::kNow;
  int level = kMinLevel;
  std::uint64_t index = 0;    // For kIndex.
  UnixMicros time = 0;        // For kTime.
  std::vector<FeedId> feeds;  // Increasing. Empty selects all.
  std::uint32_t top_count = kDefaultTopCount;

  [[nodiscard]] std::string format_target() const;
};

struct ParsedAnswer {
  bool is_open = false;
  int level = 0;
  Cut cut;
  std::vector<std::uint64_t> indices;  // One per entry of `cut`, like `sequences`.
  std::vector<OffsetRange> sequences;
  Summary summary;

  // Indexed by feed; 0 for a feed without a window.
  [[nodiscard]] std::vector<std::uint64_t> get_valid_ends(std::size_t feed_count) const;
};

// Parses the body of a response with status 200.
Result<ParsedAnswer> parse_answer(std::string_view body);

}  // namespace trafmat
