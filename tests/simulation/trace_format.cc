#include "simulation/trace_format.h"

#include <fmt/ranges.h>

#include <array>

namespace trafmat::simulation {
namespace {

constexpr std::array kOperationNames = {"create",     "append",  "probe",      "fence",
                                        "fence_open", "restore", "close",      "remove",
                                        "list",       "read",    "mark_floor", "replace"};

std::string format_range(OffsetRange range) {
  return fmt::format(" [{}, {})", range.begin, range.end);
}

std::string format_records(const std::vector<LogRecord>& records) {
  return records.empty() ? ""
                         : format_range({records.front().metadata.sequences.begin,
                                         records.back().metadata.sequences.end});
}

}  // namespace

std::string format_update(const MetadataUpdate& update) {
  std::string text = fmt::format("epoch={} leader={} floor={}", update.head.epoch,
                                 update.head.leader.node, update.head.sequence_floor);
  for (const StoredSegment& segment : update.closed_segments) {
    text += fmt::format(" closed {}{} {}", format_segment_id(segment.id),
                        format_range(segment.extent.sequences), segment.nodes);
  }
  for (const OpenSegment& segment : update.head.open_segments) {
    text += fmt::format(" open {} {} quorum={}", format_segment_id(segment.id), segment.get_nodes(),
                        segment.quorum.size);
  }
  return text;
}

std::string format_request(const ReplicaRequest& request) {
  return fmt::format("{} {}{}", kOperationNames.at(static_cast<int>(request.operation) - 1),
                     format_segment_id(request.segment), format_records(request.records));
}

std::string format_response(const Result<ReplicaResponse>& response) {
  if (!response.ok()) {
    return response.error().message;
  }
  std::string text = "ok" + format_records(response->records);
  for (const CopyState& copy : response->copies) {
    text +=
        fmt::format(" {}{}{}{}", format_segment_id(copy.id), format_range(copy.extent.sequences),
                    copy.is_original ? " original" : "", copy.is_corrupt ? " corrupt" : "");
  }
  return text;
}

}  // namespace trafmat::simulation
