#include "support/reference_matrix.h"

#include <algorithm>
#include <cmath>

namespace trafmat {

void PrintTo(const Summary& summary, std::ostream* output) {
  *output << "packets=" << summary.valid_packets << " links=" << summary.unique_links
          << " max_link=" << summary.max_link_packets
          << " sources=" << summary.unique_sources.value_or(0)
          << " destinations=" << summary.unique_destinations.value_or(0);
  for (const Ranking* ranking : {&summary.top_sources, &summary.top_destinations,
                                 &summary.top_fan_out, &summary.top_fan_in}) {
    *output << "\n" << ranking->size() << " entries:";
    for (std::size_t index = 0; index < std::min<std::size_t>(ranking->size(), 10); ++index) {
      *output << " " << (*ranking)[index].address << "=" << (*ranking)[index].value;
    }
  }
}

namespace reference {
namespace {

// Returns a value in [1, 2^bits) with probability inversely proportional to it.
std::uint32_t draw_zipf_rank(int bits, std::mt19937_64& random) {
  return static_cast<std::uint32_t>(std::exp2(std::uniform_real_distribution<>(0, bits)(random)));
}

std::uint32_t draw_zipf_address(std::mt19937_64& random) {
  const std::uint32_t rank = draw_zipf_rank(22, random);
  return rank / 4 * 0x2545F491 + rank % 4;
}

Links::value_type draw_link(Shape shape, std::size_t index, std::mt19937_64& random) {
  const LinkKey uniform = random();
  const std::uint32_t zipf_source = draw_zipf_address(random);
  const LinkKey zipf = make_link_key(zipf_source, draw_zipf_address(random));
  switch (shape) {
    case Shape::kHeavyTailed:
      return {zipf, 4096 / (1 + random() % 4096)};
    case Shape::kUniform:
      break;
    case Shape::kScan:
      return {index % 2 == 0 ? make_link_key(7, index) : uniform, 1};
    case Shape::kFlood:
      return {index % 2 == 0 ? make_link_key(get_source(uniform), 7) : uniform, 1};
    case Shape::kHeavyLinks:
      return index % 100 == 0 ? Links::value_type{uniform & 0x3FF000003FF, 20'000 + random() % 8}
                              : Links::value_type{zipf, 1};
    case Shape::kEqualRows:
      return {index % 3 == 0   ? make_link_key(index % 200, get_destination(uniform))
              : index % 3 == 1 ? make_link_key(get_source(uniform), index % 200)
                               : uniform,
              1};
    case Shape::kDense:
      return {uniform & 0x3F0000007F, 1 + random() % 3};
    case Shape::kExtremeAddresses:
      return {make_link_key(get_source(uniform) % 8 - 4, uniform % 8 - 4), 1 + random() % 3};
  }
  return {uniform, 1};
}

// `values` holds addresses with their contributions.
Ranking rank_addresses(const Links& values, std::uint32_t top_count) {
  Ranking ranking;
  for (const auto& [address, value] : sum_links(values)) {
    ranking.push_back({static_cast<std::uint32_t>(address), value});
  }
  std::ranges::sort(ranking, {},
                    [](RankedAddress entry) { return std::pair(~entry.value, entry.address); });
  ranking.resize(std::min<std::size_t>(ranking.size(), top_count));
  return ranking;
}

}  // namespace

std::vector<LayerPtr> generate_layers(Shape shape, std::size_t layer_count, std::size_t link_count,
                                      std::mt19937_64& random) {
  std::vector<Links> links_by_layer(layer_count);
  for (std::size_t index = 0; index < link_count; ++index) {
    const std::size_t layer_limit = 1 + random() % layer_count;
    links_by_layer[random() % layer_limit].push_back(draw_link(shape, index, random));
  }
  std::vector<LayerPtr> layers(layer_count);
  std::ranges::transform(links_by_layer, layers.begin(), build_layer);
  return layers;
}

AddressFilter generate_filter(const Links& links, std::mt19937_64& random) {
  AddressFilter filter;
  for (std::vector<AddressPrefix>* prefixes : {&filter.included, &filter.excluded}) {
    for (std::size_t count = random() % 4; count > 0 && !links.empty(); --count) {
      const LinkKey key = links[random() % links.size()].first;
      prefixes->push_back(
          {random() % 2 == 0 ? get_source(key) : get_destination(key),
           static_cast<std::uint32_t>(random() % 2 == 0 ? random() % 33 : 1 + random() % 3)});
    }
  }
  return filter;
}

Links sum_links(Links links) {
  std::ranges::sort(links);
  Links sums;
  for (const auto& [key, count] : links) {
    if (sums.empty() || sums.back().first != key) {
      sums.emplace_back(key, 0);
    }
    sums.back().second += count;
  }
  return sums;
}

Links list_links(std::span<const LayerPtr> layers) {
  Links links;
  for (const LayerPtr& layer : layers) {
    for (const LayerChunk& chunk : layer->get_chunks()) {
      for (std::size_t index = 0; index < chunk.links.size; ++index) {
        links.emplace_back(chunk.links.keys[index], chunk.links.counts[index]);
      }
    }
  }
  return links;
}

LayerPtr build_layer(Links links) {
  LayerBuilder builder(links.size());
  for (const auto& [key, count] : sum_links(std::move(links))) {
    builder.append_link(key, count);
  }
  return builder.finish_layer();
}

Summary summarize_links(Links links, const QueryOptions& options) {
  const std::uint32_t mask = get_prefix_mask(options.group_prefix_length);
  Summary summary;
  Links source_packets;
  Links destination_packets;
  Links source_links;
  Links destination_links;
  for (const auto& [key, count] : sum_links(std::move(links))) {
    if (options.source_filter.accepts(get_source(key)) &&
        options.destination_filter.accepts(get_destination(key))) {
      summary.valid_packets += count;
      summary.unique_links += 1;
      summary.max_link_packets = std::max(summary.max_link_packets, count);
      source_packets.emplace_back(get_source(key) & mask, count);
      destination_packets.emplace_back(get_destination(key) & mask, count);
      source_links.emplace_back(get_source(key) & mask, 1);
      destination_links.emplace_back(get_destination(key) & mask, 1);
    }
  }
  summary.top_sources = rank_addresses(source_packets, options.top_count);
  summary.top_destinations = rank_addresses(destination_packets, options.top_count);
  summary.top_fan_out = rank_addresses(source_links, options.top_count);
  summary.top_fan_in = rank_addresses(destination_links, options.top_count);
  if (options.count_unique_addresses) {
    summary.unique_sources = sum_links(source_links).size();
    summary.unique_destinations = sum_links(destination_links).size();
  }
  return summary;
}

}  // namespace reference
}  // namespace trafmat
