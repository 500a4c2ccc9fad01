#include <absl/strings/str_join.h>

#include "query/explore/explore_service.h"
#include "query/select/cut_quality.h"
#include "server/routes/job_routes.h"
#include "server/routes/routes.h"

namespace trafmat {
namespace {

using AnswerMethod = Task<Result<std::string>> (ExploreService::*)(Parameters, JobProgressPtr);

Task<HttpResult> answer_request(ExploreService* explore, AnswerMethod method, HttpRequest request,
                                JobProgressPtr progress) {
  TRAFMAT_CO_ASSIGN(std::string body, co_await (explore->*method)(request.parameters, progress));
  co_return HttpResponse{.body = SharedBytes::from_string(std::move(body))};
}

void append_window_range(std::string* text, const Window& window) {
  *text += fmt::format("{}:{}-{}", window.feed, window.valid.begin, window.valid.end);
}

// Most export formats have no room for the loss and the sampling of their cut.
void add_quality_headers(std::span<const Window> windows, HttpResponse& response) {
  if (const PacketLoss loss = sum_loss(windows); !loss.is_empty()) {
    response.headers["Trafmat-Lost-Packets"] = std::to_string(loss.packet_count);
    response.headers["Trafmat-Unknown-Losses"] = std::to_string(loss.unknown_loss_count);
    if (loss.unobserved_microseconds != 0) {
      response.headers["Trafmat-Unobserved-Seconds"] =
          fmt::format("{:.6f}", loss.get_unobserved_seconds());
    }
  }
  if (const std::uint32_t rate = find_common_sampling_rate(windows).value_or(1); rate > 1) {
    response.headers["Trafmat-Sampling-Rate"] = std::to_string(rate);
  }
}

Task<HttpResult> stream_export(ExploreService* explore, std::uint64_t key_fingerprint,
                               HttpRequest request, JobProgressPtr progress) {
  TRAFMAT_CO_ASSIGN(const RunningExport running,
                    co_await explore->start_export(request.parameters, progress));
  const ExportFormatInfo& format = get_format_info(running.format);
  const ExportSize& size = running.stream.get_size();
  HttpResponse response{.content_type = std::string(format.content_type),
                        .body_stream = [stream = running.stream] { return stream.read_part(); }};
  response.headers = {
      {"Content-Disposition", fmt::format("attachment; filename=matrix.{}", format.name)},
      {"Trafmat-State", running.cut.is_open ? "open" : "sealed"},
      {"Trafmat-Cut", absl::StrJoin(running.cut.windows, ",", append_window_range)},
      {"Trafmat-Key-Fingerprint", fmt::format("{:016x}", key_fingerprint)},
      {"Trafmat-Estimated-Bytes", std::to_string(size.estimated_bytes)}};
  if (const std::optional<TimeRange>& range = running.cut.time_range) {
    response.headers["Trafmat-From"] = format_time(range->from);
    response.headers["Trafmat-To"] = format_time(range->to);
  } else {
    response.headers["Trafmat-Level"] = std::to_string(running.cut.level);
  }
  for (const auto& [name, feeds] : {std::pair("Trafmat-Missing-Feeds", running.cut.missing_feeds),
                                    {"Trafmat-Silent-Feeds", running.cut.silent_feeds}}) {
    if (feeds && !feeds->empty()) {
      response.headers[name] = absl::StrJoin(*feeds, ",");
    }
  }
  add_quality_headers(running.cut.windows, response);
  if (size.totals) {
    response.headers["Trafmat-Packets"] = std::to_string(size.totals->packet_count);
    response.headers["Trafmat-Links"] = std::to_string(size.totals->link_count);
  }
  co_return response;
}

}  // namespace

void add_explore_routes(HttpRouter& router, HttpJobs& jobs, ExploreService& explore,
                        std::uint64_t key_fingerprint) {
  router.add_route({.path = "/v1/drill-down",
                    .handler = jobs.wrap_handler(std::bind_front(
                        answer_request, &explore, &ExploreService::answer_drill_down))});
  router.add_route({.path = "/v1/heat-map",
                    .handler = jobs.wrap_handler(std::bind_front(
                        answer_request, &explore, &ExploreService::answer_heat_map))});
  router.add_route(
      {.path = "/v1/export",
       .estimate_response_memory = estimate_large_response,
       .timeout = std::nullopt,
       .handler = jobs.wrap_handler(std::bind_front(stream_export, &explore, key_fingerprint))});
}

}  // namespace trafmat
