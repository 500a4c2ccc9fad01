#include "cli/input_options.h"

#include <algorithm>
#include <boost/json/value.hpp>
#include <numeric>

#include "cli/table.h"
#include "common/process.h"

namespace trafmat {

void InputOptions::add_options(CLI::App& command) {
  const std::map<std::string, InputFormat> formats = {
      {"hdr", InputFormat::kHdr}, {"pcap", InputFormat::kPcap}, {"sflow", InputFormat::kSflow}};
  command
      .add_option_function<std::string>(
          "--input-format", [this, formats](const std::string& name) { format = formats.at(name); },
          "Default: hdr for *.hdr and *.hdr.gz, otherwise pcap, which includes pcapng")
      ->check(CLI::IsMember(formats));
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
  if (const std::optional<SflowStatistics>& sflow = statistics.sflow) {
    output["sflow"] = {{"datagrams", sflow->datagram_count},
                       {"min_sampling_rate", sflow->min_sampling_rate},
                       {"max_sampling_rate", sflow->max_sampling_rate},
                       {"sequence_gaps", sflow->sequence_gap_count},
                       {"missing_datagrams", sflow->missing_datagram_count},
                       {"late_datagrams", sflow->late_datagram_count},
                       {"duplicate_datagrams", sflow->duplicate_datagram_count},
                       {"malformed_datagrams", sflow->malformed_datagram_count},
                       {"headerless_samples", sflow->headerless_sample_count},
                       {"ignored_packets", sflow->ignored_packet_count}};
  }
  return output;
}

void print_input_warnings(const Input& input, const InputStatistics& statistics) {
  for (const std::string& loss : describe_losses(statistics)) {
    fmt::print(stderr, "warning: {}: {}\n", input.get_display_name(), loss);
  }
}

void print_input_details(const boost::json::object& report) {
  Table reasons = {{"skipped", "packets"}};
  for (const auto& reason : report.at("skipped").as_object()) {
    if (reason.value().as_uint64() != 0) {
      reasons.push_back({reason.key(), format_cell(reason.value())});
    }
  }
  boost::json::array sflow_inputs;
  for (const boost::json::value& input : report.at("inputs").as_array()) {
    if (const boost::json::value* sflow = input.as_object().if_contains("sflow")) {
      sflow_inputs.emplace_back(*sflow).as_object()["input"] = input.at("name");
    }
  }
  for (const Table& table :
       {reasons, make_table(sflow_inputs, {"input", "datagrams", "min_sampling_rate",
                                           "max_sampling_rate", "sequence_gaps"})}) {
    if (table.size() > 1) {
      fmt::print("\n");
      print_table(table, OutputFormat::kTable);
    }
  }
}

}  // namespace trafmat
