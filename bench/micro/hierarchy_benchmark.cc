// Compares designs of the hierarchy. Each case does one node's sixth of the delivery, merge and
// evaluation work for 2^31 packets on 16 feeds and the queries of 300 analysts. The `scanner`
// case needs about 30 GiB of memory.
#include <benchmark/benchmark.h>
#include <fmt/format.h>

#include <algorithm>
#include <bit>
#include <cmath>
#include <ctime>
#include <deque>
#include <map>
#include <numeric>
#include <random>

#include "block/codec/layer_codec.h"
#include "block/frame/frame_builder.h"
#include "common/process.h"
#include "common/service_context.h"
#include "layers/cascade/layer_key.h"
#include "matrix/hierarchy.h"
#include "matrix/key_range.h"
#include "matrix/layer_sum.h"
#include "matrix/packed_builder.h"
#include "matrix/tile_split.h"
#include "query/execute/summarize_layers.h"
#include "workload/traffic_generator.h"

namespace trafmat {
namespace {

constexpr FeedId kFeedCount = 16;
constexpr std::size_t kNodeCount = 6;
constexpr double kPacketCount = 0x1p31;
constexpr int kLogBlockLevel = 20;
constexpr int kMinArchivedLevel = 24;

struct Traffic {
  std::string name;
  double rate = 0;
  double rate_spread = 1;
  std::vector<TrafficProfile> first_profiles;  // The other feeds are backbone.

  // Returns the end of the feed's last level-17 window after `share` of the run.
  [[nodiscard]] std::uint64_t get_valid_end(FeedId feed, double share = 1) const {
    double relative_total = 0;
    for (FeedId other = 0; other < kFeedCount; ++other) {
      relative_total += std::pow(rate_spread, (1.0 * feed - other) / (kFeedCount - 1));
    }
    const std::uint64_t end = align_to_window(kPacketCount / relative_total, kLogBlockLevel);
    return align_to_window(share * static_cast<double>(end), kMinLevel);
  }
};

enum class MergedMethod : std::uint8_t { kStreamFeeds, kReuseChildren, kStandingSum };

struct Design {
  std::string name;
  int split_level = kSplitLevel;
  std::vector<int> cascade_levels = TileConfig().cascade_levels;
  MergedMethod merged_method = MergedMethod::kStreamFeeds;
};

TileSet get_owned_tiles() { return get_all_tiles() >> (kTileCount - kTileCount / kNodeCount); }

// The owned links of each window of a feed, encoded.
struct FeedLog {
  std::vector<SharedBytes> slices;  // Level 17.
  std::vector<SharedBytes> blocks;  // Level 20.
};

FeedLog generate_log(const Traffic& traffic, FeedId feed) {
  const TrafficGenerator generator(1, feed,
                                   feed < traffic.first_profiles.size()
                                       ? traffic.first_profiles[feed]
                                       : TrafficProfile::kBackbone);
  FeedLog log;
  std::vector<PacketHeader> headers(get_window_size(kMinLevel));
  std::vector<LayerPtr> slices;
  for (std::uint64_t first = 0; first < traffic.get_valid_end(feed); first += headers.size()) {
    generator.generate_headers(first, headers);
    slices.push_back(filter_layer(aggregate_headers(headers, nullptr), get_owned_tiles()));
    log.slices.push_back(encode_layer(*slices.back()));
    if (slices.size() == 1 << (kLogBlockLevel - kMinLevel)) {
      log.blocks.push_back(encode_layer(*sum_layers(std::exchange(slices, {}))));
    }
  }
  return log;
}

const std::vector<FeedLog>& get_logs(const Traffic& traffic) {
  static std::map<std::string, std::vector<FeedLog>> cache;
  std::vector<FeedLog>& logs = cache[traffic.name];
  if (logs.empty()) {
    logs.resize(kFeedCount);
    Runtime runtime(1);
    WorkerPool workers(std::min<std::size_t>(get_cpu_count(), 8), "generator");
    runtime.run_blocking(workers.run_parallel(Priority::kQuery, kFeedCount, [&](auto feed) {
      logs[feed] = generate_log(traffic, feed);
    }));
  }
  return logs;
}

// Returns the distinct cuts that the publisher and the analysts request, with their top counts.
std::map<Cut, std::uint32_t> list_cuts(const Traffic& traffic) {
  const double duration_seconds = kPacketCount / traffic.rate;
  std::mt19937 random(1);
  std::vector<FeedId> feeds(kFeedCount);
  std::iota(feeds.begin(), feeds.end(), 0);
  std::map<Cut, std::uint32_t> cuts;
  const auto add_cut = [&](std::size_t feed_count, std::uint32_t top_count, auto get_range) {
    std::ranges::shuffle(feeds, random);
    Cut cut;
    for (const FeedId feed : std::span(feeds).first(feed_count)) {
      if (const OffsetRange range = get_range(feed); !range.empty()) {
        cut.push_back({feed, range});
      }
    }
    std::ranges::sort(cut);
    cuts[cut] = std::max(cuts[cut], top_count);
  };
  for (int level = kMinLevel; level <= kMaxLevel; ++level) {
    const auto add_class = [&](double cuts_per_second, std::size_t feed_count, bool is_published,
                               bool is_open) {
      const int cut_count = std::max<int>(1, std::lround(cuts_per_second * duration_seconds));
      for (int index = 0; index < cut_count; ++index) {
        const double share = std::uniform_real_distribution()(random);
        const bool is_long = is_published || index % 5 == 4;
        add_cut(feed_count, is_long ? kStoredTopCount : kDefaultTopCount, [&](FeedId feed) {
          // The run is cyclic: a feed's last window precedes its first.
          const std::uint64_t end = traffic.get_valid_end(feed, share);
          const std::uint64_t window_count = traffic.get_valid_end(feed) >> level;
          if (is_open || window_count == 0) {
            return OffsetRange{align_to_window(end, level), is_open ? end : 0};
          }
          return get_window_range(level, ((end >> level) + window_count - 1) % window_count);
        });
      }
    };
    const bool is_even = traffic.rate_spread == 1;
    add_class(is_even ? 0.8 : 0.4, kFeedCount, true, false);  // at=now and index=latest.
    add_class(1 / 6.5, kFeedCount, true, true);
    add_class(42.0 / 11, 1, false, false);
    add_class(3.0 / 11, 5, false, false);
    if (is_even) {
      add_class(30.0 / 11, kFeedCount, false, false);
    }
    const std::uint64_t merged_count = traffic.get_valid_end(kFeedCount - 1) >> level;
    for (std::uint64_t index = 0; level >= kMinArchivedLevel && index < merged_count; ++index) {
      add_cut(kFeedCount, kStoredTopCount, [&](FeedId) { return get_window_range(level, index); });
    }
  }
  return cuts;
}

class SimulatedOwner {
 public:
  SimulatedOwner(const Design& design, const std::vector<FeedLog>& logs)
      : design_(design), logs_(logs), hierarchies_(kFeedCount, Hierarchy(design.cascade_levels)) {}

  void deliver_window(FeedId feed, OffsetRange range) {
    const SharedBytes& bytes = deliveries_[{feed, range}] = send_range(feed, range);
    stored_bytes += bytes.size();
    Hierarchy& hierarchy = hierarchies_[feed];
    hierarchy.insert_layer(range, *decode_layer(bytes.span()), {});
    while (const std::optional<Hierarchy::Merge> merge = hierarchy.plan_merge(range, {})) {
      std::vector<LayerPtr> inputs;
      for (const Hierarchy::Segment& input : merge->inputs) {
        const bool is_delivered = input.range.size() == get_window_size(design_.split_level);
        inputs.push_back(is_delivered ? hierarchy.erase_layer(input.range) : input.layer);
      }
      if (inputs.front()->is_packed()) {
        break;
      }
      range = merge->window;
      LayerPtr sum = sum_layers(inputs);
      sum = has_high_cardinality({feed, range, get_owned_tiles()}, *sum) ? pack_layer(sum) : sum;
      stored_bytes += sum->get_memory_bytes();
      hierarchy.insert_layer(range, sum, {});
    }
  }

  std::vector<LayerPtr> load_cut(const Cut& cut) {
    const auto is_archived_range = [&](const FeedRange& entry) {
      return entry.range == cut.front().range && std::has_single_bit(entry.range.size()) &&
             entry.range.size() >= get_window_size(kMinArchivedLevel);
    };
    if (design_.merged_method != MergedMethod::kStreamFeeds &&
        std::ranges::count_if(cut, is_archived_range) == kFeedCount) {
      return {get_merged_sum(cut.front().range)};
    }
    std::vector<LayerPtr> layers;
    for (const auto& [feed, range] : cut) {
      load_range(feed, range, layers);
    }
    return layers;
  }

  std::size_t sent_bytes = 0;
  std::size_t stored_bytes = 0;

 private:
  // Reads `range` from the log, splits and encodes it.
  SharedBytes send_range(FeedId feed, OffsetRange range) {
    std::vector<LayerPtr> layers;
    for (std::uint64_t offset = range.begin; offset < range.end;) {
      const OffsetRange block = get_window_range(kLogBlockLevel, offset >> kLogBlockLevel);
      const bool is_block = block.begin == offset && block.end <= range.end;
      const FeedLog& log = logs_[feed];
      layers.push_back(*decode_layer(is_block ? log.blocks[offset >> kLogBlockLevel].span()
                                              : log.slices[offset >> kMinLevel].span()));
      offset += get_window_size(is_block ? kLogBlockLevel : kMinLevel);
    }
    if (design_.split_level > kMinLevel && range.size() % get_window_size(kLogBlockLevel) != 0) {
      // A scan of some slices decodes their whole block.
      benchmark::DoNotOptimize(
          decode_layer(logs_[feed].blocks[(range.end - 1) >> kLogBlockLevel].span()));
    }
    SharedBytes bytes = encode_layer(*splitter_.split_layer(*sum_layers(layers)).front());
    sent_bytes += bytes.size();
    return bytes;
  }

  void load_range(FeedId feed, OffsetRange range, std::vector<LayerPtr>& layers) {
    for (auto [rest, layer] : hierarchies_[feed].cover_range(range, {})) {
      if (layer) {
        layers.push_back(layer);
      }
      while (!layer && !rest.empty()) {
        const OffsetRange part = intersect_ranges(
            rest, get_window_range(design_.split_level, rest.begin >> design_.split_level));
        const auto cached = deliveries_.find({feed, part});
        const SharedBytes bytes =
            cached != deliveries_.end() ? cached->second : send_range(feed, part);
        layers.push_back(*decode_layer(bytes.span()));
        rest.begin = part.end;
      }
    }
  }

  LayerPtr get_merged_sum(OffsetRange range) {
    LayerPtr& sum = merged_sums_[range];
    if (sum) {
      return sum;
    }
    std::vector<LayerPtr> layers;
    if (design_.merged_method == MergedMethod::kReuseChildren &&
        range.size() > get_window_size(kMinArchivedLevel)) {
      const std::uint64_t middle = std::midpoint(range.begin, range.end);
      layers = {get_merged_sum({range.begin, middle}), get_merged_sum({middle, range.end})};
    } else {
      for (FeedId feed = 0; feed < kFeedCount; ++feed) {
        load_range(feed, range, layers);
        if (design_.merged_method == MergedMethod::kStandingSum) {
          layers = {sum_layers(*load_key_range(layers, {}))};
        }
      }
    }
    sum = sum_layers(*load_key_range(layers, {}));
    stored_bytes += sum->get_memory_bytes();
    return sum;
  }

  const Design& design_;
  const std::vector<FeedLog>& logs_;
  const TileSplitter splitter_{std::array{get_owned_tiles()}};
  std::vector<Hierarchy> hierarchies_;
  std::map<FeedRange, SharedBytes> deliveries_;
  std::map<OffsetRange, LayerPtr> merged_sums_;
};

// The designs take turns at each step, so that other load on the machine affects them equally.
void compare_designs(benchmark::State& state, const Traffic& traffic,
                     const std::vector<Design>& designs) {
  const std::vector<FeedLog>& logs = get_logs(traffic);
  ServiceContext context(1, 1, std::size_t{8} << 30);
  std::deque<SimulatedOwner> owners;
  for (const Design& design : designs) {
    owners.emplace_back(design, logs);
  }
  std::vector<double> cpu_seconds(designs.size());
  const auto run_step = [&](auto step) {
    for (std::size_t index = 0; index < designs.size(); ++index) {
      const std::clock_t start = std::clock();
      step(owners[index], designs[index]);
      cpu_seconds[index] += static_cast<double>(std::clock() - start) / CLOCKS_PER_SEC;
    }
  };
  for ([[maybe_unused]] auto iteration : state) {
    for (FeedId feed = 0; feed < kFeedCount; ++feed) {
      run_step([&](SimulatedOwner& owner, const Design& design) {
        for (std::uint64_t index = 0; index < traffic.get_valid_end(feed) >> design.split_level;
             ++index) {
          owner.deliver_window(feed, get_window_range(design.split_level, index));
        }
      });
    }
    for (const auto& [cut, top_count] : list_cuts(traffic)) {
      run_step([&](SimulatedOwner& owner, const Design&) {
        benchmark::DoNotOptimize(
            context.runtime
                .run_blocking(summarize_layers(owner.load_cut(cut), {top_count}, context.workers))
                .value());
      });
    }
  }
  constexpr double kOwnedPacketCount = kPacketCount / kNodeCount;
  std::string label = "per packet:";
  for (std::size_t index = 0; index < designs.size(); ++index) {
    label += fmt::format("\n  {}: {:.1f} ns, {:.2f} bytes sent, {:.1f} bytes stored",
                         designs[index].name, cpu_seconds[index] * 1e9 / kOwnedPacketCount,
                         static_cast<double>(owners[index].sent_bytes) / kOwnedPacketCount,
                         static_cast<double>(owners[index].stored_bytes) / kOwnedPacketCount);
  }
  state.SetLabel(label);
}

bool register_benchmarks() {
  using enum TrafficProfile;
  const std::vector<Traffic> traffics = {{"reference", 300e6},
                                         {"uneven", 300e6, 30},
                                         {"scanner", 150e6, 1, {kScan, kFlood, kChurn, kChurn}}};
  const std::vector<Design> designs = {
      {"default"},
      {"ratio_2", 20, {21, 22, 23, 24, 25, 26, 27}},
      {"ratio_4", 20, {22, 24, 26}},
      {"ratio_8", 20, {23, 26}},
      {"split_17", 17, {20, 22, 25}},
      {"split_22", 22, {25}},
      {.name = "reuse_children", .merged_method = MergedMethod::kReuseChildren},
      {.name = "standing_sum", .merged_method = MergedMethod::kStandingSum}};
  for (const Traffic& traffic : traffics) {
    benchmark::RegisterBenchmark(traffic.name.c_str(), &compare_designs, traffic, designs)
        ->Iterations(1)
        ->Unit(benchmark::kSecond);
  }
  return true;
}

[[maybe_unused]] const bool kIsRegistered = register_benchmarks();

}  // namespace
}  // namespace trafmat
