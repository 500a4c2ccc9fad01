#include "log/chain_reconstruction.h"

#include <algorithm>
#include <utility>

namespace trafmat {

namespace {

// Contiguous segments.
struct Run {
  std::vector<StoredSegment> segments;
  RecordMetadata last_record;
  bool has_closed_copy = false;

  [[nodiscard]] OffsetRange get_sequences() const {
    return {segments.front().extent.sequences.begin, last_record.sequences.end};
  }
};

// Returns the longest copy as a run of one segment, which may be empty.
Run merge_copies(SegmentId id, const std::map<NodeId, CopyState>& copies) {
  Run run{.segments = {{.id = id}}};
  StoredSegment& segment = run.segments.front();
  for (const auto& [node, copy] : copies) {
    segment.nodes.push_back(node);
    run.has_closed_copy = run.has_closed_copy || copy.is_closed;
    if (copy.extent.sequences.end > segment.extent.sequences.end) {
      segment.extent = copy.extent;
      run.last_record = copy.last_record;
    }
  }
  return run;
}

// A later epoch replaces whatever follows its first sequence number. Within an epoch, equal
// positions hold equal records, so a segment matters only if it extends a run.
void add_segment(std::vector<Run>& runs, Run addition) {
  const StoredSegment& segment = addition.segments.front();
  const OffsetRange sequences = segment.extent.sequences;
  const auto run = std::ranges::find_if(
      runs, [&](const Run& candidate) { return sequences.begin <= candidate.get_sequences().end; });
  if (run == runs.end()) {
    runs.push_back(std::move(addition));
  } else if (segment.id.epoch != run->segments.back().id.epoch ||
             sequences.end > run->get_sequences().end) {
    splice_segment(run->segments, segment);
    run->last_record = addition.last_record;
    run->has_closed_copy = run->has_closed_copy || addition.has_closed_copy;
    runs.erase(run + 1, runs.end());
  }
}

// A crash during a roll can leave records in the new segment and a gap at the end of the old one.
bool is_interrupted_roll(const Run& previous, const Run& last) {
  SegmentId successor = previous.segments.back().id;
  ++successor.index;
  return !last.has_closed_copy && last.segments.front().id == successor;
}

}  // namespace

void splice_segment(std::vector<StoredSegment>& chain, StoredSegment segment) {
  const SegmentExtent& extent = segment.extent;
  while (!chain.empty() && chain.back().extent.sequences.begin >= extent.sequences.begin) {
    chain.pop_back();
  }
  if (!chain.empty()) {
    SegmentExtent& previous = chain.back().extent;
    previous.sequences.end = extent.sequences.begin;
    previous.valid.end = extent.valid.begin;
    previous.last_time = std::min(previous.last_time, extent.first_time);
  }
  chain.push_back(std::move(segment));
}

ReconstructedLog reconstruct_log(const SegmentCopies& copies) {
  ReconstructedLog result;
  LogHead& head = result.metadata.head;
  std::vector<Run> runs;
  for (const auto& [id, segment_copies] : copies) {
    head.epoch = id.epoch;
    head.newest_segment = id;
    if (Run addition = merge_copies(id, segment_copies); !addition.get_sequences().empty()) {
      add_segment(runs, std::move(addition));
    }
  }
  if (runs.empty()) {
    return result;
  }
  const bool skips_last = runs.size() > 1 && is_interrupted_roll(runs.end()[-2], runs.back());
  Run& selected = skips_last ? runs.end()[-2] : runs.back();
  for (const Run& run : runs) {
    if (&run != &selected) {
      result.omitted.push_back(run.get_sequences());
    }
  }
  const SegmentExtent& oldest = selected.segments.front().extent;
  head.last_closed_record = selected.last_record;
  head.sequence_floor = oldest.sequences.begin;
  if (head.sequence_floor != 0) {
    head.valid_floor = round_up(oldest.valid.begin + 1, get_window_size(kMaxLevel));
  }
  result.metadata.closed_segments = std::move(selected.segments);
  return result;
}

}  // namespace trafmat
