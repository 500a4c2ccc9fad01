#include "capture/sampling/sflow_shared_traffic.h"

#include <algorithm>

namespace trafmat {
namespace {

// An agent may delay a sample by 1 s.
constexpr CaptureTime kMaxDelay = 2 * kMicrosecondsPerSecond;
// The delayed samples of a flow that has moved can change its agent a few times.
constexpr std::uint32_t kMinAgentChangeCount = 8;

}  // namespace

std::optional<SharedTrafficDetector::Observation> SharedTrafficDetector::compare_sample(
    Observation observation, const SampledPacketHashes& hashes, bool compares_flows) {
  first_agent_ = sample_count_++ == 0 ? observation.agent : first_agent_;
  if (hashes.flow == 0) {
    return std::nullopt;
  }
  std::optional<Observation> other;
  if (hashes.has_raw_header) {
    other = find_observation(hashes.packet, observation.time);
    observations_.set_value(hashes.packet, observation);
  }
  if (const std::optional<Observation> previous = find_observation(hashes.flow, observation.time)) {
    const bool has_changed = previous->agent != observation.agent;
    observation.agent_change_count = previous->agent_change_count + (has_changed ? 1 : 0);
    other = compares_flows && has_changed && observation.agent_change_count >= kMinAgentChangeCount
                ? previous
                : other;
  }
  observations_.set_value(hashes.flow, observation);
  return other && other->agent != observation.agent ? other : std::nullopt;
}

std::optional<SharedTrafficDetector::Observation> SharedTrafficDetector::find_observation(
    std::uint64_t hash, CaptureTime time) const {
  const Observation* observation = observations_.find_value(hash);
  if (observation == nullptr ||
      std::max(time, observation->time) - std::min(time, observation->time) > kMaxDelay) {
    return std::nullopt;
  }
  return *observation;
}

}  // namespace trafmat
