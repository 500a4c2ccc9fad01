#include "storage/log/replicated_log_service.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "storage/log/leader/leader_server.h"
#include "storage/log/maintenance/scrubber.h"
#include "storage/log/replica/replica_service.h"
#include "storage/log/wire_format.h"

namespace trafmat {

namespace {

using wire::log::LeaderAnswer;
using wire::log::LeaderQuery;

constexpr std::size_t kMemoryShareDivisor = 16;

// Converts one field of each answer.
template <typename Value, typename Message>
Task<std::vector<Result<Value>>> query_field(Task<std::vector<Result<LeaderAnswer>>> query,
                                             const Message& (LeaderAnswer::*get_field)() const) {
  const auto answers = co_await std::move(query);
  std::vector<Result<Value>> values;
  values.reserve(answers.size());
  for (const Result<LeaderAnswer>& answer : answers) {
    values.push_back(answer.ok() ? Result<Value>(from_wire((*answer.*get_field)()))
                                 : answer.error());
  }
  co_return values;
}

// All of its parts run on one event loop: they handle a few events per record and copy no payload.
class ReplicatedLogService final : public LogService {
 public:
  ReplicatedLogService(ServiceContext& context, const LogConfig& config, ClusterView& cluster,
                       SegmentStore& store)
      : executor_(context.runtime.get_next_executor()),
        cluster_(cluster),
        store_(store),
        cache_(context.memory, config.max_cache_bytes),
        transfer_memory_(context.memory, store),
        replica_(executor_, cluster, store, transfer_memory_),
        scrubber_(config, cluster, replica_, transfer_memory_),
        reader_(cluster, cache_, store_, context.memory),
        host_(executor_, config, cluster, transfer_memory_),
        server_(executor_, cluster.get_rpc_server(), host_, reader_),
        relay_(executor_, cluster) {
    prometheus::Counter& takeovers =
        context.metrics.get_counter("log_takeovers_total", "Epochs that this node has started.");
    prometheus::Counter& committed_bytes = context.metrics.get_counter(
        "log_committed_bytes_total", "Payload bytes that this node has committed as a leader.");
    host_.add_writer_listener([&takeovers](const auto&) { takeovers.Increment(); });
    host_.add_commit_listener([this, &committed_bytes](LogId log, Epoch, const LogRecord& record) {
      committed_bytes.Increment(static_cast<double>(record.payload.size()));
      cache_.insert_record(log, record);
      if (is_feed_log(log)) {
        cluster_.record_feed_bytes(log, record.payload.size());
      }
    });
  }

  void add_writer_listener(WriterListener listener) override {
    host_.add_writer_listener(std::move(listener));
  }

  void add_commit_listener(CommitListener listener) override {
    host_.add_commit_listener(std::move(listener));
  }

  void set_leader_extension(const LeaderExtensionFactory& factory) override {
    host_.set_extension_factory(factory);
  }

  void start() override {
    cluster_.subscribe(
        executor_, [this](PlacementPtr placement) { host_.set_placement(std::move(placement)); });
    scrubber_.start(executor_);
  }

  Task<Status> stop_leaders() override { return run_on(executor_, host_.stop_leaders()); }

  [[nodiscard]] std::shared_ptr<LogWriter> find_writer(LogId log) const override {
    return host_.find_writer(log);
  }

  Task<std::vector<Result<LogTail>>> get_tails(std::vector<LogId> logs,
                                               Consistency consistency) override {
    std::vector<LeaderQuery> queries;
    for (const LogId log : logs) {
      queries.emplace_back(make_leader_query(log))
          .set_tail_consistency(static_cast<std::uint32_t>(consistency));
    }
    return query_field<LogTail>(relay_.send_queries(std::move(queries)), &LeaderAnswer::tail);
  }

  Task<std::vector<Result<Boundary>>> find_boundaries(std::vector<BoundaryKey> keys) override {
    std::vector<LeaderQuery> queries;
    for (const BoundaryKey& key : keys) {
      queries.emplace_back(make_leader_query(key.log)).set_boundary_offset(key.valid_offset);
    }
    return query_field<Boundary>(query_leaders(cluster_, std::move(queries)),
                                 &LeaderAnswer::boundary);
  }

  Task<Result<std::vector<RangeLocation>>> locate_range(LogId log, OffsetRange valid) override {
    return run_on(executor_, reader_.locate_range(log, valid));
  }

  [[nodiscard]] std::size_t estimate_record_bytes(LogId log, OffsetRange valid) const override {
    return store_.estimate_record_bytes(log, valid);
  }

  Task<Result<std::vector<LogRecord>>> read_by_valid_offset(LogId log, OffsetRange valid,
                                                            std::size_t max_bytes) override {
    return read_records(
        log, {.key = RecordQueryKey::kValidOffset, .range = valid, .max_bytes = max_bytes});
  }

  Task<Result<std::vector<LogRecord>>> read_by_sequence(LogId log, OffsetRange sequences,
                                                        std::size_t max_bytes) override {
    return read_records(
        log, {.key = RecordQueryKey::kSequence, .range = sequences, .max_bytes = max_bytes});
  }

  Task<Result<RecordMetadata>> read_metadata(LogId log, SegmentReadRequest query) override {
    query.max_bytes = 1;
    query.with_payload = false;
    TRAFMAT_CO_ASSIGN(std::vector<LogRecord> records, co_await read_records(log, query));
    co_return std::move(records.front().metadata);
  }

  Task<Result<LogRecord>> read_by_time(LogId log, UnixMicros time) override {
    TRAFMAT_CO_ASSIGN(std::vector<LogRecord> records,
                      co_await read_records(log, {.key = RecordQueryKey::kTime, .time = time}));
    co_return std::move(records.front());
  }

  Task<std::vector<LogStatus>> get_log_statuses() override {
    const PlacementPtr placement = cluster_.get_placement();
    const std::vector<LogId> logs = list_logs(*placement);
    std::vector<LeaderQuery> queries;
    for (const LogId log : logs) {
      queries.emplace_back(make_leader_query(log)).set_status(true);
    }
    auto answers = co_await query_field<LogStatus>(relay_.send_queries(std::move(queries)),
                                                   &LeaderAnswer::status);
    std::vector<LogStatus> statuses(logs.size());
    for (std::size_t index = 0; index < logs.size(); ++index) {
      if (answers[index].ok()) {
        statuses[index] = std::move(*answers[index]);
      } else {
        statuses[index].problem = answers[index].error().message;
        statuses[index].degraded_segment_count = 1;  // Its open segment may have a single copy.
      }
      statuses[index].log = logs[index];
      statuses[index].leader = placement->get_log_leader(logs[index]);
    }
    co_return statuses;
  }

  Task<std::vector<LogStatus>> get_local_log_statuses() override {
    return call_on(executor_, [this] { return host_.get_statuses(); });
  }

  Task<ReplicaStatus> get_replica_status() override {
    return call_on(executor_, [this] {
      const Replica& replica = replica_.get_replica();
      Status health = store_.check_progress();
      health = health ? store_.check_readable() : health;
      return ReplicaStatus{.problem = !health            ? health.error().message
                                      : store_.is_full() ? kFullDiskProblem
                                                         : "",
                           .corrupt_segment_count = replica.list_corrupt_copies().size(),
                           .scrubbed_bytes = scrubber_.get_scrubbed_bytes(),
                           .cached_bytes = cache_.get_byte_count()};
    });
  }

 private:
  Task<Result<std::vector<LogRecord>>> read_records(LogId log, const SegmentReadRequest& query) {
    return run_on(executor_, reader_.read_records(log, query));
  }

  Executor executor_;
  ClusterView& cluster_;
  SegmentStore& store_;
  RecordCache cache_;
  TransferMemory transfer_memory_;
  ReplicaService replica_;
  Scrubber scrubber_;
  LogReader reader_;
  LeaderHost host_;
  LeaderServer server_;
  LeaderRelay relay_;
};

}  // namespace

std::unique_ptr<LogService> make_log_service(ServiceContext& context, LogConfig config,
                                             ClusterView& cluster, SegmentStore& store) {
  const std::size_t memory_share = context.memory.get_limit_bytes() / kMemoryShareDivisor;
  config.max_pending_bytes = std::min(config.max_pending_bytes, memory_share);
  config.max_cache_bytes = std::min(config.max_cache_bytes, 2 * memory_share);
  config.disk_reserve_bytes = store.get_status().reserve_bytes;
  // A transfer holds a chunk and one more record, without a reservation.
  constexpr std::size_t kBytesPerTransfer = std::size_t{8} << 20;
  config.max_transfer_count =
      std::clamp<std::size_t>(memory_share / kBytesPerTransfer, 1, config.max_transfer_count);
  return std::make_unique<ReplicatedLogService>(context, config, cluster, store);
}

}  // namespace trafmat
