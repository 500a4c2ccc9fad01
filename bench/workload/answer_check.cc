#include "workload/answer_check.h"

#include <fmt/format.h>

#include <boost/json/parse.hpp>
#include <random>

#include "common/summary_json.h"
#include "workload/simulated_query.h"

namespace trafmat {
namespace {

namespace json = boost::json;

std::vector<std::string> list_differences(const Summary& actual, const Summary& expected) {
  std::vector<std::string> differences;
  for (const auto& [name, field] : {std::pair{"valid_packets", &Summary::valid_packets},
                                    {"unique_links", &Summary::unique_links},
                                    {"max_link_packets", &Summary::max_link_packets}}) {
    if (actual.*field != expected.*field) {
      differences.push_back(
          fmt::format("{}={}, expected {}", name, actual.*field, expected.*field));
    }
  }
  if (actual.valid_bytes != expected.valid_bytes) {
    differences.push_back(fmt::format("valid_bytes={}, expected {}", actual.valid_bytes.value_or(0),
                                      expected.valid_bytes.value_or(0)));
  }
  for (const auto& [name, field] : {std::pair{"top_sources", &Summary::top_sources},
                                    {"top_destinations", &Summary::top_destinations},
                                    {"top_fan_out", &Summary::top_fan_out},
                                    {"top_fan_in", &Summary::top_fan_in}}) {
    if (actual.*field != expected.*field) {
      differences.push_back(fmt::format(
          "{} differs at index={}", name,
          std::ranges::mismatch(actual.*field, expected.*field).in1 - (actual.*field).begin()));
    }
  }
  return differences;
}

Weight get_weight(const wire::SampledAnswer& sample) {
  return sample.target().find("weight=bytes") != std::string::npos ? Weight::kBytes
                                                                   : Weight::kPackets;
}

QueryOptions make_filter_options(const wire::SampledAnswer& sample, FilterParameter parameter) {
  QueryOptions options{.top_count = sample.top_count(), .weight = get_weight(sample)};
  const std::array prefix_lists = {
      &options.source_filter.included, &options.destination_filter.included,
      &options.source_filter.excluded, &options.destination_filter.excluded};
  prefix_lists.at(static_cast<std::size_t>(parameter))
      ->push_back({sample.filter().address(), sample.filter().prefix_length()});
  return options;
}

QueryOptions make_query_options(const wire::SampledAnswer& sample) {
  const auto query_class = static_cast<QueryClass>(sample.query_class());
  if (query_class == QueryClass::kFilter) {
    return make_filter_options(sample, static_cast<FilterParameter>(sample.filter().parameter()));
  }
  return {.top_count = sample.top_count(),
          .group_prefix_length = query_class == QueryClass::kGrouping ? kGroupingPrefixLength : 32,
          .weight = get_weight(sample)};
}

json::value convert_port(PortClass port) {
  if (port == kNoPort) {
    return nullptr;
  }
  return port == kHighPort ? json::value("32768-65535") : json::value(port);
}

json::object compute_service_fields(const Oracle& oracle, const wire::SampledAnswer& sample,
                                    const Cut& cut) {
  json::object fields;
  json::object rankings;
  for (const auto& [direction, parameter] :
       {std::pair("sent", FilterParameter::kSources),
        std::pair("received", FilterParameter::kDestinations)}) {
    json::array& ranking = rankings[direction].emplace_array();
    std::uint64_t total_bytes = 0;
    for (const auto& [key, packet_count, byte_count] :
         oracle.rank_services(cut, make_filter_options(sample, parameter))) {
      total_bytes += byte_count;
      if (const Service service = Service::from_key(key); ranking.size() < sample.top_count()) {
        ranking.emplace_back(
            json::object{{"protocol", +service.protocol},
                         {"source_port", convert_port(service.source_port)},
                         {"destination_port", convert_port(service.destination_port)},
                         {"packets", packet_count},
                         {"bytes", byte_count}});
      }
    }
    fields[fmt::format("{}_bytes", direction)] = total_bytes;
  }
  fields["top_services"] = std::move(rankings);
  return fields;
}

// Returns the fields of the drill-down of `cut`, except `feeds`.
json::object compute_drill_down(const Oracle& oracle, const wire::SampledAnswer& sample,
                                const Cut& cut) {
  const auto summarize_links = [&](FilterParameter parameter) {
    QueryOptions options = make_filter_options(sample, parameter);
    options.count_unique_addresses = true;
    return oracle.summarize_cut(cut, options);
  };
  const Summary sent = summarize_links(FilterParameter::kSources);
  const Summary received = summarize_links(FilterParameter::kDestinations);
  return {{"sent_packets", sent.valid_packets},
          {"sent_links", sent.unique_links},
          {"fan_out", sent.unique_destinations.value()},
          {"top_destinations", convert_ranking(sent.top_destinations, sample.top_count())},
          {"received_packets", received.valid_packets},
          {"received_links", received.unique_links},
          {"fan_in", received.unique_sources.value()},
          {"top_sources", convert_ranking(received.top_sources, sample.top_count())}};
}

std::vector<std::string> list_drill_down_differences(const Oracle& oracle,
                                                     const wire::SampledAnswer& sample,
                                                     const Cut& cut) {
  std::vector<std::string> differences;
  const json::value answer = json::parse(sample.body());
  json::object fields = compute_drill_down(oracle, sample, cut);
  if (sample.target().find("services=true") != std::string::npos) {
    for (const auto& [name, value] : compute_service_fields(oracle, sample, cut)) {
      fields[name] = value;
    }
  }
  for (const auto& [name, expected] : fields) {
    if (!answer.as_object().contains(name) || answer.at(name) != expected) {
      differences.push_back(fmt::format("{} differs", std::string_view(name)));
    }
  }
  for (std::size_t index = 0; index < cut.size(); ++index) {
    const json::object expected = compute_drill_down(oracle, sample, {cut[index]});
    for (const char* name : {"sent_packets", "sent_links", "received_packets", "received_links"}) {
      if (answer.at("feeds").at(index).at(name) != expected.at(name)) {
        differences.push_back(fmt::format("{} of feed={} differs", name, cut[index].feed));
      }
    }
  }
  return differences;
}

}  // namespace

wire::OracleCheck check_answer(const Oracle& oracle, const wire::SampledAnswer& sample) {
  const auto query_class = static_cast<QueryClass>(sample.query_class());
  const std::vector<ParsedAnswer> answers = parse_answers(query_class, sample.body()).value();
  const ParsedAnswer& answer = answers[std::random_device()() % answers.size()];
  std::vector<std::string> differences;
  if (query_class == QueryClass::kDrillDown) {
    differences = list_drill_down_differences(oracle, sample, answer.cut);
  } else if (query_class != QueryClass::kWindowListing) {
    differences = list_differences(answer.summary,
                                   oracle.summarize_cut(answer.cut, make_query_options(sample)));
  }
  wire::OracleCheck check;
  check.set_query_class(sample.query_class());
  check.set_level(sample.level());
  if (!differences.empty()) {
    check.set_difference(fmt::format("{} differs from the oracle: {}", sample.target(),
                                     fmt::join(differences, "; ")));
  }
  return check;
}

}  // namespace trafmat
