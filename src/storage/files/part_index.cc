#include "storage/files/part_index.h"

#include <algorithm>

#include "common/check.h"

namespace trafmat {
namespace {

// An Entry in a B-tree, and an entry of the file's SegmentIndex.
constexpr std::uint64_t kBytesPerEntry = 80;
// A LocalSegment and a File, with their map nodes.
constexpr std::uint64_t kBytesPerFile = 1400;
constexpr std::uint64_t kBytesPerExtent = 56;
// PartInfo::is_committed only spares the read of a manifest, so older files forget it.
constexpr std::size_t kMaxFilesWithCommitFlags = 1024;

}  // namespace

const PartIndex::Extent* PartIndex::File::find_extent(FeedId feed) const {
  const auto extent = std::ranges::lower_bound(extents, feed, {}, &Extent::feed);
  return extent != extents.end() && extent->feed == feed ? &*extent : nullptr;
}

PartIndex::Extent& PartIndex::File::get_extent(FeedId feed) {
  const auto extent = std::ranges::lower_bound(extents, feed, {}, &Extent::feed);
  return extent != extents.end() && extent->feed == feed
             ? *extent
             : *extents.insert(extent, {.feed = feed, .valid = {UINT64_MAX, 0}});
}

std::uint64_t PartIndex::File::count_memory_bytes() const {
  return (extents.size() * kBytesPerExtent) + ((is_live.size() + is_committed.size()) / 8);
}

std::uint64_t count_covered_offsets(std::span<const OffsetRange> ranges, OffsetRange selection) {
  std::uint64_t offset_count = 0;
  for (const OffsetRange range : ranges) {
    if (const OffsetRange overlap = intersect_ranges(selection, range); !overlap.empty()) {
      offset_count += overlap.size();
      selection.begin = overlap.end;
    }
  }
  return offset_count;
}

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
  TRAFMAT_CHECK(!file.is_unloaded(), "file={}", position.file);
  if (file.extents.empty()) {
    loaded_files_.push_back(position.file);
  }
  OffsetRange& valid = file.get_extent(info.id.feed).valid;
  valid = {std::min(valid.begin, info.id.valid_begin), std::max(valid.end, info.valid_end)};
  file.usage.live_bytes += entry.byte_count;
  live_bytes_ += entry.byte_count;
  ++part_count_;
  ++entry_count_;
}

void PartIndex::move_part(LocatedPart part, PartPosition previous) {
  part.info.is_committed = false;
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

void PartIndex::clear_commit_flags() {
  for (const auto& [id, feed] : feeds_) {
    for (const Entry& entry : feed.entries) {
      entry.is_committed = false;
    }
  }
  for (auto& [number, file] : files_) {
    file.is_committed.assign(file.is_committed.size(), false);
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
  const auto& extents = feeds_[feed].unloaded_extents;
  while (!extents.empty() && extents.begin()->first <= valid_floor) {
    const PartFileNumber file = extents.begin()->second;
    release_extent(file, files_.at(file).get_extent(feed));
  }
}

void PartIndex::add_file(PartFileNumber file, std::uint64_t dead_bytes) {
  files_[file].usage.dead_bytes += dead_bytes;
}

bool PartIndex::try_remove_file(PartFileNumber file) {
  const File& state = files_[file];
  if (state.usage.live_bytes != 0) {
    return false;
  }
  unloaded_file_bytes_ -= state.is_unloaded() ? state.count_memory_bytes() : 0;
  std::erase(loaded_files_, file);
  files_.erase(file);
  return true;
}

void PartIndex::unload_file(PartFileNumber file, std::size_t record_count) {
  const std::vector<LocatedPart> parts = list_file_parts(file);
  File& state = files_.at(file);
  TRAFMAT_CHECK(!state.is_unloaded() && record_count > 0, "file={}", file);
  state.extents.clear();
  state.is_live.resize(record_count);
  state.is_committed.resize(record_count);
  for (const auto& [info, position] : parts) {
    state.is_live.at(position.record) = true;
    state.is_committed.at(position.record) = info.is_committed;
    Extent& extent = state.get_extent(info.id.feed);
    extent.valid = {std::min(extent.valid.begin, info.id.valid_begin),
                    std::max(extent.valid.end, info.valid_end)};
    ++extent.part_count;
    extent.byte_count += info.byte_count;
    feeds_[info.id.feed].entries.erase({info.id.valid_begin, info.id.attempt, info.id.index});
  }
  state.extents.shrink_to_fit();
  state.record_count = parts.empty() ? 0 : parts.back().position.record + 1;
  if (parts.size() == state.record_count) {
    state.is_live = std::vector<bool>();
  }
  register_extents(file);
  entry_count_ -= parts.size();
  std::erase(loaded_files_, file);

  std::erase(recently_unloaded_files_, file);
  recently_unloaded_files_.push_back(file);
  if (recently_unloaded_files_.size() > kMaxFilesWithCommitFlags) {
    if (const auto oldest = files_.find(recently_unloaded_files_.front());
        oldest != files_.end() && oldest->second.is_unloaded()) {
      unloaded_file_bytes_ -= oldest->second.count_memory_bytes();
      oldest->second.is_committed = std::vector<bool>();
      unloaded_file_bytes_ += oldest->second.count_memory_bytes();
    }
    recently_unloaded_files_.pop_front();
  }
}

void PartIndex::add_unloaded_file(PartFileNumber file, std::vector<PartExtent> extents) {
  File& state = files_[file];
  state.extents = std::move(extents);
  for (const Extent& extent : state.extents) {
    state.record_count += extent.part_count;
    state.usage.live_bytes += extent.byte_count;
  }
  part_count_ += state.record_count;
  live_bytes_ += state.usage.live_bytes;
  register_extents(file);
  for (Extent& extent : state.extents) {
    if (extent.valid.end <= get_floor(extent.feed)) {
      release_extent(file, extent);
    }
  }
}

void PartIndex::register_extents(PartFileNumber file) {
  File& state = files_.at(file);
  state.has_no_entries = true;
  for (const Extent& extent : state.extents) {
    Feed& feed = feeds_[extent.feed];
    feed.unloaded_extents.insert(feed.unloaded_extents.end(), {extent.valid.end, file});
    feed.max_extent_size = std::max(feed.max_extent_size, extent.valid.size());
  }
  unloaded_file_bytes_ += state.count_memory_bytes();
}

PartFileLoad PartIndex::load_file(PartFileNumber file, std::span<const LocatedPart> parts) {
  if (!is_unloaded(file)) {
    return {};
  }
  File& state = files_.at(file);
  unloaded_file_bytes_ -= state.count_memory_bytes();
  std::vector<bool> is_live = std::exchange(state.is_live, {});
  is_live.resize(std::exchange(state.record_count, 0), true);
  std::vector<bool> is_committed = std::exchange(state.is_committed, {});
  is_committed.resize(is_live.size());
  state.has_no_entries = false;
  std::map<FeedId, std::int64_t> missing_counts;
  for (Extent& extent : std::exchange(state.extents, {})) {
    missing_counts[extent.feed] = extent.part_count;
    release_extent(file, extent);
  }
  PartFileLoad load;
  for (LocatedPart part : parts) {
    if (const std::uint32_t record = part.position.record;
        record < is_live.size() && is_live[record]) {
      is_live[record] = false;
      --missing_counts[part.info.id.feed];
      part.info.is_committed = is_committed[record];
      subtract_dead_bytes(part);
      if (const std::optional<LocatedPart> duplicate = restore_part(part)) {
        load.duplicates.push_back(*duplicate);
      }
    }
  }
  for (std::uint32_t record = 0; record < is_live.size(); ++record) {
    if (is_live[record]) {
      load.missing_records.insert(record);
    }
  }
  for (const auto& [feed, missing_count] : missing_counts) {
    if (missing_count > 0) {
      load.damaged_feeds.push_back(feed);
    }
  }
  return load;
}

// Another file can have the same part after a crash during compaction, or after a repair.
std::optional<LocatedPart> PartIndex::restore_part(const LocatedPart& part) {
  const std::optional<LocatedPart> other = find_part(part.info.id);
  add_part(part);
  if (other && std::tie(other->info.is_relocated, other->position.file) >
                   std::tie(part.info.is_relocated, part.position.file)) {
    revive_part(*other);
    return part;
  }
  return other;
}

void PartIndex::revive_part(const LocatedPart& part) {
  subtract_dead_bytes(part);
  add_part(part);
}

void PartIndex::subtract_dead_bytes(const LocatedPart& part) {
  std::uint64_t& dead_bytes = files_.at(part.position.file).usage.dead_bytes;
  dead_bytes -= std::min<std::uint64_t>(dead_bytes, part.info.byte_count);
}

bool PartIndex::is_unloaded(PartFileNumber file) const {
  const auto state = files_.find(file);
  return state != files_.end() && state->second.is_unloaded();
}

bool PartIndex::intersects_file(PartFileNumber file, const FeedRange& frames) const {
  const Extent* const extent = files_.at(file).find_extent(frames.feed);
  return extent != nullptr && !intersect_ranges(extent->valid, frames.range).empty();
}

std::vector<PartFileNumber> PartIndex::list_unloaded_files(const FeedRange& frames) const {
  std::vector<PartFileNumber> files;
  const auto state = feeds_.find(frames.feed);
  if (state == feeds_.end()) {
    return files;
  }
  const Feed& feed = state->second;
  for (auto extent = feed.unloaded_extents.upper_bound({frames.range.begin, UINT32_MAX});
       extent != feed.unloaded_extents.end() &&
       extent->first - std::min(extent->first, feed.max_extent_size) < frames.range.end;
       ++extent) {
    if (intersects_file(extent->second, frames)) {
      files.push_back(extent->second);
    }
  }
  return files;
}

std::uint64_t PartIndex::estimate_covered_packets(const FeedRange& frames) const {
  std::vector<OffsetRange> ranges;
  for (const PartInfo& part : list_parts(frames.feed, frames.range)) {
    ranges.push_back({part.id.valid_begin, part.valid_end});
  }
  for (const PartFileNumber file : list_unloaded_files(frames)) {
    ranges.push_back(files_.at(file).find_extent(frames.feed)->valid);
  }
  std::ranges::sort(ranges);
  return count_covered_offsets(ranges, frames.range);
}

std::uint64_t PartIndex::get_entry_bytes() const { return entry_count_ * kBytesPerEntry; }

std::uint64_t PartIndex::get_extent_bytes() const {
  return (files_.size() * kBytesPerFile) + unloaded_file_bytes_;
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
  const absl::btree_set<Entry>& entries = state->second.entries;
  const std::uint64_t max_valid_count = state->second.max_valid_count;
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
  for (const Extent& extent : state->second.extents) {
    const absl::btree_set<Entry>& entries = feeds_.at(extent.feed).entries;
    for (auto entry = entries.lower_bound({extent.valid.begin});
         entry != entries.end() && entry->valid_begin < extent.valid.end; ++entry) {
      if (entry->position.file == file) {
        parts.push_back(entry->describe_part(extent.feed));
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
    if (!feed.entries.empty() || !feed.unloaded_extents.empty()) {
      feeds.push_back(id);
    }
  }
  return feeds;
}

std::uint64_t PartIndex::get_oldest_offset(FeedId feed) const {
  const auto state = feeds_.find(feed);
  if (state == feeds_.end()) {
    return UINT64_MAX;
  }
  const auto& entries = state->second.entries;
  std::uint64_t offset = entries.empty() ? UINT64_MAX : entries.begin()->valid_begin;
  if (const auto& extents = state->second.unloaded_extents; !extents.empty()) {
    for (const PartFileNumber file : list_unloaded_files({feed, {0, extents.begin()->first}})) {
      offset = std::min(offset, files_.at(file).find_extent(feed)->valid.begin);
    }
  }
  return offset;
}

std::uint64_t PartIndex::get_floor(FeedId feed) const {
  const auto floor = floors_.find(feed);
  return floor == floors_.end() ? 0 : floor->second;
}

void PartIndex::release_entry(const Entry& entry) {
  release_parts(entry.position.file, 1, entry.byte_count);
  --entry_count_;
}

void PartIndex::release_extent(PartFileNumber file, Extent& extent) {
  feeds_[extent.feed].unloaded_extents.erase({extent.valid.end, file});
  release_parts(file, std::exchange(extent.part_count, 0), std::exchange(extent.byte_count, 0));
}

void PartIndex::release_parts(PartFileNumber file, std::uint64_t part_count,
                              std::uint64_t byte_count) {
  PartFileUsage& usage = files_.at(file).usage;
  usage.live_bytes -= byte_count;
  usage.dead_bytes += byte_count;
  live_bytes_ -= byte_count;
  part_count_ -= part_count;
}

}  // namespace trafmat
