#include "simulation/simulated_clients.h"

#include <xxhash.h>

#include <algorithm>

namespace trafmat::simulation {
namespace {

constexpr std::size_t kPipelineDepth = 12;

// A confirmed position covers what was committed when its request was sent, and nothing
// uncommitted.
void check_confirmed_end(SimulatedCluster& cluster, std::uint64_t sequence_end,
                         std::uint64_t committed_end) {
  cluster.simulator.check_condition(
      committed_end <= sequence_end && sequence_end <= cluster.history.get_end(),
      "safety: the confirmed sequence_end={} is outside [{}, {}]", sequence_end, committed_end,
      cluster.history.get_end());
}

void read_random_record(SimulatedCluster& cluster) {
  const std::uint64_t sequence = cluster.simulator.draw_integer(0, cluster.history.get_end());
  cluster.call_leader<LogRecord>(
      kClientEndpoint, cluster.draw_leader(),
      [sequence](SimulatedProcess& process, const Responder<LogRecord>& respond) {
        read_record(*process.find_leader(), process, sequence, respond);
      },
      [&cluster, sequence](const Result<LogRecord>& record) {
        if (record.ok()) {
          cluster.simulator.count_situation("record read");
          cluster.history.check_committed(*record);
        }
        cluster.simulator.check_condition(
            record.ok() ? record->metadata.sequences.contains(sequence)
                        : is_retryable(record.error().code) ||
                              sequence < cluster.etcd.get_head().sequence_floor,
            "safety: the read of sequence={} has a wrong result", sequence);
      });
}

}  // namespace

SimulatedCollector::SimulatedCollector(SimulatedCluster& cluster, std::uint8_t id,
                                       Duration batch_interval)
    : cluster_(cluster),
      simulator_(cluster.simulator),
      id_(id),
      batch_interval_(batch_interval),
      needs_session_(simulator_.draw_boolean(0.5)) {
  send_periodically();
}

void SimulatedCollector::send_periodically() {
  simulator_.schedule_event(simulator_.draw_duration(batch_interval_),
                            [this] { send_periodically(); });
  if (!is_enabled_) {
    return;
  }
  if (!sent_requests_.empty() && simulator_.draw_boolean(0.05)) {
    send_batch(sent_requests_[simulator_.draw_integer(0, sent_requests_.size() - 1)],
               [](const auto&) {});
  }
  if (needs_session_) {
    return open_session();
  }
  for (int count = simulator_.draw_element({1, 1, 1, 4});
       count > 0 && pending_count_ < kPipelineDepth; --count) {
    send_next_batch();
  }
}

void SimulatedCollector::open_session() {
  if (std::exchange(pending_count_, 1) != 0) {
    return;
  }
  cluster_.call_leader<SessionResponse>(
      kClientEndpoint, cluster_.draw_leader(),
      [](SimulatedProcess& process, const Responder<SessionResponse>& respond) {
        process.find_ingest()->open_session(respond);
      },
      [this, committed_end = cluster_.history.get_end()](const Result<SessionResponse>& response) {
        pending_count_ = 0;
        if (response.ok()) {
          check_confirmed_end(cluster_, response->next_position.sequence, committed_end);
          needs_session_ = false;
          session_ = response->session;
          restart_pipeline(response->next_position);
        }
      });
}

BatchRequest SimulatedCollector::make_request() const {
  const auto [sequence, valid_offset] = next_position_;
  // Batches are large, so that a run seals level-27 windows. The collectors agree on half the
  // sizes.
  const std::uint64_t hash = XXH3_64bits_withSeed(&sequence, sizeof(sequence), sequence % 2 * id_);
  const std::uint64_t header_count = 1 + hash % (1 << 25);
  const std::uint64_t valid_count = header_count * (hash >> 62) / 3;
  BatchRequest request{.batch = {{sequence, sequence + header_count}, {id_}},
                       .valid = {valid_offset, valid_offset + valid_count}};
  *request.header.mutable_session() = session_;
  request.header.set_follows_own_frame(session_.number() != 0 && next_position_ != pipeline_begin_);
  return request;
}

void SimulatedCollector::send_next_batch() {
  const BatchRequest& request = sent_requests_.emplace_back(make_request());
  next_position_ = {request.batch.sequences.end, request.valid.end};
  ++pending_count_;
  send_batch(request, [this, end = next_position_,
                       number = pipeline_number_](const Result<BatchResponse>& response) {
    if (number != pipeline_number_) {
      return;
    }
    --pending_count_;
    if (!response.ok()) {
      needs_session_ = response.error().code == ErrorCode::kFenced;
      restart_pipeline(retry_position_);
    } else if (!response->is_acknowledged) {
      restart_pipeline(response->next_position);
    } else if (end.sequence > retry_position_.sequence) {
      retry_position_ = end;
    }
  });
}

void SimulatedCollector::send_batch(const BatchRequest& request, Responder<BatchResponse> done) {
  cluster_.call_leader<BatchResponse>(
      kClientEndpoint, cluster_.draw_leader(),
      [request = std::make_shared<BatchRequest>(request)](SimulatedProcess& process,
                                                          const Responder<BatchResponse>& respond) {
        process.find_ingest()->submit_batch(*request, respond);
      },
      [this, batch = request.batch, committed_end = cluster_.history.get_end(),
       done = std::move(done)](const Result<BatchResponse>& response) {
        if (response.ok()) {
          check_response(batch, committed_end, *response);
        } else if (response.error().code == ErrorCode::kFenced) {
          simulator_.count_situation("fenced collector");
        }
        done(response);
      });
}

void SimulatedCollector::check_response(const BatchEntry& batch, std::uint64_t committed_end,
                                        const BatchResponse& response) {
  const std::uint64_t sequence = batch.sequences.begin;
  const LogRecord* record = cluster_.history.find_record(sequence);
  const bool is_committed = record != nullptr && Payload::parse(*record).batch == batch;
  if (response.is_acknowledged) {
    simulator_.count_situation(response.is_duplicate ? "duplicate batch" : "acknowledged batch");
    simulator_.check_condition(
        is_committed, "safety: the acknowledged batch at sequence={} is not committed", sequence);
    acknowledged_end_ = std::max(acknowledged_end_, batch.sequences.end);
    return;
  }
  check_confirmed_end(cluster_, response.next_position.sequence, committed_end);
  if (response.refusal == ErrorCode::kConflict || response.refusal == ErrorCode::kOverlap) {
    simulator_.count_situation("conflict or overlap");
    simulator_.check_condition(!is_committed,
                               "safety: the committed batch at sequence={} was refused", sequence);
  } else if (response.refusal == ErrorCode::kExpired) {
    simulator_.check_condition(sequence < cluster_.etcd.get_head().sequence_floor,
                               "safety: the retained batch at sequence={} was refused as expired",
                               sequence);
  }
}

void SimulatedCollector::restart_pipeline(FeedPosition position) {
  ++pipeline_number_;
  pending_count_ = 0;
  pipeline_begin_ = retry_position_ = next_position_ = position;
}

void read_confirmed_tail(SimulatedCluster& cluster, const std::function<void()>& on_confirmed) {
  cluster.call_leader<LogTail>(
      kClientEndpoint, cluster.draw_leader(),
      [&cluster](SimulatedProcess& process, const Responder<LogTail>& respond) {
        Leader& leader = *process.find_leader();
        leader.confirm_leadership(
            [&cluster, tail = leader.get_tail(), respond](const Status& status) {
              if (!status.ok()) {
                return respond(status.error());
              }
              cluster.history.add_confirmed_epoch(tail.epoch);
              respond(tail);
            });
      },
      [&cluster, on_confirmed,
       committed_end = cluster.history.get_end()](const Result<LogTail>& tail) {
        if (tail.ok()) {
          check_confirmed_end(cluster, tail->sequence_end, committed_end);
          on_confirmed();
        }
      });
}

void start_reader(SimulatedCluster& cluster) {
  read_confirmed_tail(cluster, [] {});
  read_random_record(cluster);
  cluster.simulator.schedule_event(cluster.simulator.draw_duration(3s),
                                   [&cluster] { start_reader(cluster); });
}

}  // namespace trafmat::simulation
