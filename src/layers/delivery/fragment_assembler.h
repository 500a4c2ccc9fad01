#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "common/clock.h"
#include "layers/cascade/layer_key.h"

namespace trafmat {

// The matrix of some tiles in a committed range within one window of kSplitLevel.
struct Fragment {
  LayerKey key;
  LayerPtr layer;             // Null if it was dropped.
  SharedBytes encoded_layer;  // Empty unless it arrived in this form.
  std::shared_ptr<const MemoryReservation> reservation;
  std::optional<std::uint32_t> part_row;  // As in wire::TileFragment.
};

// Some tiles of a whole window of kSplitLevel.
struct AssembledWindow {
  struct Term {
    Fragment fragment;
    TileSet tiles;  // A subset of the fragment's.
  };

  [[nodiscard]] bool is_dropped() const { return !terms.front().fragment.layer; }
  // Requires !is_dropped().
  [[nodiscard]] LayerPtr sum_terms() const;
  // Returns the part_row of its last term that has one, unless over a quarter came from whole
  // frames.
  [[nodiscard]] std::optional<std::uint32_t> find_part_row() const;

  LayerKey key;
  std::vector<Term> terms;  // The sum of their tiles is the matrix of `key`.
};

// Collects an owner's fragments until they cover a window. They may arrive in any order and more
// than once; each range of a tile is used exactly once. Performs no I/O. Not thread-safe.
class FragmentAssembler {
 public:
  struct Output {
    std::vector<AssembledWindow> windows;
    // In the order of each feed: the windows whose owned tiles have all been returned, and empty
    // ranges at the ends of those that will stay incomplete.
    Cut progress;
    Cut incomplete_windows;  // Those that end at one of these empty ranges and had fragments.
  };

  // A window stays incomplete if its fragments have not arrived within `timeout` of its last range
  // and of its feed's last record_progress().
  explicit FragmentAssembler(Duration timeout) : timeout_(timeout) {}

  void set_tiles(const TileSet& owned_tiles);

  void add_fragment(Fragment fragment);

  // Records that the oldest missing window of feed `id` has arrived, so that the later ones are
  // probably only late.
  void record_progress(FeedId id, TimePoint now) { feeds_[id].progress_time = now; }
  // Returns when that last happened, or TimePoint::min().
  [[nodiscard]] TimePoint get_progress_time(FeedId id) { return feeds_[id].progress_time; }

  // Records that feed `id` has reached `valid_end`, and that fragments below it may never arrive.
  void abandon_before(FeedId id, std::uint64_t valid_end);

  // Forgets the fragments and the position of feed `id`. Returns those that have layers.
  std::vector<Fragment> erase_feed(FeedId id);

  [[nodiscard]] Output take_output(TimePoint now);

  // The sum of the reservations of the fragments that it holds.
  [[nodiscard]] std::size_t get_memory_bytes() const { return memory_bytes_; }

  // Releases the layers of the largest windows until at most `max_bytes` remain. Such a window is
  // still returned when its fragments have arrived, but they have no layers.
  void drop_largest_windows(std::size_t max_bytes);

 private:
  struct Window {
    std::map<OffsetRange, std::vector<Fragment>> fragments;
    std::optional<TimePoint> deadline;  // Set once the feed has passed the window.
    std::size_t memory_bytes = 0;
    bool is_dropped = false;
    bool has_changed = false;  // Since update_window last ran.
  };
  struct Feed {
    std::map<std::uint64_t, Window> windows;  // By index.
    std::uint64_t valid_end = 0;
    std::uint64_t abandoned_end = 0;
    TimePoint progress_time = TimePoint::min();
    bool has_announcement = false;
  };

  // Returns whether the window is finished.
  bool update_window(FeedId feed, OffsetRange range, bool is_final, const Window& window,
                     Output& output) const;

  const Duration timeout_;
  TileSet owned_tiles_;
  std::map<FeedId, Feed> feeds_;
  std::size_t memory_bytes_ = 0;
};

}  // namespace trafmat
