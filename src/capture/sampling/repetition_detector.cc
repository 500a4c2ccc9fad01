#include "capture/sampling/repetition_detector.h"

#include <xxh_x86dispatch.h>

#include <algorithm>
#include <array>

namespace trafmat {
namespace {

// An agent may delay a sample by 1 s.
constexpr CaptureTime kMaxDelay = 2 * kMicrosecondsPerSecond;
// A flow that moves to another member of an aggregate, and back, changes its sampler so often.
constexpr std::uint32_t kMoveChangeCount = 2;
constexpr std::uint64_t kMinChangeCount = 6;  // Beyond those, of all flows of a path.
// A neighbor balances tunnels by inner fields, which is the likely cause if so many times as many
// flows keep their sampler.
constexpr std::uint64_t kStableFlowFactor = 4;
// The flows of a single sampler are recorded only so long, in case another one follows.
constexpr std::uint64_t kLeadingSampleCount = 64;

}  // namespace

Repetition RepetitionDetector::record_sample(const DirectedSample& sample,
                                             std::uint64_t device_hash) {
  const SampledPacketHashes hashes = sample.compute_hashes();
  if (hashes.flow == 0) {
    return Repetition::kNone;
  }
  const std::array interfaces = {sample.input, sample.output};
  const std::uint64_t path_key =
      XXH3_64bits_withSeed(interfaces.data(), sizeof(interfaces), device_hash);
  has_several_samplers_ |= sample_count_ != 0 && sample.sampler != last_sampler_;
  last_sampler_ = sample.sampler;
  const Repetition by_flow = ++sample_count_ <= kLeadingSampleCount || has_several_samplers_
                                 ? compare_flow(sample, hashes, path_key)
                                 : Repetition::kNone;
  return hashes.has_raw_header && sample.is_ingress == sample.is_egress
             ? std::max(by_flow, compare_packet(sample, hashes, path_key))
             : by_flow;
}

Repetition RepetitionDetector::compare_flow(const DirectedSample& sample,
                                            const SampledPacketHashes& hashes,
                                            std::uint64_t path_key) {
  const std::uint64_t key = path_key + hashes.flow;
  Observation current{.sampler = sample.sampler,
                      .has_direction = sample.is_ingress != sample.is_egress};
  const Observation* found = observations_.find_value(key);
  if (found == nullptr) {
    observations_.set_value(key, current);
    return Repetition::kNone;
  }
  const Observation previous = *found;
  const bool has_changed = previous.sampler != sample.sampler;
  current.sample_count = std::min(previous.sample_count + 1, 3U);
  current.change_count =
      std::min(previous.change_count + (has_changed ? 1 : 0), kMoveChangeCount + 1);
  observations_.set_value(key, current);
  if (previous.has_direction || current.has_direction) {
    return previous.has_direction != current.has_direction ? Repetition::kOverlap
                                                           : Repetition::kNone;
  }
  if (!has_changed && current.sample_count > 2) [[likely]] {
    return Repetition::kNone;
  }
  const Path* found_path = paths_.find_value(path_key);
  Path path = found_path != nullptr ? *found_path : Path{};
  path.stable_flow_count += has_changed ? 0 : 1;
  path.shared_flow_count += has_changed && current.change_count == 1 ? 1 : 0;
  const bool is_balanced =
      hashes.has_subflows && path.stable_flow_count > kStableFlowFactor * path.shared_flow_count;
  path.change_count += current.change_count > kMoveChangeCount && !is_balanced ? 1 : 0;
  const bool is_possible = path.change_count == kMinChangeCount;
  path.change_count %= kMinChangeCount;
  paths_.set_value(path_key, path);
  return is_possible ? Repetition::kPossible : Repetition::kNone;
}

Repetition RepetitionDetector::compare_packet(const DirectedSample& sample,
                                              const SampledPacketHashes& hashes,
                                              std::uint64_t path_key) {
  const std::uint64_t key = path_key + hashes.content;
  Observation current{.sampler = sample.sampler,
                      .time = sample.time,
                      .packet_id = hashes.packet_id,
                      .hop_limit = hashes.hop_limit};
  Repetition repetition = Repetition::kNone;
  const Observation* previous = observations_.find_value(key);
  if (previous != nullptr && previous->time + kMaxDelay >= sample.time) {
    const bool is_other_source = sample.packet == nullptr && previous->sampler != sample.sampler;
    const bool is_returned =
        FlowSampleHeader::is_port(sample.input) && sample.input == sample.output;
    current.sample_count = std::min(previous->sample_count + 1, 3U);
    // A third sample shows that the flow's packets are equal anyway.
    if (current.sample_count == 2 && previous->packet_id == hashes.packet_id) {
      if (is_other_source) {
        repetition = Repetition::kCopy;
        current.time = 0;  // The next equal packet begins another pair.
      } else if (hashes.packet_id != 0 || previous->hop_limit != hashes.hop_limit || is_returned) {
        repetition = Repetition::kPossible;
      }
    }
  }
  observations_.set_value(key, current);
  return repetition;
}

}  // namespace trafmat
