#include "block/volume/entry_splitter.h"

#include <algorithm>
#include <array>
#include <utility>

#include "block/codec/scalar_loop.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "block/volume/entry_splitter.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace trafmat::HWY_NAMESPACE {
namespace {

constexpr std::size_t kStepSize = 256;

// Calls visit(part, index) for each of at most kStepSize `keys` that is in a part.
template <typename Visitor>
HWY_INLINE void visit_parts(std::span<const LinkKey> keys, EntrySplitter::State& state,
                            Visitor visit) {
  EntrySplitter::Part* const parts = state.parts.data();
  if (state.splitter == nullptr) {
    for (std::size_t index = 0; index < keys.size(); ++index) {
      visit(*parts, index);
    }
    return;
  }
  std::array<std::uint32_t, kStepSize + kLinkPadding> tiles;
  compute_tiles(keys, tiles.data());
  const TileSplitter& splitter = *state.splitter;
  const std::size_t part_count = state.parts.size();
  for (std::size_t index = 0; index < keys.size(); ++index) {
    if (const std::size_t part = splitter.find_part(tiles[index]); part < part_count) [[likely]] {
      visit(parts[part], index);
    }
  }
}

// Appends each link that ends before the last of `entries`.
HWY_INLINE void add_links(std::span<const VolumeEntry> entries, EntrySplitter::State& state) {
  static constexpr std::array<SliceVector, kMaxSliceCount> kSliceMasks = {
      SliceVector{~0U},
      SliceVector{0, ~0U},
      SliceVector{0, 0, ~0U},
      SliceVector{0, 0, 0, ~0U},
      SliceVector{0, 0, 0, 0, ~0U},
      SliceVector{0, 0, 0, 0, 0, ~0U},
      SliceVector{0, 0, 0, 0, 0, 0, ~0U},
      SliceVector{0, 0, 0, 0, 0, 0, 0, ~0U}};
  // The counts of a link are the difference of two prefix sums.
  std::array<LinkKey, kStepSize + kLinkPadding> keys;
  std::array<SliceVector, kStepSize + 2> sums;
  SliceVector sum;
  hwy::CopyBytes<sizeof(sum)>(state.last_counts.data(), &sum);
  sums[0] = SliceVector{};
  LinkKey last_link = state.last_counts == SliceCounts{} ? entries.front().link : state.last_link;
  std::size_t link_count = 0;
  visit_indexes(entries.size(), [&](std::size_t index) HWY_ATTR {
    const VolumeEntry& entry = entries[index];
    keys[link_count] = last_link;
    sums[link_count + 1] = sum;
    link_count += entry.link != last_link ? 1 : 0;
    last_link = entry.link;
    sum += kSliceMasks[entry.get_slice()] & static_cast<std::uint32_t>(entry.packet_count);
  });
  sum -= sums[link_count];
  hwy::CopyBytes<sizeof(sum)>(&sum, state.last_counts.data());
  state.last_link = last_link;
  visit_parts({keys.data(), link_count}, state,
              [&](EntrySplitter::Part& part, std::size_t index) HWY_ATTR {
                const SliceVector counts = sums[index + 1] - sums[index];
                __builtin_prefetch(part.links.data() + part.links.size() + 4, /*rw=*/1);
                part.links.push_back({keys[index], state.wide_counts.store_counts(counts)});
              });
}

void add_entries_kernel(std::span<const VolumeEntry> entries, EntrySplitter::State& state,
                        bool encodes_entries) {
  for (std::size_t begin = 0; begin < entries.size(); begin += kStepSize) {
    const auto step = entries.subspan(begin, std::min(kStepSize, entries.size() - begin));
    if (state.options.collects_links) {
      add_links(step, state);
    }
    std::array<LinkKey, kStepSize + kLinkPadding> keys;
    visit_indexes(step.size(), [&](std::size_t index) { keys[index] = step[index].link; });
    visit_parts({keys.data(), encodes_entries ? step.size() : 0}, state,
                [&](EntrySplitter::Part& part, std::size_t index) HWY_ATTR {
                  if (step[index].get_service() != state.options.omitted_service) [[likely]] {
                    part.encoder.append_entry(step[index]);
                  }
                });
  }
}

}  // namespace
}  // namespace trafmat::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace trafmat {

HWY_EXPORT(add_entries_kernel);

EntrySplitter::EntrySplitter(const TileSplitter* splitter, Options options)
    : state_{splitter, options} {
  for (std::size_t part = 0; part < (splitter != nullptr ? splitter->get_part_count() : 1);
       ++part) {
    const std::size_t entry_count =
        options.expected_entry_count *
        (splitter != nullptr ? splitter->get_tiles(part).count() : kTileCount) / kTileCount;
    state_.parts.push_back({VolumeEncoder(entry_count)});
    state_.parts.back().links.reserve(options.collects_links ? entry_count : 0);
  }
}

void EntrySplitter::add_entries(std::span<const VolumeEntry> entries) {
  HWY_DYNAMIC_DISPATCH(add_entries_kernel)(entries, state_, /*encodes_entries=*/true);
}

SharedBytes EntrySplitter::finish_table(std::size_t part) {
  return std::exchange(state_.parts[part].encoder, VolumeEncoder()).finish_table();
}

BlockLinks EntrySplitter::finish_links(std::size_t part) {
  // Another link without packets ends the last one.
  const VolumeEntry end{~state_.last_link, 0, 0, 0};
  HWY_DYNAMIC_DISPATCH(add_entries_kernel)({&end, 1}, state_, /*encodes_entries=*/false);
  const std::vector<Link> links = std::move(state_.parts[part].links);
  BlockLinks result{TableEntries(links.size()), state_.wide_counts};
  for (const auto [key, counts] : links) {
    result.entries.keys[result.entries.size] = key;
    result.entries.slice_counts[result.entries.size++] = counts;
  }
  return result;
}

}  // namespace trafmat
#endif
