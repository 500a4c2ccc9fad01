#include "storage/log/recovery/unreplicated_tail.h"

#include <algorithm>
#include <functional>

namespace trafmat {
namespace {

using NodeCopies = std::map<NodeId, CopyState>;

// Whether the headers and footers prove that all records of `segment` were committed.
bool is_known_committed(const SegmentCopies& copies, const StoredSegment& segment) {
  for (auto entry = copies.find(segment.id); entry != copies.end(); ++entry) {
    for (const auto& [node, copy] : entry->second) {
      if (copy.is_closed || copy.header.commit_end >= segment.extent.sequences.end ||
          (copy.id.epoch > segment.id.epoch && copy.header.takeover_end)) {
        return true;
      }
    }
  }
  return false;
}

// Returns the end of the records of `segment` that two disks have, or that need only one.
std::uint64_t find_replicated_end(const NodeCopies& copies, const StoredSegment& segment) {
  std::vector<std::uint64_t> ends(2, segment.extent.sequences.begin);
  for (const auto& [node, copy] : copies) {
    ends.insert(ends.end(), copy.header.is_only_copy ? 2 : 1,
                copy.get_stored_extent().sequences.end);
  }
  std::ranges::sort(ends, std::greater());
  return std::min(ends[1], segment.extent.sequences.end);
}

std::optional<RecordMetadata> find_last_record(const NodeCopies& copies,
                                               const StoredSegment& segment) {
  for (const auto& [node, copy] : copies) {
    if (copy.last_record.sequences.end == segment.extent.sequences.end) {
      return copy.last_record;
    }
  }
  return std::nullopt;
}

OpenSegment make_open_segment(SegmentId id, const NodeCopies& copies) {
  OpenSegment segment{.id = id, .quorum = {std::min<std::size_t>(2, copies.size())}};
  for (const auto& [node, copy] : copies) {
    segment.members.push_back({node, kRecoveredIncarnation});
  }
  std::ranges::sort(segment.members, std::greater(), [&](Member member) {
    return copies.at(member.node).get_stored_extent().sequences.end;
  });
  return segment;
}

}  // namespace

void UnreplicatedTail::add_member(NodeId node) {
  for (OpenSegment& segment : segments) {
    if (std::ranges::count(segment.members, node, &Member::node) == 0) {
      segment.members.push_back({node, kRecoveredIncarnation});
      segment.quorum.size = 2;
    }
  }
}

void UnreplicatedTail::reopen_segments(LogMetadata& metadata) const {
  metadata.closed_segments.resize(metadata.closed_segments.size() - segments.size());
  metadata.head.open_segments = segments;
  metadata.head.last_closed_record = preceding_record;
  metadata.head.commit_end = commit_end;
}

std::optional<UnreplicatedTail> find_unreplicated_tail(const SegmentCopies& copies,
                                                       const std::vector<StoredSegment>& chain,
                                                       bool may_lack_copies) {
  std::optional<UnreplicatedTail> tail;
  std::uint64_t replicated_end = UINT64_MAX;
  // Open segments have one writer. A later epoch's takeover has committed the earlier ones.
  for (auto segment = chain.rbegin();
       segment != chain.rend() && segment->id.epoch == chain.back().id.epoch &&
       !segment->has_loss();
       ++segment) {
    const bool is_committed = is_known_committed(copies, *segment);
    if (is_committed && (tail || replicated_end == UINT64_MAX)) {
      break;
    }
    const SegmentExtent& extent = segment->extent;
    const std::uint64_t end = find_replicated_end(copies.at(segment->id), *segment);
    if (!is_committed && end < extent.sequences.end) {
      replicated_end = end;
      tail.reset();
    }
    if (tail || replicated_end == UINT64_MAX) {
      continue;
    }
    const std::uint64_t commit_end =
        may_lack_copies ? chain.back().extent.sequences.end : replicated_end;
    const auto previous = std::next(segment);
    std::optional<RecordMetadata> preceding_record =
        previous == chain.rend() || previous->has_loss()
            ? std::nullopt
            : find_last_record(copies.at(previous->id), *previous);
    // A takeover that must find records of this segment uses only the position of their
    // predecessor.
    if (!preceding_record && (commit_end > extent.sequences.begin || extent.sequences.begin == 0)) {
      preceding_record = {.sequences = {extent.sequences.begin, extent.sequences.begin},
                          .valid = {extent.valid.begin, extent.valid.begin},
                          .time = extent.sequences.begin == 0 ? 0 : extent.first_time};
    }
    if (preceding_record) {
      tail = {.preceding_record = *preceding_record, .commit_end = commit_end};
      for (auto open = previous.base(); open != chain.end(); ++open) {
        tail->segments.push_back(make_open_segment(open->id, copies.at(open->id)));
      }
    }
  }
  return tail;
}

}  // namespace trafmat
