#include "simulation/cluster/block_traffic.h"

#include <cstring>

#include "workload/random_hash.h"

namespace trafmat::simulation {
namespace {

constexpr std::size_t kBlockCount = 24;

// The other links have odd sources.
PacketHeader make_first_header(FeedId feed, std::uint64_t index) {
  return {.source = 2 * static_cast<std::uint32_t>(index), .destination = feed};
}

}  // namespace

BlockTraffic::BlockTraffic(Simulator& simulator, const KeyBytes& key, std::size_t link_count)
    : crypto_pan_(key),
      selection_key_(simulator.draw_integer(0, UINT32_MAX)),
      blocks_(kBlockCount) {
  // Each binary order of magnitude is about equally likely.
  const auto draw_skewed_index = [&](std::size_t count) {
    return simulator.draw_integer(0, (count - 1) >> simulator.draw_integer(0, 9));
  };
  const auto draw_address = [&](std::uint64_t axis) {
    return static_cast<std::uint32_t>(
        get_random_value(selection_key_ + axis, draw_skewed_index(link_count)) | 1);
  };
  std::vector<PacketHeader> links(link_count);
  for (PacketHeader& link : links) {
    link = {.source = draw_address(1), .destination = draw_address(2)};
    anonymized_links_.push_back(anonymize_link(link));
  }
  for (Block& block : blocks_) {
    const std::size_t first_link = simulator.draw_integer(0, link_count - 1);
    for (std::uint64_t offset = 0; offset < kBlockSize; ++offset) {
      block.link_indexes.push_back((first_link + draw_skewed_index(link_count / 4)) % link_count);
      block.headers.push_back(links[block.link_indexes.back()]);
    }
  }
}

LinkKey BlockTraffic::anonymize_link(const PacketHeader& header) {
  return LinkKey{crypto_pan_.anonymize_address(header.source)} << 32 |
         crypto_pan_.anonymize_address(header.destination);
}

auto BlockTraffic::select_block(FeedId feed, std::uint64_t index) const -> const Block& {
  return blocks_[get_random_value(selection_key_ + 3 + feed, index) % kBlockCount];
}

SharedBytes BlockTraffic::make_block(FeedId feed, std::uint64_t index) const {
  std::string bytes(reinterpret_cast<const char*>(select_block(feed, index).headers.data()),
                    kBlockSize * sizeof(PacketHeader));
  const PacketHeader first = make_first_header(feed, index);
  std::memcpy(bytes.data(), &first, sizeof(first));
  return SharedBytes::from_string(std::move(bytes));
}

Summary BlockTraffic::summarize_cut(const Cut& cut, const QueryOptions& options) {
  reference::Links links;
  // How often each part of a block occurs.
  std::map<std::tuple<const Block*, std::uint64_t, std::uint64_t>, std::uint64_t> multiplicities;
  for (const auto& [feed, range] : cut) {
    for (std::uint64_t offset = range.begin; offset < range.end;) {
      const std::uint64_t index = offset / kBlockSize;
      const std::uint64_t begin = offset % kBlockSize;
      const std::uint64_t end = std::min(kBlockSize, begin + range.end - offset);
      if (begin == 0) {
        const auto [entry, is_new] = first_links_.try_emplace({feed, index});
        if (is_new) {
          entry->second = anonymize_link(make_first_header(feed, index));
        }
        links.emplace_back(entry->second, 1);
      }
      ++multiplicities[{&select_block(feed, index), std::max<std::uint64_t>(begin, 1), end}];
      offset += end - begin;
    }
  }
  std::vector<std::uint64_t> packet_counts(anonymized_links_.size());
  for (const auto& [part, multiplicity] : multiplicities) {
    const auto [block, begin, end] = part;
    for (std::uint64_t offset = begin; offset < end; ++offset) {
      packet_counts[block->link_indexes[offset]] += multiplicity;
    }
  }
  for (std::size_t index = 0; index < packet_counts.size(); ++index) {
    if (packet_counts[index] != 0) {
      links.emplace_back(anonymized_links_[index], packet_counts[index]);
    }
  }
  return reference::summarize_links(std::move(links), options);
}

}  // namespace trafmat::simulation
