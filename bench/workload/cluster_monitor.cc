#include "workload/cluster_monitor.h"

#include <boost/json/parse.hpp>

#include "common/cpu_time.h"
#include "common/file.h"

namespace trafmat {
namespace {

namespace json = boost::json;

// Returns the number that follows `label` in a file of /proc.
std::optional<std::uint64_t> read_kernel_counter(const std::string& path, std::string_view label) {
  const Result<std::string> text = read_file(path);
  const std::size_t position = text ? text->find(label) : std::string::npos;
  if (position == std::string::npos) {
    return std::nullopt;
  }
  return std::stoull(text->substr(position + label.size()));
}

// Only the nodes of `trafmat up` have a pid, and they are on this machine.
void add_kernel_counters(const ClusterFile& cluster, wire::ClusterSample& sample) {
  if (cluster.nodes.front().pid == 0) {
    return;
  }
  if (const auto byte_count = read_kernel_counter("/proc/net/dev", " lo:")) {
    sample.set_loopback_bytes(*byte_count);
  }
  for (const ClusterFileNode& node : cluster.nodes) {
    const auto byte_count =
        read_kernel_counter(fmt::format("/proc/{}/io", node.pid), "\nwrite_bytes:");
    if (byte_count && sample.nodes().contains(node.id)) {
      (*sample.mutable_nodes()->at(node.id).mutable_fields())["storage_written_bytes"] =
          static_cast<double>(*byte_count);
    }
  }
}

}  // namespace

ClusterMonitor::ClusterMonitor(DriverState& state, std::optional<TlsContext> etcd_tls)
    : state_(state),
      etcd_tls_(std::move(etcd_tls)),
      session_(state),
      valid_ends_(state.schedules.size()) {
  for (const ClusterFileNode& node : state.access.get_cluster_file().nodes) {
    http_addresses_[node.id] = node.http_address;
  }
}

Task<NodeCounterList> ClusterMonitor::read_all_counters() {
  return read_node_counters(state_.access, state_.analyst_tokens.front(), http_addresses_,
                            std::chrono::seconds(5));
}

Task<> ClusterMonitor::sample_status() {
  const Result<std::string> body = co_await session_.fetch_body("/v1/status");
  if (!body) {
    co_return;
  }
  const json::value status = json::parse(*body);
  wire::ClusterSample& sample = *state_.measurements.add_samples();
  sample.set_time(state_.clock.get_time());
  sample.set_machine_cpu_seconds(read_machine_cpu_time().busy_seconds);
  for (const json::value& node : status.at("nodes").as_array()) {
    if (node.as_object().contains("cpu_seconds")) {
      http_addresses_.emplace(node.at("id").to_number<NodeId>(),
                              node.at("http_address").as_string());
    }
    for (const auto& [key, value] : node.as_object()) {
      if (value.is_number() && node.as_object().contains("cpu_seconds")) {
        wire::NodeSample& node_sample =
            (*sample.mutable_nodes())[node.at("id").to_number<NodeId>()];
        (*node_sample.mutable_fields())[std::string(key)] = value.to_number<double>();
      }
    }
  }
  add_kernel_counters(state_.access.get_cluster_file(), sample);
  for (const json::value& feed : status.at("feeds").as_array()) {
    if (const json::value* valid_end = feed.as_object().if_contains("valid_packets")) {
      valid_ends_.at(feed.at("feed").to_number<FeedId>()) = valid_end->to_number<std::uint64_t>();
    }
    if (const json::value* lag = feed.as_object().if_contains("lag_seconds")) {
      sample.set_max_feed_lag_seconds(
          std::max(sample.max_feed_lag_seconds(), lag->to_number<double>()));
    }
  }
}

Task<Result<double>> ClusterMonitor::read_etcd_cpu_seconds() {
  constexpr std::string_view kMetricPrefix = "\nprocess_cpu_seconds_total ";
  if (!etcd_tls_) {
    co_return make_error(ErrorCode::kUnauthenticated, "no client certificate for etcd");
  }
  double cpu_seconds = 0;
  for (const ClusterFileEtcdMember& member : state_.access.get_cluster_file().etcd) {
    HttpConnection connection(member.client_address, *etcd_tls_);
    TRAFMAT_CO_ASSIGN(
        const HttpClientResponse response,
        co_await connection.execute_request({.target = "/metrics"}, std::chrono::seconds(2)));
    const std::size_t position = response.body.find(kMetricPrefix);
    if (position == std::string::npos) {
      co_return make_error(ErrorCode::kNotFound, "etcd at {} reports no CPU time",
                           member.client_address);
    }
    cpu_seconds += std::stod(response.body.substr(position + kMetricPrefix.size()));
  }
  co_return cpu_seconds;
}

}  // namespace trafmat
