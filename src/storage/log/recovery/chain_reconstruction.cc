#include "storage/log/recovery/chain_reconstruction.h"

#include <algorithm>
#include <functional>
#include <iterator>
#include <optional>
#include <ranges>
#include <utility>

namespace trafmat {

namespace {

// Of a gap between two epochs. Its files only state that its loss is accepted.
constexpr std::uint64_t kGapIndex = UINT32_MAX;

// Contiguous segments.
struct Run {
  std::vector<StoredSegment> segments;
  RecordMetadata last_record;
  // Known if its first segment is closed or starts an epoch.
  bool follows_committed_record = false;
  std::uint64_t epoch_sequence_begin = UINT64_MAX;  // Of its first segment; see SegmentHeader.
  bool has_corrupt_begin = false;  // No copy of its first segment has that one's first record.

  [[nodiscard]] OffsetRange get_sequences() const {
    return {segments.front().extent.sequences.begin, last_record.sequences.end};
  }
};

void truncate_extent(SegmentExtent& extent, std::uint64_t sequence_end, std::uint64_t valid_end,
                     UnixMicros max_time) {
  extent.sequences.end = sequence_end;
  extent.valid.end = valid_end;
  extent.last_time = std::min(extent.last_time, max_time);
}

void set_begin(Run& run, std::uint64_t sequence_begin, std::uint64_t valid_begin, UnixMicros time) {
  SegmentExtent& extent = run.segments.front().extent;
  extent.sequences.begin = sequence_begin;
  extent.valid.begin = valid_begin;
  extent.first_time = time;
  run.has_corrupt_begin = false;
}

// A copy is closed only if it reaches the end that etcd recorded for its segment. So a takeover has
// discarded the records beyond the shortest closed copy.
std::uint64_t find_sequence_limit(const std::map<NodeId, CopyState>& copies) {
  std::uint64_t sequence_limit = UINT64_MAX;
  for (const auto& [node, copy] : copies) {
    if (copy.is_closed && !copy.is_corrupt && !copy.extent.empty()) {
      sequence_limit = std::min(sequence_limit, copy.extent.sequences.end);
    }
  }
  return sequence_limit;
}

// Returns the longest copy within that limit as a run of one segment, which may be empty.
Run merge_copies(SegmentId id, const std::map<NodeId, CopyState>& copies) {
  Run run{.segments = {{.id = id}}, .follows_committed_record = id.index == 0};
  StoredSegment& segment = run.segments.front();
  const std::uint64_t sequence_limit = find_sequence_limit(copies);
  for (const auto& [node, copy] : copies) {
    segment.nodes.push_back(node);
    run.follows_committed_record = run.follows_committed_record || copy.is_closed;
    run.epoch_sequence_begin = std::min(run.epoch_sequence_begin, copy.header.epoch_sequence_begin);
    // A placeholder may lack the checkpoint of the record.
    const SegmentExtent& extent = copy.get_stored_extent();
    if (std::pair(extent.sequences.end, run.last_record.is_placeholder) >
            std::pair(segment.extent.sequences.end, copy.last_record.is_placeholder) &&
        extent.sequences.end <= sequence_limit) {
      segment.extent = extent;
      run.last_record = copy.last_record;
      run.has_corrupt_begin = copy.extent.empty();
    }
  }
  for (const auto& [node, copy] : copies) {
    if (const SegmentExtent& extent = copy.extent; run.has_corrupt_begin && !extent.empty()) {
      set_begin(run, extent.sequences.begin, extent.valid.begin, extent.first_time);
    }
  }
  return run;
}

// As in a takeover, first records that are corrupt in every copy fill the gap after `previous`.
void fill_corrupt_begin(Run& segment, const RecordMetadata& previous) {
  const std::uint64_t end = previous.sequences.end;
  if (segment.has_corrupt_begin && end < segment.get_sequences().begin &&
      (segment.epoch_sequence_begin <= end || segment.epoch_sequence_begin == UINT64_MAX)) {
    set_begin(segment, end, previous.valid.end,
              end == 0 ? segment.segments.front().extent.first_time : previous.time);
  }
}

// An earlier epoch may have left uncommitted records at the positions that precede `addition` in
// its own epoch. Those are not its predecessors.
bool can_extend_run(const Run& run, const Run& addition) {
  const std::uint64_t begin = addition.get_sequences().begin;
  return begin <= run.get_sequences().end &&
         (begin <= addition.epoch_sequence_begin ||
          run.segments.back().id.epoch == addition.segments.front().id.epoch);
}

// Whether a copy of segment `id` lacks the payloads of all of `sequences`.
bool is_stated_lost(const SegmentCopies& copies, SegmentId id, OffsetRange sequences) {
  const auto entry = copies.find(id);
  return entry != copies.end() && std::ranges::any_of(entry->second, [&](const auto& copy) {
           return find_lost_records(copy.second.header.lost_records, sequences) != nullptr;
         });
}

// A later epoch replaces whatever follows its first sequence number. Within an epoch, equal
// positions hold equal records, so a segment matters only if it extends that epoch's records in
// either direction. The placeholders of a gap can span other segments, whose files take precedence.
void extend_run(Run& run, Run addition, const SegmentCopies& copies) {
  const StoredSegment& segment = addition.segments.front();
  const StoredSegment& last = run.segments.back();
  const OffsetRange overlap{segment.extent.sequences.begin, last.extent.sequences.end};
  const bool overlaps_epoch = last.id.epoch == segment.id.epoch && overlap.begin < overlap.end;
  const bool replaces_loss = overlaps_epoch && is_stated_lost(copies, last.id, overlap);
  if (overlaps_epoch && !replaces_loss && overlap.end < segment.extent.sequences.end &&
      is_stated_lost(copies, segment.id, overlap)) {
    set_begin(addition, overlap.end, last.extent.valid.end, last.extent.last_time);
  }
  const auto epoch_begin = std::ranges::lower_bound(
      run.segments, SegmentId{segment.id.log, segment.id.epoch, 0}, {}, &StoredSegment::id);
  if (epoch_begin == run.segments.end() || replaces_loss ||
      segment.extent.sequences.begin < epoch_begin->extent.sequences.begin ||
      segment.extent.sequences.end > run.get_sequences().end) {
    splice_segment(run.segments, segment);
    run.last_record = addition.last_record;
  }
}

// A takeover leaves at most one copy with discarded records, so two closed ones prove the end.
bool has_committed_end(const std::map<NodeId, CopyState>& copies) {
  std::size_t closed_count = 0;
  for (const auto& [node, copy] : copies) {
    if (copy.is_closed && !copy.is_corrupt) {
      closed_count += copy.header.is_only_copy ? 2 : 1;
    }
  }
  return closed_count >= 2;
}

// Whether `successor`, which directly follows `segment` in a run, proves that segment's end.
bool is_end_proven_by(const StoredSegment& segment, const StoredSegment& successor,
                      const SegmentCopies& copies) {
  if (successor.has_loss()) {
    return false;
  }
  const Run merged = merge_copies(successor.id, copies.at(successor.id));
  return merged.follows_committed_record && !merged.has_corrupt_begin &&
         (successor.id.epoch == segment.id.epoch || successor.id.index == 0 ||
          merged.epoch_sequence_begin == segment.extent.sequences.end);
}

// Appends `addition`, which follows a committed record, and marks the records before it as lost.
// Those include the last segments of `run` if a lost epoch may have replaced their records. Returns
// the lost sequence numbers, or nothing and leaves `run` unchanged if none of its segments remains.
std::optional<OffsetRange> extend_run_across_gap(Run& run, const Run& addition,
                                                 const SegmentCopies& copies) {
  const StoredSegment& next = addition.segments.front();
  auto previous = run.segments.rbegin();
  for (; previous != run.segments.rend(); ++previous) {
    if (previous->extent.sequences.end < next.extent.sequences.begin &&
        previous->extent.valid.end <= next.extent.valid.begin && !previous->has_loss() &&
        (previous->id.epoch == next.id.epoch || has_committed_end(copies.at(previous->id)) ||
         (previous != run.segments.rbegin() &&
          is_end_proven_by(*previous, *std::prev(previous), copies)))) {
      break;
    }
  }
  if (previous == run.segments.rend()) {
    return std::nullopt;
  }
  // Equal positions of one epoch hold equal records. Otherwise, the id must name no earlier file.
  StoredSegment gap{
      .id = {next.id.log, previous->id.epoch,
             previous->id.epoch == next.id.epoch ? previous->id.index + 1 : kGapIndex},
      .extent = {.sequences = {previous->extent.sequences.end, next.extent.sequences.begin},
                 .valid = {previous->extent.valid.end, next.extent.valid.begin},
                 .first_time = previous->extent.last_time,
                 .last_time = next.extent.first_time},
      .nodes = next.nodes};
  gap.lost_records = {{gap.extent.sequences, gap.extent.valid}};
  run.segments.erase(previous.base(), run.segments.end());
  if (gap.id == next.id) {  // The lost records are the end of the previous segment.
    StoredSegment& last = run.segments.back();
    last.extent.sequences.end = gap.extent.sequences.end;
    last.extent.valid.end = gap.extent.valid.end;
    last.extent.last_time = gap.extent.last_time;
    last.lost_records = gap.lost_records;
  } else {
    run.segments.push_back(gap);
  }
  run.segments.insert(run.segments.end(), addition.segments.begin(), addition.segments.end());
  run.last_record = addition.last_record;
  return gap.extent.sequences;
}

std::uint64_t find_marked_floor(const SegmentCopies& copies) {
  std::uint64_t sequence_floor = 0;
  for (const auto& [id, segment_copies] : copies) {
    sequence_floor = is_floor_marker(id) ? id.index : sequence_floor;
  }
  return sequence_floor;
}

// Returns the valid floor of a log whose oldest segment is `oldest`. Unless a segment is lost, that
// is the floor that retention has set, and otherwise the first offset that can begin a window.
std::uint64_t find_valid_floor(const SegmentCopies& copies, const SegmentExtent& oldest,
                               std::uint64_t valid_end) {
  if (oldest.sequences.begin == 0) {
    return 0;
  }
  std::uint64_t floor = 0;
  if (const auto marker =
          copies.find(make_floor_marker(copies.begin()->first.log, find_marked_floor(copies)));
      marker != copies.end()) {
    for (const auto& [node, copy] : marker->second) {
      floor = std::max(floor, copy.header.valid_floor);
    }
    // Release 0.2.0 marked no valid floor. Retention keeps a whole window above it.
    const std::uint64_t aligned = round_up(oldest.valid.begin + 1, get_window_size(kMaxLevel));
    if (floor == 0 && marker->first.index == oldest.sequences.begin &&
        aligned + get_window_size(kMaxLevel) <= valid_end) {
      floor = aligned;
    }
  }
  // A window's sequence_begin needs the packet before it.
  const bool is_boundary = oldest.valid.begin % get_window_size(kMinLevel) == 0;
  return std::max(std::min(floor, valid_end), oldest.valid.begin + (is_boundary ? 1 : 0));
}

// By epoch; see SegmentHeader::takeover_end.
using TakeoverEnds = std::map<Epoch, RecordMetadata>;

TakeoverEnds find_takeover_ends(const SegmentCopies& copies) {
  TakeoverEnds ends;
  for (const auto& [id, segment_copies] : copies) {
    for (const auto& [node, copy] : segment_copies) {
      if (copy.header.takeover_end) {
        ends[id.epoch] = *copy.header.takeover_end;
      }
    }
  }
  return ends;
}

// Removes the records of `segment` that the takeovers of later epochs discarded.
void apply_takeover_ends(Run& segment, const TakeoverEnds& ends) {
  StoredSegment& stored = segment.segments.front();
  for (auto entry = ends.upper_bound(stored.id.epoch); entry != ends.end(); ++entry) {
    const RecordMetadata& last = entry->second;
    if (last.sequences.end <= stored.extent.sequences.begin) {
      stored.extent = {};
      segment.last_record = {};
    } else if (last.sequences.end < stored.extent.sequences.end) {
      truncate_extent(stored.extent, last.sequences.end, last.valid.end, last.time);
      segment.last_record = last;
    }
  }
}

// Whether `segment` may be the only result of a roll before the log's first commit.
bool may_follow_empty_log(const Run& segment) {
  return segment.get_sequences().begin != 0 && !segment.follows_committed_record &&
         segment.epoch_sequence_begin == 0;
}

// Returns the segments with records that have not expired, in id order, from the one that begins at
// the floor. Earlier ones were abandoned by a roll.
std::vector<Run> list_unexpired_segments(const SegmentCopies& copies,
                                         std::uint64_t sequence_floor) {
  const TakeoverEnds takeover_ends = find_takeover_ends(copies);
  std::vector<Run> segments;
  for (const auto& [id, segment_copies] : copies) {
    Run segment = merge_copies(id, segment_copies);
    apply_takeover_ends(segment, takeover_ends);
    // An epoch that began below the floor has replaced all that earlier ones wrote above it.
    if (segment.epoch_sequence_begin < sequence_floor) {
      std::erase_if(segments, [epoch = id.epoch](const Run& earlier) {
        return earlier.segments.front().id.epoch < epoch;
      });
    }
    if (id.index != kGapIndex && !segment.get_sequences().empty() &&
        segment.get_sequences().begin >= sequence_floor) {
      segments.push_back(std::move(segment));
    }
  }
  if (sequence_floor == 0 && !segments.empty()) {
    fill_corrupt_begin(segments.front(), {});
  }
  const auto first = std::ranges::find(
      segments, sequence_floor, [](const Run& segment) { return segment.get_sequences().begin; });
  if (first != segments.end()) {
    segments.erase(segments.begin(), first);
  }
  return segments;
}

std::uint64_t find_commit_end(const SegmentCopies& copies) {
  std::uint64_t commit_end = 0;
  for (const auto& [id, segment_copies] : copies) {
    for (const auto& [node, copy] : segment_copies) {
      // A takeover after an accepted loss ends below the earlier commit point.
      commit_end = std::max(copy.header.takeover_end ? 0 : commit_end, copy.header.commit_end);
    }
  }
  return commit_end;
}

void restore_lost_periods(const SegmentCopies& copies, LogHead& head) {
  for (const auto& [id, segment_copies] : copies) {
    for (const auto& [node, copy] : segment_copies) {
      for (const TimeRange period : copy.header.lost_periods) {
        head.add_lost_period(period);
      }
    }
  }
}

// The newest statement counts, because an acceptance ends if its parts return.
void restore_part_losses(const SegmentCopies& copies, LogHead& head) {
  const std::vector<OffsetRange>* losses = nullptr;
  for (const auto& [id, segment_copies] : copies) {
    for (const auto& [node, copy] : segment_copies) {
      losses = copy.header.part_losses ? &*copy.header.part_losses : losses;
    }
  }
  if (losses == nullptr) {
    return;
  }
  const std::uint64_t valid_end = head.last_closed_record.valid.end;
  for (const OffsetRange range : *losses) {
    if (range.begin < valid_end) {
      head.part_losses.acceptable.push_back(intersect_ranges(range, {0, valid_end}));
    }
  }
}

// Adds the records for which any copy has placeholders. Repair then finds those that another has.
void restore_lost_records(const SegmentCopies& copies, StoredSegment& segment) {
  const auto entry = copies.find(segment.id);
  if (entry == copies.end()) {
    return;
  }
  std::vector<LostRecords> records = std::exchange(segment.lost_records, {});
  for (const auto& [node, copy] : entry->second) {
    for (const LostRecords& lost : copy.header.lost_records) {
      if (const OffsetRange sequences = intersect_ranges(lost.sequences, segment.extent.sequences);
          !sequences.empty()) {
        records.push_back({sequences, intersect_ranges(lost.valid, segment.extent.valid)});
      }
    }
  }
  std::ranges::sort(records, {}, &LostRecords::sequences);
  for (const LostRecords& lost : records) {
    if (!segment.has_loss() || segment.lost_records.back().sequences.end < lost.sequences.begin) {
      segment.lost_records.push_back(lost);
    } else if (LostRecords& last = segment.lost_records.back();
               last.sequences.end < lost.sequences.end) {
      last.sequences.end = lost.sequences.end;
      last.valid.end = lost.valid.end;
    }
  }
}

// No writer can resume after a wholly lost segment that lacks its checkpoint. The records of
// earlier releases can have none anyway.
void omit_unresumable_segments(const SegmentCopies& copies, std::vector<Run>& segments,
                               std::vector<OffsetRange>& omitted) {
  const auto has_checkpoint = [](const Run& segment) {
    return !segment.last_record.checkpoint.empty();
  };
  for (; !segments.empty(); segments.pop_back()) {
    const Run& last = segments.back();
    const SegmentId id = last.segments.front().id;
    if (has_checkpoint(last) || !is_stated_lost(copies, id, last.get_sequences()) ||
        (!is_feed_log(id.log) && std::ranges::none_of(segments, has_checkpoint))) {
      return;
    }
    omitted.push_back(last.get_sequences());
  }
}

// Removes from log.omitted the gaps that the placeholders of an earlier rebuild contain.
void remove_accepted_gaps(const SegmentCopies& copies, ReconstructedLog& log) {
  const std::vector<StoredSegment>& chain = log.metadata.closed_segments;
  std::erase_if(log.omitted, [&](OffsetRange range) {
    return range.end < log.metadata.head.last_closed_record.sequences.end &&
           std::ranges::any_of(
               copies | std::views::keys,
               [&](SegmentId id) {
                 return (id.index == kGapIndex ||
                         std::ranges::binary_search(chain, id, {}, &StoredSegment::id)) &&
                        is_stated_lost(copies, id, range);
               });
  });
}

// Whether an interrupted roll to the newest segment `id` can explain a gap before it. The gap is
// then the end of an earlier segment of that epoch, which has a file and was never closed.
bool has_open_predecessor(const SegmentCopies& copies, SegmentId first, SegmentId id) {
  return std::any_of(copies.lower_bound(std::max(first, {id.log, id.epoch, 0})), copies.find(id),
                     [](const auto& entry) {
                       return std::ranges::none_of(entry.second | std::views::values,
                                                   &CopyState::is_closed);
                     });
}

// Whether the gap between `run` and the open `segment` lacks committed records, so that those of
// `segment` may be committed too. In an earlier epoch, a lost takeover may have discarded them.
bool follows_lost_records(const Run& run, const Run& segment, const SegmentCopies& copies,
                          std::uint64_t commit_end) {
  const SegmentId id = segment.segments.front().id;
  const SegmentId newest = copies.rbegin()->first;
  return id.epoch == newest.epoch &&
         (run.get_sequences().end < commit_end ||
          (id == newest && !has_open_predecessor(copies, run.segments.back().id, id)));
}

// Returns the last run of `segments` that has committed records, and adds the others to `omitted`.
// The sequence numbers below `commit_end` are known to be committed. If `marks_gaps`, the run
// continues across lost records, and `omitted` has those instead of the earlier ones.
Run select_run(std::vector<Run> segments, const SegmentCopies& copies, std::uint64_t commit_end,
               bool marks_gaps, std::vector<OffsetRange>& omitted) {
  // A crash during a roll can leave records in the new segment and a gap at the end of the old one.
  auto uncommitted = segments.begin();
  std::optional<Run> earlier;  // The previous pass's run, which lost records follow.
  while (true) {
    Run selected = *uncommitted;
    for (auto segment = uncommitted; segment != segments.end(); ++segment) {
      fill_corrupt_begin(*segment, selected.last_record);
      if (can_extend_run(selected, *segment)) {
        extend_run(selected, *segment, copies);
        uncommitted = segment + 1;
      } else if (segment->follows_committed_record) {
        const std::optional<OffsetRange> gap =
            marks_gaps ? extend_run_across_gap(selected, *segment, copies) : std::nullopt;
        omitted.push_back(gap ? *gap : std::exchange(selected, *segment).get_sequences());
        uncommitted = segment + 1;
      }
    }
    if (earlier) {
      const std::optional<OffsetRange> gap =
          marks_gaps ? extend_run_across_gap(*earlier, selected, copies) : std::nullopt;
      omitted.push_back(gap.value_or(earlier->get_sequences()));
      if (gap) {
        selected = std::move(*earlier);
      }
    }
    const bool has_committed_segment =
        selected.get_sequences().end < commit_end &&
        std::any_of(
            uncommitted, segments.end(),
            [&](const Run& segment) { return segment.get_sequences().begin <= commit_end; });
    if (!has_committed_segment &&
        !(marks_gaps && uncommitted != segments.end() &&
          follows_lost_records(selected, *uncommitted, copies, commit_end))) {
      std::transform(uncommitted, segments.end(), std::back_inserter(omitted),
                     std::mem_fn(&Run::get_sequences));
      return selected;
    }
    earlier = std::move(selected);
  }
}

}  // namespace

void splice_segment(std::vector<StoredSegment>& chain, StoredSegment segment) {
  const SegmentExtent& extent = segment.extent;
  while (!chain.empty() && chain.back().extent.sequences.begin >= extent.sequences.begin) {
    chain.pop_back();
  }
  if (!chain.empty()) {
    truncate_extent(chain.back().extent, extent.sequences.begin, extent.valid.begin,
                    extent.first_time);
  }
  chain.push_back(std::move(segment));
}

ReconstructedLog reconstruct_log(const SegmentCopies& copies, bool marks_gaps) {
  ReconstructedLog result;
  LogHead& head = result.metadata.head;
  if (!copies.empty()) {
    head.newest_segment = copies.rbegin()->first;
    head.epoch = head.newest_segment.epoch;
  }
  restore_lost_periods(copies, head);
  const std::uint64_t marked_floor = find_marked_floor(copies);
  std::vector<Run> segments = list_unexpired_segments(copies, marked_floor);
  omit_unresumable_segments(copies, segments, result.omitted);
  const std::uint64_t commit_end = find_commit_end(copies);
  const auto report_missing_tail = [&] {
    if (const OffsetRange tail{head.last_closed_record.sequences.end,
                               std::max(commit_end, marked_floor)};
        tail.begin < tail.end) {
      result.omitted.push_back(tail);
    }
  };
  const auto is_interrupted_roll = [&](const Run& segment) {
    return may_follow_empty_log(segment) &&
           (!marks_gaps || has_open_predecessor(copies, {}, segment.segments.front().id));
  };
  if (segments.empty() || (marked_floor == 0 && commit_end == 0 &&
                           std::ranges::all_of(segments, is_interrupted_roll))) {
    std::ranges::transform(segments, std::back_inserter(result.omitted), &Run::get_sequences);
    report_missing_tail();
    return result;
  }
  if (segments.front().get_sequences().begin > marked_floor) {
    result.omitted.push_back({marked_floor, segments.front().get_sequences().begin});
  }
  Run selected = select_run(segments, copies, commit_end, marks_gaps, result.omitted);
  const SegmentExtent& oldest = selected.segments.front().extent;
  head.last_closed_record = selected.last_record;
  head.sequence_floor = oldest.sequences.begin;
  head.valid_floor = find_valid_floor(copies, oldest, selected.last_record.valid.end);
  result.metadata.closed_segments = std::move(selected.segments);
  report_missing_tail();
  remove_accepted_gaps(copies, result);
  restore_part_losses(copies, head);
  for (StoredSegment& segment : result.metadata.closed_segments) {
    restore_lost_records(copies, segment);
  }
  return result;
}

}  // namespace trafmat
