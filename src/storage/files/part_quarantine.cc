#include "storage/files/part_quarantine.h"

#include <algorithm>
#include <utility>

namespace trafmat {

void PartQuarantine::add_duplicate(const LocatedPart& part) {
  add_damaged_copy(part, TimePoint::max());
}

void PartQuarantine::add_damaged_copy(const LocatedPart& part, TimePoint time) {
  for (auto [entry, end] = copies_.equal_range(part.info.id); entry != end; ++entry) {
    if (Copy& copy = entry->second; copy.part.position == part.position) {
      copy.damage_time = std::min(copy.damage_time, time);
      return;
    }
  }
  copies_.emplace(part.info.id, Copy{part, time});
  ++version_;
}

void PartQuarantine::add_unreadable_file(PartFileNumber file, std::set<std::uint32_t> records,
                                         TimePoint time) {
  UnreadableFile& state = unreadable_files_[file];
  state.records.merge(records);
  state.damage_time = time;
  ++version_;
}

void PartQuarantine::add_incomplete_file(PartFileNumber file,
                                         std::span<const LocatedPart> known_parts, TimePoint time) {
  add_unreadable_file(file, {}, time);
  UnreadableFile& state = unreadable_files_[file];
  state.has_unknown_records = true;
  for (const LocatedPart& part : known_parts) {
    state.known_records.insert(part.position.record);
  }
}

void PartQuarantine::identify_records(PartFileNumber file, const PartFileContents& contents) {
  const auto state = unreadable_files_.find(file);
  if (state == unreadable_files_.end()) {
    return;
  }
  for (const LocatedPart& part : contents.parts) {
    const bool is_new = state->second.has_unknown_records &&
                        state->second.known_records.insert(part.position.record).second;
    if (state->second.records.erase(part.position.record) != 0 || is_new) {
      add_damaged_copy(part, state->second.damage_time);
    }
  }
  state->second.has_unknown_records &= contents.is_damaged;
  if (state->second.records.empty() && !state->second.has_unknown_records) {
    unreadable_files_.erase(state);
  }
}

void PartQuarantine::remove_copies(const PartId& id) { copies_.erase(id); }

void PartQuarantine::raise_floor(FeedId feed, std::uint64_t valid_floor) {
  for (auto entry = copies_.lower_bound({feed});
       entry != copies_.end() && entry->first < PartId{feed, valid_floor};) {
    entry = entry->second.part.info.valid_end <= valid_floor ? copies_.erase(entry) : ++entry;
  }
}

void PartQuarantine::remove_damage(TimePoint time, const std::set<FeedId>& degraded_feeds) {
  std::erase_if(copies_, [&](const auto& entry) {
    return entry.second.damage_time < time && !degraded_feeds.contains(entry.first.feed);
  });
  std::erase_if(unreadable_files_, [&](const auto& entry) {
    return entry.second.damage_time < time && degraded_feeds.empty();
  });
}

std::vector<LocatedPart> PartQuarantine::list_copies(const PartId& id) const {
  std::vector<LocatedPart> parts;
  for (auto [entry, end] = copies_.equal_range(id); entry != end; ++entry) {
    parts.push_back(entry->second.part);
  }
  return parts;
}

std::vector<PartId> PartQuarantine::list_parts() const {
  std::vector<PartId> ids;
  for (auto entry = copies_.begin(); entry != copies_.end();
       entry = copies_.upper_bound(entry->first)) {
    ids.push_back(entry->first);
  }
  return ids;
}

std::vector<PartFileNumber> PartQuarantine::list_files_with_unidentified_records() const {
  std::vector<PartFileNumber> files;
  for (const auto& [file, state] : unreadable_files_) {
    if (!state.records.empty() || state.has_unknown_records) {
      files.push_back(file);
    }
  }
  return files;
}

std::set<PartFileNumber> PartQuarantine::list_files() const {
  std::set<PartFileNumber> files;
  for (const auto& [id, copy] : copies_) {
    files.insert(copy.part.position.file);
  }
  for (const auto& [file, state] : unreadable_files_) {
    files.insert(file);
  }
  return files;
}

bool PartQuarantine::has_damage_before(TimePoint time) const {
  const auto is_older = [time](const auto& entry) { return entry.second.damage_time < time; };
  return std::ranges::any_of(copies_, is_older) || std::ranges::any_of(unreadable_files_, is_older);
}

}  // namespace trafmat
