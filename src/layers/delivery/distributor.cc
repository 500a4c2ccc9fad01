#include "layers/delivery/distributor.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <boost/asio/post.hpp>
#include <chrono>
#include <deque>
#include <utility>

#include "layers/reading/frame_sum.h"
#include "matrix/layer_sum.h"
#include "storage/parts/manifest.h"

namespace trafmat {
namespace {

constexpr Duration kBacklogCheckInterval = std::chrono::milliseconds(10);

}  // namespace

// The state of one feed during one epoch.
struct Distributor::Feed {
  // The deliveries of one fragment or split frame.
  struct Step {
    OffsetRange range;
    TimePoint commit_time;
    MemoryReservation frame_memory;
    RoutingPtr routing;
    Future<Deliveries> deliveries;
  };

  FeedId id = 0;
  std::shared_ptr<LogWriter> writer;
  Epoch epoch = 0;
  std::uint64_t generation = 0;  // As in wire::TileFragment.
  RunAssembler assembler;
  std::uint64_t fragment_begin = 0;
  std::vector<Future<Result<LayerPtr>>> run_sums;  // Of the open fragment.
  // For the open fragment: the whole frames of its last run, and an upper bound for run_sums.
  MemoryReservation open_memory;
  std::deque<Step> steps;
  std::uint64_t enqueued_end = 0;
};

Distributor::Distributor(ServiceContext& context, const TileConfig& config, ClusterView& cluster,
                         LogService& log, LayerStore& scan_cache)
    : context_(context),
      config_(config),
      executor_(context.runtime.get_next_executor()),
      cluster_(cluster),
      scan_cache_(scan_cache),
      max_backlog_bytes_(get_memory_share(context.memory, config.delivery_memory_fraction)),
      queues_(context, config, executor_, cluster),
      routing_(std::make_shared<const TileRouting>(std::make_shared<const Placement>())),
      job_bytes_(max_backlog_bytes_) {
  log.add_writer_listener([this](const std::shared_ptr<LogWriter>& writer) {
    if (is_feed_log(writer->get_log())) {
      asio::post(executor_, [this, writer, valid_end = writer->get_tail().valid_end] {
        open_feed(writer, valid_end);
      });
    }
  });
  log.add_commit_listener([this](LogId feed, Epoch epoch, const LogRecord& record) {
    if (is_feed_log(feed) && !record.metadata.valid.empty()) {
      asio::post(executor_, [=, this, range = record.metadata.valid, payload = record.payload] {
        add_record(feed, epoch, range, payload);
      });
    }
  });
}

void Distributor::start() {
  cluster_.subscribe(executor_, [this](const PlacementPtr&) { update_routing(); });
}

void Distributor::forward_fragment(const Fragment& fragment, std::uint64_t generation) {
  spawn_task(executor_, [this, fragment, generation]() -> Task<> {
    update_routing();
    std::vector<Delivery> deliveries =
        co_await context_.workers.run(Priority::kMerge, [&, routing = routing_] {
          return routing->split_layer(fragment.key, fragment.layer, cluster_.get_node_id(),
                                      fragment.part_row);
        });
    for (Delivery& delivery : deliveries) {
      delivery.fragment.set_generation(generation);
      queues_.enqueue_delivery(std::move(delivery));
    }
  });
}

bool Distributor::has_credit(FeedId feed) const {
  const std::lock_guard lock(backlog_mutex_);
  return backlog_.has_credit(feed, config_.max_delivery_lag, max_backlog_bytes_);
}

std::uint64_t Distributor::count_undelivered_packets(FeedId feed) const {
  const std::lock_guard lock(backlog_mutex_);
  const auto entry = backlog_.feeds.find(feed);
  return entry == backlog_.feeds.end() ? 0 : entry->second.range.size();
}

DeliveryBacklog Distributor::get_backlog() const {
  const std::lock_guard lock(backlog_mutex_);
  return backlog_;
}

void Distributor::update_routing() {
  PlacementPtr placement = cluster_.get_placement();
  if (placement->version <= routing_->get_placement().version) {
    return;
  }
  const RoutingPtr previous =
      std::exchange(routing_, std::make_shared<const TileRouting>(std::move(placement)));
  // A new or restarted owner learns where each feed stands even if the feed is silent.
  for (const auto& [id, feed] : feeds_) {
    announce_position(*feed, routing_->list_changed_receivers(*previous, id));
  }
}

void Distributor::open_feed(const std::shared_ptr<LogWriter>& writer, std::uint64_t valid_end) {
  update_routing();
  const std::vector<LogTruncation> truncations = writer->get_tail().truncations;
  const auto feed =
      std::make_shared<Feed>(Feed{.id = writer->get_log(),
                                  .writer = writer,
                                  .epoch = writer->get_epoch(),
                                  .generation = truncations.empty() ? 0 : truncations.back().epoch,
                                  .assembler = RunAssembler(valid_end),
                                  .fragment_begin = valid_end,
                                  .enqueued_end = valid_end});
  if (const std::shared_ptr<Feed> previous = std::exchange(feeds_[feed->id], feed)) {
    set_open_bytes(*previous, 0);
  }
  // A node without tiles may still hold layers from before a truncation.
  announce_position(*feed, truncations.empty() ? routing_->list_receivers(feed->id)
                                               : routing_->get_placement().get_up_nodes());
  spawn_task(executor_, [this, feed, loss = writer->get_loss()]() -> Task<> {
    co_await loss.wait();
    set_open_bytes(*feed, 0);
    std::erase_if(feeds_, [&](const auto& entry) { return entry.second == feed; });
  });
}

void Distributor::add_record(FeedId id, Epoch epoch, OffsetRange range,
                             const SharedBytes& payload) {
  const auto entry = feeds_.find(id);
  if (entry == feeds_.end() || entry->second->epoch != epoch) {
    return;
  }
  const std::shared_ptr<Feed>& feed = entry->second;
  if (is_manifest_record(payload.span())) {
    if (feed->fragment_begin < range.begin) {
      end_fragment(feed, feed->assembler.take_run());
    }
    feed->assembler.skip_to(range.end);
    feed->fragment_begin = range.end;
    Future<Deliveries> notices;
    notices.set_value(notify_holders(payload));
    return add_step(feed, range, 0, notices);
  }
  cluster_.record_frame_bytes(payload.size());
  for (FrameRun& run : feed->assembler.add_frame(payload, range, range.end)) {
    if (run.range.end == align_to_window(run.range.end, kSplitLevel)) {
      end_fragment(feed, std::move(run));
    } else {
      set_open_bytes(*feed, (run.range.end - feed->fragment_begin) * kBytesPerLink);
      feed->run_sums.push_back(start_task(executor_, sum_run(id, std::move(run))));
    }
  }
  if (feed->assembler.has_frames()) {
    set_open_bytes(*feed, feed->open_memory.size() + payload.size());
  }
  end_largest_fragments();
}

void Distributor::set_open_bytes(Feed& feed, std::size_t byte_count) {
  open_bytes_ += byte_count - feed.open_memory.size();
  feed.open_memory = {};
  feed.open_memory = context_.memory.force_reserve(byte_count);
}

void Distributor::end_largest_fragments() {
  while (open_bytes_ > get_memory_share(context_.memory, config_.open_frame_fraction)) {
    const std::shared_ptr<Feed>& feed = std::ranges::max_element(feeds_, {}, [](const auto& entry) {
                                          return entry.second->open_memory.size();
                                        })->second;
    end_fragment(feed, feed->assembler.take_run());
  }
}

void Distributor::end_fragment(const std::shared_ptr<Feed>& feed, FrameRun run) {
  const LayerKey key{feed->id,
                     {std::exchange(feed->fragment_begin, run.range.end), run.range.end},
                     get_all_tiles()};
  // The step holds the sums of the earlier runs, so they count against the feed's credit too.
  const std::size_t byte_count =
      run.byte_count + ((run.range.begin - key.range.begin) * kBytesPerLink);
  set_open_bytes(*feed, 0);
  add_step(feed, key.range, byte_count,
           start_task(executor_, split_fragment(key, std::exchange(feed->run_sums, {}),
                                                std::move(run), routing_)));
}

void Distributor::add_step(const std::shared_ptr<Feed>& feed, OffsetRange range,
                           std::size_t byte_count, Future<Deliveries> deliveries) {
  feed->steps.push_back({range, Clock::now(), context_.memory.force_reserve(byte_count), routing_,
                         std::move(deliveries)});
  if (feed->steps.size() == 1) {
    spawn_task(executor_, enqueue_steps(feed));
  }
  if (!std::exchange(is_monitoring_, true)) {
    spawn_task(executor_, monitor_backlog());
  }
  // Its packets are no longer uncommitted, so they must count before the next check.
  const std::lock_guard lock(backlog_mutex_);
  backlog_.add_delivery(feed->id, Duration::zero(), 0, range);
}

Task<Result<LayerPtr>> Distributor::sum_run(FeedId feed, FrameRun run) {
  co_return co_await context_.workers.run(Priority::kIngest, [&]() -> Result<LayerPtr> {
    TRAFMAT_ASSIGN(LayerPtr sum, sum_frames(run.frames, run.range));
    return scan_cache_.insert_layer({feed, run.range, get_all_tiles()}, std::move(sum));
  });
}

Task<Distributor::Deliveries> Distributor::split_fragment(
    LayerKey key, std::vector<Future<Result<LayerPtr>>> earlier_sums, FrameRun last_run,
    RoutingPtr routing) {
  std::vector<LayerPtr> layers;
  for (const Future<Result<LayerPtr>>& sum : earlier_sums) {
    TRAFMAT_CO_ASSIGN(layers.emplace_back(), co_await sum.wait());
  }
  const std::size_t job_bytes = last_run.byte_count * kFrameSumMemoryFactor;
  const auto run_job = [&]() -> Deliveries {
    TRAFMAT_ASSIGN(layers.emplace_back(), sum_frames(last_run.frames, last_run.range));
    LayerPtr sum = sum_layers(std::exchange(layers, {}));
    return routing->split_layer(key, std::move(sum));
  };
  const auto reserve_and_run_job = [&]() -> Task<Deliveries> {
    const MemoryReservation reservation =
        co_await context_.memory.reserve_for_job(job_bytes, JobKind::kCompute);
    co_return co_await context_.workers.run(Priority::kMerge, run_job);
  };
  co_return co_await job_bytes_.run_task(job_bytes, reserve_and_run_job());
}

Distributor::Deliveries Distributor::notify_holders(const SharedBytes& record) const {
  TRAFMAT_ASSIGN(const Manifest manifest, parse_manifest_record(record.span()));
  std::vector<Delivery> deliveries;
  wire::TileFragment::Part part;
  part.set_attempt(manifest.attempt);
  const Placement& placement = routing_->get_placement();
  if (config_.has_mirrors() && !placement.has_cells() && placement.feature_version >= 5) {
    for (std::uint32_t index = 0; index < manifest.grouping.data_part_count; ++index) {
      part.add_data_checksums(manifest.parts[index].checksum);
    }
  }
  bool has_unresponsive_holder = false;
  for (std::uint32_t index = 0; index < manifest.grouping.data_part_count; ++index) {
    const NodeId holder = manifest.parts[index].node;
    cluster_.record_frame_bytes(manifest.parts[index].byte_count);
    if (!placement.is_node_responsive(holder)) {
      has_unresponsive_holder = true;
      continue;
    }
    deliveries.push_back(make_announcement(holder, manifest.feed, manifest.valid));
    part.set_index(index);
    *deliveries.back().fragment.mutable_part() = part;
  }
  if (has_unresponsive_holder) {
    for (const NodeId node : routing_->list_receivers(manifest.feed)) {
      deliveries.push_back(make_announcement(node, manifest.feed, manifest.valid));
    }
  }
  return deliveries;
}

Task<> Distributor::enqueue_steps(std::shared_ptr<Feed> feed) {
  for (; !feed->steps.empty(); feed->steps.pop_front()) {
    const Feed::Step& step = feed->steps.front();
    co_await step.deliveries.wait_until(TimePoint::max());
    feed->enqueued_end = step.range.end;
    Deliveries& deliveries = step.deliveries.get_value();
    if (!deliveries.ok()) {
      spdlog::warn("feed={} does not deliver the packets before valid_end={}: {}", feed->id,
                   step.range.end, deliveries.error().message);
      announce_position(*feed, routing_->list_receivers(feed->id));
      continue;
    }
    const std::uint64_t valid_floor = feed->writer->get_tail().valid_floor;
    for (Delivery& delivery : *deliveries) {
      delivery.fragment.set_valid_floor(valid_floor);
      delivery.commit_time = step.commit_time;
      delivery.fragment.set_generation(feed->generation);
      queues_.enqueue_delivery(std::move(delivery));
    }
    if (step.routing != routing_) {
      announce_position(*feed, routing_->list_changed_receivers(*step.routing, feed->id));
    }
  }
}

void Distributor::announce_position(const Feed& feed, const std::vector<NodeId>& nodes) {
  if (feed.enqueued_end > 0) {
    for (const NodeId node : nodes) {
      Delivery announcement = make_announcement(node, feed.id, {0, feed.enqueued_end});
      announcement.fragment.set_generation(feed.generation);
      queues_.enqueue_delivery(std::move(announcement));
    }
  }
}

Task<> Distributor::monitor_backlog() {
  while (is_monitoring_) {
    co_await sleep_for(kBacklogCheckInterval);
    const TimePoint now = Clock::now();
    DeliveryBacklog backlog = queues_.get_backlog(now);
    for (const auto& [id, feed] : feeds_) {
      for (const Feed::Step& step : feed->steps) {
        backlog.add_delivery(id, now - step.commit_time, step.frame_memory.size());
      }
    }
    is_monitoring_ = !backlog.feeds.empty();
    const std::lock_guard lock(backlog_mutex_);
    backlog_ = std::move(backlog);
  }
}

}  // namespace trafmat
