#include "query/labels/label_store.h"

#include <xxhash.h>

#include <algorithm>
#include <utility>

#include "common/text.h"
#include "control/cluster_view.h"
#include "storage/log/log_service.h"

namespace trafmat {
namespace {

constexpr RpcMethod<wire::AppendLabelTableRequest, wire::AppendLabelTableResponse> kAppendMethod{
    "labels.append", TrafficClass::kBulk};

constexpr Duration kAppendTimeout = std::chrono::seconds(20);
// The newest table stays even if it exceeds this fraction of the budget.
constexpr std::size_t kCacheShareDivisor = 32;
constexpr std::size_t kDigestLength = 16;
// The memory that parsing takes, relative to the record.
constexpr std::size_t kParsedSizeFactor = 8;

std::string format_digest_suffix(ByteSpan table) {
  return fmt::format("-{:016x}", XXH3_64bits(table.data(), table.size()));
}

Result<std::uint64_t> parse_sequence(std::string_view version) {
  const std::size_t dash = version.find('-');
  const auto sequence = parse_integer("", version.substr(0, dash), 0, UINT64_MAX - 1);
  if (!sequence || dash == std::string_view::npos || version.size() != dash + 1 + kDigestLength) {
    return make_error(ErrorCode::kInvalidArgument,
                      "label_version={} must be the label_version of an earlier answer", version);
  }
  return *sequence;
}

}  // namespace

LabelStore::LabelStore(ServiceContext& context, ClusterView& cluster, LogService& logs)
    : context_(context),
      cluster_(cluster),
      logs_(logs),
      executor_(context.runtime.get_next_executor()),
      tables_(context.memory, context.memory.get_limit_bytes() / kCacheShareDivisor) {
  cluster.get_rpc_server().register_handler(kAppendMethod, executor_, [this](auto request) {
    return append_table(std::move(request.attachments));
  });
}

Task<Result<std::string>> LabelStore::store_table(SharedBytes table, std::string previous_version) {
  const std::string suffix = format_digest_suffix(table.span());
  if (previous_version.ends_with(suffix) && co_await read_record(previous_version)) {
    co_return previous_version;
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
  co_return std::to_string(response->message.sequence()) + suffix;
}

Task<RpcResult<wire::AppendLabelTableResponse>> LabelStore::append_table(Attachments attachments) {
  const std::shared_ptr<LogWriter> log = logs_.find_writer(kLabelLog);
  if (log == nullptr || is_appending_ || attachments.size() != 1) {
    co_return Error{ErrorCode::kUnavailable,
                    "it does not lead the log, or is storing another table"};
  }
  const LogTail tail = log->get_tail();
  const std::uint64_t sequence = tail.sequence_end;
  TRAFMAT_CO_ASSIGN(const Future<Status> commit,
                    log->append({{.sequences = {sequence, sequence + 1},
                                  .time = std::max(tail.time, cluster_.get_cluster_time())},
                                 std::move(attachments.front())}));
  // The next record continues the committed tail, so only one can be pending.
  is_appending_ = true;
  Status status = co_await commit.wait();
  is_appending_ = false;
  TRAFMAT_CO_TRY(std::move(status));
  wire::AppendLabelTableResponse response;
  response.set_sequence(sequence);
  co_return response;
}

Task<Result<LabelTablePtr>> LabelStore::load_table(std::string version) {
  return run_on(executor_, find_or_read_table(std::move(version)));
}

Task<Result<LabelTablePtr>> LabelStore::find_or_read_table(std::string version) {
  if (LabelTablePtr table = tables_.find_value(version)) {
    co_return table;
  }
  TRAFMAT_CO_ASSIGN(LabelTablePtr table,
                    co_await running_reads_.run_task(version, read_table(version)));
  tables_.insert_value(version, table, table->get_memory_bytes());
  co_return table;
}

Task<Result<SharedBytes>> LabelStore::read_record(std::string version) {
  TRAFMAT_CO_ASSIGN(const std::uint64_t sequence, parse_sequence(version));
  const auto records = co_await logs_.read_by_sequence(kLabelLog, {sequence, sequence + 1}, 1);
  if (records && version.ends_with(format_digest_suffix(records->front().payload.span()))) {
    co_return records->front().payload;
  }
  if (!records) {
    // Only a confirmed tail proves that the record does not exist.
    const auto tails = co_await logs_.get_tails({kLabelLog}, Consistency::kConfirmed);
    if (!tails.front() || sequence < tails.front()->sequence_end) {
      co_return records.error();
    }
  }
  co_return make_error(ErrorCode::kExpired,
                       "this cluster has no label table with label_version={}; set it again",
                       version);
}

Task<Result<LabelTablePtr>> LabelStore::read_table(std::string version) {
  TRAFMAT_CO_ASSIGN(const SharedBytes bytes, co_await read_record(version));
  const MemoryReservation reservation =
      co_await context_.memory.reserve_for_job(kParsedSizeFactor * bytes.size());
  TRAFMAT_CO_ASSIGN(LabelTable table, co_await context_.workers.run(Priority::kQuery, [&] {
    return LabelTable::parse(bytes.span());
  }));
  co_return std::make_shared<const LabelTable>(std::move(table));
}

}  // namespace trafmat
