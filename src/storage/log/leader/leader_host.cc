#include "storage/log/leader/leader_host.h"

#include <spdlog/spdlog.h>

#include <chrono>
#include <utility>

#include "common/future.h"
#include "storage/log/metadata/metadata_store.h"
#include "storage/log/task_callback.h"

namespace trafmat {

namespace {

// From a failed takeover to the last claim that a request can force. Also the maximum age of a
// request to accept losses.
constexpr Duration kForcedClaimTimeout = std::chrono::seconds(20);
// Lets a replaced leader see the new placement before it could claim the log again.
constexpr Duration kMinRestartDelay = std::chrono::milliseconds(200);
constexpr Duration kMaxRestartDelay = std::chrono::seconds(2);

}  // namespace

std::vector<LogId> list_logs(const Placement& placement) {
  std::vector<LogId> logs;
  logs.reserve(placement.feeds.size() + 3);
  for (const FeedInfo& feed : placement.feeds) {
    logs.push_back(feed.id);
  }
  logs.push_back(kLabelLog);
  logs.push_back(kRollupLog);
  logs.push_back(kPublisherLog);
  return logs;
}

LeaderHost::LeaderHost(const Executor& executor, const LogConfig& config, ClusterView& cluster,
                       const TransferMemory& transfer_memory)
    : executor_(executor),
      config_(config),
      cluster_(cluster),
      self_{cluster.get_node_id(), cluster.get_incarnation()},
      environment_(executor, cluster, &transfer_memory),
      repair_limiter_(config.repair_bytes_per_second, config.rate_factor) {}

void LeaderHost::add_writer_listener(LogService::WriterListener listener) {
  writer_listeners_.push_back(std::move(listener));
}

void LeaderHost::add_commit_listener(LogService::CommitListener listener) {
  commit_listeners_.push_back(std::move(listener));
}

void LeaderHost::set_placement(PlacementPtr placement) {
  if (is_stopped_) {
    return;
  }
  placement_ = std::move(placement);
  // Until this process has joined, the roles of its node are those of its predecessor.
  const NodeInfo* node = placement_->find_node(self_.node);
  const bool is_joined = node != nullptr && node->incarnation == self_.incarnation;
  for (const LogId log : list_logs(*placement_)) {
    const bool is_assigned = is_joined && placement_->get_log_leader(log) == self_.node;
    const auto entry = logs_.find(log);
    if (entry == logs_.end()) {
      if (is_assigned) {
        logs_.try_emplace(log);
        start_leader(log);
      }
    } else if (!is_assigned) {
      stop_leader(log, entry->second,
                  make_error(ErrorCode::kNotLeader, "log {} was assigned to node {}",
                             format_log_id(log), placement_->get_log_leader(log)));
      logs_.erase(entry);
    } else if (entry->second.leader) {
      entry->second.leader->set_placement(placement_);
      if (entry->second.extension) {
        entry->second.extension->set_placement(placement_);
      }
    } else {
      start_leader(log);  // The change may have removed the cause of the last failure.
    }
  }
}

Task<Status> LeaderHost::stop_leaders() {
  is_stopped_ = true;
  std::vector<Task<Status>> updates;
  for (auto& [log, state] : logs_) {
    if (state.writer) {
      const LogTail tail = state.leader->get_tail();
      if (tail.sequence_end > state.leader->get_stored_commit_end()) {
        updates.push_back(
            store_final_commit_end(cluster_.get_etcd(), log, tail.epoch, tail.sequence_end));
      }
    }
    stop_leader(log, state, make_error(ErrorCode::kNotLeader, "node={} is stopping", self_.node));
  }
  logs_.clear();
  const std::vector<Status> results = co_await gather_results(std::move(updates));
  const auto failure = std::ranges::find_if_not(results, &Status::ok);
  co_return failure == results.end() ? Status{} : *failure;
}

std::shared_ptr<LogWriter> LeaderHost::find_writer(LogId log) const {
  const std::lock_guard lock(writers_mutex_);
  const auto entry = writers_.find(log);
  return entry == writers_.end() ? nullptr : entry->second;
}

Result<Leader*> LeaderHost::find_leader(LogId log) {
  const auto entry = logs_.find(log);
  if (entry == logs_.end()) {
    return make_error(ErrorCode::kUnavailable, "node {} does not lead log {}", self_.node,
                      format_log_id(log));
  }
  const AssignedLog& state = entry->second;
  if (!state.leader || !state.leader->is_ready()) {
    return make_error(ErrorCode::kUnavailable, "node {} is taking over log {}{}{}", self_.node,
                      format_log_id(log),
                      state.problem.empty() ? "" : "; last failure: ", state.problem);
  }
  return state.leader.get();
}

Task<Result<Leader*>> LeaderHost::find_verified_leader(LogId log) {
  while (true) {
    TRAFMAT_CO_ASSIGN(Leader* const leader, find_leader(log));
    const AssignedLog& state = logs_.at(log);
    if (state.writer->is_epoch_verified()) {
      co_return leader;
    }
    TRAFMAT_CO_TRY(co_await state.writer->wait_for_verified_epoch());
  }
}

LogStatus LeaderHost::get_status(LogId log) const {
  const AssignedLog& state = logs_.at(log);
  LogStatus status = state.leader->get_status();
  if (state.extension) {
    state.extension->add_status(status);
  }
  return status;
}

std::vector<LogStatus> LeaderHost::get_statuses() const {
  std::vector<LogStatus> statuses;
  for (const auto& [log, state] : logs_) {
    if (state.leader && state.leader->is_ready()) {
      statuses.push_back(get_status(log));
    }
  }
  return statuses;
}

std::optional<Boundary> LeaderHost::find_recent_boundary(BoundaryKey key) const {
  return logs_.at(key.log).boundaries.find_boundary(key.valid_offset);
}

void LeaderHost::start_leader(LogId log) {
  const auto entry = logs_.find(log);
  if (entry == logs_.end() || entry->second.leader) {
    return;
  }
  AssignedLog& state = entry->second;
  const auto restart_leader = [this, log, &state](const Error& reason) {
    const std::vector<NodeId> awaited_nodes = state.leader->get_awaited_nodes();
    if (state.leader->awaits_lost_copies()) {
      max_forced_claim_times_[log] = Clock::now() + kForcedClaimTimeout;
    }
    max_accepting_claim_times_[log] =
        std::max(max_accepting_claim_times_[log],
                 state.leader->get_time_without_request() + kForcedClaimTimeout);
    stop_leader(log, state, reason);
    state.restart_delay = std::clamp(2 * state.restart_delay, kMinRestartDelay, kMaxRestartDelay);
    environment_.schedule_callback(
        state.restart_delay, [this, log, awaited_nodes] { retry_takeover(log, awaited_nodes); });
  };
  Leader::Callbacks callbacks{
      .on_ready = [this, log, &state] { handle_ready(log, state); },
      .on_commit = [this, log,
                    &state](const LogRecord& record) { handle_commit(log, state, record); },
      .on_change =
          [&state] {
            if (state.unreported_records.empty()) {
              state.writer->refresh_state();
            }
          },
      .on_stopped = restart_leader};
  state.start_time = Clock::now();
  state.claim_stamp.renew();
  state.leader = std::make_unique<Leader>(
      log, self_, config_, placement_, environment_, repair_limiter_, std::move(callbacks),
      max_forced_claim_times_[log], max_accepting_claim_times_[log]);
}

// The handover precedes the next claim, so that no takeover is forced on a node that reaches fewer
// copies. `trafmat recover` repeats its request if the receiver's takeover fails too.
void LeaderHost::retry_takeover(LogId log, std::vector<NodeId> awaited_nodes) {
  if (awaited_nodes.empty() || find_writer(log)) {
    return start_leader(log);
  }
  // A failed handover is repeated after the next failed takeover.
  spawn_with_callback(executor_, cluster_.hand_over_log(log, std::move(awaited_nodes)),
                      [this, log](const Status&) {
                        if (cluster_.get_placement()->get_log_leader(log) == self_.node) {
                          start_leader(log);
                        }
                      });
}

void LeaderHost::handle_ready(LogId log, AssignedLog& state) {
  state.problem.clear();
  state.restart_delay = {};
  state.writer = std::make_shared<EpochWriter>(executor_, log, *state.leader, cluster_,
                                               config_.max_pending_bytes, state.claim_stamp);
  if (extension_factory_ && is_feed_log(log)) {
    state.extension =
        extension_factory_({executor_, *state.leader, *state.writer, repair_limiter_, placement_});
  }
  spdlog::info("leading log {}: epoch={} sequence_end={} takeover_seconds={:.3f}{}",
               format_log_id(log), state.writer->get_epoch(), state.writer->get_tail().sequence_end,
               to_seconds(Clock::now() - state.start_time), state.leader->get_takeover_steps());
  {
    const std::lock_guard lock(writers_mutex_);
    writers_[log] = state.writer;
  }
  for (const LogService::WriterListener& listener : writer_listeners_) {
    listener(state.writer);
  }
}

void LeaderHost::handle_commit(LogId log, AssignedLog& state, const LogRecord& record) {
  state.boundaries.add_record(record.metadata);
  if (state.unreported_records.empty() && state.writer->is_epoch_verified()) {
    return report_commit(log, state, record);
  }
  state.unreported_records.push_back(record);
  if (state.unreported_records.size() == 1) {
    spawn_task(executor_, report_verified_commits(log, state.writer));
  }
}

Task<> LeaderHost::report_verified_commits(LogId log, std::shared_ptr<EpochWriter> writer) {
  do {
    if (!co_await writer->verify_epoch().wait() || writer->get_loss().is_ready()) {
      co_return;
    }
  } while (!writer->is_epoch_verified());
  AssignedLog& state = logs_.at(log);
  for (const LogRecord& record : std::exchange(state.unreported_records, {})) {
    report_commit(log, state, record);
  }
}

void LeaderHost::report_commit(LogId log, AssignedLog& state, const LogRecord& record) {
  state.writer->refresh_state();
  if (state.extension) {
    state.extension->handle_commit(record);
  }
  for (const LogService::CommitListener& listener : commit_listeners_) {
    listener(log, state.writer->get_epoch(), record);
  }
  state.writer->complete_oldest_append();
}

void LeaderHost::stop_leader(LogId log, AssignedLog& state, const Error& reason) {
  if (std::exchange(state.problem, reason.message) != reason.message) {
    spdlog::log(reason.code == ErrorCode::kNotLeader ? spdlog::level::info : spdlog::level::warn,
                "not leading log {}: {}", format_log_id(log), reason.message);
  }
  state.extension.reset();
  if (const std::shared_ptr<EpochWriter> writer = std::exchange(state.writer, nullptr)) {
    writer->end_epoch(reason);
    const std::lock_guard lock(writers_mutex_);
    writers_.erase(log);
  }
  state.leader.reset();
  state.boundaries = {};
  state.unreported_records.clear();
}

}  // namespace trafmat
