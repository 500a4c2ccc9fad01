#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <span>
#include <vector>

#include "common/clock.h"
#include "storage/files/part_file.h"

namespace trafmat {

// What the part files may still hold, but the PartIndex does not list: copies that failed a read,
// second copies of a part, and bytes that could not be attributed to a part. A read error can pass,
// so their files are kept until the parts are known to exist elsewhere. Performs no I/O. Not
// thread-safe.
class PartQuarantine {
 public:
  // Adds a copy that lost its index entry to another copy, which has not been verified yet.
  void add_duplicate(const LocatedPart& part);
  // Adds a copy whose read failed at `time`. A copy keeps the time of its first failure.
  void add_damaged_copy(const LocatedPart& part, TimePoint time);
  // Records that `file` has unreadable bytes. `records` are its live records that could not be
  // identified.
  void add_unreadable_file(PartFileNumber file, std::set<std::uint32_t> records, TimePoint time);
  // Records that `file` may have any records besides `known_parts`.
  void add_incomplete_file(PartFileNumber file, std::span<const LocatedPart> known_parts,
                           TimePoint time);
  // Turns the unidentified records of `file` that are in `contents` into damaged copies.
  void identify_records(PartFileNumber file, const PartFileContents& contents);

  void remove_copies(const PartId& id);
  // Removes the copies that end at or below `valid_floor`.
  void raise_floor(FeedId feed, std::uint64_t valid_floor);
  // Removes what was damaged before `time`, unless one of `degraded_feeds` may need it.
  void remove_damage(TimePoint time, const std::set<FeedId>& degraded_feeds);

  [[nodiscard]] std::vector<LocatedPart> list_copies(const PartId& id) const;
  [[nodiscard]] std::vector<PartId> list_parts() const;
  [[nodiscard]] std::vector<PartFileNumber> list_files_with_unidentified_records() const;
  // The files that must not be deleted.
  [[nodiscard]] std::set<PartFileNumber> list_files() const;
  [[nodiscard]] bool has_damage_before(TimePoint time) const;
  // Increases whenever a copy or a file is added.
  [[nodiscard]] std::uint64_t get_version() const { return version_; }

 private:
  struct Copy {
    LocatedPart part;
    TimePoint damage_time = TimePoint::max();
  };

  struct UnreadableFile {
    std::set<std::uint32_t> records;
    bool has_unknown_records = false;
    std::set<std::uint32_t> known_records;  // Only with has_unknown_records.
    TimePoint damage_time;
  };

  std::multimap<PartId, Copy> copies_;
  std::map<PartFileNumber, UnreadableFile> unreadable_files_;
  std::uint64_t version_ = 0;
};

}  // namespace trafmat
