#include <map>
#include <numeric>
#include <set>

#include "workload/report/latency_sample.h"
#include "workload/report/sections.h"

namespace trafmat {
namespace {

namespace json = boost::json;

constexpr double kMaxUsageGrowth = 1.15;

using NodeValues = std::map<NodeId, double>;

double get_field(const wire::NodeSample& node, const std::string& name) {
  const auto field = node.fields().find(name);
  return field == node.fields().end() ? 0 : field->second;
}

double sum_values(const NodeValues& values) {
  return std::transform_reduce(values.begin(), values.end(), 0.0, std::plus(),
                               [](const auto& entry) { return entry.second; });
}

double find_max_value(const NodeValues& values) {
  return values.empty()
             ? 0
             : std::ranges::max_element(values, {}, &NodeValues::value_type::second)->second;
}

json::value compute_imbalance(const NodeValues& values) {
  return round_for_report(find_max_value(values) * static_cast<double>(values.size()) /
                          sum_values(values));
}

// A node whose CPU time falls has restarted, and its counters have begun again at 0.
NodeValues compute_counter_increases(const wire::DriverMeasurements& driver,
                                     const std::string& name) {
  NodeValues increases;
  std::map<NodeId, const wire::NodeSample*> previous_samples;
  for (const wire::ClusterSample& sample : driver.samples()) {
    for (const auto& [node, current] : sample.nodes()) {
      if (const wire::NodeSample* previous = std::exchange(previous_samples[node], &current)) {
        const bool has_restarted =
            get_field(current, "cpu_seconds") < get_field(*previous, "cpu_seconds");
        increases[node] +=
            get_field(current, name) - (has_restarted ? 0 : get_field(*previous, name));
      }
    }
  }
  return increases;
}

NodeValues find_node_peaks(const wire::DriverMeasurements& driver, const std::string& name) {
  NodeValues peaks;
  for (const wire::ClusterSample& sample : driver.samples()) {
    for (const auto& [node, fields] : sample.nodes()) {
      peaks[node] = std::max(peaks[node], get_field(fields, name));
    }
  }
  return peaks;
}

double sum_over_nodes(const wire::ClusterSample& sample, const std::string& name) {
  double total = 0;
  for (const auto& [node, fields] : sample.nodes()) {
    total += get_field(fields, name);
  }
  return total;
}

double find_peak_total(const wire::DriverMeasurements& driver, const std::string& name,
                       double begin_time = 0,
                       double end_time = std::numeric_limits<double>::max()) {
  double peak = 0;
  for (const wire::ClusterSample& sample : driver.samples()) {
    if (sample.time() >= begin_time && sample.time() < end_time) {
      peak = std::max(peak, sum_over_nodes(sample, name));
    }
  }
  return peak;
}

// Returns the fields that hold a part of a node's CPU time.
std::set<std::string> list_cpu_fields(const wire::DriverMeasurements& driver) {
  std::set<std::string> names;
  for (const auto& [node, sample] : driver.samples(0).nodes()) {
    for (const auto& [name, value] : sample.fields()) {
      if (name.ends_with("_cpu_seconds")) {
        names.insert(name);
      }
    }
  }
  return names;
}

void add_cpu_section(const wire::RunRecord& record, Report& report) {
  const wire::DriverMeasurements& driver = record.driver();
  json::array& rows = report.sections["cpu"].emplace_array();
  const auto add_row = [&](const std::string& name, double seconds,
                           const json::value& imbalance = {}) {
    const double ns_per_packet = 1e9 * seconds / static_cast<double>(report.packet_count);
    rows.push_back({{"processes", name},
                    {"seconds", round_for_report(seconds)},
                    {"cores", round_for_report(seconds / record.scenario().end_time())},
                    {"ns_per_packet", round_for_report(ns_per_packet)},
                    {"max_over_mean", imbalance}});
    return ns_per_packet;
  };
  const auto add_node_row = [&](const std::string& name, const std::string& field) {
    const NodeValues increases = compute_counter_increases(driver, field);
    return add_row(name, sum_values(increases), compute_imbalance(increases));
  };
  double collector_seconds = 0;
  double generator_seconds = 0;
  for (const wire::CollectorMeasurements& collector : record.collectors()) {
    collector_seconds += collector.cpu_seconds();
    generator_seconds += collector.generator_cpu_seconds();
  }
  report.cpu_ns_per_packet = add_row("collectors", collector_seconds);
  add_row("collectors.generator", generator_seconds);
  report.cpu_ns_per_packet += add_node_row("nodes", "cpu_seconds");
  for (const std::string& field : list_cpu_fields(driver)) {
    add_node_row("nodes." + field.substr(0, field.rfind("_cpu_seconds")), field);
  }
  if (driver.has_etcd_cpu_seconds()) {
    report.cpu_ns_per_packet += add_row("etcd", driver.etcd_cpu_seconds());
  } else {
    add_row("etcd", std::nan(""));
  }
  report.cpu_ns_per_packet += add_row("analysts", driver.cpu_seconds());
  add_row("total", report.cpu_ns_per_packet * static_cast<double>(report.packet_count) / 1e9);
  add_row("analysts_machine", driver.samples().rbegin()->machine_cpu_seconds() -
                                  driver.samples(0).machine_cpu_seconds());
}

void add_memory_section(const wire::RunRecord& record, Report& report) {
  const wire::DriverMeasurements& driver = record.driver();
  const double idle_bytes = sum_over_nodes(driver.samples(0), "resident_bytes");
  const NodeValues peaks = find_node_peaks(driver, "peak_resident_bytes");
  std::uint64_t max_link_count = 0;
  for (const wire::QueryMeasurement& query : driver.queries()) {
    max_link_count = std::max(max_link_count, query.unique_links());
  }
  report.sections["node_memory"] = {
      {"idle_bytes", idle_bytes},
      {"sum_of_peaks_bytes", sum_values(peaks)},
      {"max_peak_bytes", find_max_value(peaks)},
      {"peak_tile_bytes", find_peak_total(driver, "tile_memory_bytes")},
      {"peak_tile_max_over_mean", compute_imbalance(find_node_peaks(driver, "tile_memory_bytes"))},
      {"peak_spilled_bytes", find_peak_total(driver, "tile_spilled_bytes")},
      {"largest_answer_links", max_link_count},
      {"peak_bytes_per_link",
       round_for_report((sum_values(peaks) - idle_bytes) / static_cast<double>(max_link_count))}};
}

// The kernel's count also covers spill files and logs, but only the processes that ran on this
// machine from the beginning have it.
void add_disk_section(const wire::RunRecord& record, Report& report) {
  NodeValues written_bytes = compute_counter_increases(record.driver(), "storage_written_bytes");
  const auto has_kernel_count = [](const auto& node) {
    return node.second.fields().contains("storage_written_bytes");
  };
  if (sum_values(written_bytes) == 0 ||
      !std::ranges::all_of(record.driver().samples().rbegin()->nodes(), has_kernel_count)) {
    written_bytes = compute_counter_increases(record.driver(), "disk_written_bytes");
  }
  report.sections["disk"] = {
      {"written_bytes", sum_values(written_bytes)},
      {"peak_used_bytes", find_peak_total(record.driver(), "disk_used_bytes")},
      {"bytes_per_packet",
       round_for_report(sum_values(written_bytes) / static_cast<double>(report.packet_count))},
      {"max_over_mean", compute_imbalance(written_bytes)}};
}

void add_network_section(const wire::DriverMeasurements& driver, Report& report) {
  if (driver.samples(0).has_loopback_bytes()) {
    const auto byte_count = static_cast<double>(driver.samples().rbegin()->loopback_bytes() -
                                                driver.samples(0).loopback_bytes());
    report.sections["network"] = {
        {"loopback_bytes", byte_count},
        {"bytes_per_packet",
         round_for_report(byte_count / static_cast<double>(report.packet_count))}};
  }
}

void add_growth_section(const wire::RunRecord& record, Report& report) {
  const double third = record.scenario().end_time() / 3;
  json::array& rows = report.sections["usage_growth"].emplace_array();
  for (const std::string field : {"resident_bytes", "disk_used_bytes"}) {
    const double middle_peak = find_peak_total(record.driver(), field, third, 2 * third);
    const double last_peak = find_peak_total(record.driver(), field, 2 * third);
    rows.push_back(
        {{"field", field}, {"middle_third_peak", middle_peak}, {"last_third_peak", last_peak}});
    if (last_peak > kMaxUsageGrowth * middle_peak) {
      report.add_violation(ViolationKind::kTiming,
                           "peak {} grew from {} to {} in the last third of the run", field,
                           middle_peak, last_peak);
    }
  }
}

}  // namespace

void add_resource_sections(const wire::RunRecord& record, Report& report) {
  add_memory_section(record, report);
  add_disk_section(record, report);
  add_network_section(record.driver(), report);
  if (record.scenario().requires_flat_usage()) {
    add_growth_section(record, report);
  }
  add_cpu_section(record, report);
}

}  // namespace trafmat
