// Times frame construction, stage by stage, and the frame and layer codecs. The first argument of
// each benchmark is an index into kShapeNames.
#include <benchmark/benchmark.h>

#include <ctime>
#include <map>
#include <random>
#include <vector>

#include "block/aggregation/link_table.h"
#include "block/codec/layer_codec.h"
#include "block/extraction/block_extractor.h"
#include "block/frame/frame_assembler.h"
#include "block/frame/frame_part.h"
#include "block/frame/parity.h"
#include "common/cpu_time.h"
#include "workload/traffic_generator.h"

namespace trafmat {
namespace {

constexpr std::size_t kBlockSize = get_window_size(kBlockLevel);

// The generator's profiles, followed by shapes that it does not produce.
constexpr std::array<std::string_view, 10> kShapeNames = {
    "backbone",        "churn",       "scan",         "flood",      "bursts",
    "sequential_scan", "single_link", "half_invalid", "one_prefix", "trains"};

// Generates a profile or `trains`, and backbone traffic for any other shape. `trains` has about as
// many links as backbone traffic, but the packets of each are close together in time.
void generate_headers(const benchmark::State& state, std::uint64_t first_sequence,
                      std::span<PacketHeader> headers) {
  const std::string_view shape = kShapeNames.at(state.range(0));
  const Result<TrafficProfile> profile = parse_traffic_profile(shape == "trains" ? "churn" : shape);
  TrafficGenerator(1, state.thread_index(), profile ? *profile : TrafficProfile::kBackbone)
      .generate_headers(first_sequence, headers);
  std::mt19937 random(first_sequence);
  for (std::size_t index = 1; shape == "trains" && index < headers.size(); ++index) {
    if (random() % 10 < 7) {
      const std::size_t max_distance = std::min(index, std::size_t{1} << random() % 15);
      headers[index] = headers[index - 1 - random() % max_distance];
    }
  }
}

// Returns the headers of one whole block.
std::vector<PacketHeader> make_headers(benchmark::State& state) {
  const std::string_view shape = kShapeNames.at(state.range(0));
  state.SetLabel(std::string(shape));
  std::vector<PacketHeader> headers(3 * kBlockSize);
  generate_headers(state, 0, headers);

  std::mt19937 random(1);
  std::uint32_t size = 0;
  for (std::size_t valid_count = 0; valid_count < kBlockSize; ++size) {
    PacketHeader& header = headers[size];
    if (shape == "bursts" && size >= 4 && random() % 8 != 0) {
      header = headers[size - 1 - random() % 4];
    } else if (shape == "sequential_scan") {
      header = {1, size, 0};
    } else if (shape == "single_link") {
      header = {1, 2, 0};
    } else if (shape == "half_invalid") {
      header.status = random() % 2;
    } else if (shape == "one_prefix") {
      header.source >>= 8;
    }
    valid_count += header.status == 0 ? 1 : 0;
  }
  return {headers.begin(), headers.begin() + size};
}

const FrameBuilder& get_builder() {
  static const FrameBuilder builder({{1}});
  return builder;
}

SharedBytes build_single_batch_frame(HeaderSpan headers) {
  return get_builder().build_frame({}, {&headers, 1});
}

std::vector<CountedPackets> run_link_table(HeaderSpan headers) {
  LinkTable table(kBlockSize);
  StatusCounts status_counts{};
  for (std::size_t slice = 0; slice < kMaxSliceCount; ++slice) {
    const std::size_t size = headers.size() / kMaxSliceCount;
    table.add_headers(headers.subspan(slice * size, size), slice, status_counts);
  }
  std::vector<CountedPackets> packets;
  packets.push_back(table.take_packets());
  return packets;
}

void report_ratio(benchmark::State& state, const std::string& name, double numerator,
                  double denominator) {
  state.counters[name] = {numerator / denominator, benchmark::Counter::kAvgThreads};
}

// Reports each stage's median thread CPU time, in nanoseconds per item, as a counter.
class StageTimer {
 public:
  StageTimer(benchmark::State& state, std::size_t item_count)
      : state_(state), item_count_(item_count) {}

  ~StageTimer() {
    for (auto& [name, samples] : samples_) {
      std::ranges::sort(samples);
      report_ratio(state_, name, samples[samples.size() / 2], item_count_);
    }
  }

  // Attributes the time since the previous call to the stage `name`.
  void finish_stage(const char* name) {
    const double now = read_cpu_nanoseconds();
    add_sample(name, now - std::exchange(stage_start_, now));
  }

  void add_sample(const char* name, double value) { samples_[name].push_back(value); }

 private:
  static double read_cpu_nanoseconds() {
    timespec time{};
    clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
    return 1e9 * time.tv_sec + time.tv_nsec;
  }

  benchmark::State& state_;
  std::size_t item_count_;
  std::map<std::string, std::vector<double>> samples_;
  double stage_start_ = read_cpu_nanoseconds();
};

void build_prefix_table(const benchmark::State&) {
  std::vector<std::uint32_t> addresses(CryptoPan::kPrefixTableThreshold);
  get_builder().get_crypto_pan().anonymize_addresses(addresses);
}

// Counters are nanoseconds per valid packet.
void time_builder_stages(benchmark::State& state) {
  const std::vector<PacketHeader> headers = make_headers(state);
  StageTimer timer(state, kBlockSize);
  for (auto _ : state) {
    benchmark::DoNotOptimize(count_valid_headers(headers));
    timer.finish_stage("count_valid");
    benchmark::DoNotOptimize(get_builder().compute_batch_digest(headers));
    timer.finish_stage("digest");
    std::vector<CountedPackets> packets = run_link_table(headers);
    timer.finish_stage("table");
    BlockExtractor extractor(std::move(packets), &get_builder().get_crypto_pan(), nullptr);
    const BlockLinks links = extractor.extract_next_part();
    timer.finish_stage("anonymize_and_sort");
    BlockWriter().add_links({0, kBlockSize}, links);
    timer.finish_stage("encode");
  }
}

TileSplitter make_splitter(std::size_t part_count) {
  std::vector<TileSet> parts(part_count);
  for (std::size_t tile = 0; tile < kTileCount; ++tile) {
    parts[tile * part_count / kTileCount].set(tile);
  }
  return TileSplitter(parts);
}

// Returns the bytes of the parity parts, in groups of the largest size.
std::size_t compute_all_parity(std::span<const SharedBytes> parts) {
  std::size_t byte_count = 0;
  for (std::size_t begin = 0; begin < parts.size(); begin += kMaxGroupDataPartCount) {
    const std::size_t size = std::min(kMaxGroupDataPartCount, parts.size() - begin);
    byte_count += kParityPartCount * compute_parity(parts.subspan(begin, size))[0].size();
  }
  return byte_count;
}

// The second argument is the part count. Counters are nanoseconds or bytes per valid packet.
void time_split_frame(benchmark::State& state) {
  const std::vector<PacketHeader> headers = make_headers(state);
  const HeaderSpan batch = headers;
  const TileSplitter splitter = make_splitter(state.range(1));
  StageTimer timer(state, kBlockSize);
  for (auto _ : state) {
    const auto frame = get_builder().build_frame({}, {&batch, 1}, &splitter, 0);
    const std::span parts = std::span(frame).subspan(1);
    const auto time_stage = [&](const char* name, auto process_part) {
      for (const SharedBytes& bytes : parts) {
        process_part(bytes.span(), *PartView::parse(bytes.span()));
      }
      timer.finish_stage(name);
    };
    timer.finish_stage("build");
    std::size_t byte_count = compute_all_parity(parts);
    timer.finish_stage("parity");
    time_stage("fingerprint", [&](ByteSpan bytes, const PartView&) {
      benchmark::DoNotOptimize(compute_linear_fingerprint(bytes));
      byte_count += bytes.size();
    });
    time_stage("validate", [](ByteSpan, const PartView& part) {
      TRAFMAT_CHECK(validate_and_decode_part(part).ok());
    });
    time_stage("decode", [](ByteSpan, const PartView& part) {
      TRAFMAT_CHECK(decode_part(part, part.valid).ok());
    });
    time_stage("decode_slice", [](ByteSpan, const PartView& part) {
      TRAFMAT_CHECK(decode_part(part, get_window_range(kMinLevel, 1)).ok());
    });
    report_ratio(state, "bytes_with_parity", byte_count, kBlockSize);
  }
}

// Builds consecutive frames of one feed as a collector does: from small batches that are still in
// the cache, with an end shortly after each multiple of 2^frame_level. The other arguments are the
// part count and frame_level. Counters are nanoseconds or bytes per packet.
void time_feed(benchmark::State& state) {
  constexpr std::size_t kBatchSize = 8192;
  state.SetLabel(std::string(kShapeNames.at(state.range(0))));
  const TileSplitter splitter = make_splitter(state.range(1));
  const std::size_t frame_size = get_window_size(state.range(2));
  std::vector<PacketHeader> batch(kBatchSize);
  FeedPosition position;
  StageTimer timer(state, frame_size);
  for (auto _ : state) {
    FrameAssembler assembler(get_builder(), position, {});
    double count_seconds = 0;
    for (const std::uint64_t end = round_up(position.valid_offset + 1, frame_size);
         position.valid_offset < end; position = assembler.get_end()) {
      generate_headers(state, position.sequence, batch);
      const double start_seconds = read_cpu_seconds(CLOCK_THREAD_CPUTIME_ID);
      assembler.add_batch(batch);
      count_seconds += read_cpu_seconds(CLOCK_THREAD_CPUTIME_ID) - start_seconds;
    }
    timer.finish_stage("generate_and_count");
    timer.add_sample("count", 1e9 * count_seconds);
    const auto frame =
        std::move(assembler).finish_frame(BlockLayout::kPairedFragments, &splitter, 0);
    timer.finish_stage("encode");
    std::size_t byte_count = 0;
    for (const SharedBytes& bytes : std::span(frame).subspan(1)) {
      TRAFMAT_CHECK(validate_and_decode_part(*PartView::parse(bytes.span())).ok());
      byte_count += bytes.size();
    }
    timer.finish_stage("validate");
    timer.add_sample("bytes", byte_count);
  }
}

// The second argument is the header count, or 0 for a whole block.
void time_build_frame(benchmark::State& state) {
  const std::vector<PacketHeader> headers = make_headers(state);
  const std::size_t header_count = state.range(1) == 0 ? headers.size() : state.range(1);
  const std::size_t frame_count = std::min<std::size_t>(headers.size() / header_count, 1000);
  StageTimer timer(state, frame_count * header_count);
  for (auto _ : state) {
    std::size_t byte_count = 0;
    for (std::size_t i = 0; i < frame_count; ++i) {
      byte_count += build_single_batch_frame({&headers[i * header_count], header_count}).size();
    }
    timer.finish_stage("ns_per_header");
    report_ratio(state, "bytes_per_header", byte_count, frame_count * header_count);
  }
}

// Counters are nanoseconds per link of the block.
void time_codecs(benchmark::State& state) {
  const SharedBytes bytes = build_single_batch_frame(make_headers(state));
  const FrameView frame = *FrameView::parse(bytes.span());
  const std::size_t link_count = decode_frame(frame, frame.valid)->front()->get_link_count();
  report_ratio(state, "frame_bytes_per_link", bytes.size(), link_count);
  StageTimer timer(state, link_count);
  for (auto _ : state) {
    TRAFMAT_CHECK(validate_frame(frame).ok());
    timer.finish_stage("validate");
    TRAFMAT_CHECK(decode_frame(frame, get_window_range(kMinLevel, 1)).ok());
    timer.finish_stage("decode_slice");
    const LayerPtr layer = decode_frame(frame, frame.valid)->front();
    timer.finish_stage("decode_frame");
    const SharedBytes layer_bytes = encode_layer(*layer);
    timer.finish_stage("encode_layer");
    TRAFMAT_CHECK(decode_layer(layer_bytes.span()).ok());
    timer.finish_stage("decode_layer");
    report_ratio(state, "layer_bytes_per_link", layer_bytes.size(), link_count);
  }
}

// Counters are nanoseconds per call, for about as many backbone links as the second argument.
void time_small_codecs(benchmark::State& state) {
  const std::vector<PacketHeader> headers = make_headers(state);
  const HeaderSpan batch = headers;
  const TileSplitter splitter = make_splitter(std::min(
      aggregate_headers(batch.first(kBlockSize), nullptr)->get_link_count() / state.range(1),
      kTileCount));
  const auto frame = get_builder().build_frame({}, {&batch, 1}, &splitter, 0);
  const std::span parts = std::span(frame).subspan(1);
  std::vector<LayerPtr> layers(parts.size());
  std::vector<SharedBytes> encoded_layers(parts.size());
  StageTimer timer(state, parts.size());
  const auto time_stage = [&](const char* name, auto process_part) {
    for (std::size_t index = 0; index < parts.size(); ++index) {
      process_part(index);
    }
    timer.finish_stage(name);
  };
  for (auto _ : state) {
    time_stage("decode_part", [&](std::size_t index) {
      const PartView part = *PartView::parse(parts[index].span());
      layers[index] = decode_part(part, part.valid, part.tiles)->front();
    });
    time_stage("decode_slice", [&](std::size_t index) {
      const PartView part = *PartView::parse(parts[index].span());
      TRAFMAT_CHECK(decode_part(part, get_window_range(kMinLevel, 1), part.tiles).ok());
    });
    time_stage("filter_layer", [&](std::size_t index) {
      benchmark::DoNotOptimize(filter_layer(layers[index], splitter.get_tiles(index)));
    });
    time_stage("encode_layer",
               [&](std::size_t index) { encoded_layers[index] = encode_layer(*layers[index]); });
    time_stage("decode_layer", [&](std::size_t index) {
      TRAFMAT_CHECK(decode_layer(encoded_layers[index].span()).ok());
    });
  }
}

// The argument is an index into get_supported_aes_targets(). Counters are nanoseconds per address;
// `with_table_build` includes the construction of the prefix table.
void time_crypto_pan(benchmark::State& state) {
  std::vector<std::uint32_t> addresses(CryptoPan::kPrefixTableThreshold - 1);
  std::ranges::generate(addresses, std::mt19937(1));
  StageTimer timer(state, addresses.size());
  for (auto _ : state) {
    const CryptoPan crypto_pan({}, get_supported_aes_targets().at(state.range(0)));
    for (const char* name : {"without_table", "with_table_build", "with_table"}) {
      crypto_pan.anonymize_addresses(addresses);
      timer.finish_stage(name);
    }
  }
}

const std::vector<std::int64_t> kShapeIndexes =
    benchmark::CreateDenseRange(0, kShapeNames.size() - 1, 1);

BENCHMARK(time_builder_stages)->Setup(build_prefix_table)->ArgsProduct({kShapeIndexes});
BENCHMARK(time_build_frame)
    ->Setup(build_prefix_table)
    ->ArgsProduct({kShapeIndexes, {0}})
    ->ArgsProduct({{0}, {1, 100, 10000, 1 << 17}});
BENCHMARK(time_build_frame)->Setup(build_prefix_table)->Args({0, 0})->Threads(8)->ThreadPerCpu();
BENCHMARK(time_split_frame)
    ->Setup(build_prefix_table)
    ->ArgsProduct({{0, 1, 2, 3, 5, 8, 9}, {6, 32, 400}});
BENCHMARK(time_feed)->Setup(build_prefix_table)->ArgsProduct({{0, 1, 2, 3, 9}, {6, 32}, {20, 21}});
BENCHMARK(time_codecs)->ArgsProduct({{0, 1, 2, 3, 4, 5}});
BENCHMARK(time_small_codecs)->ArgsProduct({{0}, {100, 1000}});
BENCHMARK(time_crypto_pan)->DenseRange(0, get_supported_aes_targets().size() - 1);

}  // namespace
}  // namespace trafmat
