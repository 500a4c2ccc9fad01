#include "common/list_text.h"
#include "common/text.h"
#include "control/unknown_feed.h"
#include "server/feed_name_table.h"
#include "server/routes/routes.h"
#include "server/table_store.h"

namespace trafmat {
namespace {

namespace json = boost::json;

Task<HttpResult> list_feeds(ClusterView* cluster, FeedNameStore* store, HttpRequest request) {
  TRAFMAT_CO_TRY(check_parameter_names(request.parameters, {}));
  const PlacementPtr placement = cluster->get_placement();
  TRAFMAT_CO_ASSIGN(const auto names, store->get_confirmed_table());
  json::array feeds;
  for (const FeedInfo& feed : placement->feeds) {
    json::object entry{{"feed", feed.id}, {"retired", feed.is_retired}};
    names->append_names_json(feed.id, entry);
    feeds.emplace_back(std::move(entry));
  }
  co_return make_json_response({{"feeds", std::move(feeds)}});
}

Task<HttpResult> name_feed(ClusterView* cluster, FeedNameStore* store, HttpRequest request) {
  TRAFMAT_CO_TRY(check_parameter_names(request.parameters, {"name"}));
  TRAFMAT_CO_ASSIGN(const std::string_view name,
                    get_required_parameter(request.parameters, "name"));
  TRAFMAT_CO_ASSIGN(const FeedId feed,
                    parse_integer("feed", request.path_argument, 0, kMaxFeedCount - 1));
  TRAFMAT_CO_TRY(co_await cluster->refresh_placement());
  if (cluster->get_placement()->find_feed(feed) == nullptr) {
    co_return co_await explain_unknown_feed(*cluster, feed);
  }
  TRAFMAT_CO_TRY(co_await store->synchronize_table());
  // A cut-off node must stop selecting another feed by this name before the change is complete.
  // If `feed` is the holder, an earlier attempt may have moved the name and not finished waiting.
  const Result<std::string> holder = store->get_table()->resolve_names("name", name);
  TRAFMAT_CO_TRY(co_await store->update_table(
      request.admin, [&](FeedNameTable& table) { return table.set_name(feed, std::string(name)); },
      holder ? TableConfirmation::kMajorityAndLeases : TableConfirmation::kMajority));
  co_return make_admin_response(request.admin.new_etag);
}

Result<std::string> resolve_list(const FeedNameStore& store, std::string_view parameter_name,
                                 std::string_view list) {
  if (std::ranges::none_of(split_list(list), is_feed_name)) {
    return std::string(list);
  }
  TRAFMAT_ASSIGN(const auto table, store.get_confirmed_table());
  Result<std::string> ids = table->resolve_names(parameter_name, list);
  if (!ids) {
    TRAFMAT_TRY(store.check_is_current());
  }
  return ids;
}

// No handler sees a name, so no answer depends on one.
Status resolve_feed_names(const FeedNameStore* store, const HttpRoute& route,
                          HttpRequest& request) {
  if (route.path.starts_with("/v1/feeds/*") && is_feed_name(request.path_argument)) {
    TRAFMAT_ASSIGN(request.path_argument, resolve_list(*store, "feed", request.path_argument));
  }
  if (const auto list = request.parameters.find("feeds"); list != request.parameters.end()) {
    TRAFMAT_ASSIGN(list->second, resolve_list(*store, "feeds", list->second));
  }
  return {};
}

}  // namespace

void add_feed_name_routes(HttpRouter& router, ClusterView& cluster, FeedNameStore& names) {
  router.set_request_rewriter(std::bind_front(resolve_feed_names, &names));
  router.add_route(
      {.path = "/v1/feeds", .role = "", .handler = std::bind_front(list_feeds, &cluster, &names)});
  router.add_route({.method = "PUT",
                    .path = "/v1/feeds/*/name",
                    .role = kOperatorRole,
                    .is_admin_change = true,
                    .handler = std::bind_front(name_feed, &cluster, &names)});
}

}  // namespace trafmat
