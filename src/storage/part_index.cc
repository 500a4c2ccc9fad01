#include "storage/part_index.h"

#include <algorithm>

namespace trafmat {

LocatedPart PartIndex::Entry::describe_part(FeedId feed) const {
  return {{{feed, valid_begin, attempt, index},
           valid_begin + valid_count,
           byte_count,
           is_parity,
           is_relocated,
           is_committed},
          position};
}

bool PartIndex::is_representable(const PartInfo& info) {
  return info.id.feed < kMaxFeedCount && info.byte_count > 0 &&
         info.id.valid_begin < info.valid_end && info.valid_end - info.id.valid_begin <= UINT32_MAX;
}

void PartIndex::add_part(const LocatedPart& part) {
  const auto& [info, position] = part;
  if (info.valid_end <= get_floor(info.id.feed)) {
    return add_file(position.file, info.byte_count);
  }
  Entry entry{info.id.valid_begin, info.id.attempt,
              info.id.index,       static_cast<std::uint32_t>(info.valid_end - info.id.valid_begin),
              info.byte_count,     position,
              info.is_parity,      info.is_relocated,
              info.is_committed};
  Feed& feed = feeds_[info.id.feed];
  auto next = feed.entries.lower_bound(entry);
  if (next != feed.entries.end() && !(entry < *next)) {
    entry.is_relocated |= next->is_relocated;
    entry.is_committed |= next->is_committed;
    release_entry(*next);
    next = feed.entries.erase(next);
  }
  feed.entries.insert(next, entry);
  feed.max_valid_count = std::max<std::uint64_t>(feed.max_valid_count, entry.valid_count);

  File& file = files_[position.file];
  OffsetRange& begins =
      file.begins.try_emplace(info.id.feed, OffsetRange{UINT64_MAX, 0}).first->second;
  begins = {std::min(begins.begin, entry.valid_begin), std::max(begins.end, entry.valid_begin + 1)};
  file.usage.live_bytes += entry.byte_count;
  live_bytes_ += entry.byte_count;
  ++part_count_;
}

void PartIndex::move_part(const LocatedPart& part, PartPosition previous) {
  const std::optional<LocatedPart> current = find_part(part.info.id);
  current && current->position == previous ? add_part(part)
                                           : add_file(part.position.file, part.info.byte_count);
}

void PartIndex::mark_committed(const PartId& id) {
  const absl::btree_set<Entry>& entries = feeds_[id.feed].entries;
  if (const auto entry = entries.find({id.valid_begin, id.attempt, id.index});
      entry != entries.end()) {
    entry->is_committed = true;
  }
}

void PartIndex::remove_part(const PartId& id) {
  if (const auto node = feeds_[id.feed].entries.extract({id.valid_begin, id.attempt, id.index})) {
    release_entry(node.value());
  }
}

void PartIndex::raise_floor(FeedId feed, std::uint64_t valid_floor) {
  if (valid_floor <= get_floor(feed)) {
    return;
  }
  floors_[feed] = valid_floor;
  absl::btree_set<Entry>& entries = feeds_[feed].entries;
  for (auto entry = entries.begin(); entry != entries.end() && entry->valid_begin < valid_floor;) {
    if (entry->valid_begin + entry->valid_count <= valid_floor) {
      release_entry(*entry);
      entry = entries.erase(entry);
    } else {
      ++entry;
    }
  }
}

void PartIndex::add_file(PartFileNumber file, std::uint64_t dead_bytes) {
  files_[file].usage.dead_bytes += dead_bytes;
}

bool PartIndex::try_remove_file(PartFileNumber file) {
  return files_[file].usage.live_bytes == 0 && files_.erase(file) != 0;
}

std::optional<LocatedPart> PartIndex::find_part(const PartId& id) const {
  const auto feed = feeds_.find(id.feed);
  if (feed == feeds_.end()) {
    return std::nullopt;
  }
  const auto entry = feed->second.entries.find({id.valid_begin, id.attempt, id.index});
  return entry == feed->second.entries.end() ? std::nullopt
                                             : std::optional(entry->describe_part(id.feed));
}

std::vector<PartInfo> PartIndex::list_parts(FeedId feed, OffsetRange valid) const {
  std::vector<PartInfo> parts;
  const auto state = feeds_.find(feed);
  if (state == feeds_.end() || valid.empty()) {
    return parts;
  }
  const auto& [entries, max_valid_count] = state->second;
  for (auto entry = entries.lower_bound({valid.begin - std::min(valid.begin, max_valid_count)});
       entry != entries.end() && entry->valid_begin < valid.end; ++entry) {
    if (entry->valid_begin + entry->valid_count > valid.begin) {
      parts.push_back(entry->describe_part(feed).info);
    }
  }
  return parts;
}

std::vector<LocatedPart> PartIndex::list_file_parts(PartFileNumber file) const {
  std::vector<LocatedPart> parts;
  const auto state = files_.find(file);
  if (state == files_.end()) {
    return parts;
  }
  for (const auto& [feed, begins] : state->second.begins) {
    const absl::btree_set<Entry>& entries = feeds_.at(feed).entries;
    for (auto entry = entries.lower_bound({begins.begin});
         entry != entries.end() && entry->valid_begin < begins.end; ++entry) {
      if (entry->position.file == file) {
        parts.push_back(entry->describe_part(feed));
      }
    }
  }
  std::ranges::sort(parts, {}, [](const LocatedPart& part) { return part.position.record; });
  return parts;
}

std::vector<PartFileUsage> PartIndex::list_files() const {
  std::vector<PartFileUsage> usages;
  usages.reserve(files_.size());
  for (const auto& [number, file] : files_) {
    usages.emplace_back(file.usage).file = number;
  }
  return usages;
}

std::vector<FeedId> PartIndex::list_feeds() const {
  std::vector<FeedId> feeds;
  for (const auto& [id, feed] : feeds_) {
    if (!feed.entries.empty()) {
      feeds.push_back(id);
    }
  }
  return feeds;
}

std::uint64_t PartIndex::get_oldest_offset(FeedId feed) const {
  const auto state = feeds_.find(feed);
  return state == feeds_.end() || state->second.entries.empty()
             ? UINT64_MAX
             : state->second.entries.begin()->valid_begin;
}

std::uint64_t PartIndex::get_floor(FeedId feed) const {
  const auto floor = floors_.find(feed);
  return floor == floors_.end() ? 0 : floor->second;
}

void PartIndex::release_entry(const Entry& entry) {
  PartFileUsage& usage = files_.at(entry.position.file).usage;
  usage.live_bytes -= entry.byte_count;
  usage.dead_bytes += entry.byte_count;
  live_bytes_ -= entry.byte_count;
  --part_count_;
}

}  // namespace trafmat
