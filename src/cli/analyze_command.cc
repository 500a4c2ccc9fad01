#include <boost/json/value.hpp>

#include "cli/answer_output.h"
#include "cli/input_options.h"
#include "client/input_matrix.h"
#include "common/service_context.h"
#include "common/summary_json.h"
#include "evaluate/summarize_layers.h"

namespace trafmat {
namespace {

void append_maxima_json(const Summary& summary, boost::json::object& output) {
  const auto get_maximum = [](const Ranking& ranking) {
    return ranking.empty() ? 0 : ranking[0].value;
  };
  output["max_source_packets"] = get_maximum(summary.top_sources);
  output["max_destination_packets"] = get_maximum(summary.top_destinations);
  output["max_fan_out"] = get_maximum(summary.top_fan_out);
  output["max_fan_in"] = get_maximum(summary.top_fan_in);
}

struct AnalyzeCommand {
  std::vector<std::string> input_names;
  InputOptions input_options;
  std::string key_path;
  QueryOptions query{.count_unique_addresses = true};
  OutputFormat format = OutputFormat::kTable;

  void add_options(CLI::App& command) {
    command.add_option("FILE", input_names, "Files to sum, or - for standard input")->required();
    command
        .add_option("--key-file", key_path,
                    "Anonymization key; without it, real addresses are shown")
        ->type_name("FILE");
    input_options.add_options(command);
    command.add_option("--top", query.top_count, "Entries per ranking")
        ->check(CLI::Range(1U, kMaxTopCount))
        ->capture_default_str();
    add_format_option(command, format);
  }

  Result<InputMatrix> build_matrix(std::span<const Input> inputs) const {
    std::unique_ptr<CryptoPan> crypto_pan;
    if (!key_path.empty()) {
      TRAFMAT_ASSIGN(const AnonymizationKey key, load_key_file(key_path));
      crypto_pan = std::make_unique<CryptoPan>(key);
    }
    return build_input_matrix(inputs, crypto_pan.get(), input_options.thread_count);
  }

  Status run() const {
    std::vector<Input> inputs;
    for (const std::string& name : input_names) {
      TRAFMAT_ASSIGN(inputs.emplace_back(), Input::resolve(name, input_options.format));
    }
    TRAFMAT_ASSIGN(const InputMatrix matrix, build_matrix(inputs));
    ServiceContext context(1, input_options.thread_count, SIZE_MAX);
    TRAFMAT_ASSIGN(const Summary summary, context.runtime.run_blocking(summarize_layers(
                                              matrix.layers, query, context.workers)));

    boost::json::object report{{"anonymized", !key_path.empty()}};
    append_status_counts_json(matrix.status_counts, report);
    append_summary_json(summary, query.top_count, report);
    append_maxima_json(summary, report);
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
    "analyze", {"Compute all metrics of capture files, without a cluster",
                "  trafmat analyze capture.pcap.gz\n"
                "  trafmat analyze --key-file key --format json monday.pcapng tuesday.pcapng\n"
                "  trafmat analyze --input-format sflow datagrams.pcap",
                &configure_command<AnalyzeCommand>});

}  // namespace
}  // namespace trafmat
