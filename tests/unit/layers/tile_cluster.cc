#include "unit/layers/tile_cluster.h"

#include <algorithm>

#include "storage/parts/part_writer.h"
#include "storage/parts/receipts.h"
#include "support/log_cluster.h"
#include "support/test_utilities.h"
#include "unit/layers/layer_fingerprint.h"

namespace trafmat {
namespace {

constexpr std::uint64_t kTrafficSeed = 11;

std::vector<PacketHeader> generate_range(const TrafficGenerator& generator, OffsetRange range) {
  const std::uint64_t first_sequence = generator.find_sequence_end(range.begin);
  std::vector<PacketHeader> headers(generator.find_sequence_end(range.end) - first_sequence);
  generator.generate_headers(first_sequence, headers);
  return headers;
}

}  // namespace

struct TileCluster::Services {
  Services(TestNode& node, FakeLogs& logs, const TileConfig& config)
      : storage(node, {}, {.reserve_bytes = 0}),
        log(logs, node.view),
        tiles(node.context, config, node.view, log, *storage.parts) {}

  LogNode storage;  // Only its parts are used.
  FakeLogService log;
  TileService tiles;
};

TileCluster::TileCluster(const Options& options) : cluster_(make_cluster_options(options)) {
  for (const TrafficProfile profile : options.profiles) {
    feeds_.push_back({TrafficGenerator(kTrafficSeed, feeds_.size(), profile)});
  }
  update_leaders();
}

TestClusterOptions TileCluster::make_cluster_options(const Options& options) {
  const auto create_services = [this, options](TestNode& node) {
    // Long timeouts keep the use of the log independent of the machine's load.
    const TileConfig config{
        .spill_directory = options.can_spill ? node.data_directory / "spill" : "",
        .standby_level = options.standby_level,
        .max_standby_age = options.max_standby_age,
        .max_push_delay = options.max_push_delay,
        .delivery_cache_fraction =
            options.caches_deliveries ? TileConfig().delivery_cache_fraction : 0,
        .delivery_wait_timeout = std::chrono::minutes(1),
        .urgent_fetch_timeout = options.urgent_fetch_timeout,
        .scanner_silence_timeout = options.scanner_silence_timeout};
    return std::make_shared<Services>(node, logs_, config);
  };
  return {.node_count = options.node_count,
          .feed_count = static_cast<std::uint32_t>(options.profiles.size()),
          .key_fingerprint = builder_.get_key_fingerprint(),
          .memory_limit_bytes = options.memory_limit_bytes,
          .create_services = create_services,
          .start_services = [](TestNode& node) { node.get_services<Services>().tiles.start(); },
          .adjust_config =
              [options](RpcServerConfig&, ClusterConfig& config) {
                config.max_cell_count = options.max_cell_count;
              }};
}

void TileCluster::commit_packets(FeedId feed, std::uint64_t valid_end, std::uint64_t frame_size) {
  Feed& state = feeds_[feed];
  auto& leader = cluster_.get_node(state.leader).get_services<Services>();
  while (state.valid_end < valid_end) {
    const OffsetRange range{state.valid_end, std::min(state.valid_end + frame_size, valid_end)};
    const LogRecord record = build_record(feed, range);
    TRAFMAT_CHECK(wait_until([&] { return leader.tiles.has_credit(feed); }));
    leader.log.commit_record(feed, state.epoch, record);
    state.valid_end = range.end;
  }
}

void TileCluster::discard_feed(FeedId feed, std::uint64_t valid_end) {
  Feed& state = feeds_[feed];
  {
    const std::lock_guard lock(logs_.mutex);
    logs_.records.erase(feed);
  }
  state.generator = TrafficGenerator(kTrafficSeed + state.epoch, feed, TrafficProfile::kBackbone);
  state.valid_end = valid_end;
  state.truncations.push_back({state.epoch + 1});
  state.leader = kNoNode;
  update_leaders();
}

PartLayoutPtr TileCluster::get_current_layout(FeedId feed) const {
  return PartLayout::parse(make_part_layout(placement_, feed)).value();
}

LogRecord TileCluster::build_record(FeedId feed, OffsetRange range) {
  const TrafficGenerator& generator = feeds_[feed].generator;
  const std::vector<PacketHeader> headers = generate_range(generator, range);
  const HeaderSpan batch = headers;
  const Attachments frame =
      builder_.build_frame({generator.find_sequence_end(range.begin), range.begin}, {&batch, 1},
                           layout_ ? layout_->get_splitter() : nullptr, 0);
  if (frame.size() == 1) {
    return {{.valid = range}, frame.front()};
  }
  TestNode& node = cluster_.get_node(feeds_[feed].leader);
  PartWriter writer(
      node.context, feed, [&](const PartNode& holder, const auto& request, CallOptions options) {
        return node.view.call(holder.id, kWritePartMethod, request, std::move(options));
      });
  const wire::FrameReceipts receipts =
      node.run_blocking(writer.write_parts(layout_, std::span(frame).subspan(1))).value();
  const ByteSpan tables = frame.front().span();
  const Manifest manifest = build_manifest(feed, *FrameView::parse(tables), receipts).value();
  return {{.valid = range}, encode_manifest_record(manifest, tables)};
}

void TileCluster::stop_node(NodeId node) {
  for (Feed& feed : feeds_) {
    if (feed.leader == node) {
      feed.leader = kNoNode;
      feed.loss = {};
    }
  }
  cluster_.stop_node(node);
  update_leaders();
}

void TileCluster::start_node(NodeId node) {
  cluster_.start_node(node);
  update_leaders();
}

void TileCluster::drain_node(NodeId node, const std::function<void()>& while_planned) {
  TestNode& drained = cluster_.get_node(node);
  TRAFMAT_CHECK(drained.run_blocking(drained.view.set_node_draining(node, true)).ok());
  for (const NodeId id : placement_->get_up_nodes()) {
    TRAFMAT_CHECK(wait_until(
        [&] { return cluster_.get_node(id).view.get_placement()->find_node(node)->is_draining; }));
  }
  while_planned();
  update_leaders();
}

void TileCluster::run_with_fixed_placement(const std::function<void()>& action) {
  cluster_.stop_etcd();
  action();
  cluster_.start_etcd();
}

void TileCluster::update_leaders() {
  placement_ = cluster_.wait_until_converged();
  for (FeedId id = 0; id < feeds_.size(); ++id) {
    Feed& feed = feeds_[id];
    if (const NodeId leader = placement_->get_log_leader(id); leader != feed.leader) {
      std::exchange(feed.loss, {}).set_value({ErrorCode::kNotLeader, "the leader changed"});
      feed.leader = leader;
      cluster_.get_node(leader).get_services<Services>().log.take_over(
          id, ++feed.epoch, feed.valid_end, feed.loss, feed.truncations);
    }
  }
}

Result<std::vector<LayerPtr>> TileCluster::acquire_layers(NodeId node, const Cut& cut,
                                                          const TileSet& tiles) {
  return cluster_.get_node(node).run_blocking(
      get_service(node).acquire_layers(cut, tiles, Priority::kQuery));
}

Result<std::uint64_t> TileCluster::read_from_owners(const Cut& cut) {
  std::uint64_t fingerprint = 0;
  for (const auto& [node, tiles] : placement_->get_tiles_by_owner()) {
    TRAFMAT_ASSIGN(const std::vector<LayerPtr> layers, acquire_layers(node, cut, tiles));
    fingerprint += compute_fingerprint(layers);
  }
  return fingerprint;
}

std::uint64_t TileCluster::compute_expected(const Cut& cut, const TileSet& tiles) const {
  constexpr std::uint64_t kStepSize = get_window_size(kBlockLevel - 1);
  std::uint64_t fingerprint = 0;
  for (const auto& [feed, range] : cut) {
    for (std::uint64_t begin = range.begin; begin < range.end; begin += kStepSize) {
      const std::vector<PacketHeader> headers =
          generate_range(feeds_[feed].generator, {begin, std::min(begin + kStepSize, range.end)});
      fingerprint +=
          compute_fingerprint({aggregate_headers(headers, &builder_.get_crypto_pan())}, tiles);
    }
  }
  return fingerprint;
}

LogService& TileCluster::get_log(NodeId node) {
  return cluster_.get_node(node).get_services<Services>().log;
}

TileService& TileCluster::get_service(NodeId node) {
  return cluster_.get_node(node).get_services<Services>().tiles;
}

double TileCluster::get_counter(NodeId node, const std::string& name) {
  const std::string text = get_context(node).metrics.serialize_text();
  const std::string prefix = "\ntrafmat_" + name + " ";
  return std::stod(text.substr(text.find(prefix)).substr(prefix.size()));
}

double TileCluster::sum_counters(const std::string& name) {
  double sum = 0;
  for (const NodeId node : placement_->get_eligible_nodes()) {
    sum += get_counter(node, name);
  }
  return sum;
}

}  // namespace trafmat
