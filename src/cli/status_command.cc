#include <boost/json.hpp>

#include "cli/client_options.h"
#include "cli/table.h"
#include "common/text.h"

namespace trafmat {
namespace {

namespace json = boost::json;

// Replaces byte counts and seconds with text for people.
void add_units(json::object& object) {
  for (auto& field : object) {
    if (field.key().ends_with("_bytes")) {
      field.value() = format_byte_size(field.value().to_number<std::uint64_t>());
    } else if (field.key().ends_with("_seconds") && field.value().is_number()) {
      field.value() = fmt::format("{:.2f}", field.value().to_number<double>());
    }
  }
}

void print_section(json::value& rows, const std::vector<std::string>& columns) {
  for (json::value& row : rows.as_array()) {
    add_units(row.as_object());
  }
  fmt::print("\n");
  print_table(make_table(rows, columns), OutputFormat::kTable);
}

void print_skip_reasons(const json::array& feeds) {
  Table table = {{"feed", "skip_reason", "packets"}};
  for (const json::value& feed : feeds) {
    if (const json::value* reasons = feed.as_object().if_contains("skipped_by_reason")) {
      for (const auto& [reason, count] : reasons->as_object()) {
        if (count != 0) {
          table.push_back({format_cell(feed.at("feed")), reason, format_cell(count)});
        }
      }
    }
  }
  if (table.size() > 1) {
    fmt::print("\n");
    print_table(table, OutputFormat::kTable);
  }
}

// Lists the logs that have a problem or unreadable data, and the windows whose loss is accepted.
void print_damaged_logs(const json::object& status) {
  Table table = {{"log", "unavailable_segments", "lost_ranges", "problem"}};
  const auto add_row = [&](const std::string& name, const json::value& log) {
    const json::object& fields = log.as_object();
    const json::value* count = fields.if_contains("unavailable_segments");
    std::string ranges;
    if (const json::value* lost = fields.if_contains("lost_ranges")) {
      for (const json::value& range : lost->as_array()) {
        ranges +=
            fmt::format("{}{}-{}", ranges.empty() ? "" : " ", format_cell(range.at("valid_begin")),
                        format_cell(range.at("valid_end")));
      }
    }
    if ((count != nullptr && *count != 0) || !log.at("problem").is_null()) {
      table.push_back({name, count != nullptr ? format_cell(*count) : "", ranges,
                       format_cell(log.at("problem"))});
    }
  };
  for (const json::value& feed : status.at("feeds").as_array()) {
    if (feed.as_object().contains("unavailable_segments")) {
      add_row(format_cell(feed.at("feed")), feed);
    }
  }
  for (const char* name : {"publisher", "rollups", "labels"}) {
    if (const json::value* log = status.if_contains(name)) {
      add_row(name, *log);
    }
  }
  if (table.size() > 1) {
    fmt::print("\n");
    print_table(table, OutputFormat::kTable);
  }
}

void print_fault_tolerance(const json::object& tolerance) {
  fmt::print("When healthy, it survives the loss of {} of its nodes at once{}\n",
             format_cell(tolerance.at("nodes")),
             tolerance.at("zones") == 0 ? "" : ", or of a zone");
  for (const json::value& limit : tolerance.at("limits").as_array()) {
    fmt::print("Limit: {}\n", format_cell(limit));
  }
}

void print_status_tables(json::object status) {
  add_units(status);
  fmt::print("Cluster {} is {}: {} degraded segments, {} left to repair\n",
             format_cell(status["cluster_id"]),
             status["healthy"].as_bool() ? "healthy" : "degraded",
             format_cell(status["degraded_segments"]), format_cell(status["repair_pending_bytes"]));
  // Nodes of release 0.3.0 and earlier report neither of these.
  if (const json::object* tolerance = status["fault_tolerance"].if_object()) {
    print_fault_tolerance(*tolerance);
  }
  if (status.contains("feature_version")) {
    fmt::print("Feature version {}; the highest that every node supports is {}\n",
               format_cell(status.at("feature_version")),
               format_cell(status.at("max_feature_version")));
  }
  for (const json::value& node : status["nodes"].as_array()) {
    for (const char* field : {"audit_copies_pending", "disk_repair_pending"}) {
      if (const json::value* value = node.as_object().if_contains(field);
          value != nullptr && *value == true) {
        fmt::print("Node {} has {}\n", format_cell(node.at("id")), field);
      }
    }
  }
  // Nodes of release 0.1.0 report neither field.
  if (const json::array* warnings = status["warnings"].if_array()) {
    for (const json::value& warning : *warnings) {
      fmt::print("Warning: {}\n", format_cell(warning));
    }
    print_section(status["etcd"], {"etcd_address", "version", "database_bytes", "problem"});
  }
  print_section(status["nodes"],
                {"id", "http_address", "zone", "state", "version", "safe_to_stop", "tiles",
                 "resident_bytes", "disk_used_bytes", "disk_available_bytes", "problem"});
  print_section(status["feeds"],
                {"feed", "name", "state", "leader", "seen_packets", "valid_packets",
                 "skipped_packets", "lost_packets", "unknown_losses", "unobserved_seconds",
                 "sampling_rate", "lag_seconds", "last_acknowledged", "problem"});
  print_skip_reasons(status["feeds"].as_array());
  print_damaged_logs(status);
}

struct StatusCommand {
  ClientOptions client;
  OutputFormat format = OutputFormat::kTable;

  void add_options(CLI::App& command) {
    client.add_options(command);
    add_format_option(command, format);
  }

  Status run() const {
    TRAFMAT_ASSIGN(const std::string body, client.send_request({.path = "/v1/status"}));
    if (format == OutputFormat::kJson) {
      fmt::print("{}", body);
    } else if (format == OutputFormat::kCsv) {
      Table table = {{"field", "value"}};
      flatten_fields(json::parse(body), "", table);
      print_table(table, format);
    } else {
      print_status_tables(json::parse(body).as_object());
    }
    return {};
  }
};

const CommandRegistration kRegistration("status", {"Show the health of nodes and feeds",
                                                   "  trafmat status --cluster cluster.json",
                                                   &configure_command<StatusCommand>});

}  // namespace
}  // namespace trafmat
