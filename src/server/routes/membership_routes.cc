#include "common/future.h"
#include "common/text.h"
#include "control/cluster_view.h"
#include "control/placement/placement_changes.h"
#include "query/query_request.h"
#include "query/query_service.h"
#include "server/credential_table.h"
#include "server/feed_name_table.h"
#include "server/routes/routes.h"
#include "server/status/cluster_status.h"
#include "server/status/status_service.h"
#include "server/table_format.h"
#include "server/table_store.h"
#include "storage/log/log_service.h"

namespace trafmat {
namespace {

Task<HttpResult> get_admin_etag(ClusterView* cluster, HttpRequest request) {
  TRAFMAT_CO_TRY(check_parameter_names(request.parameters, {}));
  const std::uint64_t generation_id = cluster->get_etcd_history().generation_id;
  TRAFMAT_CO_ASSIGN(const std::string etag,
                    co_await read_admin_etag(cluster->get_etcd(), generation_id));
  co_return make_admin_response(etag);
}

Result<std::uint64_t> parse_id(const HttpRequest& request, std::uint32_t id_count) {
  return parse_integer("id", request.path_argument, 0, id_count - 1);
}

Task<HttpResult> change_feed(MembershipServices services, bool is_added, HttpRequest request) {
  TRAFMAT_CO_TRY(check_parameter_names(request.parameters, {}));
  TRAFMAT_CO_ASSIGN(const FeedId feed, parse_id(request, kMaxFeedCount));
  if (is_added) {
    // A new publisher that finds the feed unlisted bounds its frames by the last record's time.
    TRAFMAT_CO_TRY(co_await services.queries.settle_current_time());
    TRAFMAT_CO_TRY(co_await services.cluster.add_feed(feed, request.admin));
  } else {
    TRAFMAT_CO_TRY(co_await services.cluster.retire_feed(feed, request.admin));
  }
  TRAFMAT_CO_TRY(co_await services.queries.wait_for_feed_change(feed));
  co_return make_admin_response(request.admin.new_etag);
}

Task<HttpResult> set_node_draining(MembershipServices services, bool is_draining,
                                   HttpRequest request) {
  TRAFMAT_CO_TRY(check_parameter_names(request.parameters, {}));
  TRAFMAT_CO_ASSIGN(const NodeId node, parse_id(request, kMaxNodeCount));
  if (is_draining) {
    TRAFMAT_CO_TRY(co_await services.status.prepare_audit_for_drain(node));
  }
  TRAFMAT_CO_TRY(co_await services.cluster.set_node_draining(node, is_draining, request.admin));
  // The node may be stopped as soon as this returns, and can then no longer help to drop the voter
  // sets that it belongs to. After a failure, the polls continue the reconfiguration.
  std::vector<Task<Status>> reconfigurations;
  reconfigurations.push_back(services.credentials.reconfigure_voters());
  reconfigurations.push_back(services.feed_names.reconfigure_voters());
  co_await gather_results(std::move(reconfigurations));
  co_return make_admin_response(request.admin.new_etag);
}

Task<Status> confirm_node_stopped(MembershipServices services, NodeId node, AdminRequest request) {
  TRAFMAT_CO_TRY(co_await services.cluster.refresh_placement());
  Placement placement = *services.cluster.get_placement();
  TRAFMAT_CO_TRY(apply_node_removal(placement, node));  // Refuses a node that is up.
  TRAFMAT_CO_TRY(co_await services.credentials.confirm_node_stopped(node, request));
  co_return co_await services.feed_names.confirm_node_stopped(node, request);
}

Result<bool> parse_flag(const Parameters& parameters, const char* name) {
  const std::string_view value = get_parameter_or(parameters, name, "false");
  if (value != "true" && value != "false") {
    return make_error(ErrorCode::kInvalidArgument, "{}={} must be true or false", name, value);
  }
  return value == "true";
}

Task<HttpResult> remove_drained_node(MembershipServices services, HttpRequest request) {
  TRAFMAT_CO_TRY(
      check_parameter_names(request.parameters, {"confirm_stopped", "accept_data_loss"}));
  TRAFMAT_CO_ASSIGN(const NodeId node, parse_id(request, kMaxNodeCount));
  TRAFMAT_CO_ASSIGN(const bool is_stopped, parse_flag(request.parameters, "confirm_stopped"));
  TRAFMAT_CO_ASSIGN(const bool accepts_loss, parse_flag(request.parameters, "accept_data_loss"));
  const std::vector<LogStatus> logs = co_await services.logs.get_log_statuses();
  TRAFMAT_CO_TRY(check_node_stores_no_segments(*services.cluster.get_placement(), logs, node));
  TRAFMAT_CO_TRY(co_await services.status.prepare_audit_for_removal(node, accepts_loss));
  // The removal comes last, because it replaces the ETag and so ends all other attempts.
  if (is_stopped) {
    TRAFMAT_CO_TRY(co_await confirm_node_stopped(services, node, request.admin));
  }
  TRAFMAT_CO_TRY(co_await services.cluster.remove_node(node, request.admin));
  co_return make_admin_response(request.admin.new_etag);
}

Task<HttpResult> raise_feature_version(ClusterView* cluster, HttpRequest request) {
  TRAFMAT_CO_TRY(check_parameter_names(request.parameters, {}));
  TRAFMAT_CO_ASSIGN(const FeatureVersion version,
                    parse_integer("version", request.path_argument, 0, kMaxFeatureVersion));
  TRAFMAT_CO_TRY(co_await cluster->raise_feature_version(version, request.admin));
  co_return make_admin_response(request.admin.new_etag);
}

// The cause of a refusal can end without an admin change, as when a node stops or is upgraded. So a
// refusal replaces the ETag too, and a delayed copy of its request never applies.
Task<HttpResult> run_change(ClusterView* cluster,
                            std::function<Task<HttpResult>(HttpRequest)> handler,
                            HttpRequest request) {
  const AdminRequest admin = request.admin;
  HttpResult result = co_await handler(std::move(request));
  if (result || (result.error().code != ErrorCode::kConflict &&
                 result.error().code != ErrorCode::kNotFound)) {
    co_return result;
  }
  EtcdClient& etcd = cluster->get_etcd();
  const std::uint64_t generation_id = cluster->get_etcd_history().generation_id;
  const AdminRequest refusal{admin.expected_etag,
                             compute_sha256(admin.new_etag).substr(0, admin.new_etag.size())};
  while (true) {
    auto transaction = co_await prepare_admin_change(etcd, generation_id, refusal);
    if (!transaction && transaction.error().code != ErrorCode::kPreconditionFailed) {
      co_return transaction.error();
    }
    if (!transaction || !*transaction) {
      break;
    }
    TRAFMAT_CO_ASSIGN(const auto outcome, co_await etcd.commit_transaction(**transaction));
    if (outcome.succeeded) {
      co_return result;
    }
  }
  // The ETag is replaced, possibly by another attempt of this request.
  const auto attempt = co_await prepare_admin_change(etcd, generation_id, admin);
  if (attempt && !*attempt) {
    co_return make_admin_response(admin.new_etag);
  }
  co_return !attempt && attempt.error().code != ErrorCode::kPreconditionFailed
      ? HttpResult(attempt.error())
      : std::move(result);
}

Task<HttpResult> list_nodes(ClusterView* cluster, HttpRequest request) {
  TRAFMAT_CO_TRY(check_parameter_names(request.parameters, {}));
  const PlacementPtr placement = cluster->get_placement();
  if (!placement->is_formed()) {
    co_return make_error(ErrorCode::kUnavailable, "the cluster's nodes are still joining");
  }
  boost::json::array nodes;
  for (const NodeInfo& node : placement->nodes) {
    if (!node.rpc_address.empty()) {
      nodes.emplace_back(boost::json::object{
          {"id", node.id}, {"http_address", node.http_address}, {"rpc_address", node.rpc_address}});
    }
  }
  co_return make_json_response({{"nodes", nodes}});
}

}  // namespace

void add_membership_routes(HttpRouter& router, const MembershipServices& services) {
  router.add_route(
      {.path = "/v1/nodes", .role = "", .handler = std::bind_front(list_nodes, &services.cluster)});
  router.add_route({.path = "/v1/admin",
                    .role = kOperatorRole,
                    .handler = std::bind_front(get_admin_etag, &services.cluster)});
  const auto add_change = [&](const char* method, const char* path, auto handler) {
    router.add_route(
        {.method = method,
         .path = path,
         .role = kOperatorRole,
         .is_admin_change = true,
         .handler = std::bind_front(run_change, &services.cluster, std::move(handler))});
  };
  add_change("PUT", "/v1/feeds/*", std::bind_front(change_feed, services, true));
  add_change("DELETE", "/v1/feeds/*", std::bind_front(change_feed, services, false));
  add_change("PUT", "/v1/nodes/*/drain", std::bind_front(set_node_draining, services, true));
  add_change("DELETE", "/v1/nodes/*/drain", std::bind_front(set_node_draining, services, false));
  add_change("DELETE", "/v1/nodes/*", std::bind_front(remove_drained_node, services));
  add_change("PUT", "/v1/feature-version/*",
             std::bind_front(raise_feature_version, &services.cluster));
}

}  // namespace trafmat
