#include "storage/log/maintenance/scrubber.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <chrono>
#include <vector>

#include "storage/files/scrub_order.h"
#include "storage/log/leader/leader_client.h"
#include "storage/log/leader/leader_host.h"

namespace trafmat {

namespace {

constexpr std::size_t kChunkBytes = std::size_t{2} << 20;
constexpr Duration kAuditRequestInterval = std::chrono::seconds(2);
constexpr Duration kDiskProbeInterval = std::chrono::seconds(2);
// Repair usually replaces a corrupt copy before it is read again.
constexpr Duration kMinVerificationInterval = std::chrono::seconds(5);
constexpr Duration kMaxVerificationInterval = std::chrono::seconds(80);

}  // namespace

void Scrubber::start(const Executor& executor) {
  spawn_task(executor, scrub_periodically());
  spawn_task(executor, verify_corrupt_copies_periodically());
  spawn_task(executor, request_audits_periodically());
  spawn_task(executor, probe_disk_periodically());
}

Task<> Scrubber::scrub_periodically() {
  while (true) {
    std::vector<CopyState> copies = replica_.get_replica().list_copies();
    rotate_scrub_order(copies);
    for (const CopyState& copy : copies) {
      unaudited_logs_.insert(copy.id.log);
    }
    for (const CopyState& copy : copies) {
      // A floor marker is only a file name.
      if (!is_floor_marker(copy.id)) {
        co_await scrub_copy(copy.id, copy.extent.sequences);
      }
    }
    co_await sleep_for(interval_);
  }
}

// Without this, a read error that passes would leave the only copy of a segment corrupt.
Task<> Scrubber::verify_corrupt_copies_periodically() {
  Duration interval = kMinVerificationInterval;
  while (true) {
    const std::vector<SegmentId> ids = replica_.get_replica().list_corrupt_copies();
    co_await sleep_for(interval);
    for (const SegmentId id : ids) {
      const std::vector<CopyState> copies = replica_.get_replica().list_copies(id, 1);
      if (copies.empty() || copies[0].id != id || !copies[0].is_corrupt) {
        continue;
      }
      std::ignore = co_await replica_.get_store().reload_segment(id).wait();
      const std::optional<SegmentInfo> info = replica_.get_store().find_segment(id);
      if (info && !info->is_damaged && co_await scrub_copy(id, info->sequences)) {
        replica_.mark_copy_intact(id);
      }
    }
    interval =
        ids.empty() ? kMinVerificationInterval : std::min(2 * interval, kMaxVerificationInterval);
  }
}

Task<> Scrubber::probe_disk_periodically() {
  while (true) {
    co_await sleep_for(kDiskProbeInterval);
    co_await replica_.get_store().probe_disk();
  }
}

Task<bool> Scrubber::scrub_copy(SegmentId id, OffsetRange sequences) {
  for (bool verifies_file = true; verifies_file || !sequences.empty();) {
    const ReplicaRequest request{.operation = ReplicaOperation::kRead,
                                 .segment = id,
                                 .query = {.range = sequences,
                                           .max_bytes = kChunkBytes,
                                           .verifies_file = verifies_file,
                                           .includes_lost_records = true}};
    const Result<ReplicaResponse> response =
        co_await transfer_memory_.run_read(request, replica_.execute_request(request));
    if (!response.ok() && response.error().code == ErrorCode::kOverloaded) {
      co_await sleep_for(kAuditRequestInterval);
      continue;
    }
    if (!response.ok()) {
      co_return false;
    }
    verifies_file = false;
    SegmentExtent extent;
    for (const LogRecord& record : response->records) {
      extent.add_record(record);
    }
    sequences.begin = std::max(sequences.begin, extent.sequences.end);
    scrubbed_bytes_ += extent.byte_count;
    co_await sleep_for(limiter_.charge_bytes(extent.byte_count, Clock::now()));
  }
  co_return true;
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
    if (!replica_.get_store().check_progress()) {
      const std::vector<LogId> logs = list_logs(*cluster_.get_placement());
      unaudited_logs_.insert(logs.begin(), logs.end());
    }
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
