#include "workload/simulated_query.h"

#include <fmt/format.h>

#include <boost/json/monotonic_resource.hpp>
#include <boost/json/parse.hpp>
#include <stdexcept>

#include "common/prefix_text.h"

namespace trafmat {
namespace {

namespace json = boost::json;

std::string format_selector(const SimulatedQuery& query) {
  if (query.selector == SimulatedSelector::kIndex) {
    return fmt::format("index={}", query.index);
  }
  if (query.selector == SimulatedSelector::kTime) {
    return "at=" + format_time(query.time);
  }
  return std::string(kSelectorNames[static_cast<std::size_t>(query.selector)]);
}

std::uint64_t get_integer(const json::value& object, std::string_view key) {
  return object.at(key).to_number<std::uint64_t>();
}

Ranking get_ranking(const json::value& answer, std::string_view key) {
  Ranking ranking;
  for (const json::value& entry : answer.at(key).as_array()) {
    const Result<AddressPrefix> prefix = parse_prefix(key, entry.at("address").as_string());
    if (!prefix) {
      throw std::invalid_argument(prefix.error().message);
    }
    ranking.push_back({prefix->address, get_integer(entry, "value")});
  }
  return ranking;
}

void add_window(const json::value& window, ParsedAnswer& answer) {
  answer.cut.push_back({window.at("feed").to_number<FeedId>(),
                        {get_integer(window, "valid_begin"), get_integer(window, "valid_end")}});
  answer.indices.push_back(get_integer(window, "index"));
  answer.sequences.push_back(
      {get_integer(window, "sequence_begin"), get_integer(window, "sequence_end")});
}

ParsedAnswer convert_answer(QueryClass query_class, const json::value& document) {
  ParsedAnswer answer{.is_open = document.at("state") != "sealed",
                      .level = document.at("level").to_number<int>()};
  for (const json::value& window : document.at("windows").as_array()) {
    add_window(window, answer);
  }
  if (query_class != QueryClass::kDrillDown) {
    const bool is_grouped = query_class == QueryClass::kGrouping;
    answer.summary = {
        .valid_packets = get_integer(document, "valid_packets"),
        .unique_links = get_integer(document, "unique_links"),
        .max_link_packets = get_integer(document, "max_link_packets"),
        .top_sources = get_ranking(document, "top_sources"),
        .top_destinations = get_ranking(document, "top_destinations"),
        .top_fan_out = get_ranking(document, is_grouped ? "top_source_links" : "top_fan_out"),
        .top_fan_in = get_ranking(document, is_grouped ? "top_destination_links" : "top_fan_in")};
    if (document.as_object().contains("valid_bytes")) {
      answer.summary.valid_bytes = get_integer(document, "valid_bytes");
    }
  }
  return answer;
}

}  // namespace

std::vector<std::size_t> list_query_classes(const wire::Scenario& scenario) {
  const bool has_services =
      static_cast<DetailLevel>(scenario.detail_level()) == DetailLevel::kServices;
  std::vector<std::size_t> classes;
  for (std::size_t index = 0; index < kQueryClassNames.size(); ++index) {
    if (index < kAnalystClassCount || scenario.investigator_count() != 0 ||
        (has_services && static_cast<QueryClass>(index) == QueryClass::kDrillDown)) {
      classes.push_back(index);
    }
  }
  return classes;
}

std::string SimulatedQuery::format_target() const {
  const std::string parameters = fmt::format(
      "level={}&{}&top={}{}{}{}{}", level, format_selector(*this), top_count,
      feeds.empty() ? "" : "&feeds=", fmt::join(feeds, ","),
      weight == Weight::kBytes ? "&weight=bytes" : "", needs_services ? "&services=true" : "");
  switch (query_class) {
    case QueryClass::kFilter:
      return fmt::format("/v1/query?{}&{}={}", parameters,
                         kFilterParameterNames[static_cast<std::size_t>(filter_parameter)],
                         format_prefix(prefix));
    case QueryClass::kGrouping:
      return fmt::format("/v1/query?{}&group={}", parameters, kGroupingPrefixLength);
    case QueryClass::kDrillDown:
      return fmt::format("/v1/drill-down?{}&address={}", parameters, format_prefix(prefix));
    case QueryClass::kHistory:
      return fmt::format("/v1/history?level={}&from={}&to={}&top={}", level,
                         format_time(time - kHistoryRangeMicros), format_time(time), top_count);
    case QueryClass::kWindowListing:
      return fmt::format("/v1/windows?level={}&to={}", level, format_time(time));
    default:
      return "/v1/query?" + parameters;
  }
}

std::vector<std::uint64_t> ParsedAnswer::get_valid_ends(std::size_t feed_count) const {
  std::vector<std::uint64_t> valid_ends(feed_count);
  for (const auto& [feed, range] : cut) {
    if (feed < feed_count) {
      valid_ends[feed] = range.end;
    }
  }
  return valid_ends;
}

Result<std::vector<ParsedAnswer>> parse_answers(QueryClass query_class, std::string_view body) try {
  json::monotonic_resource memory;
  const json::value document = json::parse(body, &memory);
  std::vector<ParsedAnswer> answers;
  if (query_class == QueryClass::kHistory) {
    for (const json::value& point : document.at("points").as_array()) {
      answers.push_back(convert_answer(query_class, point));
    }
  } else if (query_class == QueryClass::kWindowListing) {
    for (const json::value& feed : document.at("feeds").as_array()) {
      for (const json::value& window : feed.at("windows").as_array()) {
        answers.push_back({.level = document.at("level").to_number<int>()});
        add_window(window, answers.back());
      }
    }
  } else {
    answers.push_back(convert_answer(query_class, document));
  }
  if (answers.empty()) {
    throw std::invalid_argument("it has no window, although one had sealed");
  }
  return answers;
} catch (const std::exception& exception) {
  return make_error(ErrorCode::kCorrupt, "malformed answer: {}", exception.what());
}

}  // namespace trafmat
