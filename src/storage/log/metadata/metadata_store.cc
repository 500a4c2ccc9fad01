#include "storage/log/metadata/metadata_store.h"

#include <string>
#include <vector>

#include "storage/log/wire_format.h"

namespace trafmat {

namespace {

constexpr std::uint32_t kFormatVersion = 2;
constexpr std::uint32_t kMinFormatVersion = 1;   // Without the segments' write quorums.
constexpr std::size_t kMaxUpdateSegments = 120;  // A transaction has at most 128 operations.
constexpr const char* kInitialHeadKey = "/trafmat/initial_log_head";

std::string format_log_prefix(LogId log) { return fmt::format("/trafmat/logs/{}/", log); }

std::string format_head_key(LogId log) { return format_log_prefix(log) + "head"; }

std::string format_segment_key(LogId log, std::uint64_t sequence_begin) {
  return fmt::format("{}segments/{:020}", format_log_prefix(log), sequence_begin);
}

Error make_format_error(const EtcdEntry& entry) {
  return make_error(ErrorCode::kCorrupt, "etcd key {} does not hold format version {}", entry.key,
                    kFormatVersion);
}

std::string serialize_head(const LogHead& head) {
  wire::log::LogHead message = to_wire(head);
  message.set_format_version(kFormatVersion);
  return message.SerializeAsString();
}

Task<Result<VersionedHead>> read_head(EtcdClient& etcd, std::string key) {
  TRAFMAT_CO_ASSIGN(const auto entry, co_await etcd.get_entry(std::move(key)));
  if (!entry) {
    co_return VersionedHead{};
  }
  wire::log::LogHead head;
  if (!head.ParseFromString(entry->value) || head.format_version() < kMinFormatVersion ||
      head.format_version() > kFormatVersion) {
    co_return make_format_error(*entry);
  }
  co_return VersionedHead{entry->mod_revision, from_wire(head)};
}

Task<Status> try_store_commit_end(EtcdClient& etcd, LogId log, Epoch epoch,
                                  std::uint64_t commit_end) {
  TRAFMAT_CO_ASSIGN(const VersionedHead current, co_await load_log_head(etcd, log));
  if (current.head.epoch != epoch || current.head.commit_end >= commit_end) {
    co_return Status{};
  }
  MetadataUpdate update{.log = log, .expected_revision = current.revision, .head = current.head};
  ++update.head.version;
  update.head.commit_end = commit_end;
  TRAFMAT_CO_ASSIGN(const auto revision, co_await update_log_metadata(etcd, std::move(update)));
  if (!revision) {
    co_return make_error(ErrorCode::kConflict, "the head of log {} changed during the update",
                         format_log_id(log));
  }
  co_return Status{};
}

}  // namespace

Task<Result<VersionedHead>> load_log_head(EtcdClient& etcd, LogId log) {
  TRAFMAT_CO_ASSIGN(VersionedHead current, co_await read_head(etcd, format_head_key(log)));
  if (current.revision == 0) {
    TRAFMAT_CO_ASSIGN(VersionedHead initial, co_await read_head(etcd, kInitialHeadKey));
    current.head = std::move(initial.head);
  }
  co_return current;
}

Task<Status> store_initial_head(EtcdClient& etcd, LogHead head) {
  EtcdTransaction transaction{.puts = {{kInitialHeadKey, serialize_head(head)}}};
  TRAFMAT_CO_TRY(co_await etcd.commit_transaction(std::move(transaction)));
  co_return Status{};
}

Task<Result<std::vector<StoredSegment>>> load_closed_segments(EtcdClient& etcd, LogId log,
                                                              OffsetRange sequences) {
  EtcdKeyRange keys{format_segment_key(log, sequences.begin),
                    format_segment_key(log, sequences.end)};
  TRAFMAT_CO_ASSIGN(const EtcdRangeResult range, co_await etcd.get_range(std::move(keys)));
  std::vector<StoredSegment> segments;
  wire::log::StoredSegment message;
  for (const EtcdEntry& entry : range.entries) {
    if (!message.ParseFromString(entry.value)) {
      co_return make_format_error(entry);
    }
    segments.push_back(from_wire(message));
  }
  co_return segments;
}

Task<Result<std::optional<std::int64_t>>> update_log_metadata(EtcdClient& etcd,
                                                              MetadataUpdate update) {
  const LogId log = update.log;
  EtcdTransaction transaction;
  transaction.conditions.push_back({format_head_key(log), update.expected_revision});
  transaction.puts.push_back({format_head_key(log), serialize_head(update.head)});
  for (const StoredSegment& segment : update.closed_segments) {
    transaction.puts.push_back({format_segment_key(log, segment.extent.sequences.begin),
                                to_wire(segment).SerializeAsString()});
  }
  if (update.deletes_expired_segments) {
    transaction.deletes.push_back(
        {format_segment_key(log, 0), format_segment_key(log, update.head.sequence_floor)});
  }
  TRAFMAT_CO_ASSIGN(const EtcdTransactionResult result,
                    co_await etcd.commit_transaction(std::move(transaction)));
  co_return result.succeeded ? std::optional(result.revision) : std::nullopt;
}

Task<Status> store_final_commit_end(EtcdClient& etcd, LogId log, Epoch epoch,
                                    std::uint64_t commit_end) {
  // The Leader's last update can still be in flight, and an etcd member can stop with this node.
  constexpr int kMaxAttemptCount = 3;
  for (int attempt = 1;; ++attempt) {
    Status status = co_await try_store_commit_end(etcd, log, epoch, commit_end);
    if (status || attempt == kMaxAttemptCount) {
      co_return status;
    }
  }
}

Task<Status> overwrite_log_metadata(EtcdClient& etcd, LogId log, LogMetadata metadata) {
  EtcdTransaction deletion{.deletes = {EtcdKeyRange::from_prefix(format_log_prefix(log))}};
  TRAFMAT_CO_TRY(co_await etcd.commit_transaction(std::move(deletion)));
  std::vector<StoredSegment>& remaining = metadata.closed_segments;
  MetadataUpdate update{.log = log, .head = metadata.head};
  do {
    const auto first = remaining.end() - std::min(remaining.size(), kMaxUpdateSegments);
    update.closed_segments.assign(first, remaining.end());
    remaining.erase(first, remaining.end());
    TRAFMAT_CO_ASSIGN(const auto revision, co_await update_log_metadata(etcd, update));
    if (!revision) {
      co_return make_error(ErrorCode::kConflict, "a running node changed log {} in etcd",
                           format_log_id(log));
    }
    update.expected_revision = *revision;
  } while (!remaining.empty());
  co_return Status{};
}

}  // namespace trafmat
