#include "query/explore/explore_service.h"

#include <spdlog/spdlog.h>

#include <boost/json/parse.hpp>
#include <boost/json/serialize.hpp>
#include <boost/json/value.hpp>
#include <utility>

#include "common/prefix_text.h"
#include "common/text.h"
#include "query/answer_json.h"
#include "query/execute/wire_format.h"
#include "query/explore/answer_cache.h"
#include "query/explore/archive_export.h"
#include "query/explore/cluster_link_reader.h"
#include "query/explore/explore_json.h"
#include "query/explore/export_server.h"
#include "query/explore/matrix_export.h"
#include "query/jobs/range_jobs.h"
#include "query/labels/label_evaluator.h"
#include "query/query_request.h"
#include "query/query_service.h"
#include "query/select/cut_quality.h"
#include "query/volume/volume_evaluator.h"

namespace trafmat {
namespace {

Result<AddressPrefix> parse_heat_map_prefix(const Parameters& parameters, std::string_view name) {
  TRAFMAT_ASSIGN(const AddressPrefix prefix,
                 parse_prefix(name, get_parameter_or(parameters, name, "0.0.0.0/0")));
  if (prefix.length > kMaxHeatMapPrefixLength) {
    return make_error(ErrorCode::kInvalidArgument, "{} has prefix length {}; the limit is {}", name,
                      prefix.length, kMaxHeatMapPrefixLength);
  }
  return prefix;
}

// Holds an evaluation's permit while an export scans its cut. The rest of the export runs at the
// client's pace, and holds only the memory of its response.
class AdmittedSink final : public ExportSink {
 public:
  AdmittedSink(ExportSink& output, FairSemaphore::Permit permit)
      : output_(output), permit_(std::move(permit)) {}

  void set_size(const ExportSize& size) override {
    permit_ = {};
    output_.set_size(size);
  }
  Task<Status> write_part(SharedBytes part) override { return output_.write_part(std::move(part)); }

 private:
  ExportSink& output_;
  FairSemaphore::Permit permit_;
};

}  // namespace

struct ExploreService::State {
  State(ServiceContext& context, const ExploreConfig& config, ClusterView& cluster_view,
        LayerSource& layer_source, Evaluator& evaluator, QueryService& query_service,
        RangeJobs& long_ranges, LabelStore& label_tables)
      : jobs{context.workers, context.memory, Priority::kQuery},
        range_jobs(long_ranges),
        cluster(cluster_view),
        layers(layer_source),
        cut_evaluator(evaluator),
        queries(query_service),
        admission(context.evaluations),
        answer_executor(context.runtime.get_next_executor()),
        answers(context.memory, config.cache_fraction * context.memory.get_limit_bytes()),
        drill_downs(jobs, cluster, layers, evaluator),
        heat_maps(jobs, cluster, layers),
        labels(jobs, cluster, layers, evaluator, label_tables),
        export_server(context, cluster.get_rpc_server(), layers),
        running_exports(context.metrics.get_gauge("exports", "Exports that this node is sending.")),
        scan_latency(context.metrics.get_latency_histogram(
            "explore_scan_seconds",
            "Duration of the drill-downs and heat maps that this node computed.")) {}

  template <typename QueryEvaluator, typename Query>
  Task<Result<SharedBytes>> compute_fields(QueryEvaluator& evaluator, const Query& query) {
    const TimePoint start_time = Clock::now();
    TRAFMAT_CO_ASSIGN(const auto result, co_await evaluator.evaluate_query(query));
    scan_latency.Observe(to_seconds(Clock::now() - start_time));
    co_return co_await jobs.workers.run(jobs.priority,
                                        [&] { return serialize_fields(query, result); });
  }

  static Task<Result<SharedBytes>> compute_fields(LabelEvaluator& evaluator,
                                                  const LabelQuery& query) {
    return evaluator.evaluate_query(query);
  }

  template <typename QueryEvaluator, typename Query>
  Task<Result<SharedBytes>> admit_and_compute_fields(QueryEvaluator& evaluator,
                                                     const Query& query) {
    TRAFMAT_CO_ASSIGN(const FairSemaphore::Permit permit,
                      co_await admission.admit_evaluation(count_packets(query.cut)));
    co_return co_await compute_fields(evaluator, query);
  }

  // `question` must determine `query`, apart from its cut.
  template <typename QueryEvaluator, typename Query>
  Task<Result<SharedBytes>> get_fields(QueryEvaluator& evaluator, const Query& query,
                                       const std::string& question, const ResolvedCut& cut,
                                       JobProgressPtr progress) {
    if (range_jobs.needs_job(cut)) {
      return range_jobs.run_job(cut, std::move(progress), compute_fields(evaluator, query));
    }
    return run_on(answer_executor, answers.get_answer({query.cut, question},
                                                      admit_and_compute_fields(evaluator, query)));
  }

  Task<Status> export_summed_cut(const ResolvedCut& cut, const ExportOptions& options,
                                 ExportSink& sink) {
    boost::json::object description;
    append_cut_json(cut, description);
    // Without empty lists, the bytes do not depend on the selector that chose the cut.
    for (const char* name : {"silent_feeds", "missing_feeds"}) {
      if (const auto* feeds = description.if_contains(name); feeds && feeds->as_array().empty()) {
        description.stable_erase(name);
      }
    }
    const JobContext context = adopt_work_priority(jobs);
    if (options.selection.has_bytes) {
      VolumeEvaluator evaluator(cluster, layers, cut_evaluator, cut.get_cut(), context);
      TRAFMAT_CO_ASSIGN(description["valid_bytes"],
                        co_await evaluator.count_bytes(options.selection.get_filters()));
    }
    ClusterLinkReader reader(cluster, layers, cut.get_cut(), options.selection, context);
    Status status =
        co_await export_matrix(reader, options.format, std::move(description), context, sink);
    co_await reader.close_sessions();
    co_return status;
  }

  Task<Status> export_cut(const ResolvedCut& cut, const ExportOptions& options, ExportSink& output,
                          JobProgressPtr progress) {
    // An archive's members are read one after the other, so their number needs no memory.
    const bool is_archive = options.format == ExportFormat::kTar;
    const bool is_job = !is_archive && range_jobs.needs_job(cut);
    FairSemaphore::Permit permit;
    if (!is_job) {
      TRAFMAT_CO_ASSIGN(permit, co_await admission.admit_evaluation(count_packets(cut.get_cut())));
    }
    AdmittedSink sink(output, std::move(permit));
    running_exports.Increment();
    Task<Status> task = is_archive
                            ? export_archive(layers, cut.get_cut(), options.selection, jobs, sink)
                            : export_summed_cut(cut, options, sink);
    Status status =
        co_await (is_job ? range_jobs.run_job(cut, progress, std::move(task)) : std::move(task));
    running_exports.Decrement();
    if (!status) {  // A response that has begun cannot carry the reason.
      spdlog::info("an export ended early: {}", status.error().message);
    }
    co_return status;
  }

  JobContext jobs;
  RangeJobs& range_jobs;
  ClusterView& cluster;
  LayerSource& layers;
  Evaluator& cut_evaluator;
  QueryService& queries;
  EvaluationAdmission& admission;
  Executor answer_executor;
  AnswerCache answers;
  DrillDownEvaluator drill_downs;
  HeatMapEvaluator heat_maps;
  LabelEvaluator labels;
  ExportServer export_server;
  prometheus::Gauge& running_exports;
  prometheus::Histogram& scan_latency;
};

ExploreService::ExploreService(ServiceContext& context, const ExploreConfig& config,
                               ClusterView& cluster, LayerSource& layers, Evaluator& evaluator,
                               QueryService& queries, RangeJobs& range_jobs,
                               LabelStore& label_tables)
    : state_(std::make_unique<State>(context, config, cluster, layers, evaluator, queries,
                                     range_jobs, label_tables)) {}

ExploreService::~ExploreService() = default;

Task<Result<std::string>> ExploreService::answer_drill_down(Parameters parameters,
                                                            JobProgressPtr progress) {
  TRAFMAT_CO_TRY(
      check_parameter_names(parameters, {"level", "index", "at", "from", "to", "sequence_end",
                                         "feeds", "address", "top", "weight", "services"}));
  TRAFMAT_CO_ASSIGN(const std::string_view address, get_required_parameter(parameters, "address"));
  TRAFMAT_CO_ASSIGN(const AddressPrefix prefix, parse_prefix("address", address));
  TRAFMAT_CO_ASSIGN(const QueryOptions options, parse_query_options(parameters));
  const std::string_view services = get_parameter_or(parameters, "services", "auto");
  if (services != "auto" && services != "true" && services != "false") {
    co_return make_error(ErrorCode::kInvalidArgument, "services={} must be auto, true or false",
                         services);
  }
  TRAFMAT_CO_ASSIGN(const ResolvedCut cut, co_await state_->queries.resolve_cut(parameters));

  const DrillDownQuery query{cut.get_cut(), prefix, options.top_count, options.weight,
                             services == "auto" ? std::nullopt : std::optional(services == "true")};
  const std::string question =
      fmt::format("drill-down {} {} {} {}", format_prefix(prefix), query.top_count,
                  static_cast<int>(query.weight), services);
  TRAFMAT_CO_ASSIGN(
      const SharedBytes fields,
      co_await state_->get_fields(state_->drill_downs, query, question, cut, progress));
  co_return prepend_cut(cut, fields);
}

Task<Result<std::string>> ExploreService::answer_heat_map(Parameters parameters,
                                                          JobProgressPtr progress) {
  TRAFMAT_CO_TRY(check_parameter_names(
      parameters,
      {"level", "index", "at", "from", "to", "sequence_end", "feeds", "source", "destination"}));
  HeatMapQuery query;
  TRAFMAT_CO_ASSIGN(query.source, parse_heat_map_prefix(parameters, "source"));
  TRAFMAT_CO_ASSIGN(query.destination, parse_heat_map_prefix(parameters, "destination"));
  TRAFMAT_CO_ASSIGN(const ResolvedCut cut, co_await state_->queries.resolve_cut(parameters));

  query.cut = cut.get_cut();
  const std::string question =
      fmt::format("heat-map {} {}", format_prefix(query.source), format_prefix(query.destination));
  TRAFMAT_CO_ASSIGN(const SharedBytes fields,
                    co_await state_->get_fields(state_->heat_maps, query, question, cut, progress));
  co_return prepend_cut(cut, fields);
}

Task<Result<std::string>> ExploreService::answer_by_label(Parameters parameters, bool is_matrix,
                                                          JobProgressPtr progress) {
  TRAFMAT_CO_TRY(check_parameter_names(
      parameters, {"level", "index", "at", "from", "to", "sequence_end", "feeds", "group",
                   "label_version", "top", "metrics", "weight", "sources", "destinations",
                   "exclude_sources", "exclude_destinations"}));
  LabelQuery query{.name = parameters.extract("group").mapped(),
                   .version = parameters.extract("label_version").mapped(),
                   .is_matrix = is_matrix};
  if (is_matrix) {
    parameters.try_emplace("top", std::to_string(kDefaultMatrixLabelCount));
    TRAFMAT_CO_TRY(parse_integer("top", parameters.at("top"), 1, kMaxMatrixLabelCount));
  }
  TRAFMAT_CO_ASSIGN(query.options, parse_query_options(parameters));
  TRAFMAT_CO_ASSIGN(const ResolvedCut cut,
                    co_await state_->queries.resolve_cut(parameters, !is_matrix));

  query.cut = cut.get_cut();
  const std::string question = fmt::format("labels {} {} {} {} {}", is_matrix, query.name,
                                           query.version, query.options.weight == Weight::kBytes,
                                           encode_query_options(query.options).SerializeAsString());
  TRAFMAT_CO_ASSIGN(const SharedBytes fields,
                    co_await state_->get_fields(state_->labels, query, question, cut, progress));
  if (is_matrix || find_common_sampling_rate(cut.windows) == 1U) {
    co_return prepend_cut(cut, fields);
  }
  boost::json::value answer = boost::json::parse(prepend_cut(cut, fields));
  apply_sampling_json(cut, answer.as_object());
  co_return boost::json::serialize(answer);
}

Task<Result<RunningExport>> ExploreService::start_export(Parameters parameters,
                                                         JobProgressPtr progress) {
  TRAFMAT_CO_TRY(check_parameter_names(
      parameters,
      {"level", "index", "at", "from", "to", "sequence_end", "feeds", "format", "byte_order",
       "weight", "sources", "destinations", "exclude_sources", "exclude_destinations"}));
  TRAFMAT_CO_ASSIGN(const ExportOptions options, parse_export_options(parameters));
  TRAFMAT_CO_ASSIGN(const ResolvedCut cut, co_await state_->queries.resolve_cut(parameters));
  const auto run_export = [&state = *state_, cut, options, progress](ExportSink& sink) {
    return state.export_cut(cut, options, sink, progress);
  };
  TRAFMAT_CO_ASSIGN(ExportStream stream, co_await ExportStream::start_producer(run_export));
  co_return RunningExport{cut, options.format, std::move(stream)};
}

}  // namespace trafmat
