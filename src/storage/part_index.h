#pragma once

#include <absl/container/btree_set.h>

#include <cstdint>
#include <map>
#include <optional>
#include <tuple>
#include <vector>

#include "storage/part_file.h"

namespace trafmat {

// How much of a part file is still needed.
struct PartFileUsage {
  PartFileNumber file = 0;
  std::uint64_t live_bytes = 0;
  std::uint64_t dead_bytes = 0;
};

// Locates a node's parts, in about 45 bytes of memory each. Performs no I/O. Not thread-safe.
class PartIndex {
 public:
  // Whether an entry can represent `info`.
  [[nodiscard]] static bool is_representable(const PartInfo& info);

  // Replaces a part of equal id, keeping its flags. A part below the floor counts as dead.
  void add_part(const LocatedPart& part);
  // As add_part, if the part is still at `previous`. Otherwise its new record counts as dead.
  void move_part(const LocatedPart& part, PartPosition previous);
  // These two do nothing for an unknown id.
  void mark_committed(const PartId& id);
  void remove_part(const PartId& id);
  // Removes the parts that end at or below `valid_floor`. A floor never decreases.
  void raise_floor(FeedId feed, std::uint64_t valid_floor);

  // Makes `file` known even if it has no part, and adds to its dead bytes.
  void add_file(PartFileNumber file, std::uint64_t dead_bytes);
  // Returns false if `file` has a live part.
  bool try_remove_file(PartFileNumber file);

  [[nodiscard]] std::optional<LocatedPart> find_part(const PartId& id) const;
  // Returns the parts whose frames intersect `valid`, sorted by id.
  [[nodiscard]] std::vector<PartInfo> list_parts(FeedId feed, OffsetRange valid) const;
  // Returns the live parts of `file` in record order.
  [[nodiscard]] std::vector<LocatedPart> list_file_parts(PartFileNumber file) const;
  [[nodiscard]] std::vector<PartFileUsage> list_files() const;
  [[nodiscard]] std::vector<FeedId> list_feeds() const;  // Those with a part.

  // The lowest valid_begin of the parts of `feed`, or UINT64_MAX.
  [[nodiscard]] std::uint64_t get_oldest_offset(FeedId feed) const;
  [[nodiscard]] std::uint64_t get_floor(FeedId feed) const;
  [[nodiscard]] const PartFloors& get_floors() const { return floors_; }
  [[nodiscard]] std::uint64_t get_part_count() const { return part_count_; }
  [[nodiscard]] std::uint64_t get_live_bytes() const { return live_bytes_; }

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
  };

  struct File {
    PartFileUsage usage;
    // By feed, the range of the valid_begin of the parts that the file has had.
    std::map<FeedId, OffsetRange> begins;
  };

  void release_entry(const Entry& entry);

  std::map<FeedId, Feed> feeds_;
  std::map<PartFileNumber, File> files_;
  PartFloors floors_;
  std::uint64_t part_count_ = 0;
  std::uint64_t live_bytes_ = 0;
};

}  // namespace trafmat
