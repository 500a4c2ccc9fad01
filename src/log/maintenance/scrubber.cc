#include "log/maintenance/scrubber.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <chrono>
#include <vector>

#include "log/leader/leader_client.h"

namespace trafmat {

namespace {

constexpr std::size_t kChunkBytes = std::size_t{2} << 20;
constexpr Duration kAuditRequestInterval = std::chrono::seconds(2);

}  // namespace

void Scrubber::start(const Executor& executor) {
  spawn_task(executor, scrub_periodically());
  spawn_task(executor, request_audits_periodically());
}

Task<> Scrubber::scrub_periodically() {
  while (true) {
    const std::vector<CopyState> copies = replica_.get_replica().list_copies();
    for (const CopyState& copy : copies) {
      unaudited_logs_.insert(copy.id.log);
    }
    for (const CopyState& copy : copies) {
      co_await scrub_copy(copy.id, copy.extent.sequences);
    }
    co_await sleep_for(interval_);
  }
}

Task<> Scrubber::scrub_copy(SegmentId id, OffsetRange sequences) {
  while (sequences.begin < sequences.end) {
    ReplicaRequest request{.operation = ReplicaOperation::kRead,
                           .segment = id,
                           .query = {.range = sequences, .max_bytes = kChunkBytes}};
    const Result<ReplicaResponse> response = co_await replica_.execute_request(std::move(request));
    if (!response.ok()) {
      co_return;
    }
    SegmentExtent extent;
    for (const LogRecord& record : response->records) {
      extent.add_record(record);
    }
    sequences.begin = extent.sequences.end;
    scrubbed_bytes_ += extent.byte_count;
    co_await sleep_for(limiter_.charge_bytes(extent.byte_count, Clock::now()));
  }
}

Task<> Scrubber::request_audits_periodically() {
  std::vector<SegmentId> reported;
  while (true) {
    co_await sleep_for(kAuditRequestInterval);
    std::vector<SegmentId> corrupt = replica_.get_replica().list_corrupt_copies();
    for (const SegmentId id : corrupt) {
      unaudited_logs_.insert(id.log);
      if (!std::ranges::binary_search(reported, id)) {
        spdlog::warn("the local copy of segment {} is corrupt", format_segment_id(id));
      }
    }
    reported = std::move(corrupt);
    std::vector<wire::log::LeaderQuery> queries;
    for (const LogId log : unaudited_logs_) {
      queries.emplace_back(make_leader_query(log)).set_audit_node(cluster_.get_node_id());
    }
    const auto answers = co_await query_leaders(cluster_, queries);
    for (std::size_t index = 0; index < answers.size(); ++index) {
      if (answers[index].ok()) {
        unaudited_logs_.erase(queries[index].log());
      }
    }
  }
}

}  // namespace trafmat
