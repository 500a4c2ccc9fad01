#include "unit/query/query_cluster.h"

#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <boost/json/parse.hpp>

#include "support/test_utilities.h"

namespace trafmat {
namespace {

struct QueryNode : LogNode {
  QueryNode(TestNode& node, const LogConfig& log_config, const QueryConfig& config,
            Evaluator& evaluator)
      : LogNode(node, log_config, {.reserve_bytes = 0}),
        queries(node.context, config, node.view, *logs, evaluator) {}

  QueryService queries;
};

}  // namespace

Task<Result<Summary>> FakeEvaluator::evaluate(Cut cut, QueryOptions options, Priority) {
  // The publisher's intervals end at times that no test controls.
  const int weight = options.top_count == 1 ? 0 : 1;
  call_count += weight;
  running_count += weight;
  while ((is_paused || cut.front().range.end <= paused_end ||
          count_packets(cut) >= min_paused_packet_count) &&
         check_not_cancelled()) {
    co_await sleep_for(std::chrono::milliseconds(1));
  }
  running_count -= weight;
  TRAFMAT_CO_TRY(check_not_cancelled());
  if (is_failing) {
    co_return make_error(ErrorCode::kUnavailable, "injected failure");
  }
  Summary summary{.valid_packets = count_packets(cut),
                  .unique_links = cut.back().range.end,
                  .max_link_packets = cut.size(),
                  .top_destinations = {{1, 2}},
                  .top_fan_out = {{3, 4}},
                  .top_fan_in = {{0xFFFFFFFF, std::uint64_t{1} << 40}}};
  for (std::uint32_t rank = 0; rank < options.top_count; ++rank) {
    summary.top_sources.push_back({rank, 20'000 - rank});
  }
  if (options.count_unique_addresses) {
    summary.unique_sources = 5;
    summary.unique_destinations = 6;
  }
  co_return summary;
}

QueryCluster::QueryCluster(const LogClusterOptions& options, const QueryConfig& config)
    : nodes(
          {.node_count = options.node_count,
           .feed_count = options.feed_count,
           .create_services =
               [=, this](TestNode& node) {
                 return std::make_shared<QueryNode>(node, options.log, config, evaluator);
               },
           .start_services = [](TestNode& node) { node.get_services<QueryNode>().logs->start(); }}),
      node_count_(options.node_count) {
  TRAFMAT_CHECK(get_windows("query?level=17") == "not_sealed");
}

void QueryCluster::append_packets(FeedId feed, std::uint64_t valid_count, UnixMicros time,
                                  std::string checkpoint) {
  const std::shared_ptr<LogWriter> writer = wait_for_writer(feed);
  const LogTail tail = writer->get_tail();
  RecordMetadata metadata{.sequences = {tail.sequence_end, tail.sequence_end + 1 + valid_count},
                          .valid = {tail.valid_end, tail.valid_end + valid_count},
                          .time = std::max(tail.time, time),
                          .checkpoint = std::move(checkpoint)};
  for (auto index = tail.valid_end >> kMinLevel; index < metadata.valid.end >> kMinLevel; ++index) {
    metadata.boundary_sequences.push_back(tail.sequence_end + 1 +
                                          get_window_range(kMinLevel, index).end - tail.valid_end);
  }
  const Future<Status> commit =
      *writer->append({metadata, SharedBytes::from_string(std::string(1000, 'x'))});
  ASSERT_TRUE(wait_until([&] { return commit.is_ready(); }));
  ASSERT_OK(commit.get_value());
}

void QueryCluster::add_feed(FeedId feed) {
  TestNode& node = nodes.get_node(0);
  ASSERT_OK(node.run_blocking(node.view.add_feed(feed)));
  wait_for_feed_change(feed);
}

void QueryCluster::retire_feed(FeedId feed) {
  TestNode& node = nodes.get_node(0);
  ASSERT_OK(node.run_blocking(node.view.retire_feed(feed)));
  wait_for_feed_change(feed);
}

void QueryCluster::wait_for_feed_change(FeedId feed) {
  nodes.wait_until_converged();
  ASSERT_TRUE(wait_until([&] {
    return nodes.get_node(0).run_blocking(get_service(0).wait_for_feed_change(feed)).ok();
  }));
}

std::shared_ptr<LogWriter> QueryCluster::wait_for_writer(LogId log) {
  std::shared_ptr<LogWriter> writer;
  TRAFMAT_CHECK(wait_until([&] {
    TestNode& node = nodes.get_node(choose_node());
    writer = node.get_services<QueryNode>().logs->find_writer(log);
    return writer && node.run_blocking(writer->confirm_leadership()).ok();
  }));
  return writer;
}

QueryService& QueryCluster::get_service(NodeId node) {
  return nodes.get_node(node).get_services<QueryNode>().queries;
}

LogService& QueryCluster::get_logs(NodeId node) {
  return *nodes.get_node(node).get_services<QueryNode>().logs;
}

Result<std::string> QueryCluster::send_request(const std::string& target) {
  Parameters parameters;
  for (const auto pair : absl::StrSplit(target.substr(target.find('?') + 1), '&')) {
    parameters.insert(std::pair<std::string, std::string>(absl::StrSplit(pair, '=')));
  }
  const NodeId node = choose_node();
  QueryService& service = get_service(node);
  TRAFMAT_ASSIGN(const SharedBytes body,
                 nodes.get_node(node).run_blocking(
                     target.starts_with("query")     ? service.answer_query(parameters)
                     : target.starts_with("history") ? service.answer_history(parameters)
                     : target.starts_with("report")  ? service.answer_report(parameters)
                     : target.starts_with("follow")  ? service.follow_windows(parameters)
                                                     : service.list_windows(parameters)));
  return std::string(as_string_view(body.span()));
}

Result<std::string> QueryCluster::retry_request(const std::string& target) {
  Result<std::string> body;
  EXPECT_TRUE(wait_until([&] {
    body = send_request(target);
    return body || !is_retryable(body.error().code);
  }));
  return body;
}

boost::json::value QueryCluster::get_answer(const std::string& target) {
  return boost::json::parse(retry_request(target).value());
}

std::string QueryCluster::get_windows(const std::string& target) {
  const Result<std::string> body = retry_request(target);
  return body ? format_windows(boost::json::parse(*body))
              : std::string(get_error_name(body.error().code));
}

bool QueryCluster::wait_for_windows(const std::string& target, const std::string& expected) {
  return wait_until([&] { return get_windows(target) == expected; });
}

NodeId QueryCluster::choose_node() {
  while (true) {
    if (const NodeId node = next_node_++ % node_count_; nodes.is_running(node)) {
      return node;
    }
  }
}

std::string format_windows(const boost::json::value& answer) {
  std::vector<std::string> items;
  for (const boost::json::value& window : answer.at("windows").as_array()) {
    items.push_back(
        fmt::format("{}:{}", window.at("feed").as_int64(), window.at("index").as_int64()));
  }
  return fmt::format("{}", fmt::join(items, " "));
}

}  // namespace trafmat
