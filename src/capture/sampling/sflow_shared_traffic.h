#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>

#include "capture/decoding/captured_packet.h"
#include "capture/ip_address.h"
#include "capture/sampling/recent_samples.h"
#include "capture/sampling/sflow_sample.h"

namespace trafmat {

// Detects that two sFlow agents sample the same traffic: both report one packet, or they report one
// flow in turn. Two samplers at 1:N draw the same packet only once in N times, and a flow that
// moves to another path changes its agent only once.
class SharedTrafficDetector {
 public:
  // Where and when a packet was sampled.
  struct Observation {
    void visit_fields(auto& archive) { archive(agent, input_port, time, agent_change_count); }

    IpAddress agent{};
    std::uint64_t input_port = 0;
    CaptureTime time = 0;
    std::uint32_t agent_change_count = 0;  // Of its flow, without a pause.
  };

  // Returns the other agent's observation if this one shows shared traffic. `reader` is at the
  // sample's records. Without `compares_flows`, only an equal packet shows it.
  std::optional<Observation> record_sample(const Observation& observation, PacketReader reader,
                                           bool compares_flows) {
    // While there is one agent, only its first samples are hashed.
    has_several_agents_ |= sample_count_ != 0 && observation.agent != first_agent_;
    if (!has_several_agents_ && sample_count_ >= kLeadingSampleCount) [[likely]] {
      return std::nullopt;
    }
    return compare_sample(observation, SampledPacketHashes::compute_from(reader), compares_flows);
  }

  void write_to(SnapshotWriter& writer, std::size_t max_count) const {
    observations_.write_to(writer, max_count);
  }
  void read_from(SnapshotReader& reader) { observations_.read_from(reader); }

 private:
  static constexpr std::uint64_t kLeadingSampleCount = 4096;

  std::optional<Observation> compare_sample(Observation observation,
                                            const SampledPacketHashes& hashes, bool compares_flows);
  // Returns the observation of `hash` unless it is too far from `time`.
  [[nodiscard]] std::optional<Observation> find_observation(std::uint64_t hash,
                                                            CaptureTime time) const;

  RecentSamples<Observation> observations_;  // By the hashes of packets and flows.
  IpAddress first_agent_{};
  std::uint64_t sample_count_ = 0;  // The hashed ones.
  bool has_several_agents_ = false;
};

}  // namespace trafmat
