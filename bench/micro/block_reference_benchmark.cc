// Compares self-contained blocks with blocks that refer to the links of earlier ones. A chain of
// blocks starts with a self-contained one. Each later block stores its new links as an encoded
// layer, and its other links as gaps in the sorted links of the chain so far. Slice sections are
// the same in both encodings.
//
// The arguments are the traffic profile, the level of a block, and the length of a chain.
#include <benchmark/benchmark.h>

#include <vector>

#include "block/codec/group_codec.h"
#include "block/codec/layer_codec.h"
#include "block/frame/frame_builder.h"
#include "common/cpu_time.h"
#include "matrix/layer_sum.h"
#include "workload/traffic_generator.h"

namespace trafmat {
namespace {

struct LinkArrays {
  explicit LinkArrays(std::size_t size) : keys(size), counts(size) {}
  explicit LinkArrays(const Layer& layer) {
    for (const LayerChunk& chunk : layer.get_chunks()) {
      keys.insert(keys.end(), chunk.links.keys, chunk.links.keys + chunk.links.size);
      counts.insert(counts.end(), chunk.links.counts, chunk.links.counts + chunk.links.size);
    }
  }

  [[nodiscard]] LayerPtr copy_prefix(std::size_t size) const {
    return make_layer({keys.data(), counts.data(), size});
  }
  bool operator==(const LinkArrays&) const = default;

  std::vector<LinkKey> keys;
  std::vector<std::uint32_t> counts;
};

void write_column(std::span<const std::uint32_t> values, ByteWriter& writer) {
  for (std::size_t begin = 0; begin < values.size(); begin += kMaxGroupSize) {
    GroupColumn column;
    const std::size_t size = std::min(kMaxGroupSize, values.size() - begin);
    for (std::size_t i = 0; i < size; ++i) {
      column[i] = values[begin + i] - 1;
    }
    encode_column(column.first(size), writer);
  }
}

void read_column(ByteReader& reader, std::span<std::uint32_t> values) {
  for (std::size_t begin = 0; begin < values.size(); begin += kMaxGroupSize) {
    GroupColumn column;
    const std::size_t size = std::min(kMaxGroupSize, values.size() - begin);
    TRAFMAT_CHECK(decode_column(reader, column.first(size)).ok());
    for (std::size_t i = 0; i < size; ++i) {
      values[begin + i] = column[i] + 1;
    }
  }
}

SharedBytes encode_with_references(const Layer& block, const Layer& chain) {
  LinkArrays links(block);
  const std::size_t size = links.keys.size();
  std::vector<std::uint32_t> positions(size);  // In the chain, from 1; 0 for a new link.
  std::size_t index = 0;
  std::uint32_t chunk_position = 1;
  for (const LayerChunk& chunk : chain.get_chunks()) {
    for (std::size_t offset = 0; offset < chunk.links.size && index < size;) {
      const LinkKey key = links.keys[index];
      const LinkKey chain_key = chunk.links.keys[offset];
      positions[index] = key == chain_key ? chunk_position + offset : 0;
      index += key <= chain_key ? 1 : 0;
      offset += chain_key <= key ? 1 : 0;
    }
    chunk_position += chunk.links.size;
  }

  std::vector<std::uint32_t> gaps(size);
  std::vector<std::uint32_t> known_counts(size);
  std::size_t known_count = 0;
  std::uint32_t previous_position = 0;
  for (std::size_t i = 0; i < size; ++i) {
    links.keys[i - known_count] = links.keys[i];
    known_counts[known_count] = links.counts[i - known_count] = links.counts[i];
    gaps[known_count] = positions[i] - previous_position;
    previous_position = std::max(previous_position, positions[i]);
    known_count += positions[i] != 0 ? 1 : 0;
  }
  ByteWriter writer;
  writer.write_section(
      [&] { writer.write_bytes(encode_layer(*links.copy_prefix(size - known_count)).span()); });
  writer.write_value<std::uint32_t>(known_count);
  write_column({gaps.data(), known_count}, writer);
  write_column({known_counts.data(), known_count}, writer);
  writer.write_padding();
  return std::move(writer).take_bytes();
}

LayerPtr decode_with_references(ByteSpan bytes, const Layer& chain) {
  ByteReader reader = *ByteReader::open_padded(bytes);
  const LayerPtr new_links = *decode_layer(*reader.read_section());
  LinkArrays known(*reader.read_value<std::uint32_t>());
  read_column(reader, known.counts);
  const LayerChunk* chunk = chain.get_chunks().data();
  std::size_t position = 0;
  for (std::size_t i = 0; i < known.keys.size(); ++i) {
    for (position += known.counts[i]; position > chunk->links.size; ++chunk) {
      position -= chunk->links.size;
    }
    known.keys[i] = chunk->links.keys[position - 1];
  }
  read_column(reader, known.counts);
  return sum_layers(std::vector{new_links, known.copy_prefix(known.keys.size())});
}

// Counters are bytes or nanoseconds per packet. Every encoder and decoder of references also pays
// `extend_chain`.
void compare_encodings(benchmark::State& state) {
  const auto profile = static_cast<TrafficProfile>(state.range(0));
  state.SetLabel(std::string(get_profile_name(profile)));
  const TrafficGenerator generator(1, 0, profile);
  static const FrameBuilder builder({{1}});
  const double packet_count = state.range(2) << state.range(1);
  const auto measure_stage = [&](const char* name, auto run_stage) {
    const double start = read_cpu_seconds(CLOCK_THREAD_CPUTIME_ID);
    auto result = run_stage();
    state.counters[name] +=
        (read_cpu_seconds(CLOCK_THREAD_CPUTIME_ID) - start) * 1e9 / packet_count;
    return result;
  };
  for (auto _ : state) {
    LayerPtr chain = make_layer({});
    for (std::int64_t index = 0; index < state.range(2); ++index) {
      const OffsetRange valid = get_window_range(state.range(1), index);
      const std::uint64_t sequence = generator.find_sequence_end(valid.begin);
      std::vector<PacketHeader> headers(generator.find_sequence_end(valid.end) - sequence);
      generator.generate_headers(sequence, headers);
      const SharedBytes frame =
          builder.build_frame({sequence, valid.begin}, std::array{HeaderSpan(headers)});
      const LayerPtr block = decode_frame(*FrameView::parse(frame.span()), valid)->front();

      const SharedBytes plain = measure_stage("encode", [&] { return encode_layer(*block); });
      measure_stage("decode", [&] { return *decode_layer(plain.span()); });
      const SharedBytes referring =
          measure_stage("reference_encode", [&] { return encode_with_references(*block, *chain); });
      const LayerPtr decoded = measure_stage(
          "reference_decode", [&] { return decode_with_references(referring.span(), *chain); });
      chain = measure_stage("extend_chain", [&] {
        return index + 1 < state.range(2) ? sum_layers(std::vector{chain, block}) : chain;
      });
      TRAFMAT_CHECK(LinkArrays(*decoded) == LinkArrays(*block));
      state.counters["bytes"] += frame.size() / packet_count;
      state.counters["reference_bytes"] +=
          (frame.size() - plain.size() + referring.size()) / packet_count;
    }
  }
}

BENCHMARK(compare_encodings)
    ->ArgsProduct({{0}, {20, 18}, {2, 4, 8, 64}})
    ->ArgsProduct({{1, 2, 3}, {20}, {2, 8}})
    ->Iterations(1);

}  // namespace
}  // namespace trafmat
