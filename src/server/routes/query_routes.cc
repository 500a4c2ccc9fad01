#include "query/query_service.h"
#include "server/routes/job_routes.h"
#include "server/routes/label_routes.h"

namespace trafmat {
namespace {

Task<HttpResult> respond_with_json(const QueryService& queries, Task<Result<SharedBytes>> answer) {
  TRAFMAT_CO_ASSIGN(SharedBytes body, co_await std::move(answer));
  co_return HttpResponse{.body = std::move(body), .has_memory_waiters = [&queries] {
                           return queries.has_response_waiters();
                         }};
}

}  // namespace

void add_query_routes(HttpRouter& router, QueryService& queries, HttpJobs& jobs,
                      const LabelServices& labels) {
  const auto answer_query = [&queries, labels](const HttpRequest& request,
                                               JobProgressPtr progress) {
    if (has_label_group(request.parameters)) {
      return answer_label_query(labels, request, std::move(progress));
    }
    return respond_with_json(queries,
                             queries.answer_query(request.parameters, std::move(progress)));
  };
  router.add_route({.path = "/v1/query", .handler = jobs.wrap_handler(answer_query)});
  router.add_route({.path = "/v1/history",
                    .estimate_response_memory = estimate_large_response,
                    .handler = [&queries](const HttpRequest& request) {
                      return respond_with_json(queries, queries.answer_history(request.parameters));
                    }});
  router.add_route({.path = "/v1/report",
                    .estimate_response_memory = estimate_large_response,
                    .handler = [&queries](const HttpRequest& request) {
                      return respond_with_json(queries, queries.answer_report(request.parameters));
                    }});
  // A waiting follower must not hold the memory of a large response.
  router.add_route({.path = "/v1/follow", .handler = [&queries](const HttpRequest& request) {
                      return respond_with_json(queries, queries.follow_windows(request.parameters));
                    }});
  router.add_route({.path = "/v1/windows",
                    .estimate_response_memory = estimate_large_response,
                    .handler = [&queries](const HttpRequest& request) {
                      return respond_with_json(queries, queries.list_windows(request.parameters));
                    }});
}

}  // namespace trafmat
