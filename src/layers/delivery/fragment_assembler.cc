#include "layers/delivery/fragment_assembler.h"

#include <algorithm>
#include <iterator>
#include <utility>

#include "matrix/layer_sum.h"
#include "matrix/tile_split.h"

namespace trafmat {
namespace {

using FragmentsByRange = std::map<OffsetRange, std::vector<Fragment>>;

// Calls `visit` with the fragments of each of the consecutive ranges that begin at window.begin.
// Returns whether they reach window.end.
template <typename Visitor>
bool visit_ranges(const FragmentsByRange& fragments, OffsetRange window, Visitor visit) {
  for (const auto& [range, range_fragments] : fragments) {
    if (range.begin == window.begin) {
      visit(range_fragments);
      window.begin = range.end;
    }
  }
  return window.empty();
}

TileSet find_covered_tiles(const FragmentsByRange& fragments, OffsetRange window) {
  TileSet covered_tiles = get_all_tiles();
  const auto intersect_tiles = [&](const std::vector<Fragment>& range_fragments) {
    TileSet tiles;
    for (const Fragment& fragment : range_fragments) {
      tiles |= fragment.key.tiles;
    }
    covered_tiles &= tiles;
  };
  return visit_ranges(fragments, window, intersect_tiles) ? covered_tiles : TileSet();
}

AssembledWindow assemble_window(const FragmentsByRange& fragments, const LayerKey& key) {
  AssembledWindow window{key};
  visit_ranges(fragments, key.range, [&](const std::vector<Fragment>& range_fragments) {
    TileSet missing_tiles = key.tiles;
    for (const Fragment& fragment : range_fragments) {
      if (const TileSet tiles = fragment.key.tiles & missing_tiles; tiles.any()) {
        window.terms.push_back({fragment, tiles});
        missing_tiles &= ~tiles;
      }
    }
  });
  return window;
}

}  // namespace

LayerPtr AssembledWindow::sum_terms() const {
  std::vector<LayerPtr> layers;
  layers.reserve(terms.size());
  for (const auto& [fragment, tiles] : terms) {
    layers.push_back(tiles == fragment.key.tiles ? fragment.layer
                                                 : filter_layer(fragment.layer, tiles));
  }
  return sum_layers(layers);
}

std::optional<std::uint32_t> AssembledWindow::find_part_row() const {
  std::optional<std::uint32_t> row;
  std::int64_t balance = 0;
  for (const Term& term : terms) {
    const auto size = static_cast<std::int64_t>(term.fragment.key.range.size());
    balance += term.fragment.part_row ? size : -3 * size;
    row = term.fragment.part_row ? term.fragment.part_row : row;
  }
  return balance >= 0 ? row : std::nullopt;
}

void FragmentAssembler::set_tiles(const TileSet& owned_tiles) {
  owned_tiles_ = owned_tiles;
  for (auto& [id, feed] : feeds_) {
    for (auto& [index, window] : feed.windows) {
      window.has_changed = true;
    }
  }
}

void FragmentAssembler::add_fragment(Fragment fragment) {
  Feed& feed = feeds_[fragment.key.feed];
  const OffsetRange range = fragment.key.range;
  feed.valid_end = std::max(feed.valid_end, range.end);
  Window& window = feed.windows[range.begin >> kSplitLevel];
  if (window.is_dropped) {
    fragment = {.key = fragment.key, .part_row = fragment.part_row};
  } else if (fragment.reservation) {
    window.memory_bytes += fragment.reservation->size();
    memory_bytes_ += fragment.reservation->size();
  }
  window.fragments[range].push_back(std::move(fragment));
  window.has_changed = true;
}

void FragmentAssembler::abandon_before(FeedId id, std::uint64_t valid_end) {
  Feed& feed = feeds_[id];
  feed.valid_end = std::max(feed.valid_end, valid_end);
  feed.abandoned_end = std::max(feed.abandoned_end, valid_end);
  feed.has_announcement = true;
}

std::vector<Fragment> FragmentAssembler::erase_feed(FeedId id) {
  std::vector<Fragment> erased;
  if (auto feed = feeds_.extract(id)) {
    for (auto& [index, window] : feed.mapped().windows) {
      memory_bytes_ -= window.memory_bytes;
      for (auto& [range, fragments] : window.fragments) {
        std::ranges::move(fragments, std::back_inserter(erased));
      }
    }
  }
  std::erase_if(erased, [](const Fragment& fragment) { return !fragment.layer; });
  return erased;
}

FragmentAssembler::Output FragmentAssembler::take_output(TimePoint now) {
  Output output;
  for (auto& [id, feed] : feeds_) {
    const std::uint64_t sealed_count = feed.valid_end >> kSplitLevel;
    for (auto entry = feed.windows.begin();
         entry != feed.windows.end() && entry->first < sealed_count;) {
      auto& [index, window] = *entry;
      const OffsetRange range = get_window_range(kSplitLevel, index);
      window.deadline = window.deadline.value_or(now + timeout_);
      const bool is_final = range.begin < feed.abandoned_end ||
                            now >= std::max(*window.deadline, feed.progress_time + timeout_);
      const bool is_finished = (std::exchange(window.has_changed, false) || is_final) &&
                               update_window(id, range, is_final, window, output);
      memory_bytes_ -= is_finished ? window.memory_bytes : 0;
      entry = is_finished ? feed.windows.erase(entry) : std::next(entry);
    }
    if (std::exchange(feed.has_announcement, false)) {
      const std::uint64_t end = align_to_window(feed.abandoned_end, kSplitLevel);
      output.progress.push_back({id, {end, end}});
    }
  }
  return output;
}

void FragmentAssembler::drop_largest_windows(std::size_t max_bytes) {
  if (memory_bytes_ <= max_bytes) {
    return;
  }
  std::vector<Window*> windows;
  for (auto& [id, feed] : feeds_) {
    for (auto& [index, window] : feed.windows) {
      windows.push_back(&window);
    }
  }
  std::ranges::sort(windows, {}, &Window::memory_bytes);
  for (; memory_bytes_ > max_bytes; windows.pop_back()) {
    Window& window = *windows.back();
    memory_bytes_ -= std::exchange(window.memory_bytes, 0);
    window.is_dropped = true;
    for (auto& [range, fragments] : window.fragments) {
      for (Fragment& fragment : fragments) {
        fragment = {.key = fragment.key, .part_row = fragment.part_row};
      }
    }
  }
}

bool FragmentAssembler::update_window(FeedId feed, OffsetRange range, bool is_final,
                                      const Window& window, Output& output) const {
  const TileSet tiles = owned_tiles_ & find_covered_tiles(window.fragments, range);
  const bool is_complete = tiles == owned_tiles_;
  if (!is_complete && !is_final) {
    return false;
  }
  if (tiles.any()) {
    output.windows.push_back(assemble_window(window.fragments, {feed, range, tiles}));
  }
  if (!is_complete) {
    output.incomplete_windows.push_back({feed, range});
  }
  output.progress.push_back({feed, {is_complete ? range.begin : range.end, range.end}});
  return true;
}

}  // namespace trafmat
