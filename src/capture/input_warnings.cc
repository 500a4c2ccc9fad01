#include "capture/input_warnings.h"

#include <algorithm>
#include <numeric>

namespace trafmat {
namespace {

class WarningList {
 public:
  // Does nothing if `count` is 0.
  template <typename... Args>
  void add_count(std::uint64_t count, fmt::format_string<std::uint64_t&, Args...> format,
                 Args&&... args) {
    if (count != 0) {
      sentences.push_back(fmt::format(format, count, std::forward<Args>(args)...));
    }
  }

  std::vector<std::string> sentences;
};

void add_sample_warnings(const Input& input, const SampleStatistics& samples, WarningList& list) {
  const bool is_sflow = input.format == InputFormat::kSflow;
  const std::string_view protocol = is_sflow ? "sFlow" : "IPFIX";
  list.add_count(samples.sequence_gap_count, "{} {} sequence gaps skipped {} {}; {} arrived late",
                 protocol, samples.missing_count, is_sflow ? "datagrams" : "records",
                 samples.late_datagram_count);
  list.add_count(samples.malformed_datagram_count, "{} {} datagrams were malformed or truncated",
                 protocol);
  list.add_count(samples.headerless_sample_count, "{} {} had no packet header and were not counted",
                 is_sflow ? "sFlow flow samples" : "IPFIX records");
  list.add_count(samples.dropped_sample_count, "sFlow agents report that they dropped {} samples");
  list.add_count(samples.ambiguous_sample_count,
                 "{} {} samples were not counted, because their agent samples the same traffic "
                 "at ingress and egress; --sflow-direction selects the samples that count",
                 protocol);
  list.add_count(samples.uncertain_sample_count,
                 "{} {} samples do not show whether their packets are also sampled in the other "
                 "direction, which is an unknown loss; sample one direction, and pass "
                 "--sflow-direction both if these are distinct packets",
                 protocol);
  list.add_count(samples.unverified_agent_count,
                 "{} new sFlow agents may be linked to an earlier one, which is an unknown "
                 "loss; list the ports of such links with --sflow-exclude-ports, or pass "
                 "--sflow-exclude-ports none");
  list.add_count(samples.shared_traffic_sample_count,
                 "{} sFlow samples are of traffic that another agent also samples, so it counts "
                 "twice; add the ports that connect them to --sflow-exclude-ports");
  list.add_count(samples.unknown_template_set_count,
                 "{} IPFIX data sets arrived before their template and were not counted");
  list.add_count(samples.netflow_datagram_count,
                 "{} datagrams are NetFlow, whose flow records are not counted; configure the "
                 "exporter to send {}",
                 is_sflow ? "sFlow" : "IPFIX with packet sections");
  list.add_count(samples.ignored_packet_count - samples.netflow_datagram_count,
                 "{} packets were not {} from a permitted sender",
                 is_sflow ? "sFlow version 5" : "IPFIX");
  list.add_count(samples.unknown_rate_sample_count,
                 "{} IPFIX records were not counted, because their exporter stated no sampling "
                 "rate for them; give it with --ipfix-sampling-rate");
  if (samples.has_unknown_rate) {
    list.sentences.emplace_back(
        "the IPFIX exporter has stated no sampling rate, so the counts are of records, and the "
        "packets that they represent are unknown; give the rate with --ipfix-sampling-rate");
  }
  list.add_count(samples.held_sample_count,
                 "{} IPFIX records wait for their exporter to state a sampling rate; if it states "
                 "none, give it with --ipfix-sampling-rate");
}

void add_payload_warning(const Input& input, CarriedPayload payload, WarningList& list) {
  if (payload == CarriedPayload::kTunnel) {
    list.sentences.emplace_back(
        "most packets are tunneled or mirrored, so their outer addresses were counted; "
        "--decapsulate counts the inner ones");
  } else if (payload != CarriedPayload::kNone && !input.has_explicit_format) {
    const bool is_sflow = payload == CarriedPayload::kSflow;
    list.sentences.push_back(fmt::format(
        "most packets are {} datagrams, which were counted as such; --input-format {} counts the "
        "packets that they sampled{}",
        is_sflow ? "sFlow" : "IPFIX", is_sflow ? "sflow" : "ipfix",
        input.is_live() ? ", from a udp:// input" : ""));
  }
}

void add_skip_warning(const Input& input, const StatusCounts& counts, WarningList& list) {
  const std::uint64_t total_count = std::reduce(counts.begin(), counts.end());
  const std::uint64_t skipped_count = total_count - counts[0];
  if (skipped_count < 9 * counts[0]) {
    return;
  }
  const auto reason =
      static_cast<std::size_t>(std::max_element(counts.begin() + 1, counts.end()) - counts.begin());
  const bool may_decapsulate =
      static_cast<HeaderStatus>(reason) == HeaderStatus::kUnsupportedEncapsulation &&
      !input.options.decapsulates;
  list.add_count(skipped_count, "{} of {} packets were skipped, mostly as {}{}", total_count,
                 kHeaderStatusNames[reason],
                 may_decapsulate ? "; --decapsulate opens pseudowires and tunnels" : "");
}

}  // namespace

std::vector<std::string> describe_warnings(const Input& input, const InputStatistics& statistics) {
  WarningList list;
  if (statistics.is_truncated) {
    list.sentences.emplace_back("the input is truncated; its incomplete last record was ignored");
  }
  list.add_count(statistics.kernel_drop_count.value_or(0), "the kernel dropped {} {}",
                 statistics.samples ? "datagrams" : "packets");
  list.add_count(statistics.recorded_drop_count,
                 "the capture records that {} packets were dropped");
  list.add_count(statistics.merged_packet_count,
                 "{} packets were merged by TSO, GSO or GRO, and each counted as one; give the "
                 "link's --mtu to count their TCP segments, or capture with offload disabled");
  list.add_count(statistics.forwarded_packet_count,
                 "at least {} packets passed several interfaces and counted on each, which is "
                 "stated as losses of unknown size; capture one interface instead");
  if (statistics.samples) {
    add_sample_warnings(input, *statistics.samples, list);
  }
  add_payload_warning(input, statistics.undecoded_payload, list);
  add_skip_warning(input, statistics.status_counts, list);
  return std::move(list.sentences);
}

}  // namespace trafmat
