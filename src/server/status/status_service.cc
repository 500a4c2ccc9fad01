#include "server/status/status_service.h"

#include <unistd.h>

#include <boost/json.hpp>
#include <ranges>

#include "common/future.h"
#include "common/process.h"
#include "control/cluster_view.h"
#include "control/placement/redundancy.h"
#include "layers/tile_service.h"
#include "protocol/server.pb.h"
#include "query/explore/audit_log.h"
#include "query/query_service.h"
#include "server/feed_name_table.h"
#include "server/membership_recorder.h"
#include "server/status/cluster_status.h"
#include "server/status/etcd_monitor.h"
#include "server/status/fault_tolerance.h"
#include "server/status/status_warnings.h"
#include "server/table_store.h"
#include "storage/files/part_store.h"
#include "storage/log/log_service.h"
#include "storage/log/metadata/metadata.h"

namespace trafmat {
namespace {

namespace json = boost::json;

constexpr RpcMethod<wire::NodeStatusRequest, wire::NodeStatusResponse> kNodeStatusMethod{
    "server.node_status"};
constexpr RpcMethod<wire::NodeStatusRequest, wire::NodeStatusResponse> kClusterStatusMethod{
    "server.cluster_status", TrafficClass::kBulk};
constexpr Duration kNodeStatusTimeout = std::chrono::seconds(2);

// Adds a series for each number and Boolean in `status`, and one that tells whether it has a
// problem.
void export_status_fields(const json::object& status, std::string_view subject,
                          const prometheus::Labels& labels, Metrics& metrics) {
  for (const auto& [key, value] : status) {
    const auto set_gauge = [&](double number) {
      metrics
          .get_gauge(
              fmt::format("{}_{}", subject, std::string_view(key)),
              fmt::format("The field {} of a {} in /v1/status.", std::string_view(key), subject),
              labels)
          .Set(number);
    };
    if (key == "problem") {
      set_gauge(value.is_null() ? 0 : 1);
    } else if (value.is_bool()) {
      set_gauge(value.get_bool() ? 1 : 0);
    } else if (value.is_number() && key != subject) {
      set_gauge(value.to_number<double>());
    } else if (key == "skipped_by_reason") {
      for (const auto& [reason, count] : value.as_object()) {
        prometheus::Labels reason_labels = labels;
        reason_labels["reason"] = reason;
        export_status_fields({{key, count}}, subject, reason_labels, metrics);
      }
    }
  }
}

}  // namespace

StatusService::StatusService(StatusSources sources) : sources_(sources) {
  sources_.cluster.get_rpc_server().register_handler(
      kNodeStatusMethod, sources_.context.runtime.get_next_executor(),
      [this](RpcRequest<wire::NodeStatusRequest> request)
          -> Task<RpcResult<wire::NodeStatusResponse>> {
        json::object status = co_await get_node_status();
        status["audit_copies_pending"] =
            sources_.audit.has_unconfirmed_copies(request.message.audit_holders_hash());
        if (sources_.membership.is_repair_unrecorded()) {
          status[kRepairPendingField] = true;
        }
        status[kIncarnationField] = sources_.cluster.get_incarnation();
        std::vector<NodeId> peers =
            sources_.cluster.get_peer_health().list_unreachable_peers(Clock::now());
        std::erase_if(peers, [placement = sources_.cluster.get_placement()](NodeId peer) {
          return !placement->is_node_up(peer);
        });
        if (!peers.empty()) {
          status[kUnreachablePeersField] = json::array(peers.begin(), peers.end());
        }
        wire::NodeStatusResponse response;
        response.set_json(json::serialize(status));
        co_return response;
      });
  sources_.cluster.get_rpc_server().register_handler(
      kClusterStatusMethod,
      [this](RpcRequest<wire::NodeStatusRequest>) -> Task<RpcResult<wire::NodeStatusResponse>> {
        wire::NodeStatusResponse response;
        response.set_json(json::serialize(co_await collect_cluster_status()));
        co_return response;
      });
}

Task<json::object> StatusService::get_node_status() {
  const ReplicaStatus replicas = co_await sources_.logs.get_replica_status();
  const QueryStatus queries = co_await sources_.queries.get_status();
  const ClusterViewStatus view = sources_.cluster.get_status();
  const SegmentStoreStatus store = sources_.store.get_status();
  const PartStoreStatus parts = sources_.parts.get_status();
  const WorkerPool& workers = sources_.context.workers;
  const TileStatus tiles = sources_.tiles.get_status();
  const Result<ProcessUsage> read_usage = read_process_usage(getpid());
  const ProcessUsage usage = read_usage ? *read_usage : ProcessUsage();

  json::object feed_lags;
  const PlacementPtr placement = sources_.cluster.get_placement();
  for (const FeedInfo& feed : placement->feeds) {
    if (feed.leader == sources_.cluster.get_node_id()) {
      feed_lags[std::to_string(feed.id)] = to_seconds(sources_.tiles.get_delivery_lag(feed.id));
    }
  }
  json::object status{
      {"id", sources_.cluster.get_node_id()},
      {"version", TRAFMAT_VERSION},
      {"problem", convert_problem(view.has_etcd_lost_data ? kEtcdDataLossProblem
                                  : read_usage            ? replicas.problem
                                                          : read_usage.error().message)},
      {"etcd_reachable", view.is_etcd_reachable},
      {"cpu_seconds", usage.user_cpu_seconds + usage.system_cpu_seconds},
      {"system_cpu_seconds", usage.system_cpu_seconds},
      {"ingest_cpu_seconds", to_seconds(workers.get_cpu_time(Priority::kIngest))},
      {"seal_cpu_seconds", to_seconds(workers.get_cpu_time(Priority::kMerge))},
      {"query_cpu_seconds", to_seconds(workers.get_cpu_time(Priority::kQuery))},
      {"threads", usage.thread_count},
      {"peer_connections", view.outgoing_connection_count},
      {"resident_bytes", usage.resident_bytes},
      {"ingest_delay_seconds", to_seconds(workers.get_queueing_delay(Priority::kIngest))},
      {"seal_delay_seconds", to_seconds(workers.get_queueing_delay(Priority::kMerge))},
      {"query_delay_seconds", to_seconds(workers.get_queueing_delay(Priority::kQuery))},
      {"peak_resident_bytes", get_peak_resident_bytes()},
      {"memory_used_bytes", sources_.context.memory.get_used_bytes()},
      {"memory_limit_bytes", sources_.memory_limit_bytes},
      {"memory_budget_bytes", sources_.context.memory.get_limit_bytes()},
      {"disk_used_bytes", store.file_bytes},
      {"disk_available_bytes", store.available_bytes},
      {"disk_usable_bytes", store.usable_bytes},
      {"disk_written_bytes", store.written_bytes},
      {"disk_full", store.is_full},
      {"disk_writable", replicas.problem.empty()},
      {"segments", store.segment_count},
      {"corrupt_segments", replicas.corrupt_segment_count},
      {"parts", parts.part_count},
      {"part_bytes", parts.part_bytes},
      {"corrupt_parts", parts.corrupt_part_count},
      {"compacted_bytes", parts.compacted_bytes},
      {"scrubbed_bytes", replicas.scrubbed_bytes + parts.scrubbed_bytes},
      {"audit_copies_pending",
       sources_.audit.has_unconfirmed_copies(hash_audit_holders(*placement))},
      {"tiles", tiles.owned_tile_count},
      {"tile_memory_bytes", tiles.memory_bytes},
      {"tile_spilled_bytes", tiles.spilled_bytes},
      {"rebuilding_tiles", tiles.is_rebuilding},
      {"standby_current", tiles.is_standby_current},
      {"running_evaluations", queries.running_evaluation_count},
      {"queued_evaluations", queries.queued_evaluation_count},
      {"feed_lag_seconds", feed_lags}};
  if (const auto expiry = sources_.cluster.get_config().certificate_expiry) {
    status["certificate_remaining_seconds"] = (*expiry - get_unix_micros()) / 1'000'000;
  }
  co_return status;
}

// In a large cluster, only the publisher's node keeps a connection to every node.
Task<json::object> StatusService::get_cluster_status() {
  if (const PlacementPtr placement = sources_.cluster.get_placement(); placement->has_cells()) {
    if (const auto response =
            co_await sources_.cluster.call(placement->publisher, kClusterStatusMethod, {})) {
      co_return json::parse(response->message.json()).as_object();
    }
  }
  co_return co_await collect_cluster_status();
}

Task<NodeReports> StatusService::collect_node_reports(PlacementPtr placement,
                                                      std::vector<NodeId> nodes) {
  wire::NodeStatusRequest request;
  request.set_audit_holders_hash(hash_audit_holders(*placement));
  std::map<NodeId, Task<RpcResult<wire::NodeStatusResponse>>> calls;
  for (const NodeId node : nodes) {
    calls.emplace(node, sources_.cluster.call(node, kNodeStatusMethod, request,
                                              {.timeout = kNodeStatusTimeout}));
  }
  NodeReports reports;
  for (auto& [node, call] : calls) {
    const auto response = co_await std::move(call);
    reports[node] = response ? json::parse(response->message.json()).as_object()
                             : json::object{{"problem", response.error().message}};
  }
  co_return reports;
}

Task<json::object> StatusService::collect_cluster_status() {
  const PlacementPtr placement = sources_.cluster.get_placement();
  const Executor executor = co_await asio::this_coro::executor;
  const auto reports =
      start_task(executor, collect_node_reports(placement, placement->get_up_nodes()));
  const auto etcd_members = start_task(executor, sources_.etcd.describe_members());
  const std::vector<LogStatus> logs = co_await sources_.logs.get_log_statuses();
  json::array etcd = co_await etcd_members.wait();
  const bool is_etcd_usable = !sources_.cluster.get_status().has_etcd_lost_data &&
                              std::ranges::any_of(etcd, [](const json::value& member) {
                                return member.at("problem").is_null();
                              });
  json::object status = describe_cluster(sources_.cluster.get_cluster_id(), *placement, logs,
                                         co_await reports.wait(), is_etcd_usable);
  for (json::value& value : status["nodes"].as_array()) {
    json::object& node = value.as_object();
    if (is_etcd_usable && node["state"] == "drained") {
      const Status check =
          co_await sources_.audit.check_node_is_dispensable(node["id"].to_number<NodeId>());
      if (!check) {
        node["state"] = "down";
        node["problem"] = check.error().message;
        status["healthy"] = false;
      }
    }
  }
  status["fault_tolerance"] = describe_fault_tolerance(*placement, sources_.etcd.list_hosts());
  status["etcd"] = std::move(etcd);
  const auto names = sources_.feed_names.get_table();
  for (json::value& feed : status["feeds"].as_array()) {
    names->append_names_json(feed.at("feed").to_number<FeedId>(), feed.as_object());
  }
  append_status_warnings(status);
  co_return status;
}

Task<std::string> StatusService::get_metrics_text() {
  // A new registry for each scrape drops the series of feeds that moved to another leader.
  Metrics snapshot;
  const NodeReports reports = {{sources_.cluster.get_node_id(), co_await get_node_status()}};
  export_status_fields(reports.begin()->second, "node", {}, snapshot);
  const std::vector<LogStatus> logs = co_await sources_.logs.get_local_log_statuses();
  const PlacementPtr placement = sources_.cluster.get_placement();
  const auto names = sources_.feed_names.get_table();
  const auto make_feed_labels = [&](FeedId feed) {
    prometheus::Labels labels = {{"feed", std::to_string(feed)}};
    if (const std::string_view name = names->get_name(feed); !name.empty()) {
      labels["feed_name"] = name;
    }
    return labels;
  };
  for (std::size_t index = 0; index < kMemoryPools.size(); ++index) {
    const std::size_t byte_count =
        sources_.context.memory.get_pool_bytes(static_cast<MemoryPool>(index));
    snapshot
        .get_gauge("memory_pool_bytes", "The part of node_memory_used_bytes in each pool.",
                   {{"pool", std::string(kMemoryPools[index].name)}})
        .Set(static_cast<double>(byte_count));
  }
  // A few nodes list every feed, so that an alert can name one that no node leads.
  constexpr std::ptrdiff_t kFeedListingNodeCount = 8;
  const std::vector<NodeId> up_nodes = placement->get_up_nodes();
  if (std::ranges::lower_bound(up_nodes, sources_.cluster.get_node_id()) - up_nodes.begin() <
      kFeedListingNodeCount) {
    for (const FeedInfo& feed : placement->feeds) {
      snapshot
          .get_gauge("feed_configured", "1 for each feed of the cluster.",
                     make_feed_labels(feed.id))
          .Set(1);
    }
  }
  for (const LogStatus& log : logs) {
    if (const FeedInfo* feed = placement->find_feed(log.log)) {
      export_status_fields(describe_feed(*feed, log, reports), "feed", make_feed_labels(log.log),
                           snapshot);
    } else {
      export_status_fields(describe_log(log), format_log_id(log.log), {}, snapshot);
    }
  }
  // One node reports for the cluster, so that etcd is not asked once per node.
  if (placement->publisher == sources_.cluster.get_node_id()) {
    for (const json::value& member : co_await sources_.etcd.describe_members()) {
      export_status_fields(member.as_object(), "etcd",
                           {{"member", member.at("etcd_address").as_string().c_str()}}, snapshot);
    }
  }
  co_await sources_.queries.export_metrics(snapshot);
  co_return sources_.context.metrics.serialize_text() + snapshot.serialize_text();
}

Status StatusService::check_joined() const {
  if (!sources_.cluster.get_status().is_joined) {
    return make_error(ErrorCode::kUnavailable, "this node has not joined the cluster");
  }
  return {};
}

Task<Status> StatusService::check_logs_writable() {
  TRAFMAT_CO_TRY(check_joined());
  Status disk_space;
  for (const LogStatus& log : co_await sources_.logs.get_log_statuses()) {
    if (log.waits_for_disk_space) {
      if (disk_space.ok()) {  // The feeds come first.
        disk_space =
            make_error(ErrorCode::kDiskFull, "log={}: {}", format_log_id(log.log), log.problem);
      }
    } else if (!log.problem.empty()) {
      co_return make_error(ErrorCode::kUnavailable, "log={}: {}", format_log_id(log.log),
                           log.problem);
    }
  }
  TRAFMAT_CO_TRY(std::move(disk_space));
  co_return co_await check_disks_have_space();
}

// A log reports full disks only while an append is waiting.
Task<Status> StatusService::check_disks_have_space() {
  constexpr std::ptrdiff_t kNodesPerRound = 8;
  const PlacementPtr placement = sources_.cluster.get_placement();
  const std::vector<NodeId> nodes = placement->get_eligible_nodes();
  const auto is_full = [](const json::object& report) {
    const json::value* field = report.if_contains("disk_full");
    return field != nullptr && *field == true;
  };
  const FailureDomains domains(*placement);
  std::vector<NodeId> writable_nodes;
  const WriteQuorum quorum = get_current_write_quorum(*placement, domains);
  std::size_t writable_count = 0;  // Within the domain limit.
  bool has_full_disk = false;
  for (auto begin = nodes.begin(); begin != nodes.end() && writable_count < quorum.size;) {
    const auto end = begin + std::min(kNodesPerRound, nodes.end() - begin);
    const NodeReports reports =
        co_await collect_node_reports(placement, {std::exchange(begin, end), end});
    for (const auto& [node, report] : reports) {
      if (has_disk_space(report)) {
        writable_nodes.push_back(node);
      }
    }
    writable_count = domains.count_selectable_nodes(writable_nodes, quorum.get_domain_limit());
    has_full_disk |= std::ranges::any_of(reports | std::views::values, is_full);
  }
  if (writable_count < quorum.size) {
    co_return make_error(
        has_full_disk ? ErrorCode::kDiskFull : ErrorCode::kUnavailable,
        "{} of the required {} nodes have reported a writable disk with free space", writable_count,
        quorum.size);
  }
  co_return Status();
}

Task<Status> StatusService::prepare_audit_for_drain(NodeId node) {
  return sources_.audit.prepare_drain(node);
}

Task<Status> StatusService::prepare_audit_for_removal(NodeId removed_node, bool accepts_loss) {
  const PlacementPtr placement = sources_.cluster.get_placement();
  for (const auto& [node, report] :
       co_await collect_node_reports(placement, placement->get_up_nodes())) {
    if (may_lack_audit_copies(report)) {
      co_return make_error(ErrorCode::kUnavailable,
                           "node={} has not confirmed the copies of its audit records", node);
    }
  }
  const Status status = co_await sources_.audit.check_node_is_dispensable(removed_node);
  if (!status && (!accepts_loss || status.error().code != ErrorCode::kConflict)) {
    co_return status;
  }
  // The removal of a node that is up fails.
  co_return placement->is_node_up(removed_node)
      ? Status()
      : co_await sources_.audit.inherit_lost_keys(removed_node, !status.ok());
}

}  // namespace trafmat
