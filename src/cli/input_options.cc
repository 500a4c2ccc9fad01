#include "cli/input_options.h"

#include <numeric>

#include "capture/input_warnings.h"
#include "capture/sampling/sflow_port_list.h"
#include "cli/diagnostics.h"
#include "cli/table.h"
#include "common/process.h"

namespace trafmat {
namespace {

boost::json::object convert_sample_statistics(InputFormat format, const SampleStatistics& samples) {
  boost::json::object output{{"datagrams", samples.datagram_count},
                             {"min_sampling_rate", samples.min_sampling_rate},
                             {"max_sampling_rate", samples.max_sampling_rate},
                             {"sequence_gaps", samples.sequence_gap_count},
                             {"late_datagrams", samples.late_datagram_count},
                             {"duplicate_datagrams", samples.duplicate_datagram_count},
                             {"malformed_datagrams", samples.malformed_datagram_count},
                             {"headerless_samples", samples.headerless_sample_count},
                             {"ignored_packets", samples.ignored_packet_count}};
  output["ambiguous_samples"] = samples.ambiguous_sample_count;
  output["other_direction_samples"] = samples.other_direction_sample_count;
  if (format == InputFormat::kSflow) {
    output["missing_datagrams"] = samples.missing_count;
    output["dropped_samples"] = samples.dropped_sample_count;
    output["excluded_port_samples"] = samples.excluded_port_sample_count;
  } else {
    output["missing_records"] = samples.missing_count;
    output["unknown_template_sets"] = samples.unknown_template_set_count;
    output["unknown_rate_samples"] = samples.unknown_rate_sample_count;
  }
  return output;
}

}  // namespace

void InputOptions::add_options(CLI::App& command) {
  add_choice_option<InputFormat>(command, "--input-format", settings.format,
                                 {{"hdr", InputFormat::kHdr},
                                  {"hdrx", InputFormat::kHdr},
                                  {"ipfix", InputFormat::kIpfix},
                                  {"pcap", InputFormat::kPcap},
                                  {"sflow", InputFormat::kSflow}},
                                 "Default: hdr for *.hdr, hdrx for *.hdrx, sflow for udp://, "
                                 "otherwise pcap, which includes pcapng and ERF")
      ->each([this](const std::string& name) { settings.options.is_hdrx = name == "hdrx"; });
  command.add_flag("--decapsulate", settings.options.decapsulates,
                   "Count the packets inside tunnels, mirror sessions and pseudowires");
  command
      .add_option("--mtu", settings.options.mtu,
                  "The MTU of a captured link; a larger TCP packet counts as its segments")
      ->check(CLI::Range(576, 1 << 16));
  add_choice_option<SflowDirection>(
      command, "--sflow-direction", settings.options.sflow_direction,
      {{"both", SflowDirection::kBoth},
       {"egress", SflowDirection::kEgress},
       {"ingress", SflowDirection::kIngress},
       {"once", SflowDirection::kOnce}},
      "The samples to count (default: traffic that is sampled in both "
      "directions counts once); once counts egress only "
      "if the ingress is not sampled");
  command
      .add_option_function<std::string>(
          "--sflow-exclude-ports",
          [this](const std::string& text) {
            Result<std::set<SflowPort>> ports = parse_sflow_ports(text);
            if (!ports.ok()) {
              throw CLI::ValidationError("--sflow-exclude-ports", ports.error().message);
            }
            settings.options.sflow_excluded_ports = std::move(*ports);
          },
          "The ports that connect sampled switches, or none; packets that enter through them do "
          "not count again")
      ->type_name("AGENT:IFINDEX,...");
  command
      .add_option("--ipfix-sampling-rate", settings.options.ipfix_sampling_rate,
                  "The sampling rate of IPFIX records whose exporter has stated none")
      ->check(CLI::Range(1U, UINT32_MAX));
  // One thread reads, and it cannot keep more than this many busy.
  constexpr std::size_t kMaxDefaultThreadCount = 8;
  thread_count = std::min(get_cpu_count(), kMaxDefaultThreadCount);
  command.add_option("--threads", thread_count, "Threads that aggregate headers")
      ->check(CLI::Range(1, 256))
      ->capture_default_str();
}

void append_status_counts_json(const StatusCounts& counts, boost::json::object& output) {
  const std::uint64_t total_count = std::reduce(counts.begin(), counts.end());
  output["total_packets"] = total_count;
  output["valid_packets"] = counts[0];
  output["skipped_packets"] = total_count - counts[0];
  boost::json::object& skipped = output["skipped"].emplace_object();
  for (std::size_t index = 1; index < counts.size(); ++index) {
    skipped[kHeaderStatusNames[index]] = counts[index];
  }
}

boost::json::object convert_input_statistics(const Input& input,
                                             const InputStatistics& statistics) {
  boost::json::object output{{"name", input.name}, {"truncated", statistics.is_truncated}};
  if (statistics.samples) {
    output[input.format == InputFormat::kSflow ? "sflow" : "ipfix"] =
        convert_sample_statistics(input.format, *statistics.samples);
  } else if (input.format == InputFormat::kPcap) {
    output["recorded_drops"] = statistics.recorded_drop_count;
    output["merged_packets"] = statistics.merged_packet_count;
  }
  return output;
}

void print_input_warnings(const Input& input, const InputStatistics& statistics) {
  for (const std::string& warning : describe_warnings(input, statistics)) {
    print_diagnostic("warning: {}: {}\n", input.get_display_name(), warning);
  }
}

void print_input_details(const boost::json::object& report) {
  Table reasons = {{"skipped", "packets"}};
  for (const auto& reason : report.at("skipped").as_object()) {
    if (reason.value().as_uint64() != 0) {
      reasons.push_back({reason.key(), format_cell(reason.value())});
    }
  }
  boost::json::array sampled_inputs;
  for (const boost::json::value& input : report.at("inputs").as_array()) {
    for (const std::string_view protocol : {"sflow", "ipfix"}) {
      if (const boost::json::value* samples = input.as_object().if_contains(protocol)) {
        sampled_inputs.emplace_back(*samples).as_object()["input"] = input.at("name");
      }
    }
  }
  for (const Table& table :
       {reasons, make_table(sampled_inputs, {"input", "datagrams", "min_sampling_rate",
                                             "max_sampling_rate", "sequence_gaps"})}) {
    if (table.size() > 1) {
      fmt::print("\n");
      print_table(table, OutputFormat::kTable);
    }
  }
}

}  // namespace trafmat
