#include "query/history/follow_request.h"

#include <absl/strings/str_split.h>

#include <utility>
#include <vector>

#include "common/text.h"
#include "query/publish/frontier.h"

namespace trafmat {
namespace {

constexpr std::size_t kMaxLimit = 256;
constexpr std::uint64_t kMaxTime = std::uint64_t{1} << 62;
constexpr Duration kMaxWaitTimeout = std::chrono::seconds(30);

Result<FrontierName> parse_frontier_name(const std::string& text) {
  const std::vector<std::string> fields = absl::StrSplit(text, '-');
  if (fields.size() % 2 != 0 || fields.size() > 2 * (1 + kMaxOutageCount)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the frontier of cursor has {} fields, expected an even number up to {}",
                      fields.size(), 2 * (1 + kMaxOutageCount));
  }
  FrontierName name;
  TRAFMAT_ASSIGN(name.time, parse_integer("the time of cursor", fields[0], 0, kMaxTime));
  TRAFMAT_ASSIGN(name.id, parse_integer("the id of cursor", fields[1]));
  for (std::size_t index = 2; index < fields.size(); index += 2) {
    TimeRange& outage = name.outages.emplace_back();
    TRAFMAT_ASSIGN(outage.from, parse_integer("an outage of cursor", fields[index], 1, kMaxTime));
    TRAFMAT_ASSIGN(outage.to, parse_integer("an outage of cursor", fields[index + 1], 1, kMaxTime));
  }
  return name;
}

Result<FollowCursor> parse_cursor(const std::string& text, int level) {
  const std::vector<std::string> items = absl::StrSplit(text, ',');
  const std::vector<std::string> head = absl::StrSplit(items.front(), absl::MaxSplits('@', 1));
  if (head.front() != std::to_string(level)) {
    return make_error(ErrorCode::kInvalidArgument, "cursor must begin with level={}", level);
  }
  FollowCursor cursor;
  if (head.size() > 1) {
    TRAFMAT_ASSIGN(cursor.frontier, parse_frontier_name(head[1]));
  }
  for (const std::string& item : std::span(items).subspan(1)) {
    const std::pair<std::string, std::string> fields =
        absl::StrSplit(item, absl::MaxSplits(':', 1));
    TRAFMAT_ASSIGN(const FeedId feed,
                   parse_integer("a feed of cursor", fields.first, 0, kMaxFeedCount - 1));
    const std::vector<std::string> numbers = absl::StrSplit(fields.second, absl::MaxSplits(':', 1));
    FollowPosition position;
    TRAFMAT_ASSIGN(position.index, parse_integer("an index of cursor", numbers.at(0)));
    if (numbers.size() > 1) {
      TRAFMAT_ASSIGN(position.rollback_version, parse_integer("a version of cursor", numbers[1]));
    }
    if (!cursor.positions.emplace(feed, position).second) {
      return make_error(ErrorCode::kInvalidArgument, "cursor names feed={} twice", feed);
    }
  }
  return cursor;
}

Result<std::optional<QueryOptions>> parse_follow_options(Parameters parameters) {
  const std::string_view metrics = get_parameter_or(parameters, "metrics", "default");
  const bool has_metrics = metrics != "none";
  if (has_metrics && metrics != "default" && metrics != "all") {
    return make_error(ErrorCode::kInvalidArgument, "metrics={} must be default, all or none",
                      metrics);
  }
  if (!has_metrics) {
    parameters.erase("metrics");
  }
  TRAFMAT_TRY(parse_integer("top", get_parameter_or(parameters, "top", "1"), 1, kStoredTopCount));
  TRAFMAT_ASSIGN(const QueryOptions options, parse_query_options(parameters));
  return has_metrics ? std::optional(options) : std::nullopt;
}

}  // namespace

std::string format_cursor(int level, const FollowCursor& cursor) {
  std::string text = std::to_string(level);
  if (cursor.frontier) {
    fmt::format_to(std::back_inserter(text), "@{}-{}", cursor.frontier->time, cursor.frontier->id);
    for (const TimeRange outage : cursor.frontier->outages) {
      fmt::format_to(std::back_inserter(text), "-{}-{}", outage.from, outage.to);
    }
  }
  for (const auto& [feed, position] : cursor.positions) {
    fmt::format_to(std::back_inserter(text), ",{}:{}", feed, position.index);
    if (position.index != 0 && position.rollback_version != 0) {
      fmt::format_to(std::back_inserter(text), ":{}", position.rollback_version);
    }
  }
  return text;
}

Result<FollowRequest> parse_follow_request(const Parameters& parameters, UnixMicros now) {
  TRAFMAT_TRY(check_parameter_names(
      parameters, {"level", "feeds", "cursor", "from", "wait", "limit", "top", "metrics", "weight",
                   "group", "sources", "destinations", "exclude_sources", "exclude_destinations"}));
  FollowRequest request;
  TRAFMAT_ASSIGN(request.selector, parse_selector(parameters, now));
  if (parameters.contains("cursor")) {
    TRAFMAT_ASSIGN(request.cursor, parse_cursor(parameters.at("cursor"), request.selector.level));
  } else if (parameters.contains("from")) {
    TRAFMAT_ASSIGN(request.from, parse_time_parameter("from", parameters.at("from"), now));
  }
  TRAFMAT_ASSIGN(
      request.limit,
      parse_integer("limit", get_parameter_or(parameters, "limit", std::to_string(kMaxLimit)), 1,
                    kMaxLimit));
  const std::string_view wait = get_parameter_or(parameters, "wait", "20s");
  TRAFMAT_ASSIGN(request.wait_timeout, parse_duration("wait", wait));
  if (request.wait_timeout > kMaxWaitTimeout) {
    return make_error(ErrorCode::kInvalidArgument, "wait={} exceeds the limit of {}s", wait,
                      to_seconds(kMaxWaitTimeout));
  }
  TRAFMAT_ASSIGN(request.options, parse_follow_options(parameters));
  return request;
}

}  // namespace trafmat
