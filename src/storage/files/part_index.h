#pragma once

#include <absl/container/btree_set.h>

#include <cstdint>
#include <deque>
#include <map>
#include <optional>
#include <set>
#include <span>
#include <tuple>
#include <utility>
#include <vector>

#include "storage/files/part_file.h"

namespace trafmat {

// How much of a part file is still needed.
struct PartFileUsage {
  PartFileNumber file = 0;
  std::uint64_t live_bytes = 0;
  std::uint64_t dead_bytes = 0;
};

// Returns the number of offsets of `selection` that are in any of `ranges`, which must be sorted.
[[nodiscard]] std::uint64_t count_covered_offsets(std::span<const OffsetRange> ranges,
                                                  OffsetRange selection);

// What PartIndex::load_file did not restore.
struct PartFileLoad {
  std::vector<LocatedPart> duplicates;      // See PartIndex::restore_part.
  std::set<std::uint32_t> missing_records;  // The live ones.
  std::vector<FeedId> damaged_feeds;        // Those that may have lost a part.
};

// Locates a node's parts. A loaded file has an entry for each part. An unloaded one has only an
// extent for each feed and at most two bits for each part, and no function that takes a PartId or
// returns parts sees them. Performs no I/O. Not thread-safe.
class PartIndex {
 public:
  // Whether an entry can represent `info`.
  [[nodiscard]] static bool is_representable(const PartInfo& info);

  // Replaces a part of equal id, keeping its flags. A part below the floor counts as dead.
  void add_part(const LocatedPart& part);
  // As add_part, if the part is still at `previous`. Otherwise its new record counts as dead.
  // Ignores part.info.is_committed, which can precede clear_commit_flags().
  void move_part(LocatedPart part, PartPosition previous);
  // Adds a part that was found on the disk. Of two copies, a relocated one or else the newer one
  // gets the entry. Returns the other, which counts as dead.
  std::optional<LocatedPart> restore_part(const LocatedPart& part);
  // As add_part, for a record that counts as dead. Its file must be loaded.
  void revive_part(const LocatedPart& part);
  // These two do nothing for an unknown id.
  void mark_committed(const PartId& id);
  void remove_part(const PartId& id);
  // Resets PartInfo::is_committed of all parts, also in unloaded files.
  void clear_commit_flags();
  // Removes the parts that end at or below `valid_floor`. Ignores a lower floor.
  void raise_floor(FeedId feed, std::uint64_t valid_floor);
  void lower_floor(FeedId feed, std::uint64_t valid_floor) { floors_[feed] = valid_floor; }

  // Makes `file` known even if it has no part, and adds to its dead bytes.
  void add_file(PartFileNumber file, std::uint64_t dead_bytes);
  // Returns false if `file` has a live part.
  bool try_remove_file(PartFileNumber file);

  // Drops the entries of `file`, which must get no further part. It has `record_count` records.
  void unload_file(PartFileNumber file, std::size_t record_count);
  // Adds an unloaded file whose records are the parts of `extents`, and a directory.
  void add_unloaded_file(PartFileNumber file, std::vector<PartExtent> extents);
  // Restores the entries of an unloaded file from `parts`, which are all that could be read.
  // Does nothing for any other file.
  PartFileLoad load_file(PartFileNumber file, std::span<const LocatedPart> parts);

  [[nodiscard]] bool contains_file(PartFileNumber file) const { return files_.contains(file); }
  [[nodiscard]] bool is_unloaded(PartFileNumber file) const;
  // Whether `file` may have a part whose frame intersects `frames`.
  [[nodiscard]] bool intersects_file(PartFileNumber file, const FeedRange& frames) const;
  // Returns the unloaded files that may have a part whose frame intersects `frames`.
  [[nodiscard]] std::vector<PartFileNumber> list_unloaded_files(const FeedRange& frames) const;
  // The loaded files with a part, in the order in which they were added or loaded.
  [[nodiscard]] const std::vector<PartFileNumber>& get_loaded_files() const {
    return loaded_files_;
  }
  // Returns the number of offsets of `frames` that a part covers. An extent counts in full.
  [[nodiscard]] std::uint64_t estimate_covered_packets(const FeedRange& frames) const;

  [[nodiscard]] std::optional<LocatedPart> find_part(const PartId& id) const;
  // Returns the parts whose frames intersect `valid`, sorted by id.
  [[nodiscard]] std::vector<PartInfo> list_parts(FeedId feed, OffsetRange valid) const;
  // Returns the live parts of `file` in record order.
  [[nodiscard]] std::vector<LocatedPart> list_file_parts(PartFileNumber file) const;
  [[nodiscard]] std::vector<PartFileUsage> list_files() const;
  [[nodiscard]] std::vector<FeedId> list_feeds() const;  // Those with a part.

  // At most the lowest valid_begin of the parts of `feed`, or UINT64_MAX if it has none.
  [[nodiscard]] std::uint64_t get_oldest_offset(FeedId feed) const;
  [[nodiscard]] std::uint64_t get_floor(FeedId feed) const;
  [[nodiscard]] const PartFloors& get_floors() const { return floors_; }
  // These two count an extent in full until the floor passes its end.
  [[nodiscard]] std::uint64_t get_part_count() const { return part_count_; }
  [[nodiscard]] std::uint64_t get_live_bytes() const { return live_bytes_; }
  [[nodiscard]] std::uint64_t get_live_bytes(PartFileNumber file) const {
    return files_.at(file).usage.live_bytes;
  }
  // Estimates of the memory that the loaded files take beyond what all files take, and of the
  // latter. Both include the share of the SegmentStore.
  [[nodiscard]] std::uint64_t get_entry_bytes() const;
  [[nodiscard]] std::uint64_t get_extent_bytes() const;

 private:
  struct Entry {
    std::uint64_t valid_begin = 0;
    std::uint64_t attempt = 0;
    std::uint32_t index = 0;
    std::uint32_t valid_count = 0;
    std::uint32_t byte_count = 0;
    PartPosition position;
    bool is_parity = false;
    bool is_relocated = false;
    mutable bool is_committed = false;

    bool operator<(const Entry& other) const {
      return std::tie(valid_begin, attempt, index) <
             std::tie(other.valid_begin, other.attempt, other.index);
    }
    [[nodiscard]] LocatedPart describe_part(FeedId feed) const;
  };

  struct Feed {
    absl::btree_set<Entry> entries;
    std::uint64_t max_valid_count = 0;
    // The valid.end and the file of each extent of an unloaded file that has live parts.
    absl::btree_set<std::pair<std::uint64_t, PartFileNumber>> unloaded_extents;
    std::uint64_t max_extent_size = 0;
  };

  using Extent = PartExtent;  // Its two counts are 0 while the file is loaded.

  struct File {
    PartFileUsage usage;
    std::vector<Extent> extents;  // Sorted by feed.
    // The rest is set only while the file is unloaded.
    bool has_no_entries = false;
    std::uint32_t record_count = 0;  // Up to the last live one.
    std::vector<bool> is_live;       // By record. Empty if all are live.
    std::vector<bool> is_committed;  // By record. Empty for all but the recently unloaded files.

    [[nodiscard]] bool is_unloaded() const { return has_no_entries; }
    [[nodiscard]] const Extent* find_extent(FeedId feed) const;
    // Adds the extent if it is absent.
    [[nodiscard]] Extent& get_extent(FeedId feed);
    [[nodiscard]] std::uint64_t count_memory_bytes() const;
  };

  // Makes the extents of `file` its only record of its parts.
  void register_extents(PartFileNumber file);
  void release_entry(const Entry& entry);
  // Removes `extent` from the unloaded extents, and counts its parts as dead.
  void release_extent(PartFileNumber file, Extent& extent);
  void release_parts(PartFileNumber file, std::uint64_t part_count, std::uint64_t byte_count);
  void subtract_dead_bytes(const LocatedPart& part);

  std::map<FeedId, Feed> feeds_;
  std::map<PartFileNumber, File> files_;
  std::vector<PartFileNumber> loaded_files_;
  std::deque<PartFileNumber> recently_unloaded_files_;
  PartFloors floors_;
  std::uint64_t entry_count_ = 0;
  std::uint64_t unloaded_file_bytes_ = 0;  // The sum of their count_memory_bytes().
  std::uint64_t part_count_ = 0;
  std::uint64_t live_bytes_ = 0;
};

}  // namespace trafmat
