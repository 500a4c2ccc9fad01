#include "tile/distributor.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <boost/asio/post.hpp>
#include <chrono>
#include <deque>
#include <utility>

#include "block/layer_codec.h"
#include "matrix/layer_sum.h"
#include "matrix/tile_split.h"
#include "protocol/conversions.h"
#include "tile/frame_sum.h"

namespace trafmat {
namespace {

constexpr Duration kBacklogCheckInterval = std::chrono::milliseconds(10);

// A job holds two decoded copies of its frames: about this many times their size.
constexpr std::size_t kJobMemoryFactor = 6;

}  // namespace

// The current and planned tile owners of one placement.
struct Distributor::Routing {
  struct Owner {
    NodeId node = 0;
    Incarnation incarnation = 0;
    std::shared_ptr<const std::string> tile_bitmap;
    std::shared_ptr<const std::string> planned_bitmap;  // Null without planned tiles.

    // Ignores planned tiles, which need no announcement.
    bool operator==(const Owner& other) const {
      return node == other.node && incarnation == other.incarnation &&
             *tile_bitmap == *other.tile_bitmap;
    }
  };

  static std::shared_ptr<const Routing> from_placement(const Placement& placement) {
    std::vector<Owner> owners;
    std::vector<TileSet> tile_sets;
    std::vector<TileSet> planned_sets;
    TileSet all_planned_tiles;
    std::map<NodeId, TileSet> tiles_by_owner = placement.get_tiles_by_owner();
    std::map<NodeId, TileSet> tiles_by_receiver;
    for (const auto& [tile, receiver] : placement.planned_tiles) {
      tiles_by_owner.try_emplace(receiver);
      tiles_by_receiver[receiver].set(tile);
      all_planned_tiles.set(tile);
    }
    for (const auto& [node, tiles] : tiles_by_owner) {
      const NodeInfo* const info = placement.find_node(node);
      owners.push_back({node, info == nullptr ? 0 : info->incarnation,
                        std::make_shared<const std::string>(encode_tile_set(tiles))});
      tile_sets.push_back(tiles);
      if (tiles_by_receiver.contains(node)) {
        planned_sets.push_back(tiles_by_receiver.at(node));
        owners.back().planned_bitmap =
            std::make_shared<const std::string>(encode_tile_set(planned_sets.back()));
      }
    }
    return std::make_shared<const Routing>(Routing{placement.version, std::move(owners),
                                                   TileSplitter(tile_sets), all_planned_tiles,
                                                   TileSplitter(planned_sets)});
  }

  // Returns one part per owner, which is empty unless the owner has planned tiles.
  [[nodiscard]] std::vector<SharedBytes> encode_planned_parts(const LayerPtr& window) const {
    std::vector<SharedBytes> parts(owners.size());
    if (planned_tiles.none()) {
      return parts;
    }
    const std::vector<LayerPtr> layers =
        planned_splitter.split_layer(*filter_layer(window, planned_tiles));
    auto layer = layers.begin();
    for (std::size_t index = 0; index < owners.size(); ++index) {
      if (owners[index].planned_bitmap) {
        parts[index] = encode_layer(**layer++);
      }
    }
    return parts;
  }

  std::uint64_t placement_version = 0;
  std::vector<Owner> owners;
  TileSplitter splitter;
  TileSet planned_tiles;
  TileSplitter planned_splitter;
};

struct Distributor::EncodedWindow {
  std::shared_ptr<const Routing> routing;
  std::vector<SharedBytes> parts;  // One per owner of `routing`.
  std::vector<SharedBytes> planned_parts;
};

// The state of one feed during one epoch.
struct Distributor::Feed {
  struct PendingWindow {
    std::uint64_t valid_end = 0;
    TimePoint commit_time;
    MemoryReservation frame_memory;
    Future<Result<EncodedWindow>> encoded;
  };

  FeedId id = 0;
  Epoch epoch = 0;
  WindowAssembler assembler;
  std::uint64_t first_window_end = 0;  // Of the first window that lies wholly in this epoch.
  std::uint64_t enqueued_end = 0;
  PartSums open_window_parts;
  std::deque<PendingWindow> pending_windows;
};

Distributor::Distributor(ServiceContext& context, const TileConfig& config, ClusterView& cluster,
                         LogService& log, LayerStore& scan_cache, LoadShedder& shedder)
    : context_(context),
      config_(config),
      executor_(context.runtime.get_next_executor()),
      cluster_(cluster),
      scan_cache_(scan_cache),
      max_backlog_bytes_(get_memory_share(context.memory, config.delivery_memory_fraction)),
      queues_(context, config, executor_, cluster, shedder),
      delegation_(context, config, executor_, cluster, log, shedder,
                  std::bind_front(&Distributor::distribute_delegated_window, this)),
      routing_(Routing::from_placement({})),
      job_bytes_(max_backlog_bytes_) {
  log.add_writer_listener([this](const std::shared_ptr<LogWriter>& writer) {
    if (writer->get_log() != kPublisherLog) {
      asio::post(executor_, [this, writer, valid_end = writer->get_tail().valid_end] {
        open_feed(writer, valid_end);
      });
    }
  });
  log.add_commit_listener([this](LogId feed, Epoch epoch, const LogRecord& record) {
    if (feed != kPublisherLog && !record.metadata.valid.empty()) {
      asio::post(executor_, [=, this, range = record.metadata.valid, frame = record.payload] {
        add_frame(feed, epoch, range, frame);
      });
    }
  });
}

void Distributor::start() {
  cluster_.subscribe(executor_,
                     [this](const PlacementPtr& placement) { apply_placement(*placement); });
}

DeliveryBacklog Distributor::get_backlog() const {
  const std::lock_guard lock(backlog_mutex_);
  return backlog_;
}

void Distributor::apply_placement(const Placement& placement) {
  if (placement.version <= routing_->placement_version) {
    return;
  }
  const auto previous = std::exchange(routing_, Routing::from_placement(placement));
  // A new or restarted owner learns where each feed stands even if the feed is silent.
  for (std::size_t index = 0; index < routing_->owners.size(); ++index) {
    if (std::ranges::find(previous->owners, routing_->owners[index]) == previous->owners.end()) {
      for (const auto& [id, feed] : feeds_) {
        announce_position(*feed, index);
      }
    }
  }
}

void Distributor::open_feed(const std::shared_ptr<LogWriter>& writer, std::uint64_t valid_end) {
  apply_placement(*cluster_.get_placement());
  constexpr std::uint64_t kWindowSize = get_window_size(kSplitLevel);
  const auto feed = std::make_shared<Feed>(
      Feed{.id = writer->get_log(),
           .epoch = writer->get_epoch(),
           .assembler = WindowAssembler(valid_end),
           .first_window_end = round_up(valid_end, kWindowSize) + kWindowSize,
           .enqueued_end = align_to_window(valid_end, kSplitLevel)});
  feeds_[feed->id] = feed;
  announce_position(*feed);
  spawn_task(executor_, [this, feed, loss = writer->get_loss()]() -> Task<> {
    co_await loss.wait();
    std::erase_if(feeds_, [&](const auto& entry) { return entry.second == feed; });
  });
}

void Distributor::add_frame(FeedId feed, Epoch epoch, OffsetRange range, const SharedBytes& frame) {
  const auto entry = feeds_.find(feed);
  if (entry != feeds_.end() && entry->second->epoch == epoch) {
    for (WindowPart& part : entry->second->assembler.add_frame(frame, range, range.end)) {
      add_part(entry->second, std::move(part));
    }
  }
}

void Distributor::add_part(const std::shared_ptr<Feed>& feed, WindowPart part) {
  const std::uint64_t valid_end = part.range.end;
  if (valid_end != align_to_window(valid_end, kSplitLevel)) {
    feed->open_window_parts.push_back(start_task(executor_, sum_part(feed->id, std::move(part))));
    return;
  }
  Feed::PendingWindow window{valid_end, Clock::now(),
                             context_.memory.force_reserve(part.byte_count)};
  PartSums earlier_parts = std::exchange(feed->open_window_parts, {});
  if (valid_end < feed->first_window_end) {
    window.encoded.set_value(make_error(ErrorCode::kNotFound, "it began in an earlier epoch"));
  } else if (delegation_.should_delegate(part)) {
    window.encoded =
        start_task(executor_, delegate_or_encode_window(feed->id, feed->epoch, std::move(part)));
  } else {
    window.encoded =
        start_task(executor_, encode_window(std::move(earlier_parts), std::move(part)));
  }
  feed->pending_windows.push_back(std::move(window));
  if (feed->pending_windows.size() == 1) {
    spawn_task(executor_, enqueue_windows(feed));
  }
  start_monitoring();
}

Task<Result<LayerPtr>> Distributor::sum_part(FeedId feed, WindowPart part) {
  co_return co_await context_.workers.run(Priority::kIngest, [&]() -> Result<LayerPtr> {
    TRAFMAT_ASSIGN(LayerPtr sum, sum_frames(part.frames, part.range));
    return scan_cache_.insert_layer({feed, part.range, get_all_tiles()}, std::move(sum));
  });
}

Task<Result<Distributor::EncodedWindow>> Distributor::encode_window(PartSums earlier_parts,
                                                                    WindowPart last_part) {
  std::vector<LayerPtr> layers;
  for (const Future<Result<LayerPtr>>& part : earlier_parts) {
    TRAFMAT_CO_ASSIGN(layers.emplace_back(), co_await part.wait());
  }
  const std::size_t job_bytes = last_part.byte_count * kJobMemoryFactor;
  const auto run_job = [&, routing = routing_]() -> Result<EncodedWindow> {
    const MemoryReservation reservation = context_.memory.force_reserve(job_bytes);
    TRAFMAT_ASSIGN(layers.emplace_back(), sum_frames(last_part.frames, last_part.range));
    LayerPtr sum = sum_layers(std::exchange(layers, {}));
    EncodedWindow window{.routing = routing, .planned_parts = routing->encode_planned_parts(sum)};
    std::vector<LayerPtr> parts = routing->splitter.split_layer(*std::exchange(sum, nullptr));
    for (LayerPtr& part : parts) {
      window.parts.push_back(encode_layer(*std::exchange(part, nullptr)));
    }
    return window;
  };
  co_return co_await job_bytes_.run_task(job_bytes, context_.workers.run(Priority::kSeal, run_job));
}

Task<Result<Distributor::EncodedWindow>> Distributor::delegate_or_encode_window(FeedId feed,
                                                                                Epoch epoch,
                                                                                WindowPart window) {
  const EncodedWindow delegated{routing_};
  const bool is_delegated = co_await delegation_.delegate_window(feed, epoch, window);
  if (is_delegated) {
    co_return delegated;
  }
  co_return co_await encode_window({}, std::move(window));
}

Task<Status> Distributor::distribute_delegated_window(FeedId feed, LayerPtr prefix,
                                                      WindowPart window) {
  if (!has_credit_) {
    co_return make_error(ErrorCode::kOverloaded, "the deliveries of node={} lag",
                         cluster_.get_node_id());
  }
  const TimePoint request_time = Clock::now();
  const std::uint64_t valid_end = window.range.end;
  PartSums earlier_parts;
  if (prefix) {
    earlier_parts.emplace_back().set_value(std::move(prefix));
  }
  TRAFMAT_CO_ASSIGN(const EncodedWindow encoded,
                    co_await encode_window(std::move(earlier_parts), std::move(window)));
  enqueue_parts(feed, valid_end, request_time, encoded);
  start_monitoring();
  co_return Status{};
}

void Distributor::enqueue_parts(FeedId feed, std::uint64_t valid_end, TimePoint commit_time,
                                const EncodedWindow& window) {
  for (std::size_t index = 0; index < window.parts.size(); ++index) {
    const Routing::Owner& owner = window.routing->owners[index];
    queues_.enqueue_delivery(owner.node,
                             {feed, valid_end, owner.tile_bitmap, window.parts[index], commit_time,
                              owner.planned_bitmap, window.planned_parts[index]});
  }
}

Task<> Distributor::enqueue_windows(std::shared_ptr<Feed> feed) {
  for (; !feed->pending_windows.empty(); feed->pending_windows.pop_front()) {
    const Feed::PendingWindow& pending = feed->pending_windows.front();
    const Result<EncodedWindow> window = co_await pending.encoded.wait();
    feed->enqueued_end = pending.valid_end;
    if (window.ok()) {
      enqueue_parts(feed->id, pending.valid_end, pending.commit_time, *window);
    } else {
      spdlog::debug("feed={} does not deliver the window at valid_end={}: {}", feed->id,
                    pending.valid_end, window.error().message);
    }
    if (!window.ok() ||
        (window->routing != routing_ && window->routing->owners != routing_->owners)) {
      announce_position(*feed);
    }
  }
}

void Distributor::announce_position(const Feed& feed, std::size_t owner_index) {
  if (feed.enqueued_end > 0) {
    const Routing::Owner& owner = routing_->owners[owner_index];
    queues_.enqueue_delivery(owner.node,
                             {feed.id, feed.enqueued_end, owner.tile_bitmap, {}, Clock::now()});
  }
}

void Distributor::announce_position(const Feed& feed) {
  for (std::size_t index = 0; index < routing_->owners.size(); ++index) {
    announce_position(feed, index);
  }
}

void Distributor::start_monitoring() {
  if (!std::exchange(is_monitoring_, true)) {
    spawn_task(executor_, monitor_backlog());
  }
}

Task<> Distributor::monitor_backlog() {
  while (is_monitoring_) {
    co_await sleep_for(kBacklogCheckInterval);
    const TimePoint now = Clock::now();
    DeliveryBacklog backlog = queues_.get_backlog(now);
    for (const auto& [id, feed] : feeds_) {
      for (const Feed::PendingWindow& window : feed->pending_windows) {
        backlog.add_window(id, now - window.commit_time, window.frame_memory.size());
      }
    }
    has_credit_ =
        backlog.max_lag < config_.max_delivery_lag && backlog.byte_count < max_backlog_bytes_;
    is_monitoring_ = !backlog.feed_lags.empty();
    const std::lock_guard lock(backlog_mutex_);
    backlog_ = std::move(backlog);
  }
}

}  // namespace trafmat
