#include "server/routes/routes.h"
#include "server/status/status_service.h"

namespace trafmat {
namespace {

Task<HttpResult> get_cluster_status(StatusService* status, HttpRequest /*request*/) {
  co_return make_json_response(co_await status->get_cluster_status());
}

Task<HttpResult> get_node_status(StatusService* status, HttpRequest /*request*/) {
  co_return make_json_response(co_await status->get_node_status());
}

Task<HttpResult> get_metrics(StatusService* status, HttpRequest /*request*/) {
  co_return HttpResponse{.content_type = "text/plain; version=0.0.4",
                         .body = SharedBytes::from_string(co_await status->get_metrics_text())};
}

Task<HttpResult> check_readiness(StatusService* status, HttpRequest /*request*/) {
  TRAFMAT_CO_TRY(co_await status->check_logs_writable());
  co_return make_json_response({{"status", "ok"}});
}

Task<HttpResult> check_health(StatusService* status, HttpRequest /*request*/) {
  TRAFMAT_CO_TRY(status->check_joined());
  co_return make_json_response({{"status", "ok"}});
}

}  // namespace

void add_status_routes(HttpRouter& router, StatusService& status) {
  const auto add_route = [&](const char* path, auto handler) {
    router.add_route(
        {.path = path, .is_diagnostic = true, .handler = std::bind_front(handler, &status)});
  };
  add_route("/v1/status", get_cluster_status);
  add_route("/v1/node", get_node_status);
  add_route("/v1/ready", check_readiness);
  add_route("/metrics", get_metrics);
  router.add_route({.path = "/healthz",
                    .authentication = Authentication::kNever,
                    .handler = std::bind_front(check_health, &status)});
}

}  // namespace trafmat
