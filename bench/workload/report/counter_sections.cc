#include <map>
#include <set>

#include "workload/report/latency_sample.h"
#include "workload/report/sections.h"

namespace trafmat {
namespace {

namespace json = boost::json;

// Sums each series over all processes. A node's later processes begin at 0.
std::map<std::string, double> compute_series_increases(const wire::RunRecord& record) {
  std::map<std::string, double> increases;
  std::set<NodeId> read_nodes;
  const auto add_final_counters = [&](const auto& list) {
    for (const wire::NodeCounters& counters : list) {
      read_nodes.insert(counters.node());
      for (const auto& [series, value] : counters.values()) {
        increases[series] += value;
      }
    }
  };
  add_final_counters(record.driver().final_counters());
  for (const wire::AppliedFault& fault : record.applied_faults()) {
    add_final_counters(fault.final_counters());
  }
  for (const wire::NodeCounters& counters : record.driver().initial_counters()) {
    for (const auto& [series, value] : counters.values()) {
      increases[series] -= read_nodes.contains(counters.node()) ? value : 0;
    }
  }
  return increases;
}

}  // namespace

void add_counter_sections(const wire::RunRecord& record, Report& report) {
  struct MethodTotals {
    std::string name;
    double call_count = 0;
    double byte_count = 0;
  };
  std::map<std::string, MethodTotals> methods;
  std::map<std::string, double> totals;
  for (const auto& [series, increase] : compute_series_increases(record)) {
    constexpr std::string_view kMethodLabel = "{method=\"";
    const std::size_t label_begin = series.find('{');
    const std::string name = series.substr(0, label_begin);
    if (name == "rpc_requests_total" || name == "rpc_request_bytes_total" ||
        name == "rpc_response_bytes_total") {
      const std::size_t begin = label_begin + kMethodLabel.size();
      const std::string method = series.substr(begin, series.find('"', begin) - begin);
      MethodTotals& entry = methods.try_emplace(method, method).first->second;
      (name == "rpc_requests_total" ? entry.call_count : entry.byte_count) += increase;
    } else {
      totals[series.find("feed=") == std::string::npos ? series : name] += increase;
    }
  }

  json::object& counters = report.sections["counters"].emplace_object();
  counters["responding_nodes"] = record.driver().final_counters_size();
  for (const auto& [name, total] : totals) {
    counters[name] = round_for_report(total);
  }

  std::vector<MethodTotals> rows = {{"all"}};
  for (const auto& [name, method] : methods) {
    if (method.call_count > 0) {
      rows.front().call_count += method.call_count;
      rows.front().byte_count += method.byte_count;
      rows.push_back(method);
    }
  }
  std::ranges::sort(rows.begin() + 1, rows.end(), std::greater(), &MethodTotals::byte_count);
  const auto packet_count = static_cast<double>(report.packet_count);
  json::array& section = report.sections["rpc"].emplace_array();
  for (const auto& [name, call_count, byte_count] : rows) {
    section.push_back(
        {{"method", name},
         {"calls", static_cast<std::uint64_t>(call_count)},
         {"calls_per_million_packets", round_for_report(1e6 * call_count / packet_count)},
         {"bytes", static_cast<std::uint64_t>(byte_count)},
         {"bytes_per_packet", round_for_report(byte_count / packet_count)}});
  }
}

}  // namespace trafmat
