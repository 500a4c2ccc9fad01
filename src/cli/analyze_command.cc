#include <boost/json/value.hpp>

#include "capture/input_list.h"
#include "cli/answer_output.h"
#include "cli/client_options.h"
#include "cli/export_options.h"
#include "cli/input_export.h"
#include "cli/input_options.h"
#include "cli/label_input.h"
#include "cli/resampling_output.h"
#include "cli/secret_files.h"
#include "collector/input_matrix.h"
#include "common/service_context.h"
#include "common/summary_json.h"
#include "query/execute/summarize_layers.h"
#include "query/labels/label_answers.h"
#include "query/query_request.h"
#include "query/volume/volume_ranking.h"

namespace trafmat {
namespace {

struct AnalyzeCommand {
  std::vector<std::string> input_names;
  InputOptions input_options;
  std::string key_path;
  std::string label_path;
  Parameters time_parameters;
  Parameters parameters = {{"metrics", "all"}};  // As for /v1/query and /v1/export.
  std::string output_path;
  bool shows_real_addresses = false;
  OutputFormat format = OutputFormat::kTable;

  void add_options(CLI::App& command) {
    command.add_option("FILE", input_names, "Files or directories to sum, or - for standard input")
        ->required();
    command.add_option("--key-file", key_path, "Anonymization key (default: a random one)")
        ->type_name("FILE");
    command.add_flag("--real-addresses", shows_real_addresses, "Skip anonymization")
        ->excludes("--key-file");
    input_options.add_options(command);
    input_options.settings.options.allows_unknown_rate = true;
    add_parameter_option(command, parameters, "top",
                         "Entries per ranking: 1 to 10000 (default: 10)");
    add_parameter_option(command, parameters, "group", "Rank prefixes of this length, such as 24");
    command.add_option("--labels", label_path, "Rank the labels of this table of real prefixes")
        ->type_name("FILE")
        ->excludes("--group");
    add_parameter_option(command, time_parameters, "from",
                         "Count only packets captured at or after this time: RFC 3339, or relative "
                         "such as -1h");
    add_parameter_option(command, time_parameters, "to",
                         "Count only packets captured before this time");
    add_weight_option(command, parameters);
    add_filter_options(command, parameters);
    add_format_option(command, format);

    CLI::Option* export_format = command.add_option_function<std::string>(
        "--export", [this](const std::string& name) { parameters["format"] = name; },
        "Write the matrix instead of its metrics: csv, table, json, mtx, grb, links or tar");
    export_format->type_name("FORMAT")->excludes("--top", "--format", "--group", "--labels");
    for (CLI::Option* option : add_export_options(command, parameters, output_path)) {
      option->needs(export_format);
    }
  }

  Result<AnonymizationKey> select_key() const {
    if (!key_path.empty()) {
      return load_key_file(key_path);
    }
    // An export must be reproducible, and a filter cannot name the pseudonyms of a random key.
    if (!check_parameter_names(parameters, {"metrics", "top", "group", "weight"})) {
      return make_error(
          ErrorCode::kInvalidArgument,
          "a filter or --export requires --key-file, or --real-addresses to skip anonymization");
    }
    return generate_key();
  }

  Result<CountedPeriod> parse_period() const {
    const UnixMicros now = get_unix_micros();
    CountedPeriod period;
    for (const auto& [name, text] : time_parameters) {
      TRAFMAT_ASSIGN(const UnixMicros time, parse_time_parameter(name, text, now));
      (name == "from" ? period.from : period.to) = std::max<UnixMicros>(time, 0);
    }
    if (period.from >= period.to) {
      return Error{ErrorCode::kInvalidArgument, "--from must precede --to"};
    }
    return period;
  }

  Status run() const {
    InputSettings settings = input_options.settings;
    settings.options.keeps_details = get_parameter_or(parameters, "weight", "") == "bytes";
    TRAFMAT_ASSIGN(settings.options.period, parse_period());
    TRAFMAT_ASSIGN(const std::vector<Input> inputs, resolve_inputs(input_names, settings));
    if (const auto input = std::ranges::find(inputs, InputFormat::kHdr, &Input::format);
        input != inputs.end() && !time_parameters.empty()) {
      return make_error(ErrorCode::kInvalidArgument,
                        "{} has no timestamps, which --from and --to need",
                        input->get_display_name());
    }
    std::unique_ptr<CryptoPan> crypto_pan;
    if (shows_real_addresses) {
      TRAFMAT_TRY(restrict_standard_output());
    } else {
      TRAFMAT_ASSIGN(const AnonymizationKey key, select_key());
      crypto_pan = std::make_unique<CryptoPan>(key);
    }
    return parameters.contains("format") ? write_matrix(inputs, crypto_pan.get())
                                         : print_report(inputs, crypto_pan.get());
  }

  Status check_output_path(std::span<const Input> inputs) const {
    std::vector<std::string> read_paths = {key_path};
    std::ranges::transform(inputs, std::back_inserter(read_paths), &Input::name);
    for (const std::string& path : read_paths) {
      if (std::error_code ignored; std::filesystem::equivalent(path, output_path, ignored)) {
        return make_error(ErrorCode::kInvalidArgument, "--output={} would replace {}", output_path,
                          path);
      }
    }
    return {};
  }

  Status write_matrix(std::span<const Input> inputs, const CryptoPan* crypto_pan) const {
    TRAFMAT_ASSIGN(const ExportOptions options, parse_export_options(parameters));
    TRAFMAT_TRY(check_output_path(inputs));
    TRAFMAT_TRY(select_export_format(parameters.at("format"), output_path));
    return write_export(
        output_path,
        [&](ExportOutput& output) {
          return export_inputs(inputs, crypto_pan, options, input_options.thread_count, output);
        },
        shows_real_addresses ? 0600 : 0666);
  }

  // Returns null without --labels.
  Result<LabelTablePtr> read_labels(const CryptoPan* crypto_pan) const {
    if (label_path.empty()) {
      return LabelTablePtr();
    }
    TRAFMAT_ASSIGN(const std::string text, read_label_file(label_path));
    Result<LabelFile> file = parse_label_file(text);
    if (!file) {
      return make_error(file.error().code, "{}: {}", label_path, file.error().message);
    }
    fmt::print(stderr, "{}: read the columns {}\n", label_path, file->columns);
    if (file->ipv6_row_count > 0) {
      fmt::print(stderr, "{}: skipped {} IPv6 rows\n", label_path, file->ipv6_row_count);
    }
    return std::make_shared<const LabelTable>(LabelTable::create(std::move(*file), crypto_pan));
  }

  Status append_metrics(const InputMatrix& matrix, const QueryOptions& query,
                        const LabelTablePtr& labels, boost::json::object& report) const {
    const std::vector<LayerPtr>& layers = matrix.layers;
    ServiceContext context(1, input_options.thread_count, SIZE_MAX);
    if (!labels) {
      TRAFMAT_ASSIGN(Summary summary, context.runtime.run_blocking(
                                          summarize_layers(layers, query, context.workers)));
      if (query.weight == Weight::kBytes) {
        TRAFMAT_ASSIGN(const VolumeAnswer bytes, context.runtime.run_blocking(rank_local_volume(
                                                     layers, make_byte_query(query),
                                                     matrix.status_counts[0], context.workers)));
        summary = combine_summaries(std::move(summary), make_byte_summary(bytes));
      }
      append_summary_json(summary, query, report);
      return {};
    }
    const LabelScanOptions options{{query.source_filter, query.destination_filter},
                                   query.weight == Weight::kBytes};
    TRAFMAT_ASSIGN(const LabelScan scan, context.runtime.run_blocking(scan_labels(
                                             layers, labels, options,
                                             {context.workers, context.memory, Priority::kQuery})));
    if (options.sums_bytes && !scan.has_bytes()) {
      return Error{ErrorCode::kInvalidArgument, "weight=bytes needs lengths, which an input lacks"};
    }
    report["label_file"] = label_path;
    append_label_summary_json(scan, *labels, query, report);
    return {};
  }

  Status print_report(std::span<const Input> inputs, const CryptoPan* crypto_pan) const {
    TRAFMAT_ASSIGN(const QueryOptions query, parse_query_options(parameters));
    TRAFMAT_ASSIGN(const LabelTablePtr labels, read_labels(crypto_pan));
    TRAFMAT_ASSIGN(const InputMatrix matrix,
                   build_input_matrix(inputs, crypto_pan, input_options.thread_count));
    boost::json::object report{{"anonymized", crypto_pan != nullptr}};
    append_status_counts_json(matrix.status_counts, report);
    append_resampling_json(matrix.resampling, report);
    print_resampling_warnings(matrix.resampling);
    TRAFMAT_TRY(append_metrics(matrix, query, labels, report));
    if (matrix.resampling.is_sampled && report.at("valid_packets") != matrix.status_counts[0]) {
      // A filter selected a part of the input.
      report["represented_packets"] =
          report.at("valid_packets").to_number<std::uint64_t>() * matrix.resampling.sampling_rate;
    }
    if (matrix.resampling.is_sampled && report.contains("valid_bytes")) {
      report["represented_bytes"] =
          report.at("valid_bytes").to_number<std::uint64_t>() * matrix.resampling.sampling_rate;
    }
    clear_unknown_rate_json(matrix.statistics, report);
    append_maxima_json(report);
    boost::json::array& input_reports = report["inputs"].emplace_array();
    for (std::size_t index = 0; index < inputs.size(); ++index) {
      print_input_warnings(inputs[index], matrix.statistics[index]);
      input_reports.emplace_back(convert_input_statistics(inputs[index], matrix.statistics[index]));
    }
    print_answer(report, format);
    if (format == OutputFormat::kTable) {
      print_input_details(report);
    }
    return {};
  }
};

const CommandRegistration kRegistration(
    "analyze",
    {"Compute all metrics of capture files, without a cluster",
     "  trafmat analyze capture.pcap.gz\n"
     "  trafmat analyze --from 2027-01-08T12:00:00Z --to 2027-01-08T12:05:00Z captures/\n"
     "  trafmat analyze --key-file key --format json monday.pcapng tuesday.pcapng\n"
     "  trafmat analyze --key-file key --export tar --byte-order swapped -o 0.tar in.pcap\n"
     "  trafmat analyze --input-format sflow datagrams.pcap",
     &configure_command<AnalyzeCommand>});

}  // namespace
}  // namespace trafmat
