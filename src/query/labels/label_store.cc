#include "query/labels/label_store.h"

#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <xxhash.h>

#include <algorithm>
#include <utility>

#include "common/text.h"
#include "control/cluster_view.h"
#include "storage/log/log_service.h"
#include "storage/log/loss_lookup.h"

namespace trafmat {
namespace {

constexpr RpcMethod<wire::AppendLabelTableRequest, wire::AppendLabelTableResponse> kAppendMethod{
    "labels.append", TrafficClass::kBulk};

constexpr Duration kAppendTimeout = std::chrono::seconds(20);
// The newest table stays even if it exceeds this fraction of the budget.
constexpr std::size_t kCacheShareDivisor = 32;
constexpr std::size_t kDigestLength = 16;
constexpr FeatureVersion kKeyedDigestFeatureVersion = 5;
constexpr std::size_t kMaxRecentVersionCount = 64;
constexpr Duration kMemoryTimeout = std::chrono::seconds(10);
constexpr Duration kMemoryPollInterval = std::chrono::milliseconds(5);

struct ReservedTable {
  LabelTable table;
  MemoryReservation reservation;
};

std::vector<std::string> split_versions(const std::string& list) {
  return absl::StrSplit(list, ',', absl::SkipEmpty());
}

bool has_any_suffix(std::string_view version, const std::array<std::string, 2>& suffixes) {
  return version.ends_with(suffixes[0]) || version.ends_with(suffixes[1]);
}

}  // namespace

Result<std::uint64_t> parse_label_sequence(std::string_view version) {
  const std::size_t dash = version.find('-');
  const auto sequence = parse_integer("", version.substr(0, dash), 0, UINT64_MAX - 1);
  if (!sequence || dash == std::string_view::npos || version.size() != dash + 1 + kDigestLength) {
    return make_error(ErrorCode::kInvalidArgument,
                      "label_version={} must be the label_version of an earlier answer", version);
  }
  return *sequence;
}

LabelStore::LabelStore(ServiceContext& context, ClusterView& cluster, LogService& logs,
                       const AnonymizationKey& key)
    : context_(context),
      cluster_(cluster),
      logs_(logs),
      key_(key),
      executor_(context.runtime.get_next_executor()) {
  cluster.get_rpc_server().register_handler(kAppendMethod, executor_, [this](auto request) {
    return append_table(std::move(request.attachments));
  });
}

// Without the key, a client could compute the digest of each pseudonym of a prefix that it uploads.
std::array<std::string, 2> LabelStore::list_digest_suffixes(ByteSpan table) const {
  const std::string unkeyed = fmt::format("-{:016x}", XXH3_64bits(table.data(), table.size()));
  const AesKey keyed = derive_key(key_, "label version" + unkeyed);
  return {unkeyed,
          fmt::format("-{:02x}", fmt::join(std::span(keyed).first(kDigestLength / 2), ""))};
}

bool LabelStore::uses_keyed_digests() const {
  return cluster_.get_placement()->feature_version >= kKeyedDigestFeatureVersion;
}

Task<bool> LabelStore::has_table(std::string version) {
  co_return (co_await read_record(std::move(version))).ok();
}

Task<Result<std::string>> LabelStore::store_table(SharedBytes table, std::string previous_version) {
  const std::array<std::string, 2> suffixes = list_digest_suffixes(table.span());
  const auto tails = co_await logs_.get_tails({kLabelLog}, Consistency::kCommitted);
  for (const std::string& version :
       split_versions(previous_version + "," + (tails.front() ? tails.front()->checkpoint : ""))) {
    if (has_any_suffix(version, suffixes) && co_await has_table(version)) {
      co_return version;
    }
  }
  const NodeId leader = cluster_.get_placement()->get_log_leader(kLabelLog);
  if (leader == kNoNode) {
    co_return Error{ErrorCode::kUnavailable, "the log of the label tables has no leader yet"};
  }
  const CallOptions options{.timeout = kAppendTimeout, .attachments = {std::move(table)}};
  const auto response = co_await cluster_.call(leader, kAppendMethod, {}, options);
  if (!response) {
    const ErrorCode code = response.error().code;
    co_return make_error(code == ErrorCode::kNotLeader ? ErrorCode::kUnavailable : code,
                         "cannot store the label table on node={}: {}", leader,
                         response.error().message);
  }
  const bool is_keyed = uses_keyed_digests() || response->message.requires_keyed_digest();
  co_return std::to_string(response->message.sequence()) + suffixes[is_keyed ? 1 : 0];
}

Task<RpcResult<wire::AppendLabelTableResponse>> LabelStore::append_table(Attachments attachments) {
  const std::shared_ptr<LogWriter> log = logs_.find_writer(kLabelLog);
  if (log == nullptr || is_appending_ || attachments.size() != 1) {
    co_return Error{ErrorCode::kUnavailable,
                    "it does not lead the log, or is storing another table"};
  }
  const LogTail tail = log->get_tail();
  const std::uint64_t sequence = tail.sequence_end;
  std::vector<std::string> versions;  // Newest first.
  if (uses_keyed_digests()) {
    versions = split_versions(fmt::format(
        "{}{},{}", sequence, list_digest_suffixes(attachments.front().span())[1], tail.checkpoint));
    versions.resize(std::min(versions.size(), kMaxRecentVersionCount));
  }
  TRAFMAT_CO_ASSIGN(const Future<Status> commit,
                    log->append({{.sequences = {sequence, sequence + 1},
                                  .time = std::max(tail.time, cluster_.get_cluster_time()),
                                  .checkpoint = fmt::format("{}", fmt::join(versions, ","))},
                                 std::move(attachments.front())}));
  // The next record continues the committed tail, so only one can be pending.
  is_appending_ = true;
  Status status = co_await commit.wait();
  is_appending_ = false;
  TRAFMAT_CO_TRY(std::move(status));
  wire::AppendLabelTableResponse response;
  response.set_sequence(sequence);
  response.set_requires_keyed_digest(!versions.empty());
  co_return response;
}

Task<Result<LabelTablePtr>> LabelStore::load_table(std::string version) {
  return run_on(executor_, find_or_read_table(std::move(version)));
}

Task<Result<LabelTablePtr>> LabelStore::find_or_read_table(std::string version) {
  std::erase_if(tables_, [](const auto& entry) { return entry.second.expired(); });
  LabelTablePtr table = tables_[version].lock();
  if (table == nullptr) {
    // The size of a record is unknown before it is read, so one is read at a time. It is shared
    // work, because the analysts that wait for it can hold all of their share of the memory.
    TRAFMAT_CO_ASSIGN(
        table, co_await running_reads_.run_task(
                   version, read_slot_.run_task(1, run_in_context(nullptr, read_table(version)))));
    tables_[version] = table;
  }
  keep_recent_table(table);
  co_return table;
}

void LabelStore::keep_recent_table(const LabelTablePtr& table) {
  if (is_waiting_for_memory_) {
    return;
  }
  std::erase(recent_tables_, table);
  recent_tables_.push_back(table);
  std::size_t byte_count = 0;
  const auto first_evicted =
      std::find_if(recent_tables_.rbegin() + 1, recent_tables_.rend(), [&](const auto& entry) {
        byte_count += entry->get_memory_bytes();
        return byte_count > context_.memory.get_limit_bytes() / kCacheShareDivisor;
      });
  recent_tables_.erase(recent_tables_.begin(), first_evicted.base());
}

Task<Result<SharedBytes>> LabelStore::read_record(std::string version) {
  TRAFMAT_CO_ASSIGN(const std::uint64_t sequence, parse_label_sequence(version));
  const auto records = co_await logs_.read_by_sequence(kLabelLog, {sequence, sequence + 1}, 1);
  if (records) {
    // Only a record from before feature version 5, which has no checkpoint, has an unkeyed version.
    const LogRecord& record = records->front();
    const auto [unkeyed, keyed] = list_digest_suffixes(record.payload.span());
    if (version.ends_with(keyed) ||
        (version.ends_with(unkeyed) && record.metadata.checkpoint.empty())) {
      co_return record.payload;
    }
  } else {
    // Only a confirmed tail proves that the record does not exist.
    const auto tails = co_await logs_.get_tails({kLabelLog}, Consistency::kConfirmed);
    if (!tails.front() || sequence < tails.front()->sequence_end) {
      co_return co_await convert_accepted_loss(logs_, kLabelLog, sequence, records.error());
    }
  }
  co_return make_error(ErrorCode::kExpired,
                       "this cluster has no label table with label_version={}; set it again",
                       version);
}

// All tables share half of the budget, but one can always be loaded.
Task<Status> LabelStore::wait_for_table_memory(std::size_t byte_count) {
  const auto has_memory = [&] {
    std::size_t used_bytes = 0;
    for (const auto& [version, entry] : tables_) {
      const LabelTablePtr table = entry.lock();
      used_bytes += table == nullptr ? 0 : table->get_memory_bytes();
    }
    return used_bytes == 0 || used_bytes + byte_count <= context_.memory.get_limit_bytes() / 2;
  };
  const TimePoint deadline = Clock::now() + kMemoryTimeout;
  for (is_waiting_for_memory_ = true; !has_memory() && Clock::now() < deadline;) {
    recent_tables_.clear();
    co_await sleep_for(kMemoryPollInterval);
  }
  is_waiting_for_memory_ = false;
  co_return has_memory()
      ? Status{}
      : Error{ErrorCode::kOverloaded, "queries by other label tables use this node's memory"};
}

Task<Result<LabelTablePtr>> LabelStore::read_table(std::string version) {
  TRAFMAT_CO_ASSIGN(const SharedBytes bytes, co_await read_record(version));
  const std::size_t parse_bytes = co_await context_.workers.run(
      Priority::kQuery, [&] { return LabelTable::estimate_parse_bytes(bytes.span()); });
  // An upload needs more, so this table was set before the cluster had such a small node.
  if (parse_bytes > context_.memory.get_limit_bytes()) {
    co_return make_error(ErrorCode::kTooLarge,
                         "the table with label_version={} needs {}, too much for node={}; raise "
                         "its memory_limit, or set a smaller table",
                         version, format_byte_size(parse_bytes), cluster_.get_node_id());
  }
  const std::size_t byte_count = std::min(parse_bytes, context_.memory.get_limit_bytes() / 5 * 3);
  TRAFMAT_CO_TRY(co_await wait_for_table_memory(byte_count));
  MemoryReservation reservation = co_await context_.memory.reserve_for_job(byte_count);
  TRAFMAT_CO_ASSIGN(LabelTable table, co_await context_.workers.run(Priority::kQuery, [&] {
    return LabelTable::parse(bytes.span());
  }));
  reservation.shrink_to(table.get_memory_bytes());
  const auto reserved = std::make_shared<const ReservedTable>(
      ReservedTable{std::move(table), std::move(reservation)});
  co_return LabelTablePtr(reserved, &reserved->table);
}

}  // namespace trafmat
