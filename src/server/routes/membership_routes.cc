#include "cluster/cluster_view.h"
#include "common/text.h"
#include "log/log_service.h"
#include "query/query_service.h"
#include "server/routes/routes.h"
#include "server/status/cluster_status.h"
#include "server/status/status_service.h"

namespace trafmat {
namespace {

using Operation = std::function<Task<Status>(std::uint32_t id)>;

Task<HttpResult> run_operation(const Operation& operation, std::uint32_t id_count,
                               HttpRequest request) {
  TRAFMAT_CO_TRY(check_parameter_names(request.parameters, {}));
  TRAFMAT_CO_ASSIGN(const std::uint32_t id,
                    parse_integer("id", request.path_argument, 0, id_count - 1));
  TRAFMAT_CO_TRY(co_await operation(id));
  co_return make_json_response({});
}

Task<Status> change_feeds(Task<Status> change, QueryService* queries, FeedId feed) {
  TRAFMAT_CO_TRY(co_await std::move(change));
  co_return co_await queries->wait_for_feed_change(feed);
}

Task<Status> add_feed(ClusterView* cluster, QueryService* queries, FeedId feed) {
  // A new publisher that finds the feed unlisted bounds its frames by the last record's time.
  TRAFMAT_CO_TRY(co_await queries->settle_current_time());
  co_return co_await change_feeds(cluster->add_feed(feed), queries, feed);
}

Task<HttpResult> set_node_draining(ClusterView* cluster, bool is_draining, HttpRequest request) {
  const Operation operation = [&](NodeId node) -> Task<Status> {
    TRAFMAT_CO_TRY(co_await cluster->refresh_placement());  // Any wait for etcd precedes the check.
    TRAFMAT_CO_TRY(request.check_client());
    co_return co_await cluster->set_node_draining(node, is_draining);
  };
  co_return co_await run_operation(operation, kMaxNodeCount, request);
}

Task<Status> remove_drained_node(ClusterView* cluster, LogService* logs, StatusService* status,
                                 NodeId node) {
  if (may_store_segments(co_await logs->get_log_statuses(), node)) {
    co_return make_error(ErrorCode::kConflict, "node={} still stores segments; drain it first",
                         node);
  }
  TRAFMAT_CO_TRY(co_await status->check_audit_copies());
  co_return co_await cluster->remove_node(node);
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

void add_membership_routes(HttpRouter& router, ClusterView& cluster, LogService& logs,
                           QueryService& queries, StatusService& status) {
  router.add_route(
      {.path = "/v1/nodes", .role = "", .handler = std::bind_front(list_nodes, &cluster)});
  const auto add_operation = [&](const char* method, const char* path, std::uint32_t id_count,
                                 Operation operation) {
    router.add_route({.method = method,
                      .path = path,
                      .role = kOperatorRole,
                      .handler = std::bind_front(run_operation, std::move(operation), id_count)});
  };
  add_operation("PUT", "/v1/feeds/*", kMaxFeedCount,
                [&](FeedId feed) { return add_feed(&cluster, &queries, feed); });
  add_operation("DELETE", "/v1/feeds/*", kMaxFeedCount, [&](FeedId feed) {
    return change_feeds(cluster.retire_feed(feed), &queries, feed);
  });
  for (const bool is_draining : {true, false}) {
    router.add_route({.method = is_draining ? "PUT" : "DELETE",
                      .path = "/v1/nodes/*/drain",
                      .role = kOperatorRole,
                      .requires_client = true,
                      .handler = std::bind_front(set_node_draining, &cluster, is_draining)});
  }
  add_operation("DELETE", "/v1/nodes/*", kMaxNodeCount,
                std::bind_front(remove_drained_node, &cluster, &logs, &status));
}

}  // namespace trafmat
