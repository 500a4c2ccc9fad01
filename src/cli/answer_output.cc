#include "cli/answer_output.h"

#include <boost/json.hpp>

namespace trafmat {
namespace {

namespace json = boost::json;

bool is_ranking(const json::key_value_pair& field) { return field.key().starts_with("top_"); }

bool is_total(const json::key_value_pair& field) {
  return field.value().is_number() && field.key() != "level";
}

bool is_link_ranking(std::string_view name) {
  return name.starts_with("top_fan_") || name.ends_with("_links");
}

const char* get_ranked_field(const json::object& answer) {
  return answer.contains("label_version") || answer.contains("label_file") ? "label" : "address";
}

// A cut of mixed sampling rates has no packet counts.
bool is_withheld(const json::object& answer, std::string_view ranking_name) {
  return !is_link_ranking(ranking_name) && answer.at("valid_packets").is_null();
}

void print_answer_csv(const json::object& answer) {
  Table table = {{"metric", "rank", get_ranked_field(answer), "value"}};
  for (const auto& field : answer) {
    if (is_total(field)) {
      table.push_back({field.key(), "", "", format_cell(field.value())});
    } else if (is_ranking(field)) {
      std::size_t rank = 0;
      for (const json::value& entry : field.value().as_array()) {
        table.push_back({field.key(), std::to_string(++rank),
                         format_cell(entry.at(get_ranked_field(answer))),
                         format_cell(entry.at("value"))});
      }
    }
  }
  for (const auto& row : tabulate_cut(answer)) {
    table.push_back({row[0], "", "", row[1]});
  }
  print_table(table, OutputFormat::kCsv);
}

void print_ranking(const json::object& answer, const json::key_value_pair& ranking) {
  const bool counts_links = is_link_ranking(ranking.key());
  if (is_withheld(answer, ranking.key())) {
    fmt::print("\n{} and the packet totals are withheld, because the sampling rates differ\n",
               std::string_view(ranking.key()));
    return;
  }
  const std::string unit = answer.contains("valid_bytes") ? "bytes" : "packets";
  const auto total = answer.at(counts_links ? "unique_links" : "valid_" + unit).to_number<double>();
  Table table = {{ranking.key(), counts_links ? "links" : unit, "share"}};
  for (const json::value& entry : ranking.value().as_array()) {
    table.push_back({format_cell(entry.at(get_ranked_field(answer))),
                     format_cell(entry.at("value")),
                     fmt::format("{:.2f}%", 100 * entry.at("value").to_number<double>() / total)});
  }
  fmt::print("\n");
  print_table(table, OutputFormat::kTable);
}

void print_answer_tables(const json::object& answer) {
  if (answer.contains("windows")) {
    print_cut(answer);
    fmt::print("\n");
  }
  print_totals(answer);
  for (const auto& field : answer) {
    if (is_ranking(field)) {
      print_ranking(answer, field);
    }
  }
}

}  // namespace

void append_maxima_json(json::object& answer) {
  const bool has_bytes = answer.contains("valid_bytes");
  for (const auto& [name, ranking_name] :
       {std::pair(has_bytes ? "max_source_bytes" : "max_source_packets", "top_sources"),
        {has_bytes ? "max_destination_bytes" : "max_destination_packets", "top_destinations"},
        {"max_fan_out", "top_fan_out"},
        {"max_fan_in", "top_fan_in"},
        {"max_source_links", "top_source_links"},
        {"max_destination_links", "top_destination_links"}}) {
    if (const json::value* field = answer.if_contains(ranking_name)) {
      const json::array& ranking = field->as_array();
      const auto maximum = ranking.empty() ? 0 : ranking[0].at("value").to_number<std::uint64_t>();
      answer[name] = is_withheld(answer, ranking_name) ? json::value() : json::value(maximum);
    }
  }
}

std::string describe_selection(const json::object& answer) {
  const auto format_field = [&](const char* name) { return format_cell(answer.at(name)); };
  return answer.contains("level")
             ? fmt::format("Level {}, {}", format_field("level"), format_field("state"))
             : fmt::format("From {} to {}, {}", format_field("from"), format_field("to"),
                           format_field("state"));
}

void print_cut(const json::object& answer, std::FILE* file) {
  fmt::print(file, "{}\n", describe_selection(answer));
  // The windows' skipped packets make a wide column, so their sum replaces it if there is one.
  json::value windows = answer.at("windows");
  const json::value* skipped = answer.if_contains("skipped_by_reason");
  const bool has_skipped_sum = skipped != nullptr && skipped->is_object();
  if (has_skipped_sum) {
    for (json::value& window : windows.as_array()) {
      window.as_object().stable_erase("skipped_by_reason");
    }
  }
  print_table(make_table(windows), OutputFormat::kTable, file);
  if (has_skipped_sum) {
    fmt::print(file, "skipped_by_reason: {}\n", format_cell(*skipped));
  }
  for (const auto& field : answer) {
    if (field.key().ends_with("_feeds") && !field.value().as_array().empty()) {
      fmt::print(file, "{}: {}\n", std::string_view(field.key()), format_cell(field.value()));
    }
  }
}

void print_totals(const json::object& answer, std::FILE* file) {
  for (const auto& field : answer) {
    if (is_total(field) || field.key() == "label_version") {
      fmt::print(file, "{:<24} {}\n", std::string_view(field.key()), format_cell(field.value()));
    }
  }
}

Table tabulate_cut(const json::object& answer) {
  Table table;
  for (const auto& field : answer) {
    if (field.key().ends_with("_feeds")) {
      table.push_back({field.key(), format_cell(field.value())});
    } else if (!is_total(field) && !is_ranking(field)) {
      flatten_fields(field.value(), field.key(), table);
    }
  }
  return table;
}

void print_answer(const json::object& answer, OutputFormat format) {
  switch (format) {
    case OutputFormat::kJson:
      return fmt::print("{}\n", json::serialize(answer));
    case OutputFormat::kCsv:
      return print_answer_csv(answer);
    case OutputFormat::kTable:
      return print_answer_tables(answer);
  }
}

}  // namespace trafmat
