#include <algorithm>

#include "common/future.h"
#include "common/text.h"
#include "control/placement/failure_domains.h"
#include "protocol/conversions.h"
#include "query/explore/audit_log.h"
#include "query/query_request.h"
#include "query/query_service.h"
#include "query/select/frame_boundary.h"
#include "server/backup/backup_directory.h"
#include "server/credential_table.h"
#include "server/feed_name_table.h"
#include "server/routes/routes.h"
#include "server/table_store.h"
#include "storage/log/leader/leader_host.h"
#include "storage/log/log_service.h"
#include "storage/log/record_query.h"
#include "storage/log/wire_format.h"
#include "storage/parts/part_service.h"

namespace trafmat {
namespace {

// A response ends with the record at which it reaches this size.
constexpr std::size_t kResponseBytes = std::size_t{4} << 20;
// No frame stays uncommitted for this long after its leader has accepted it.
constexpr UnixMicros kMaxCommitMicros = 60'000'000;
constexpr UnixMicros kMaxClockErrorMicros = 1'000'000;  // Between two nodes' cluster times.
constexpr FeatureVersion kPendingTimeFeatureVersion = 5;

std::vector<std::pair<FeedId, bool>> list_feed_states(const Placement& placement) {
  std::vector<std::pair<FeedId, bool>> states;
  states.reserve(placement.feeds.size());
  for (const FeedInfo& feed : placement.feeds) {
    states.emplace_back(feed.id, feed.is_retired);
  }
  return states;
}

// Returns the earliest time of a frame that follows `tail`, which was read after `start_time`.
UnixMicros find_min_next_time(const LogTail& tail, UnixMicros start_time,
                              const Placement& placement) {
  const UnixMicros last_time = list_clock_runs(tail).back().max_time;
  // pending_time is that of a record, which is not the frame's after a clock was ahead.
  const bool knows_pending_time =
      placement.feature_version >= kPendingTimeFeatureVersion && last_time == tail.time;
  const UnixMicros time = knows_pending_time ? std::min(start_time - kMaxClockErrorMicros,
                                                        tail.pending_time.value_or(INT64_MAX))
                                             : start_time - kMaxCommitMicros;
  return last_time > start_time + kMaxCommitMicros ? time : std::max(time, last_time);
}

// A window that begins where a loss ends needs the header of the last lost record.
Task<> add_lost_boundary_records(LogService& logs, std::vector<LostRecords> losses,
                                 BackupLog& log) {
  for (const LostRecords& lost : losses) {
    if (lost.valid.empty() || lost.valid.end % get_window_size(kMinLevel) != 0) {
      continue;
    }
    if (const Result<RecordMetadata> record =
            co_await logs.read_metadata(log.id(), make_packet_query(lost.valid.end - 1))) {
      *log.add_lost_boundary_records() = to_wire(*record);
    }
  }
}

Task<Status> add_logs(const BackupServices& services, const Placement& placement,
                      std::vector<LogId> ids, wire::BackupManifest& manifest) {
  const UnixMicros start_time = services.cluster.get_cluster_time();
  const std::vector<Result<LogTail>> tails =
      co_await services.logs.get_tails(ids, Consistency::kConfirmed);
  UnixMicros end_time = services.cluster.get_cluster_time();
  for (std::size_t index = 0; index < ids.size(); ++index) {
    if (!tails[index]) {
      co_return make_error(ErrorCode::kUnavailable, "log {}: {}", format_log_id(ids[index]),
                           tails[index].error().message);
    }
    end_time = std::max(end_time, tails[index]->time);
  }
  for (std::size_t index = 0; index < ids.size(); ++index) {
    LogTail tail = *tails[index];
    BackupLog& log = *manifest.add_logs();
    log.set_id(ids[index]);
    log.set_epoch(tail.epoch);
    log.set_sequence_floor(tail.sequence_floor);
    log.set_sequence_end(tail.sequence_end);
    log.set_valid_floor(tail.valid_floor);
    log.set_valid_end(tail.valid_end);
    log.set_rollback_epoch(tail.truncations.empty() ? 0 : tail.truncations.back().epoch);
    if (!tail.lost_records.empty() || !tail.lost_ranges.empty()) {
      *log.mutable_accepted_losses() = to_wire(AcceptedLosses{tail.lost_records, tail.lost_ranges});
    }
    co_await add_lost_boundary_records(services.logs, tail.lost_records, log);
    if (!tail.lost_records.empty() && tail.lost_records.back().sequences.end == tail.sequence_end) {
      *log.mutable_lost_last_record() =
          to_wire(RecordMetadata{.sequences = {tail.sequence_end, tail.sequence_end},
                                 .valid = {tail.valid_end - tail.last_valid_count, tail.valid_end},
                                 .time = tail.time,
                                 .checkpoint = tail.checkpoint});
    }
    if (const FeedInfo* feed = placement.find_feed(ids[index])) {
      log.set_is_feed(true);
      log.set_is_initial(feed->is_initial);
      log.set_is_retired(feed->is_retired);
      add_time_range({tail.is_closed ? end_time : find_min_next_time(tail, start_time, placement),
                      end_time + 1},
                     kMaxLostPeriodCount, tail.lost_periods);
      *log.mutable_lost_periods() = encode_time_ranges(tail.lost_periods);
    }
  }
  co_return Status{};
}

// Returns a manifest without files.
Task<HttpResult> read_backup_point(BackupServices services, HttpRequest request) {
  TRAFMAT_CO_TRY(check_parameter_names(request.parameters, {}));
  TRAFMAT_CO_TRY(co_await services.cluster.refresh_placement());
  const PlacementPtr placement = services.cluster.get_placement();
  wire::BackupManifest manifest;
  manifest.set_time(format_time(services.cluster.get_cluster_time()));
  manifest.set_key_fingerprint(services.key_fingerprint);
  const FailureDomains domains(*placement);
  for (const NodeInfo& node : placement->nodes) {
    wire::BackupManifest::Node& message = *manifest.add_nodes();
    message.set_id(node.id);
    message.set_failure_domain(domains.get_domain(node.id));
  }
  *manifest.mutable_lost_periods() =
      encode_time_ranges(services.cluster.get_etcd_history().lost_periods);

  // The table names records of kLabelLog, so it precedes that log's tail.
  TRAFMAT_CO_TRY(co_await services.feed_names.synchronize_table());
  manifest.set_feed_names(services.feed_names.get_table()->serialize());

  // A record names only what was committed before it, so the logs that refer to feeds come first.
  std::vector<LogId> feeds;
  for (const FeedInfo& feed : placement->feeds) {
    feeds.push_back(feed.id);
    if (!feed.is_initial || feed.is_retired) {
      TRAFMAT_CO_TRY(co_await services.queries.wait_for_feed_change(feed.id));
    }
  }
  std::vector<LogId> derived_logs = list_logs(*placement);
  std::erase_if(derived_logs, [&](LogId log) { return placement->find_feed(log) != nullptr; });
  std::ranges::sort(derived_logs);  // The publisher's is last.
  for (const LogId log : derived_logs) {
    TRAFMAT_CO_TRY(co_await add_logs(services, *placement, std::vector(1, log), manifest));
  }
  TRAFMAT_CO_TRY(co_await add_logs(services, *placement, feeds, manifest));

  TRAFMAT_CO_TRY(co_await services.credentials.synchronize_table());
  manifest.set_credentials(services.credentials.get_table()->serialize());
  TRAFMAT_CO_TRY(co_await services.cluster.refresh_placement());
  if (list_feed_states(*services.cluster.get_placement()) != list_feed_states(*placement)) {
    co_return make_error(ErrorCode::kUnavailable, "a feed was added or retired meanwhile");
  }
  manifest.set_feature_version(services.cluster.get_placement()->feature_version);
  if (manifest.feature_version() >= kBackupIdentityVersion) {
    manifest.set_cluster_id(services.cluster.get_cluster_id());
    manifest.set_segment_bytes(services.segment_bytes);
    for (wire::BackupManifest::Node& node : *manifest.mutable_nodes()) {
      node.set_is_draining(placement->find_node(node.id())->is_draining);
    }
  }
  co_return HttpResponse{.body = SharedBytes::from_string(serialize_backup_manifest(manifest))};
}

// A part that no node can supply or compute is empty.
Task<Result<std::vector<SharedBytes>>> read_data_parts(PartService& service, ByteSpan payload) {
  TRAFMAT_CO_ASSIGN(Manifest parsed, parse_manifest_record(payload));
  const auto manifest = std::make_shared<const Manifest>(std::move(parsed));
  std::vector<Task<Result<SharedBytes>>> reads;
  reads.reserve(manifest->grouping.data_part_count);
  for (std::uint32_t index = 0; index < manifest->grouping.data_part_count; ++index) {
    reads.push_back(service.read_part(manifest, index));
  }
  std::vector<SharedBytes> parts;
  for (Result<SharedBytes>& part : co_await gather_results(std::move(reads))) {
    if (!part && part.error().code != ErrorCode::kDataLoss) {
      co_return part.error();
    }
    parts.push_back(part ? std::move(*part) : SharedBytes());
  }
  co_return parts;
}

Task<HttpResult> read_backup_records(BackupServices services, HttpRequest request) {
  Parameters& parameters = request.parameters;
  TRAFMAT_CO_TRY(check_parameter_names(parameters, {"begin", "end", "valid_floor"}));
  TRAFMAT_CO_ASSIGN(const std::uint64_t log,
                    parse_integer("log", request.path_argument, 0, UINT32_MAX));
  TRAFMAT_CO_ASSIGN(const std::uint64_t begin, parse_integer("begin", parameters["begin"]));
  TRAFMAT_CO_ASSIGN(const std::uint64_t end, parse_integer("end", parameters["end"]));
  TRAFMAT_CO_ASSIGN(const std::uint64_t valid_floor,
                    parse_integer("valid_floor", get_parameter_or(parameters, "valid_floor", "0")));
  const bool is_feed = services.cluster.get_placement()->find_feed(log) != nullptr;
  // A few manifests name enough parts to fill the response.
  constexpr std::size_t kManifestReadBytes = std::size_t{16} << 10;
  TRAFMAT_CO_ASSIGN(std::vector<LogRecord> records,
                    co_await services.logs.read_by_sequence(log, {begin, end}, kManifestReadBytes));
  if (const RecordMetadata& last = records.back().metadata;
      last.part_bytes == 0 && last.sequences.end < end &&
      records.back().count_data_bytes() < kResponseBytes) {
    TRAFMAT_CO_ASSIGN(
        const std::vector<LogRecord> further_records,
        co_await services.logs.read_by_sequence(log, {last.sequences.end, end}, kResponseBytes));
    records.insert(records.end(), further_records.begin(), further_records.end());
  }
  std::vector<Task<Result<std::vector<SharedBytes>>>> reads;
  std::size_t byte_count = 0;
  for (const LogRecord& record : records) {
    if (byte_count >= kResponseBytes) {
      break;
    }
    const bool has_parts = is_feed && is_manifest_record(record.payload.span()) &&
                           record.metadata.valid.end > valid_floor;
    byte_count += record.count_data_bytes() + (has_parts ? record.metadata.part_bytes : 0);
    reads.push_back(has_parts ? read_data_parts(services.parts, record.payload.span())
                              : []() -> Task<Result<std::vector<SharedBytes>>> {
      co_return std::vector<SharedBytes>();
    }());
  }
  // The last frame can exceed the route's estimate. It is held beside its copy in the body.
  const MemoryReservation reservation = co_await services.memory.reserve_for_job(
      byte_count > 2 * kResponseBytes ? 2 * byte_count : 0);
  const std::vector<Result<std::vector<SharedBytes>>> parts =
      co_await gather_results(std::move(reads));
  co_return co_await services.workers.run(Priority::kBackgroundQuery, [&]() -> HttpResult {
    std::string body;
    body.reserve(byte_count + (byte_count / 16));
    for (std::size_t index = 0; index < parts.size(); ++index) {
      if (!parts[index]) {
        return parts[index].error();
      }
      append_backup_record(records[index], *parts[index], body);
    }
    return HttpResponse{.content_type = "application/octet-stream",
                        .body = SharedBytes::from_string(std::move(body))};
  });
}

Task<Result<SharedBytes>> read_audit_page(BackupServices services,
                                          std::shared_ptr<AuditCursor> cursor) {
  if (cursor->remaining_count == 0) {
    co_return SharedBytes();
  }
  cursor->remaining_count = AuditLog::kMaxListedRecordCount + 1;
  const AuditPage page = co_await services.audit.read_page(*cursor);
  TRAFMAT_CO_TRY(co_await services.audit.check_copies_outside(
      {cursor->unreachable_nodes.begin(), cursor->unreachable_nodes.end()}));
  if (!cursor->incomplete_nodes.empty()) {
    co_return make_error(ErrorCode::kUnavailable, "some audit records may be unreadable now");
  }
  // A page also ends at a size in bytes.
  cursor->remaining_count = page.is_full() ? 1 : 0;
  // A restored node states these losses too. Release 0.4.0 would read their lines as damage.
  std::set<AuditKey>& lost_keys = cursor->lost_keys;
  if (services.cluster.get_placement()->feature_version < kBackupIdentityVersion) {
    lost_keys.clear();
  }
  std::string lines;
  const auto append_lost_keys_after = [&](AuditKey key) {
    for (; !lost_keys.empty() && *lost_keys.rbegin() > key;
         lost_keys.erase(std::prev(lost_keys.end()))) {
      lines += format_lost_key_line(*lost_keys.rbegin()) + "\n";
    }
  };
  for (const auto& [key, record] : page.get_records()) {
    append_lost_keys_after(key);
    lost_keys.erase(key);
    lines += record + "\n";
  }
  append_lost_keys_after({INT64_MIN});
  co_return SharedBytes::from_string(std::move(lines));
}

Task<HttpResult> read_audit_records(BackupServices services, HttpRequest request) {
  TRAFMAT_CO_TRY(check_parameter_names(request.parameters, {}));
  const auto cursor = std::make_shared<AuditCursor>(AuditCursor{{INT64_MAX}, 1});
  // The first page is read before the response begins, so that its error has a status.
  TRAFMAT_CO_ASSIGN(SharedBytes first_page, co_await read_audit_page(services, cursor));
  const auto pending = std::make_shared<SharedBytes>(std::move(first_page));
  const auto read_part = [services, cursor, pending]() -> Task<Result<SharedBytes>> {
    if (!pending->empty()) {
      co_return std::exchange(*pending, {});
    }
    co_return co_await read_audit_page(services, cursor);
  };
  co_return HttpResponse{.content_type = "application/octet-stream", .body_stream = read_part};
}

}  // namespace

void add_backup_routes(HttpRouter& router, const BackupServices& services) {
  const auto add_route = [&](const char* path, auto handler) {
    router.add_route({.path = path,
                      .authentication = Authentication::kAlways,
                      .role = kOperatorRole,
                      .priority = Priority::kBackgroundQuery,
                      .estimate_response_memory = estimate_large_response,
                      .handler = std::bind_front(handler, services)});
  };
  add_route("/v1/backup", read_backup_point);
  add_route("/v1/backup/logs/*", read_backup_records);
  add_route("/v1/backup/audit", read_audit_records);
}

}  // namespace trafmat
