#include "simulation/simulated_etcd.h"

#include <utility>

#include "simulation/trace_format.h"

namespace trafmat::simulation {
namespace {

constexpr Duration kRequestTimeout = 3s;

}  // namespace

void SimulatedEtcd::load_head(NodeId caller, LeaderEnvironment::HeadCallback done) {
  const auto handle_request = [this](const Responder<VersionedHead>& respond) {
    respond(VersionedHead{revision_, head_});
  };
  network_.send_request<VersionedHead>(caller, kEtcdEndpoint, kRequestTimeout, handle_request,
                                       std::move(done));
}

void SimulatedEtcd::load_segments(NodeId caller, OffsetRange sequences,
                                  LeaderEnvironment::SegmentsCallback done) {
  using Segments = std::vector<StoredSegment>;
  const auto handle_request = [this, sequences](const Responder<Segments>& respond) {
    Segments segments;
    for (const auto& [sequence, segment] : closed_segments_) {
      if (sequences.contains(sequence)) {
        segments.push_back(segment);
      }
    }
    respond(segments);
  };
  network_.send_request<Segments>(caller, kEtcdEndpoint, kRequestTimeout, handle_request,
                                  std::move(done));
}

void SimulatedEtcd::update_metadata(NodeId caller, MetadataUpdate update,
                                    LeaderEnvironment::UpdateCallback done) {
  using Revision = std::optional<std::int64_t>;
  const auto handle_request = [this,
                               update = std::move(update)](const Responder<Revision>& respond) {
    simulator_.schedule_event(simulator_.draw_duration(latency_),
                              [this, update, respond] { respond(apply_update(update)); });
  };
  network_.send_request<Revision>(caller, kEtcdEndpoint, kRequestTimeout, handle_request,
                                  [this, done = std::move(done)](const Result<Revision>& result) {
                                    if (!result.ok()) {
                                      simulator_.count_situation("unknown etcd outcome");
                                    }
                                    done(result);
                                  });
}

std::optional<std::int64_t> SimulatedEtcd::apply_update(const MetadataUpdate& update) {
  if (update.expected_revision != revision_) {
    return std::nullopt;
  }
  const LogHead previous = std::exchange(head_, update.head);
  for (const StoredSegment& segment : update.closed_segments) {
    closed_segments_[segment.extent.sequences.begin] = segment;
  }
  if (update.deletes_expired_segments) {
    closed_segments_.erase(closed_segments_.begin(),
                           closed_segments_.lower_bound(head_.sequence_floor));
  }
  if (simulator_.is_tracing()) {
    simulator_.trace_event("etcd {}", format_update(update));
  }
  for (const Listener& listener : listeners_) {
    listener(previous, update);
  }
  return ++revision_;
}

}  // namespace trafmat::simulation
