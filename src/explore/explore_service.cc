#include "explore/explore_service.h"

#include <spdlog/spdlog.h>

#include <boost/json/serialize.hpp>
#include <utility>

#include "common/prefix_text.h"
#include "common/summary_json.h"
#include "explore/archive_export.h"
#include "explore/cluster_link_reader.h"
#include "explore/drill_down.h"
#include "explore/export_server.h"
#include "explore/matrix_export.h"
#include "query/admission_queue.h"
#include "query/answer_json.h"
#include "query/query_request.h"
#include "query/query_service.h"

namespace trafmat {
namespace {

namespace json = boost::json;

void append_totals_json(const LinkTotals& sent, const LinkTotals& received, json::object& output) {
  output["sent_packets"] = sent.packet_count;
  output["sent_links"] = sent.link_count;
  output["received_packets"] = received.packet_count;
  output["received_links"] = received.link_count;
}

std::string serialize_drill_down(const ResolvedCut& cut, AddressPrefix prefix,
                                 const PerAxis<PeerSummary>& summaries) {
  const auto& [sent, received] = summaries;
  json::object answer;
  append_cut_json(cut, answer);
  answer["address"] = format_prefix(prefix);
  append_totals_json(sent.totals, received.totals, answer);
  answer["fan_out"] = sent.peer_count;
  answer["fan_in"] = received.peer_count;
  json::object rankings;
  append_summary_json({.top_sources = received.top_peers, .top_destinations = sent.top_peers},
                      kMaxTopCount, rankings);
  for (const char* name : {"top_destinations", "top_sources"}) {
    answer[name] = std::move(rankings[name]);
  }
  json::array& feeds = answer["feeds"].emplace_array();
  for (std::size_t index = 0; index < cut.windows.size(); ++index) {
    json::object feed{{"feed", cut.windows[index].feed}};
    append_totals_json(sent.feed_totals[index], received.feed_totals[index], feed);
    feeds.emplace_back(std::move(feed));
  }
  return json::serialize(answer);
}

}  // namespace

struct ExploreService::State {
  State(ServiceContext& context, const ExploreConfig& config, ClusterView& cluster_view,
        LayerSource& layer_source, Evaluator& evaluator, QueryService& query_service)
      : jobs{context.workers, context.memory, Priority::kQuery},
        cluster(cluster_view),
        layers(layer_source),
        queries(query_service),
        large_cut_packets(config.large_cut_packets),
        queue_executor(context.runtime.get_next_executor()),
        small_queue(config.small_admission),
        large_queue(config.large_admission),
        export_queue(config.export_admission),
        drill_downs(jobs, cluster, layers, evaluator),
        export_server(context, cluster.get_rpc_server(), layers),
        running_exports(context.metrics.get_gauge("exports", "Exports that this node is sending.")),
        drill_down_latency(context.metrics.get_latency_histogram(
            "drill_down_seconds", "Duration of the drill-downs that this node answered.")) {}

  // Runs `task` on the caller's executor while holding a slot of `queue`.
  template <typename T>
  Task<Result<T>> run_admitted(AdmissionQueue& queue, const std::string& analyst,
                               std::uint64_t cost, Task<Result<T>> task) {
    TRAFMAT_CO_TRY(co_await run_on(queue_executor, queue.acquire_slot(analyst, cost)));
    Result<T> result = co_await std::move(task);
    co_await call_on(queue_executor, [&] { queue.release_slot(analyst); });
    co_return result;
  }

  Task<Status> export_summed_cut(const ResolvedCut& cut, const ExportOptions& options,
                                 ExportSink& sink) {
    json::object description;
    append_cut_json({.level = cut.level, .is_open = cut.is_open, .windows = cut.windows},
                    description);
    ClusterLinkReader reader(cluster, cut.get_cut(), options.selection, jobs);
    Status status =
        co_await export_matrix(reader, options.format, std::move(description), jobs, sink);
    co_await reader.close_sessions();
    co_return status;
  }

  Task<Status> export_cut(const ResolvedCut& cut, const ExportOptions& options, ExportSink& sink) {
    running_exports.Increment();
    Status status =
        co_await (options.format == ExportFormat::kTar
                      ? export_archive(layers, cut.get_cut(), options.selection, jobs, sink)
                      : export_summed_cut(cut, options, sink));
    running_exports.Decrement();
    if (!status) {  // A response that has begun cannot carry the reason.
      spdlog::info("an export ended early: {}", status.error().message);
    }
    co_return status;
  }

  JobContext jobs;
  ClusterView& cluster;
  LayerSource& layers;
  QueryService& queries;
  std::uint64_t large_cut_packets;
  Executor queue_executor;
  AdmissionQueue small_queue;
  AdmissionQueue large_queue;
  AdmissionQueue export_queue;
  DrillDownEvaluator drill_downs;
  ExportServer export_server;
  prometheus::Gauge& running_exports;
  prometheus::Histogram& drill_down_latency;
};

ExploreService::ExploreService(ServiceContext& context, const ExploreConfig& config,
                               ClusterView& cluster, LayerSource& layers, Evaluator& evaluator,
                               QueryService& queries)
    : state_(std::make_unique<State>(context, config, cluster, layers, evaluator, queries)) {}

ExploreService::~ExploreService() = default;

Task<Result<std::string>> ExploreService::answer_drill_down(Parameters parameters,
                                                            std::string analyst) {
  const TimePoint start_time = Clock::now();
  TRAFMAT_CO_TRY(
      check_parameter_names(parameters, {"level", "index", "at", "feeds", "address", "top"}));
  TRAFMAT_CO_ASSIGN(const std::string_view address, get_required_parameter(parameters, "address"));
  TRAFMAT_CO_ASSIGN(const AddressPrefix prefix, parse_prefix("address", address));
  TRAFMAT_CO_ASSIGN(const QueryOptions options, parse_query_options(parameters));
  TRAFMAT_CO_ASSIGN(const ResolvedCut cut, co_await state_->queries.resolve_cut(parameters));

  const std::uint64_t cost = count_packets(cut.get_cut());
  AdmissionQueue& queue =
      cost > state_->large_cut_packets ? state_->large_queue : state_->small_queue;
  auto evaluation = state_->drill_downs.evaluate_query({cut.get_cut(), prefix, options.top_count});
  TRAFMAT_CO_ASSIGN(const PerAxis<PeerSummary> summaries,
                    co_await state_->run_admitted(queue, analyst, cost, std::move(evaluation)));
  state_->drill_down_latency.Observe(to_seconds(Clock::now() - start_time));
  co_return co_await state_->jobs.workers.run(
      Priority::kQuery, [&] { return serialize_drill_down(cut, prefix, summaries); });
}

Task<Result<RunningExport>> ExploreService::start_export(Parameters parameters,
                                                         std::string analyst) {
  TRAFMAT_CO_TRY(check_parameter_names(
      parameters, {"level", "index", "at", "feeds", "format", "byte_order", "sources",
                   "destinations", "exclude_sources", "exclude_destinations"}));
  TRAFMAT_CO_ASSIGN(const ExportOptions options, parse_export_options(parameters));
  TRAFMAT_CO_ASSIGN(const ResolvedCut cut, co_await state_->queries.resolve_cut(parameters));
  const auto run_export = [&state = *state_, cut, options, analyst](ExportSink& sink) {
    return state.run_admitted(state.export_queue, analyst, count_packets(cut.get_cut()),
                              state.export_cut(cut, options, sink));
  };
  TRAFMAT_CO_ASSIGN(ExportStream stream, co_await ExportStream::start_producer(run_export));
  co_return RunningExport{cut, options.format, std::move(stream)};
}

}  // namespace trafmat
