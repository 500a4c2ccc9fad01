#include <algorithm>
#include <boost/json/parse.hpp>
#include <chrono>
#include <cstdlib>
#include <future>

#include "cli/allocator_monitor.h"
#include "cli/answer_output.h"
#include "cli/client_options.h"
#include "cli/collect_progress.h"
#include "cli/diagnostics.h"
#include "cli/feed_names.h"
#include "cli/input_options.h"
#include "cli/input_sequence.h"
#include "cli/resampling_output.h"
#include "cli/termination_signals.h"
#include "collector/writer/collector_client.h"
#include "common/list_text.h"
#include "common/text.h"
#include "server/feed_name_table.h"

namespace trafmat {
namespace {

constexpr Duration kMonitorInterval = std::chrono::milliseconds(50);
// After a termination signal, how long buffered headers have to be acknowledged. Writes to the
// spool continue beyond it.
constexpr Duration kShutdownTimeout = std::chrono::seconds(5);

std::string describe_spool(const CollectionStatus& status) {
  const std::uint64_t count = status.writer.spooled_header_count;
  return count > 0 ? fmt::format("; {} are in the spool for the next run", count) : "";
}

std::string describe_undelivered_input(const CollectionStatus& status) {
  const std::uint64_t count =
      status.writer.buffered_header_count -
      std::min(status.writer.buffered_header_count, status.writer.spooled_header_count);
  return count > 0 && status.current.input.kind != InputKind::kFile
             ? fmt::format("; {} were read but not delivered", count)
             : "";
}

// Samples are decoded only once the session is open.
std::string_view describe_unit(const CollectionStatus& status) {
  return has_samples(status.current.input.format) && !status.writer.is_open &&
                 status.writer.buffered_header_count > 0
             ? " (each undecoded datagram counts as one)"
             : "";
}

// The collecting thread is blocked in a retry loop, so it cannot be joined.
[[noreturn]] void exit_without_acknowledgement(const CollectionStatus& status) {
  print_diagnostic("trafmat collect: interrupted with {} headers unacknowledged{}{}\n",
                   status.writer.buffered_header_count, describe_spool(status),
                   describe_unit(status));
  std::_Exit(1);
}

// Reports progress until `result` is ready, and sets `stop` after a signal or a writer failure.
void monitor_collection(const InputCollector& collector, const std::future<Status>& result,
                        CollectProgress& progress, StopFlag& stop) {
  TimePoint deadline = TimePoint::max();
  bool is_exit_forced = false;
  while (result.wait_for(kMonitorInterval) != std::future_status::ready) {
    const CollectionStatus status = collector.get_status();
    progress.report_status(status);
    if (wait_for_termination_signal({})) {
      stop = true;
      is_exit_forced = deadline != TimePoint::max();
      deadline = Clock::now() + kShutdownTimeout;
    }
    if (status.writer.failure) {
      stop = true;
    }
    if (is_exit_forced || (Clock::now() >= deadline && !status.writer.is_spool_pending)) {
      progress.clear_line();
      CollectProgress::print_input_warnings(status.current);
      CollectProgress::print_writer_warnings(status);
      exit_without_acknowledgement(status);
    }
  }
  progress.clear_line();
}

struct CollectCommand {
  ClientOptions client{.retry_timeout = "unlimited"};
  std::string feed_text;
  FeedId feed = 0;  // Unless feed_text is a name.
  std::vector<std::string> input_names;
  bool follows = false;
  OverlapPolicy overlap_policy = OverlapPolicy::kDefault;
  InputOptions input_options;
  std::string key_path;
  std::string buffer_size;
  std::string spool_directory;
  std::string spool_size = "16GiB";
  std::uint32_t sampling_rate = 0;
  DetailLevel detail_level = DetailLevel::kServices;
  int fenced_exit_status = 1;
  std::vector<std::string> sflow_senders;
  OutputFormat format = OutputFormat::kTable;
  TimePoint start_time = Clock::now();

  void add_options(CLI::App& command) {
    command
        .add_option(
            "INPUT", input_names,
            "Files, directories, - for standard input, an interface, or udp://[ADDRESS]:PORT")
        ->required();
    client.add_options(command);
    command.add_option("--feed", feed_text, "The id or name of the feed to write")
        ->type_name("FEED")
        ->required();
    command.add_flag("--follow", follows, "Keep sending a directory's new and growing files");
    add_choice_option<OverlapPolicy>(
        command, "--overlap", overlap_policy,
        {{"append", OverlapPolicy::kAppend},
         {"refuse", OverlapPolicy::kRefuse},
         {"skip", OverlapPolicy::kSkip}},
        "What to do with packets that the feed may or may not have (default: refuse them, except "
        "the few that rotated files share)");
    command
        .add_flag_callback(
            "--replay", [this] { overlap_policy = OverlapPolicy::kReplay; },
            "Also send the packets that the feed already has")
        ->excludes("--follow", "--overlap");
    input_options.add_options(command);
    add_choice_option<DetailLevel>(
        command, "--detail", detail_level,
        {{"bytes", DetailLevel::kBytes},
         {"packets", DetailLevel::kPackets},
         {"services", DetailLevel::kServices}},
        "What to record per link: packets, also bytes, or also protocols and ports (default: "
        "services, as far as the input has them)")
        ->each([this](const std::string& name) {
          input_options.settings.options.keeps_details = name != "packets";
        });
    command
        .add_option(
            "--key-file", key_path,
            "Anonymization key (default: the cluster file's); without one, the cluster anonymizes")
        ->type_name("FILE");
    command
        .add_option(
            "--buffer-size", buffer_size,
            "Memory for unacknowledged frames (default: 128MiB for a file, otherwise 576MiB)")
        ->type_name("SIZE");
    command
        .add_option("--spool-dir", spool_directory,
                    "Keep anonymized frames and encrypted packets here during an outage and across "
                    "restarts; not used for a file")
        ->type_name("DIRECTORY");
    command.add_option("--spool-size", spool_size, "Limit on the spool")
        ->type_name("SIZE")
        ->capture_default_str()
        ->needs("--spool-dir");
    command
        .add_option("--sampling-rate", sampling_rate,
                    "Packets on the wire per counted packet, to which all samples are converted "
                    "(default: the lowest of the feed and the first samples)")
        ->check(CLI::Range(1u, UINT32_MAX));
    command
        .add_option("--sflow-sender,--ipfix-sender", sflow_senders,
                    "Accept UDP datagrams from these addresses or prefixes; required off loopback")
        ->type_name("ADDRESS")
        ->allow_extra_args(false);
    command
        .add_option("--fenced-exit-status", fenced_exit_status,
                    "Exit status after a newer collector has taken the feed, so that a supervisor "
                    "can tell not to restart this one")
        ->check(CLI::Range(1, 125))
        ->capture_default_str();
    add_format_option(command, format);
  }

  Result<InputSequence> resolve_inputs() const {
    InputSettings settings = input_options.settings;
    for (const std::string& list : sflow_senders) {
      for (const std::string& sender : split_list(list)) {
        TRAFMAT_ASSIGN(settings.senders.emplace_back(),
                       IpNetwork::parse_text("--sflow-sender", sender));
      }
    }
    return InputSequence::create(input_names, settings, follows);
  }

  // The feed writer repeats a lookup, and reports its retries.
  [[nodiscard]] ClientOptions make_lookup_client() const {
    ClientOptions options = client;
    options.retry_timeout = "1s";
    return options;
  }

  Result<FeedWriterConfig> make_writer_config(const InputSequence& inputs) const {
    FeedWriterConfig config{
        .feed = feed, .max_buffered_headers = UINT64_MAX, .spool_directory = spool_directory};
    config.feed_name = is_feed_name(feed_text) ? feed_text : "";
    config.start_time = start_time;
    config.resolve_feed_name = [client = make_lookup_client()](const std::string& name) {
      return resolve_feed(client, name);
    };
    // 576 MiB holds 30 s of backbone traffic at the fastest feed's rate. A file can simply wait.
    const std::string default_size = inputs.has_stream() ? "576MiB" : "128MiB";
    TRAFMAT_ASSIGN(
        config.max_buffered_bytes,
        parse_byte_size("--buffer-size", buffer_size.empty() ? default_size : buffer_size));
    TRAFMAT_ASSIGN(config.max_spool_bytes, parse_byte_size("--spool-size", spool_size));
    TRAFMAT_ASSIGN(config.retry_timeout, client.parse_retry_timeout());
    return config;
  }

  void print_report(const InputSequence& inputs, const CollectionStatus& status) const {
    boost::json::object report{
        {"feed", status.writer.is_open ? status.writer.feed : feed},
        {"first_sequence", status.writer.first_sequence},
        {"next_sequence", status.writer.first_sequence + status.writer.acknowledged_header_count},
        {"resumed_packets", status.resumed_header_count},
        {"ambiguous_packets", status.ambiguous_record_count}};
    append_status_counts_json(status.sink.status_counts, report);
    append_resampling_json(status.sink.resampling, report);
    if (const std::uint64_t lost_count = status.sink.resampling.loss.packet_count +
                                         status.sink.dropped_header_count +
                                         status.writer.unrecovered_header_count;
        lost_count > 0) {
      report["lost_packets"] = lost_count;
    }
    if (!spool_directory.empty()) {
      report["recovered_packets"] = status.writer.recovered_header_count;
    }
    if (const auto drop_count = status.current.outcome.statistics.kernel_drop_count) {
      report["kernel_drops"] = *drop_count;
    }
    boost::json::array& input_reports = report["inputs"].emplace_array();
    for (const auto& [input, outcome] : inputs.get_reports()) {
      input_reports.emplace_back(convert_input_statistics(input, outcome.statistics));
    }
    print_answer(report, format);
    if (format == OutputFormat::kTable) {
      print_input_details(report);
    }
  }

  Status collect_input(ServiceContext& context, CollectorClient& collector_client, bool has_key) {
    TRAFMAT_ASSIGN(InputSequence inputs, resolve_inputs());
    if (!has_key && !std::exchange(spool_directory, {}).empty()) {
      print_diagnostic(
          "warning: nothing is spooled without the key, because real addresses must not "
          "reach a disk\n");
    }
    std::string token;
    if (!client.token_path.empty()) {
      TRAFMAT_ASSIGN(token, read_text_file(client.token_path));
    }
    CollectProgress progress(follows ? input_names.front() : "");
    TRAFMAT_ASSIGN(FeedWriterConfig writer_config, make_writer_config(inputs));
    writer_config.on_retry = [&](const Error& cause) { progress.report_retry(cause); };
    const auto start_writer = [&] {
      return collector_client.start_feed_writer(writer_config, token, client.token_path);
    };
    StopFlag stop = false;
    InputCollector collector(context.runtime, stop,
                             {.start_writer = start_writer,
                              .policy = overlap_policy,
                              .sampling_rate = sampling_rate,
                              .detail_level = detail_level,
                              .candidate_paths = inputs.list_file_paths(),
                              .options = input_options.settings.options});
    std::future<Status> result =
        std::async(std::launch::async, [&] { return inputs.collect_inputs(collector, stop); });
    monitor_collection(collector, result, progress, stop);

    Status status = result.get();
    CollectProgress::print_writer_warnings(collector.get_status());
    // An input that is cut off by the signal can seem truncated.
    if (stop && !inputs.is_live() &&
        (status.ok() || status.error().code == ErrorCode::kInvalidArgument) &&
        !collector.get_status().writer.failure) {
      status = make_error(ErrorCode::kUnavailable, "interrupted before the end of the input");
    }
    if (!status.ok()) {
      const CollectionStatus last = collector.get_status();
      return make_error(status.error().code, "{}; {} headers were acknowledged{}{}{}",
                        status.error().message, last.writer.acknowledged_header_count,
                        describe_spool(last), describe_undelivered_input(last),
                        describe_unit(last));
    }
    print_report(inputs, collector.get_status());
    return {};
  }

  Result<std::vector<std::string>> fetch_rpc_addresses() const {
    TRAFMAT_ASSIGN(const std::string body,
                   make_lookup_client().send_request({.path = "/v1/nodes"}));
    const boost::json::value document = boost::json::parse(body);
    std::vector<std::string> addresses;
    for (const boost::json::value& node : document.at("nodes").as_array()) {
      addresses.emplace_back(node.at("rpc_address").as_string());
    }
    return addresses;
  }

  Status run() {
    if (!is_feed_name(feed_text)) {
      TRAFMAT_ASSIGN(feed, resolve_feed(client, feed_text));
    }
    TRAFMAT_ASSIGN(ClusterFile cluster, read_cluster_file(client.cluster_path));
    if (!key_path.empty()) {
      cluster.key_file = key_path;
    }
    block_termination_signals();
    retain_freed_memory();
    ServiceContext context(1, input_options.thread_count, SIZE_MAX, kCollectorNiceIncrement);
    TRAFMAT_ASSIGN(const auto collector_client, CollectorClient::create(context, cluster, [this] {
                     return fetch_rpc_addresses();
                   }));
    Status status = collect_input(context, *collector_client, !cluster.key_file.empty());
    context.stop();
    if (!status && status.error().code == ErrorCode::kFenced) {
      print_diagnostic("trafmat collect: {}\n", status.error().message);
      std::_Exit(fenced_exit_status);
    }
    return status;
  }
};

const CommandRegistration kRegistration(
    "collect",
    {"Send files, standard input, a network interface, sFlow or IPFIX to a feed",
     "  trafmat collect --cluster cluster.json --feed 0 capture.pcap.gz\n"
     "  trafmat collect --cluster cluster.json --feed 0 --follow /var/captures\n"
     "  trafmat collect --cluster cluster.json --feed 1 eth0\n"
     "  generator | trafmat collect --cluster cluster.json --feed 2 --input-format hdr -\n"
     "  trafmat collect --cluster cluster.json --feed 3 --sflow-sender 192.0.2.1 "
     "udp://0.0.0.0:6343",
     &configure_command<CollectCommand>});

}  // namespace
}  // namespace trafmat
