#include "simulation/simulated_process.h"

#include "simulation/simulated_cluster.h"
#include "simulation/trace_format.h"

namespace trafmat::simulation {
namespace {

constexpr Duration kRestartDelay = 200ms;
constexpr Duration kScrubInterval = 5s;
constexpr Duration kAuditRequestInterval = 2s;

}  // namespace

SimulatedProcess::SimulatedProcess(SimulatedCluster& cluster, Member self)
    : cluster_(cluster),
      self_(self),
      clock_offset_(cluster.simulator.draw_duration(10s)),
      placement_(cluster.get_placement()),
      replica_(self.incarnation, cluster.get_disk(self.node),
               cluster.get_disk(self.node).load_copies()),
      repair_limiter_(cluster.scenario.config.repair_bytes_per_second),
      is_audit_due_(!cluster.get_disk(self.node).get_files().empty()) {
  schedule_callback(cluster.simulator.draw_duration(kScrubInterval), [this] { scrub_copies(); });
  schedule_callback(kAuditRequestInterval, [this] { send_audit_request(); });
}

template <typename... Args>
std::function<void(Args...)> SimulatedProcess::bind_callback(
    std::function<void(Args...)> callback) {
  return [this, lifetime = std::weak_ptr(lifetime_),
          callback = std::move(callback)](Args... arguments) {
    if (lifetime.expired()) {
      return;
    }
    if (get_time() >= paused_until_) {
      return callback(std::move(arguments)...);
    }
    run_action([callback, arguments...] { callback(arguments...); });
  };
}

TimePoint SimulatedProcess::get_time() const { return cluster_.simulator.get_time(); }

UnixMicros SimulatedProcess::get_wall_time() const {
  return (get_time().time_since_epoch() + clock_offset_ + 24h) / 1us;
}

void SimulatedProcess::schedule_callback(Duration delay, std::function<void()> callback) {
  cluster_.simulator.schedule_event(delay, bind_callback(std::move(callback)));
}

void SimulatedProcess::call_replica(NodeId node, ReplicaRequest request, Duration timeout,
                                    ReplicaCallback done) {
  if (cluster_.simulator.is_tracing()) {
    const std::string call = fmt::format("{}->{} {}", self_.node, node, format_request(request));
    cluster_.simulator.trace_event("{}", call);
    done = [this, call, done](const Result<ReplicaResponse>& response) {
      cluster_.simulator.trace_event("{}: {}", call, format_response(response));
      done(response);
    };
  }
  cluster_.call_process<ReplicaResponse>(
      self_.node, node, timeout,
      [request = std::make_shared<ReplicaRequest>(std::move(request))](
          SimulatedProcess& process, const ReplicaCallback& respond) {
        process.handle_request(*request, respond);
      },
      bind_callback(std::move(done)));
}

void SimulatedProcess::load_head(LogId, HeadCallback done) {
  cluster_.etcd.load_head(self_.node, bind_callback(std::move(done)));
}

void SimulatedProcess::load_segments(LogId, OffsetRange sequences, SegmentsCallback done) {
  cluster_.etcd.load_segments(self_.node, sequences, bind_callback(std::move(done)));
}

void SimulatedProcess::update_metadata(MetadataUpdate update, UpdateCallback done) {
  cluster_.etcd.update_metadata(self_.node, std::move(update), bind_callback(std::move(done)));
}

void SimulatedProcess::run_action(std::function<void()> action) {
  get_time() >= paused_until_ ? action()
                              : schedule_callback(paused_until_ - get_time(), std::move(action));
}

void SimulatedProcess::set_placement(const PlacementPtr& placement) {
  if (placement->version <= placement_->version) {
    return;
  }
  placement_ = placement;
  cluster_.simulator.trace_event("node {} has placement {}", self_.node, placement->version);
  if (!is_assigned()) {
    stop_leader();
  } else if (leader_) {
    leader_->set_placement(placement);
  } else {
    start_leader();
  }
}

void SimulatedProcess::handle_request(ReplicaRequest request, const ReplicaCallback& respond) {
  if (request.operation == ReplicaOperation::kFenceOpen) {
    if (const std::optional<ReplicaResponse> forged = forge_fence_response(request.segment)) {
      return respond(*forged);
    }
  }
  replica_.handle_request(std::move(request), respond);
}

bool SimulatedProcess::is_assigned() const {
  return placement_->find_node(self_.node)->incarnation == self_.incarnation &&
         placement_->get_log_leader(cluster_.scenario.log) == self_.node;
}

void SimulatedProcess::start_leader() {
  if (leader_ || !is_assigned()) {
    return;
  }
  Leader::Callbacks callbacks{.on_ready = [this] { handle_ready(); }};
  callbacks.on_commit = [this](const LogRecord& record) {
    cluster_.report_commit(record);
    ingest_->handle_commit(record);
  };
  callbacks.on_stopped = [this](const Error& reason) {
    cluster_.simulator.trace_event("node {} stops leading: {}", self_.node, reason.message);
    problem_ = reason.message;
    stop_leader();
    schedule_callback(kRestartDelay, [this] { start_leader(); });
  };
  leader_.emplace(cluster_.scenario.log, self_, cluster_.scenario.config, placement_, *this,
                  repair_limiter_, std::move(callbacks));
}

void SimulatedProcess::handle_ready() {
  const LogTail tail = leader_->get_tail();
  const LogRecord* last = cluster_.history.find_record(tail.sequence_end - 1);
  const RecordMetadata expected = last == nullptr ? RecordMetadata{} : last->metadata;
  cluster_.simulator.check_condition(
      tail.sequence_end == expected.sequences.end && tail.valid_end == expected.valid.end &&
          tail.time == expected.time && tail.checkpoint == expected.checkpoint,
      "safety: the tail of epoch={} is not a committed record", tail.epoch);
  ingest_.emplace(*leader_, *this, cluster_.history);
}

void SimulatedProcess::stop_leader() {
  ingest_.reset();
  leader_.reset();
}

// Reads of intact copies would have no effect, so they are omitted.
void SimulatedProcess::scrub_copies() {
  for (const auto& [id, file] : cluster_.get_disk(self_.node).get_files()) {
    for (const std::size_t index : file.corrupt_indexes) {
      replica_.handle_request({.operation = ReplicaOperation::kRead,
                               .segment = id,
                               .query = {.range = file.records[index].metadata.sequences}},
                              [](const auto&) {});
    }
  }
  const SimulatedDisk& disk = cluster_.get_disk(self_.node);
  for (const SegmentId id : replica_.list_corrupt_copies()) {
    const SimulatedFile* file = disk.find_file(id);
    if (disk.have_read_errors_passed() && file != nullptr && !file->is_damaged &&
        file->corrupt_indexes.empty()) {
      replica_.mark_copy_intact(file->describe_copy(id));
    }
  }
  schedule_callback(kScrubInterval, [this] { scrub_copies(); });
}

void SimulatedProcess::send_audit_request() {
  schedule_callback(kAuditRequestInterval, [this] { send_audit_request(); });
  if (!std::exchange(is_audit_due_, false) && replica_.list_corrupt_copies().empty()) {
    return;
  }
  cluster_.call_leader<void>(
      self_.node, placement_->get_log_leader(cluster_.scenario.log),
      [node = self_.node](SimulatedProcess& process, const Responder<void>& respond) {
        respond(process.find_leader()->request_audit(node));
      },
      bind_callback(
          Responder<void>([this](const Status& status) { is_audit_due_ |= !status.ok(); })));
}

std::optional<ReplicaResponse> SimulatedProcess::forge_fence_response(SegmentId segment) const {
  const Defect defect = cluster_.scenario.defect;
  const SimulatedFile* file = cluster_.get_disk(self_.node).find_file(segment);
  if (defect == Defect::kSkippedFence && file != nullptr) {
    // The Leader discards is_original unless the incarnation is the member's.
    CopyState copy = file->describe_copy(segment);
    copy.is_original = true;
    return ReplicaResponse{.incarnation = self_.incarnation, .copies = {copy}};
  }
  if (defect == Defect::kEmptyReplicaVotes && file == nullptr) {
    for (const OpenSegment& open : cluster_.etcd.get_head().open_segments) {
      const auto member = std::ranges::find(open.members, self_.node, &Member::node);
      if (open.id == segment && member != open.members.end()) {
        return ReplicaResponse{.incarnation = member->incarnation,
                               .copies = {{.id = segment, .is_original = true}}};
      }
    }
  }
  return std::nullopt;
}

}  // namespace trafmat::simulation
