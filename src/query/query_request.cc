#include "query/query_request.h"

#include <map>
#include <string>

#include "common/list_text.h"
#include "common/prefix_text.h"
#include "common/text.h"

namespace trafmat {
namespace {

Result<std::vector<FeedId>> parse_feed_list(std::string_view text) {
  return parse_id_list("feeds", text, kMaxFeedCount - 1);
}

// `indexes` pairs with the feeds in the order in which `feed_list` names them. Returns it in
// increasing feed order.
Result<std::vector<std::uint64_t>> sort_indexes_by_feed(const std::vector<std::uint64_t>& indexes,
                                                        std::string_view feed_list) {
  std::map<FeedId, std::size_t> positions;
  for (const std::string& item : split_list(feed_list)) {
    TRAFMAT_ASSIGN(const std::vector<FeedId> feeds, parse_feed_list(item));
    for (const FeedId feed : feeds) {
      if (!positions.emplace(feed, positions.size()).second) {
        return make_error(ErrorCode::kInvalidArgument,
                          "feeds names feed={} twice, so its index is ambiguous", feed);
      }
    }
  }
  if (positions.size() != indexes.size()) {
    return make_error(ErrorCode::kInvalidArgument, "index has {} values, but feeds selects {}",
                      indexes.size(), positions.size());
  }
  std::vector<std::uint64_t> sorted;
  sorted.reserve(indexes.size());
  for (const auto& [feed, position] : positions) {
    sorted.push_back(indexes[position]);
  }
  return sorted;
}

Status parse_index(std::string_view text, std::string_view feed_list, Selector& selector) {
  if (text == "latest" || text == "open") {
    selector.kind = text == "latest" ? Selector::Kind::kLatest : Selector::Kind::kOpen;
    return {};
  }
  selector.kind = Selector::Kind::kIndex;
  const std::uint64_t max_index = (UINT64_MAX >> selector.level) - 1;
  for (const std::string& item : split_list(text)) {
    const Result<std::uint64_t> index = parse_integer("index", item, 0, max_index);
    if (!index) {
      return make_error(ErrorCode::kInvalidArgument, "{}, a list of them, latest or open",
                        index.error().message);
    }
    selector.indexes.push_back(*index);
  }
  if (selector.indexes.size() > 1 && selector.feeds) {
    TRAFMAT_ASSIGN(selector.indexes, sort_indexes_by_feed(selector.indexes, feed_list));
  }
  return {};
}

Result<std::vector<AddressPrefix>> parse_prefixes(const Parameters& parameters,
                                                  const std::string& name) {
  std::vector<AddressPrefix> prefixes;
  if (!parameters.contains(name)) {
    return prefixes;
  }
  const std::vector<std::string> items = split_list(parameters.at(name));
  if (items.size() > kMaxFilterPrefixCount) {
    return make_error(ErrorCode::kInvalidArgument, "{} has {} prefixes; the limit is {}", name,
                      items.size(), kMaxFilterPrefixCount);
  }
  for (const std::string& item : items) {
    const std::string item_name = fmt::format("{}[{}]", name, prefixes.size());
    TRAFMAT_ASSIGN(prefixes.emplace_back(), parse_prefix(item_name, item));
  }
  return prefixes;
}

Result<AddressFilter> parse_filter(const Parameters& parameters, const std::string& name) {
  AddressFilter filter;
  TRAFMAT_ASSIGN(filter.included, parse_prefixes(parameters, name));
  TRAFMAT_ASSIGN(filter.excluded, parse_prefixes(parameters, "exclude_" + name));
  return filter;
}

}  // namespace

std::string_view get_parameter_or(const Parameters& parameters, std::string_view name,
                                  std::string_view default_value) {
  const auto parameter = parameters.find(name);
  return parameter == parameters.end() ? default_value : std::string_view(parameter->second);
}

Result<UnixMicros> parse_time_parameter(std::string_view name, std::string_view text,
                                        UnixMicros now) {
  Result<UnixMicros> time = text == "now" ? now : parse_time(text, now);
  if (!time) {
    return make_error(ErrorCode::kInvalidArgument,
                      "{}={} must be now, RFC 3339 (2027-01-08T12:00:00Z) or relative (-1h)", name,
                      text);
  }
  return time;
}

Result<TimeRange> parse_time_range(const Parameters& parameters, UnixMicros now) {
  TimeRange range;
  TRAFMAT_ASSIGN(range.from,
                 parse_time_parameter("from", get_parameter_or(parameters, "from", "-5m"), now));
  TRAFMAT_ASSIGN(range.to,
                 parse_time_parameter("to", get_parameter_or(parameters, "to", "now"), now));
  if (range.from < 0 || range.from > range.to) {
    return make_error(ErrorCode::kInvalidArgument, "from={} must be between 1970 and to={}",
                      format_time(range.from), format_time(range.to));
  }
  return range;
}

Result<std::optional<std::vector<FeedId>>> parse_feeds(const Parameters& parameters) {
  std::optional<std::vector<FeedId>> feeds;
  if (const std::string_view text = get_parameter_or(parameters, "feeds", "all"); text != "all") {
    TRAFMAT_ASSIGN(feeds, parse_feed_list(text));
  }
  return feeds;
}

Result<Selector> parse_selector(const Parameters& parameters, UnixMicros now) {
  Selector selector;
  TRAFMAT_ASSIGN(const std::string_view level, get_required_parameter(parameters, "level"));
  TRAFMAT_ASSIGN(selector.level, parse_integer("level", level, kMinLevel, kMaxLevel));
  TRAFMAT_ASSIGN(selector.feeds, parse_feeds(parameters));

  if (parameters.contains("index")) {
    if (parameters.contains("at")) {
      return make_error(ErrorCode::kInvalidArgument, "index and at cannot be combined");
    }
    TRAFMAT_TRY(parse_index(parameters.at("index"), get_parameter_or(parameters, "feeds", "all"),
                            selector));
  } else if (const std::string_view time = get_parameter_or(parameters, "at", "now");
             time != "now") {
    selector.kind = Selector::Kind::kTime;
    TRAFMAT_ASSIGN(selector.time, parse_time_parameter("at", time, now));
  }
  return selector;
}

Result<QueryOptions> parse_query_options(const Parameters& parameters) {
  QueryOptions options;
  if (parameters.contains("top")) {
    TRAFMAT_ASSIGN(options.top_count, parse_integer("top", parameters.at("top"), 1, kMaxTopCount));
  }
  const std::string_view metrics = get_parameter_or(parameters, "metrics", "default");
  if (metrics != "default" && metrics != "all") {
    return make_error(ErrorCode::kInvalidArgument, "metrics={} must be default or all", metrics);
  }
  options.count_unique_addresses = metrics == "all";
  const std::string_view weight = get_parameter_or(parameters, "weight", "packets");
  if (weight != "packets" && weight != "bytes") {
    return make_error(ErrorCode::kInvalidArgument, "weight={} must be packets or bytes", weight);
  }
  options.weight = weight == "bytes" ? Weight::kBytes : Weight::kPackets;
  TRAFMAT_ASSIGN(options.group_prefix_length,
                 parse_integer("group", get_parameter_or(parameters, "group", "32"), 1, 32));
  TRAFMAT_ASSIGN(options.source_filter, parse_filter(parameters, "sources"));
  TRAFMAT_ASSIGN(options.destination_filter, parse_filter(parameters, "destinations"));
  return options;
}

}  // namespace trafmat
