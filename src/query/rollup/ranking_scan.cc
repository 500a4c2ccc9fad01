#include "query/rollup/ranking_scan.h"

#include <algorithm>
#include <functional>
#include <map>
#include <mutex>
#include <optional>

#include "common/cpu_time.h"
#include "common/future.h"
#include "matrix/layer_jobs.h"
#include "query/explore/ordered_pipeline.h"
#include "query/explore/scan_jobs.h"
#include "query/explore/shard_messages.h"
#include "query/rollup/address_counter.h"
#include "query/rollup/rollup_format.h"

namespace trafmat {
namespace {

constexpr RpcMethod<wire::RankingScanRequest, wire::RankingScanResponse> kRankingScanMethod{
    "rollup.scan", TrafficClass::kBulk};

constexpr std::size_t kMaxJobLinkCount = std::size_t{1} << 19;
constexpr std::size_t kMaxJobEntryCount = 2 * kMaxJobLinkCount;
constexpr std::size_t kShardCapacity = 512;  // Of a ranking, while a shard adds its jobs.
// The feeds' entries of one weight in the responses of all shards together.
constexpr std::size_t kMaxResponseEntryCount = std::size_t{1} << 20;
constexpr std::size_t kMaxConcurrentFeedCount = 8;

// Of one shard's counts of `feed_count` feeds and their watch lists, or of its response.
std::size_t estimate_shard_bytes(std::size_t feed_count, std::size_t entry_count) {
  return feed_count * kRankingCount * entry_count * sizeof(BoundedValue) * 3 / 2;
}

// The counts of one feed, or of all feeds.
struct SelectionCounts {
  WatchList watched;
  WatchedValues watched_values;
  BoundedRankings rankings;
  RollupTotals totals;  // Only those of a feed's bytes.

  void add_watched_values(const WatchedValues& values) {
    for (std::size_t index = 0; index < kRankingCount; ++index) {
      std::ranges::transform(watched_values[index], values[index], watched_values[index].begin(),
                             std::plus());
    }
  }
  void add_rankings(const BoundedRankings& other) {
    for (std::size_t index = 0; index < kRankingCount; ++index) {
      rankings[index].accumulate_ranking(other[index], kShardCapacity);
    }
  }
  void truncate_unwatched(std::size_t entry_count) {
    for (std::size_t index = 0; index < kRankingCount; ++index) {
      rankings[index].remove_addresses(watched[index]);
      rankings[index].truncate_entries(entry_count);
    }
  }
};

// Returns the counts of all feeds and then of each feed, which are 0.
std::vector<SelectionCounts> create_counts(const wire::RankingScanRequest& request) {
  std::vector<SelectionCounts> selections(request.watched_size() / kRankingCount);
  for (int position = 0; SelectionCounts & counts : selections) {
    for (std::size_t index = 0; index < kRankingCount; ++index) {
      const auto& addresses = request.watched(position++).addresses();
      counts.watched[index].assign(addresses.begin(), addresses.end());
      counts.watched_values[index].resize(addresses.size());
    }
  }
  return selections;
}

// Counts one shard of a request.
class ShardCounter {
 public:
  ShardCounter(wire::RankingScanRequest request, LayerSource& layers, JobContext context,
               prometheus::Counter& cpu_seconds)
      : request_(std::move(request)),
        cut_(from_wire(request_.shard().cut())),
        layers_(layers),
        context_(context),
        cpu_seconds_(cpu_seconds),
        selections_(create_counts(request_)) {}

  Task<RpcResult<wire::RankingScanResponse>> count_shard() {
    if (selections_.size() != cut_.size() + 1) {
      co_return make_error(ErrorCode::kInvalidArgument, "watched has {} lists for feed_count={}",
                           request_.watched_size(), cut_.size());
    }
    TRAFMAT_CO_ASSIGN(tiles_, decode_tile_set(request_.shard().tiles()));
    const MemoryReservation reservation = context_.memory.force_reserve(
        estimate_shard_bytes(cut_.size(), request_.feed_entry_count()));
    PipelineDepth depth(
        choose_concurrent_feed_count(cut_, tiles_, context_.memory, kMaxConcurrentFeedCount));
    TRAFMAT_CO_TRY(co_await run_ordered_pipeline<bool>(
        cut_.size(), depth, [&](std::size_t index) { return count_feed(index); },
        [](bool) -> Task<Status> { co_return Status{}; }));
    co_return co_await context_.workers.run(context_.priority, [&] { return encode_response(); });
  }

 private:
  Task<Result<bool>> count_feed(std::size_t feed_index) {
    SelectionCounts& counts = selections_[feed_index + 1];
    for (const wire::RankingScanRequest::SampledRange& entry : request_.ranges()) {
      if (entry.range().feed() != cut_[feed_index].feed) {
        continue;
      }
      const Cut range = {{entry.range().feed(), from_wire(entry.range().range())}};
      TRAFMAT_CO_ASSIGN(const std::vector<LayerPtr> layers,
                        co_await layers_.acquire_layers(range, tiles_, context_.priority));
      const std::vector<LayerJob> jobs = co_await context_.workers.run(context_.priority, [&] {
        return plan_layer_jobs(layers,
                               choose_job_size(kScanBytesPerLink, kMaxJobLinkCount, context_),
                               choose_job_size(kCounterBytesPerLink, kMaxJobEntryCount, context_));
      });
      std::vector<Status> statuses(jobs.size());
      co_await context_.workers.run_parallel(context_.priority, jobs.size(), [&](std::size_t job) {
        statuses[job] = count_job(layers, jobs[job], entry.sampling_rate(), counts);
      });
      for (const Status& status : statuses) {
        TRAFMAT_CO_TRY(status);
      }
    }
    co_await context_.workers.run(context_.priority, [&] {
      const std::lock_guard lock(mutex_);
      selections_.front().add_rankings(counts.rankings);
      counts.truncate_unwatched(request_.feed_entry_count());
    });
    co_return true;
  }

  Status count_job(const std::vector<LayerPtr>& layers, const LayerJob& job,
                   std::uint32_t sampling_rate, SelectionCounts& feed_counts) {
    TRAFMAT_TRY(check_not_cancelled());
    const double start_seconds = read_cpu_seconds(CLOCK_THREAD_CPUTIME_ID);
    TRAFMAT_ASSIGN(const std::vector<LayerPtr> slices, slice_layer_job(layers, job));
    const MemoryReservation scratch = context_.memory.force_reserve(estimate_counter_bytes(slices));
    const std::array watch_lists = {&std::as_const(selections_.front().watched),
                                    &std::as_const(feed_counts.watched)};
    TRAFMAT_ASSIGN(const AddressCounts counts, count_addresses(slices, sampling_rate, watch_lists));
    const std::lock_guard lock(mutex_);
    packet_count_ += counts.packet_count;
    feed_counts.totals += {.length_packets = counts.length_packet_count * sampling_rate,
                           .valid_bytes = counts.byte_count,
                           .represented_bytes = counts.byte_count * sampling_rate};
    selections_.front().add_watched_values(counts.watched_values[0]);
    feed_counts.add_watched_values(counts.watched_values[1]);
    feed_counts.add_rankings(counts.rankings);
    cpu_seconds_.Increment(read_cpu_seconds(CLOCK_THREAD_CPUTIME_ID) - start_seconds);
    return {};
  }

  wire::RankingScanResponse encode_response() {
    selections_.front().truncate_unwatched(request_.merged_entry_count());
    wire::RankingScanResponse response;
    response.set_scanned_packet_count(packet_count_);
    for (const SelectionCounts& counts : std::span(selections_).subspan(1)) {
      *response.add_feeds() = to_wire(counts.totals);
    }
    for (const SelectionCounts& counts : selections_) {
      for (std::size_t index = 0; index < kRankingCount; ++index) {
        response.mutable_watched_values()->Add(counts.watched_values[index].begin(),
                                               counts.watched_values[index].end());
        *response.add_rankings() = encode_ranking(counts.rankings[index], index);
      }
    }
    return response;
  }

  const wire::RankingScanRequest request_;
  const Cut cut_;
  TileSet tiles_;
  LayerSource& layers_;
  JobContext context_;
  prometheus::Counter& cpu_seconds_;
  std::mutex mutex_;  // Guards the counts, but not the watch lists, which are constant.
  std::vector<SelectionCounts> selections_;
  std::uint64_t packet_count_ = 0;
};

void add_watch_list(BoundedRankings recent, const BoundedRankings& persistent,
                    std::size_t address_count, wire::RankingScanRequest& request) {
  for (std::size_t index = 0; index < kRankingCount; ++index) {
    BoundedRanking& ranking = recent[index] += persistent[index];
    ranking.truncate_entries(address_count, persistent[index].list_addresses());
    const std::vector<std::uint32_t> addresses = ranking.list_addresses();
    request.add_watched()->mutable_addresses()->Assign(addresses.begin(), addresses.end());
  }
}

// `cut` has some of the `feed_count` feeds of `ranges`.
wire::RankingScanRequest make_request(const std::vector<SampledRange>& ranges, const Cut& cut,
                                      const WatchedAddresses& watched, std::size_t shard_count,
                                      std::size_t feed_count) {
  wire::RankingScanRequest request;
  for (const auto& [range, sampling_rate] : ranges) {
    if (!std::ranges::binary_search(cut, range.feed, {}, &FeedRange::feed)) {
      continue;
    }
    wire::RankingScanRequest::SampledRange& entry = *request.add_ranges();
    entry.mutable_range()->set_feed(range.feed);
    *entry.mutable_range()->mutable_range() = to_wire(range.range);
    entry.set_sampling_rate(sampling_rate);
  }
  // A watched value takes a third of the bytes of an entry.
  const std::size_t affordable_count = std::max<std::size_t>(
      kMaxResponseEntryCount / (shard_count * feed_count * kRankingsPerWeight), 4);
  const std::size_t stored_count = get_feed_entry_count(RollupTier::kInterval, feed_count);
  request.set_feed_entry_count(std::min(stored_count, affordable_count));
  request.set_merged_entry_count(get_merged_entry_count(RollupTier::kInterval));
  add_watch_list(watched.recent.head.traffic.rankings, watched.persistent.head.traffic.rankings,
                 request.merged_entry_count(), request);
  for (const FeedRange& entry : cut) {
    add_watch_list(watched.recent.get_feed_rankings(entry.feed),
                   watched.persistent.get_feed_rankings(entry.feed),
                   std::min(stored_count, 3 * affordable_count), request);
  }
  return request;
}

// Reads the selections of a response in order: that of all feeds, and then each feed's.
class ResponseReader {
 public:
  explicit ResponseReader(const wire::RankingScanResponse& response) : response_(response) {}

  Status add_next_selection(std::size_t capacity, SelectionCounts& counts) {
    const int selection = ranking_index_ / static_cast<int>(kRankingCount);
    if (std::cmp_not_equal(response_.rankings_size(),
                           (response_.feeds_size() + 1) * kRankingCount) ||
        selection > response_.feeds_size()) {
      return make_size_error();
    }
    if (selection > 0) {
      counts.totals += from_wire(response_.feeds(selection - 1));
    }
    for (std::size_t index = 0; index < kRankingCount; ++index) {
      TRAFMAT_ASSIGN(const BoundedRanking ranking,
                     decode_ranking(response_.rankings(ranking_index_++)));
      counts.rankings[index].accumulate_ranking(ranking, capacity);
      for (std::uint64_t& value : counts.watched_values[index]) {
        if (value_index_ == response_.watched_values_size()) {
          return make_size_error();
        }
        value += response_.watched_values(value_index_++);
      }
    }
    return {};
  }

 private:
  static Error make_size_error() {
    return {ErrorCode::kInternal, "a RankingScanResponse has inconsistent array sizes"};
  }

  const wire::RankingScanResponse& response_;
  int ranking_index_ = 0;
  int value_index_ = 0;
};

// Returns cuts that partition the feeds of `cut`. With cells, the holders of a row have all links
// of its feeds. An owner would fetch both ends of each feed's range, and rank every feed.
std::vector<Cut> group_feeds_by_row(ClusterView& cluster, const LayerSource& layers, const Cut& cut,
                                    JobContext context) {
  const PlacementPtr placement = cluster.get_placement();
  std::map<std::optional<std::uint32_t>, Cut> cuts_by_row;
  for (const FeedRange& entry : cut) {
    cuts_by_row[placement->has_cells() ? layers.find_part_row(entry) : std::nullopt].push_back(
        entry);
  }
  std::vector<Cut> cuts;
  Cut remainder;
  for (auto& [row, row_cut] : cuts_by_row) {
    if (row && !CutShards(cluster, layers, row_cut, context).get_plan().cells) {
      cuts.push_back(std::move(row_cut));
    } else {
      remainder.insert(remainder.end(), row_cut.begin(), row_cut.end());
    }
  }
  if (!remainder.empty() || cuts.empty()) {
    std::ranges::sort(remainder, {}, &FeedRange::feed);
    cuts.push_back(std::move(remainder));
  }
  return cuts;
}

struct GroupScan {
  wire::RankingScanRequest request;
  std::vector<RpcResponse<wire::RankingScanResponse>> responses;
  MemoryReservation reservation;
};

Task<Result<GroupScan>> scan_group(ClusterView& cluster, const LayerSource& layers, Cut cut,
                                   const std::vector<SampledRange>& ranges,
                                   const WatchedAddresses& watched, std::size_t feed_count,
                                   JobContext context) {
  CutShards shards(cluster, layers, cut, context);
  const std::size_t shard_count = shards.get_plan().assignment.nodes.size();
  GroupScan scan;
  scan.request = co_await context.workers.run(context.priority, [&] {
    return make_request(ranges, cut, watched, shard_count, feed_count);
  });
  scan.reservation = context.memory.force_reserve(
      shard_count * estimate_shard_bytes(cut.size(), scan.request.feed_entry_count()) / 2);
  TRAFMAT_CO_ASSIGN(scan.responses,
                    co_await call_each_shard(shards, kRankingScanMethod, scan.request));
  std::uint64_t packet_count = 0;
  for (const auto& response : scan.responses) {
    packet_count += response.message.scanned_packet_count();
  }
  TRAFMAT_CO_TRY(shards.check_packet_count(packet_count));
  co_return scan;
}

BoundedRankings finish_rankings(SelectionCounts counts) {
  for (std::size_t index = 0; index < kRankingCount; ++index) {
    counts.rankings[index].set_exact_values(counts.watched[index], counts.watched_values[index]);
  }
  return std::move(counts.rankings);
}

// Adds the feeds of `cut` to `rollup`, and truncates each before it decodes the next.
Status add_group(const GroupScan& scan, const Cut& cut, const Rollup& preferred,
                 std::optional<SelectionCounts>& merged_counts, Rollup& rollup) {
  std::vector<SelectionCounts> selections = create_counts(scan.request);
  // Every request has the same watch list for all feeds.
  SelectionCounts& merged =
      merged_counts ? *merged_counts : merged_counts.emplace(std::move(selections.front()));
  std::vector<ResponseReader> readers;
  for (const auto& response : scan.responses) {
    TRAFMAT_TRY(readers.emplace_back(response.message).add_next_selection(kShardCapacity, merged));
  }
  for (std::size_t index = 0; index < cut.size(); ++index) {
    SelectionCounts& counts = selections[index + 1];
    for (ResponseReader& reader : readers) {
      TRAFMAT_TRY(reader.add_next_selection(2 * scan.request.feed_entry_count(), counts));
    }
    const FeedId feed = cut[index].feed;
    rollup.head.feeds[feed].totals = counts.totals;
    rollup.feed_traffic[feed].rankings = finish_rankings(std::move(counts));
    rollup.truncate_feed_rankings(feed, &preferred);
  }
  return {};
}

}  // namespace

RankingScanner::RankingScanner(ServiceContext& context, ClusterView& cluster, LayerSource& layers)
    : context_{context.workers, context.memory, Priority::kBackgroundQuery},
      cluster_(cluster),
      layers_(layers) {
  prometheus::Counter& cpu_seconds = context.metrics.get_counter(
      "rollup_scan_cpu_seconds_total", "CPU time that this node has spent on rankings of rollups.");
  cluster.get_rpc_server().register_handler(
      kRankingScanMethod,
      [this, &cpu_seconds](RpcRequest<wire::RankingScanRequest> request)
          -> Task<RpcResult<wire::RankingScanResponse>> {
        ShardCounter counter(std::move(request.message), layers_, context_, cpu_seconds);
        co_return co_await counter.count_shard();
      });
}

Task<Result<Rollup>> RankingScanner::scan_ranges(const std::vector<SampledRange>& ranges,
                                                 const WatchedAddresses& watched) {
  Cut cut;
  for (const auto& [entry, sampling_rate] : ranges) {
    if (cut.empty() || cut.back().feed != entry.feed) {
      cut.push_back(entry);
    }
    cut.back().range.end = entry.range.end;
  }
  const std::vector<Cut> groups = group_feeds_by_row(cluster_, layers_, cut, context_);
  std::vector<Task<Result<GroupScan>>> tasks;
  tasks.reserve(groups.size());
  for (const Cut& group : groups) {
    tasks.push_back(scan_group(cluster_, layers_, group, ranges, watched, cut.size(), context_));
  }
  std::vector<Result<GroupScan>> scans = co_await gather_results(std::move(tasks));
  std::optional<SelectionCounts> merged_counts;
  Rollup rollup;
  for (const FeedRange& entry : cut) {
    rollup.head.feeds.try_emplace(entry.feed);
  }
  for (std::size_t index = 0; index < groups.size(); ++index) {
    TRAFMAT_CO_ASSIGN(const GroupScan scan, std::move(scans[index]));
    TRAFMAT_CO_TRY(co_await context_.workers.run(context_.priority, [&] {
      return add_group(scan, groups[index], watched.persistent, merged_counts, rollup);
    }));
  }
  co_await context_.workers.run(context_.priority, [&] {
    rollup.head.traffic.rankings = finish_rankings(std::move(*merged_counts));
    rollup.truncate_rankings(&watched.persistent);
  });
  co_return rollup;
}

}  // namespace trafmat
