#pragma once

#include <cstdint>
#include <optional>
#include <string_view>
#include <vector>

#include "common/clock.h"
#include "common/cut.h"
#include "common/parameters.h"
#include "common/summary.h"
#include "query/select/resolved_cut.h"

// Parses the parameters of the query API. Each function ignores the parameters that it does not
// name, and returns kInvalidArgument for a bad value.
namespace trafmat {

struct Selector {
  enum class Kind : std::uint8_t { kIndex, kLatest, kNow, kTime, kOpen };

  Kind kind = Kind::kNow;
  int level = kMinLevel;
  std::optional<std::vector<FeedId>> feeds;  // Sorted and distinct. Absent for `all`.
  std::vector<std::uint64_t> indexes;        // For kIndex: one, or one per feed in feed order.
  UnixMicros time = 0;                       // For kTime.

  // Whether its cut advances as packets arrive.
  [[nodiscard]] bool is_live() const { return kind != Kind::kIndex && kind != Kind::kTime; }
  bool operator==(const Selector&) const = default;
};

// Reads `level`, `feeds`, `index` and `at`. Relative times count back from `now`.
Result<Selector> parse_selector(const Parameters& parameters, UnixMicros now);

// Reads `feeds`. Returns nullopt for `all`.
Result<std::optional<std::vector<FeedId>>> parse_feeds(const Parameters& parameters);

// Reads `from` and `to`, which default to `-5m` and `now`.
Result<TimeRange> parse_time_range(const Parameters& parameters, UnixMicros now);

// Reads `top`, `metrics`, `weight`, `group`, `sources`, `destinations`, `exclude_sources` and
// `exclude_destinations`.
Result<QueryOptions> parse_query_options(const Parameters& parameters);

// Returns `default_value` if the parameter is absent.
[[nodiscard]] std::string_view get_parameter_or(const Parameters& parameters, std::string_view name,
                                                std::string_view default_value);

// Accepts `now`, RFC 3339, or a relative time such as `-1h`.
Result<UnixMicros> parse_time_parameter(std::string_view name, std::string_view text,
                                        UnixMicros now);

}  // namespace trafmat
