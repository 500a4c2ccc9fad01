#include "simulation/cluster/cluster_clients.h"

#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include <bit>
#include <boost/json/parse.hpp>

namespace trafmat::simulation {
namespace {

using enum SimulatedSelector;

constexpr Duration kMaxQueryInterval = 2s;
constexpr Duration kQueryTimeout = 15s;

}  // namespace

ClusterClients::ClusterClients(Scheduler& scheduler, const NodeGroup& nodes, const KeyBytes& key,
                               std::size_t link_count)
    : scheduler_(scheduler),
      nodes_(nodes),
      traffic_(simulator_, key, link_count),
      client_(CollectorClient::create(context_, nodes.get_access().get_cluster_file()).value()),
      feeds_(nodes.get_shape().feed_count) {}

void ClusterClients::start(double packets_per_second, int analyst_count, TimePoint end_time) {
  for (FeedId feed = 0; feed < feeds_.size(); ++feed) {
    const double divisor = feed == 0 ? 1 : simulator_.draw_element({1.0, 1.0, 1.3, 6.0});
    std::thread(&ClusterClients::run_collector, this, feed, packets_per_second / divisor, end_time)
        .detach();
  }
  for (int index = 0; index < analyst_count; ++index) {
    std::thread(&ClusterClients::run_analyst, this, end_time).detach();
  }
}

void ClusterClients::run_collector(FeedId feed, double packets_per_second, TimePoint end_time) {
  Feed& state = feeds_[feed];
  const auto writer =
      context_.runtime
          .run_blocking(client_->open_feed_writer(
              {.feed = feed,
               .on_acknowledged = [&](std::uint64_t end, auto) { state.acknowledged_end = end; }}))
          .value();
  const auto interval = std::chrono::duration_cast<Duration>(
      std::chrono::duration<double>(BlockTraffic::kBlockSize / packets_per_second));
  Status status;
  for (TimePoint time = Clock::now(); status && time < end_time; time += interval) {
    std::this_thread::sleep_until(time);
    const SharedBytes block =
        traffic_.make_block(feed, state.submitted_end / BlockTraffic::kBlockSize);
    state.submitted_end += BlockTraffic::kBlockSize;
    while (status && !writer->try_submit_batch(block)) {
      status = context_.runtime.run_blocking(writer->wait_for_capacity(BlockTraffic::kBlockSize));
    }
  }
  status = context_.runtime.run_blocking(writer->flush());
  simulator_.check_condition(status && state.acknowledged_end == state.submitted_end,
                             "the collector of feed={} ended at sequence={} of {}: {}", feed,
                             state.acknowledged_end, state.submitted_end,
                             status ? "" : status.error().message);
  state.is_finished = true;
}

bool ClusterClients::is_all_acknowledged() const {
  return std::ranges::all_of(feeds_, &Feed::is_finished);
}

std::uint64_t ClusterClients::get_acknowledged_end(const std::vector<FeedId>& feeds) const {
  std::uint64_t end = UINT64_MAX;
  for (FeedId feed = 0; feed < feeds_.size(); ++feed) {
    if (feeds.empty() || std::ranges::binary_search(feeds, feed)) {
      end = std::min(end, feeds_[feed].acknowledged_end);
    }
  }
  return end;
}

// Favors large and recent windows, which the tile owners evaluate.
SimulatedQuery ClusterClients::draw_query() {
  SimulatedQuery query{.selector = simulator_.draw_element({kIndex, kIndex, kLatest, kNow, kOpen}),
                       .top_count = simulator_.draw_element<std::uint32_t>({10, 10, 100, 300})};
  if (simulator_.draw_boolean(0.5)) {
    for (FeedId feed = 0; feed < feeds_.size(); ++feed) {
      if (simulator_.draw_boolean(0.6)) {
        query.feeds.push_back(feed);
      }
    }
  }
  const std::uint64_t end = get_acknowledged_end(query.feeds);
  const int max_level = std::min(static_cast<int>(std::bit_width(end)) - 1, kMaxLevel);
  if (max_level < kMinLevel) {
    query.selector = kOpen;
  }
  const int top_level = query.selector == kOpen ? kMaxLevel : max_level;
  query.level = static_cast<int>(std::max(simulator_.draw_integer(kMinLevel, top_level),
                                          simulator_.draw_integer(kMinLevel, top_level)));
  if (query.selector == kIndex) {
    const std::uint64_t newest = (end >> query.level) - 1;
    query.index = newest - simulator_.draw_integer(0, newest >> simulator_.draw_integer(0, 4));
  }
  return query;
}

void ClusterClients::run_analyst(TimePoint end_time) {
  while (Clock::now() < end_time) {
    const std::uint64_t node = simulator_.draw_integer(0, nodes_.get_shape().node_count - 1);
    HttpConnection connection =
        nodes_.get_access().make_connection(node == avoided_node_ ? node + 1 : node);
    check_query(connection, draw_query());
    std::this_thread::sleep_for(simulator_.draw_duration(kMaxQueryInterval));
  }
}

void ClusterClients::check_cut(const SimulatedQuery& query, const Cut& cut,
                               const Cut& earlier_cut) {
  const std::string target = query.format_target();
  const std::size_t feed_count = query.feeds.empty() ? feeds_.size() : query.feeds.size();
  simulator_.check_condition(
      query.selector == kNow || query.selector == kOpen || cut.size() == feed_count,
      "{} has {} feeds", target, cut.size());
  for (const auto& [feed, range] : cut) {
    const OffsetRange window = get_window_range(
        query.level, query.selector == kIndex ? query.index : range.begin >> query.level);
    simulator_.check_condition(
        (query.feeds.empty() || std::ranges::binary_search(query.feeds, feed)) &&
            range.begin == window.begin && range.end <= feeds_.at(feed).submitted_end &&
            (query.selector == kOpen ? range.end <= window.end : range.end == window.end),
        "{} has the range [{}, {}) of feed={}", target, range.begin, range.end, feed);
  }
  for (const auto& [feed, range] : earlier_cut) {
    const auto entry = std::ranges::find(cut, feed, &FeedRange::feed);
    simulator_.check_condition(
        range.end == 0 || (entry != cut.end() && entry->range.end >= range.end),
        "{} moved feed={} backward from valid_end={}", target, feed, range.end);
  }
}

// Returns whether the query was answered.
bool ClusterClients::check_query(HttpConnection& connection, const SimulatedQuery& query) {
  const std::string target = query.format_target();
  Cut& newest_cut = newest_cuts_[{query.selector, query.level, query.feeds}];
  const Cut earlier_cut = newest_cut;
  const TimePoint start_time = Clock::now();
  const Result<HttpClientResponse> response =
      context_.runtime.run_blocking(connection.wait_while_responsive(
          connection.execute_request({.target = target}, kQueryTimeout), 500ms));
  const Duration duration = Clock::now() - start_time;
  const bool is_answered = response && response->status == 200;
  spdlog::info("{}{} after {:.3f} s: {}", connection.get_address(), target, to_seconds(duration),
               !response ? response.error().message : (is_answered ? "200" : response->body));
  const bool is_refused = response && (response->status == 429 || response->status == 503);
  if ((query.selector == kNow || query.selector == kLatest) && query.feeds.empty() &&
      query.top_count <= kStoredTopCount) {
    simulator_.count_situation(is_refused || duration > 2s ? "late_newest_merged_query"
                                                           : "timely_newest_merged_query");
    if (is_refused) {
      simulator_.count_situation("refused_newest_merged_query");
    }
  }
  if (!is_answered) {
    // `latest` and `now` may be 5 s behind the first seal.
    const bool may_be_unsealed =
        query.selector != kIndex && query.selector != kOpen && earlier_cut.empty();
    if (!response) {
      simulator_.count_situation("failed_connection");
    } else if (is_refused) {
      const bool is_avoided =
          avoided_node_ != kNoNode &&
          connection.get_address() ==
              nodes_.get_access().get_cluster_file().nodes[avoided_node_].http_address;
      simulator_.count_situation(is_avoided ? "refusal_by_avoided_node" : "refusal");
    } else {
      simulator_.check_condition(response->status == 404 && may_be_unsealed, "{} got status={}: {}",
                                 target, response->status, response->body);
    }
    return false;
  }
  simulator_.count_situation("answer");
  max_query_time_ = std::max(max_query_time_, duration);
  const ParsedAnswer answer = parse_answers(query.query_class, response->body).value().front();
  check_cut(query, answer.cut, earlier_cut);
  if (query.selector != kIndex && answer.cut > newest_cut) {
    newest_cut = answer.cut;
  }
  if (const Summary expected = traffic_.summarize_cut(answer.cut, {.top_count = query.top_count});
      answer.summary != expected) {
    simulator_.check_condition(false, "{} got {}, expected {}", target,
                               testing::PrintToString(answer.summary),
                               testing::PrintToString(expected));
  }
  return true;
}

bool ClusterClients::check_final_windows(NodeId node) {
  HttpConnection connection = nodes_.get_access().make_connection(node);
  const std::uint64_t end = get_acknowledged_end({});
  for (int level = kMinLevel; level <= kMaxLevel && end >> level != 0; ++level) {
    if (!check_query(connection,
                     {.selector = kIndex, .level = level, .index = (end >> level) - 1})) {
      return false;
    }
  }
  return check_query(connection, {.selector = kOpen, .level = kMaxLevel});
}

void ClusterClients::check_early_windows(NodeId node) {
  HttpConnection connection = nodes_.get_access().make_connection(node);
  for (std::uint64_t index = 8; index-- > 0;) {
    check_query(connection,
                {.selector = kIndex, .level = 19, .index = index, .feeds = {0}, .top_count = 300});
  }
}

bool ClusterClients::is_cluster_healthy() {
  const boost::json::value status = fetch_status(0, 5s);
  return status.is_object() && status.at("healthy") == true;
}

boost::json::value ClusterClients::fetch_status(NodeId node, Duration timeout) {
  HttpConnection connection = nodes_.get_access().make_connection(node);
  const Result<HttpClientResponse> response =
      context_.runtime.run_blocking(connection.execute_request({.target = "/v1/status"}, timeout));
  return response && response->status == 200 ? boost::json::parse(response->body) : nullptr;
}

}  // namespace trafmat::simulation
