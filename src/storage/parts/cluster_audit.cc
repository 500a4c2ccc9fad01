#include "storage/parts/cluster_audit.h"

#include <algorithm>
#include <map>
#include <memory>
#include <set>
#include <utility>

#include "control/placement/cells.h"
#include "storage/log/cluster_environment.h"
#include "storage/log/epoch_writer.h"
#include "storage/log/task_callback.h"
#include "storage/parts/part_auditor.h"
#include "storage/parts/part_wire.h"

namespace trafmat {
namespace {

constexpr Duration kAuditTimeout = std::chrono::seconds(5);
constexpr Duration kRepairTimeout = std::chrono::seconds(30);
constexpr Duration kRequestCheckInterval = std::chrono::seconds(1);
// A batch is planned on the log's event loop, so it has only a few thousand parts.
constexpr std::size_t kMaxBatchManifestBytes = std::size_t{128} << 10;
// Bounds the frames that a batch reads between its manifests.
constexpr std::size_t kMaxBatchReadBytes = std::size_t{32} << 20;

constexpr std::size_t kMaxBatchSegmentCount = 16;

// A repair runs on event loops, which preempt queries and ingest. On a saturated node, that of a
// group that can lose a further part gets this fraction of repair_rate.
constexpr std::uint64_t kSaturatedRateDivisor = 8;

// `range` lies in one segment, and begins with an unreadable record. Returns the end of that record
// or, if its header is unreadable too, of the unreadable headers.
Task<std::uint64_t> find_unreadable_end(LogService& logs, FeedId feed, OffsetRange range) {
  if (const auto record = co_await logs.read_metadata(feed, make_packet_query(range.begin))) {
    co_return std::min(record->valid.end, range.end);
  }
  for (std::uint64_t offset = range.end - 1; range.size() > 1;
       offset = range.begin + (range.size() / 2)) {
    if (const auto record = co_await logs.read_metadata(feed, make_packet_query(offset))) {
      range.end = std::max(record->valid.begin, range.begin + 1);
    } else {
      range.begin = offset;
    }
  }
  co_return range.end;
}

// `segments` are the first ones with parts in `range`.
Task<Result<ManifestBatch>> read_batch(LogService& logs, FeedId feed, OffsetRange range,
                                       Result<std::vector<OffsetRange>> segments) {
  if (!segments) {
    co_return segments.error();
  }
  ManifestBatch batch{.range = {range.begin, range.begin}};
  std::size_t manifest_bytes = 0;
  std::size_t read_bytes = 0;
  for (const OffsetRange segment : *segments) {
    const OffsetRange selected = intersect_ranges(range, segment);
    batch.range.end = selected.begin;
    while (batch.range.end < selected.end) {
      if (manifest_bytes >= kMaxBatchManifestBytes || read_bytes >= kMaxBatchReadBytes) {
        co_return batch;
      }
      OffsetRange remaining{batch.range.end, selected.end};
      auto records = co_await logs.read_by_valid_offset(feed, remaining, kMaxBatchManifestBytes);
      if (!records) {  // The unreadable record may be a later one.
        records = co_await logs.read_by_valid_offset(feed, {remaining.begin, remaining.begin + 1},
                                                     kMaxBatchManifestBytes);
      }
      if (!records && !batch.range.empty()) {
        co_return batch;
      }
      if (!records) {
        remaining.end = co_await find_unreadable_end(logs, feed, remaining);
        co_return ManifestBatch{.range = remaining, .is_unreadable = true};
      }
      batch.segment_begins.insert(segment.begin);
      for (const auto& [metadata, payload, ledger] : *records) {
        if (is_manifest_record(payload.span())) {
          TRAFMAT_CO_ASSIGN(Manifest manifest, parse_manifest_record(payload.span()));
          batch.manifests.push_back(std::make_shared<const Manifest>(std::move(manifest)));
          manifest_bytes += payload.size();
        }
        read_bytes += payload.size();
        batch.range.end = std::min(metadata.valid.end, selected.end);
      }
    }
  }
  if (segments->size() < kMaxBatchSegmentCount) {
    batch.range = range;
  }
  co_return batch;
}

// With cells, a request takes the route and the connections of the feed's windows. Otherwise every
// leader would connect to every node. A direct call decides whether `node` fails to answer.
Task<RpcResult<wire::AuditPartsResponse>> send_audit_request(ClusterView& cluster, NodeId node,
                                                             wire::AuditPartsRequest request) {
  if (const PlacementPtr placement = cluster.get_placement(); placement->has_cells()) {
    auto response =
        co_await RpcClient::parse_response<wire::AuditPartsResponse>(cluster.send_request(
            node, kAuditPartsMethod.name, TrafficClass::kReplication,
            serialize_payload(request, {}),
            {.timeout = kAuditTimeout,
             .connection_index = kDeliveryConnectionIndex,
             .relay = Cells(placement).get_holder(placement->get_cell(node), request.feed())}));
    if (response.ok()) {
      co_return response;
    }
  }
  co_return co_await cluster.call(node, kAuditPartsMethod, request, {.timeout = kAuditTimeout});
}

}  // namespace

// Connects a PartAuditor to the cluster, on the event loop of the feed's Leader.
class ClusterAudit::FeedAudit final : public LeaderExtension, private AuditEnvironment {
 public:
  FeedAudit(ClusterAudit& owner, const LeaderAccess& access)
      : owner_(owner),
        access_(access),
        feed_(access.writer.get_log()),
        cluster_environment_(access.executor, owner.cluster_),
        scope_(cluster_environment_),
        auditor_(feed_, access.writer.get_epoch(), owner.config_, access.placement, *this,
                 access.repair_limiter) {
    // A truncation can have lowered the floor, and a node refuses parts until it has learned that.
    if (const LogTail tail = access.leader.get_tail();
        !tail.truncations.empty() && tail.valid_floor > 0) {
      owner_.audit_requests_[feed_] = true;
    }
    check_audit_requests();
    schedule_callback(kRequestCheckInterval, [this] { check_acceptance_requests(); });
  }

  void set_placement(PlacementPtr placement) override {
    auditor_.set_placement(std::move(placement));
  }

  void handle_commit(const LogRecord& record) override {
    if (is_manifest_record(record.payload.span())) {
      if (const Result<Manifest> manifest = parse_manifest_record(record.payload.span())) {
        auditor_.add_manifest(*manifest);
      }
    }
  }

  void add_status(LogStatus& status) const override { auditor_.add_status(status); }

 private:
  void check_audit_requests() {
    if (owner_.audit_requests_[feed_].exchange(false)) {
      return auditor_.activate();
    }
    schedule_callback(kRequestCheckInterval, [this] { check_audit_requests(); });
  }

  void check_acceptance_requests() {
    if (access_.leader.is_ready() && access_.leader.take_ended_loss()) {
      auditor_.verify_all_parts();
    }
    if (auditor_.has_unavailable_group() && access_.leader.is_ready()) {
      access_.leader.check_acceptance_request();
    }
    schedule_callback(2 * kRequestCheckInterval, [this] { check_acceptance_requests(); });
  }

  template <typename T, typename Callback>
  void run_task(Task<T> task, Callback done) {
    spawn_with_callback(access_.executor, std::move(task), scope_.guard_callback(std::move(done)));
  }

  [[nodiscard]] TimePoint get_time() const override { return Clock::now(); }

  void schedule_callback(Duration delay, std::function<void()> callback) override {
    scope_.schedule_callback(delay, std::move(callback));
  }

  [[nodiscard]] LogExtent get_extent() const override {
    const LogTail tail = access_.leader.get_tail();
    return {tail.valid_floor, tail.valid_end, access_.writer.get_appended_end()};
  }

  [[nodiscard]] PartLosses get_part_losses() const override {
    return access_.leader.get_part_losses();
  }

  void store_part_losses(PartLosses losses) override {
    access_.leader.store_part_losses(std::move(losses));
  }

  void read_manifests(OffsetRange range, std::function<void(Result<ManifestBatch>)> done) override {
    run_task(read_batch(owner_.logs_, feed_, range,
                        access_.leader.find_part_segments(range, kMaxBatchSegmentCount)),
             [done = std::move(done),
              lost_ranges = access_.leader.find_lost_ranges(range)](Result<ManifestBatch> batch) {
               if (batch) {
                 batch->lost_ranges = lost_ranges;
               }
               done(std::move(batch));
             });
  }

  void call_holder(NodeId node, AuditRequest request,
                   std::function<void(Result<AuditResponse>)> done) override {
    run_task(
        send_audit_request(owner_.cluster_, node, to_wire(request)),
        [done = std::move(done)](const RpcResult<wire::AuditPartsResponse>& response) {
          done(response ? Result<AuditResponse>(from_wire(response->message)) : response.error());
        });
  }

  void repair_part(const PartRepair& repair, std::function<void(Status)> done) override {
    if (repair.tolerance > 0 && owner_.workers_.is_saturated()) {
      std::ignore = access_.repair_limiter.charge_bytes(
          (kSaturatedRateDivisor - 1) * repair.read_bytes, Clock::now());
    }
    wire::RepairPartRequest request;
    request.set_index(repair.index);
    run_task(owner_.cluster_.call(repair.target, kRepairPartMethod, request,
                                  {.timeout = kRepairTimeout,
                                   .attachments = {encode_manifest_record(*repair.manifest, {})}}),
             [done = std::move(done)](const auto& response) {
               done(response ? Status{} : response.error());
             });
  }

  void verify_frame(ManifestPtr manifest, std::function<void(Status)> done) override {
    run_task(owner_.frame_verifier_(std::move(manifest)), std::move(done));
  }

  ClusterAudit& owner_;
  const LeaderAccess access_;
  const FeedId feed_;
  ClusterEnvironment cluster_environment_;
  ScopedEnvironment scope_;
  PartAuditor auditor_;
};

ClusterAudit::ClusterAudit(const LogConfig& config, const WorkerPool& workers, ClusterView& cluster,
                           LogService& logs, PartStore& store, FrameVerifier frame_verifier)
    : config_(config),
      workers_(workers),
      cluster_(cluster),
      logs_(logs),
      store_(store),
      frame_verifier_(std::move(frame_verifier)),
      holder_(cluster.get_incarnation(), store) {
  logs.set_leader_extension(
      [this](const LeaderAccess& access) { return std::make_unique<FeedAudit>(*this, access); });
  cluster.get_rpc_server().register_handler(
      kAuditPartsMethod, [this](const RpcRequest<wire::AuditPartsRequest>& call) {
        return serve_audit(from_wire(call.message));
      });
  cluster.get_rpc_server().register_handler(kRequestAuditMethod,
                                            [this](RpcRequest<wire::RequestAuditRequest> call)
                                                -> Task<RpcResult<wire::PartAcknowledgement>> {
                                              if (call.message.feed() < kMaxFeedCount) {
                                                audit_requests_[call.message.feed()] = true;
                                              }
                                              co_return wire::PartAcknowledgement();
                                            });
}

void ClusterAudit::start(const Executor& executor) {
  spawn_task(executor, request_audits_periodically());
  spawn_task(executor, release_damage_periodically());
  spawn_task(executor, remove_retired_orphans_periodically());
}

// The holder checks the request's stamp after the wait, so a delayed request is still refused.
Task<RpcResult<wire::AuditPartsResponse>> ClusterAudit::serve_audit(AuditRequest request) {
  // The leader then repairs the parts elsewhere, as those of a node that is down.
  TRAFMAT_CO_TRY(store_.check_progress());
  PartSelection selection{.frames = {{request.feed, request.listed_range},
                                     {request.feed, {request.committed_end, UINT64_MAX}}}};
  std::ranges::transform(request.removals, std::back_inserter(selection.frames), get_frame_start);
  TRAFMAT_CO_ASSIGN(const PartPin pin, co_await store_.pin_parts(std::move(selection)));
  const std::lock_guard lock(holder_mutex_);
  TRAFMAT_CO_ASSIGN(const AuditResponse response, holder_.handle_request(request));
  co_return to_wire(response);
}

Task<> ClusterAudit::request_audits_periodically() {
  while (true) {
    co_await sleep_for(2 * get_poll_interval(*cluster_.get_placement()));
    std::unique_lock lock(holder_mutex_);
    const std::vector<FeedId> feeds = holder_.take_unaudited_feeds();
    lock.unlock();
    const PlacementPtr placement = cluster_.get_placement();
    for (const FeedId feed : feeds) {
      wire::RequestAuditRequest request;
      request.set_feed(feed);
      // The request is repeated until the leader audits this node.
      std::ignore = cluster_.call(placement->get_log_leader(feed), kRequestAuditMethod, request);
    }
  }
}

// Unreadable bytes are kept until the leaders report complete groups without them.
Task<> ClusterAudit::release_damage_periodically() {
  while (true) {
    const Duration poll_interval = get_poll_interval(*cluster_.get_placement());
    co_await sleep_for(poll_interval);
    // Each leader has since received this node's summary, or counts the node as absent.
    const TimePoint time = Clock::now() - (2 * poll_interval) - kAuditTimeout;
    if (!store_.has_damage_before(time)) {
      continue;
    }
    std::set<FeedId> degraded_feeds;
    for (const LogStatus& status : co_await logs_.get_log_statuses()) {
      if (is_feed_log(status.log) &&
          (!status.problem.empty() || status.degraded_segment_count != 0 ||
           status.unavailable_segment_count != 0)) {
        degraded_feeds.insert(status.log);
      }
    }
    store_.release_damage(time, degraded_feeds);
  }
}

// An auditor removes only the orphans that the committed log has passed, and a closed log never
// passes those after its end.
Task<> ClusterAudit::remove_retired_orphans_periodically() {
  std::map<FeedId, std::uint64_t> final_ends;
  while (true) {
    co_await sleep_for(get_poll_interval(*cluster_.get_placement()));
    const PlacementPtr placement = cluster_.get_placement();
    const std::vector<FeedId> stored_feeds = store_.list_feeds();
    std::vector<LogId> logs;
    for (const FeedInfo& feed : placement->feeds) {
      if (feed.is_retired && !final_ends.contains(feed.id) &&
          std::ranges::binary_search(stored_feeds, feed.id)) {
        logs.push_back(feed.id);
      }
    }
    if (!logs.empty()) {
      const auto tails = co_await logs_.get_tails(logs, Consistency::kConfirmed);
      for (std::size_t index = 0; index < logs.size(); ++index) {
        if (tails[index] && tails[index]->is_closed) {
          final_ends[logs[index]] = tails[index]->valid_end;
        }
      }
    }
    for (const auto& [feed, valid_end] : final_ends) {
      co_await remove_parts_from(feed, valid_end);
    }
  }
}

Task<> ClusterAudit::remove_parts_from(FeedId feed, std::uint64_t valid_offset) {
  PartSelection selection{.frames = {{feed, {valid_offset, UINT64_MAX}}}};
  const Result<PartPin> pin = co_await store_.pin_parts(std::move(selection));
  std::vector<PartId> ids;
  for (const PartInfo& part : store_.list_parts(feed, {valid_offset, UINT64_MAX})) {
    ids.push_back(part.id);
  }
  store_.remove_parts(ids);
  store_.set_committed_end(feed, valid_offset);
}

}  // namespace trafmat
