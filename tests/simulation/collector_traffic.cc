#include "simulation/collector_traffic.h"

#include <algorithm>

#include "collector/admission/key_comparison.h"
#include "support/capture_samples.h"

namespace trafmat::simulation {

CaptureTime to_capture_time(TimePoint time) {
  return (1'700'000'000 * kMicrosecondsPerSecond) + (time.time_since_epoch() / 1us);
}

Traffic::Traffic(Simulator& simulator, const TrafficConfig& config)
    : simulator_(simulator), config_(config) {
  const CaptureTime end_time = to_capture_time(TimePoint(config.duration));
  std::uint64_t identical_count = 0;
  for (CaptureTime time = to_capture_time(TimePoint(1ms)); time < end_time;) {
    time += simulator.draw_integer(1, config.max_pause / 1us);
    const std::uint64_t burst_size =
        simulator.draw_integer(1, simulator.draw_boolean(0.03) ? config.max_burst_size : 2);
    for (std::uint64_t index = 0; index < burst_size; ++index) {
      Packet packet;
      if (index != 0 && simulator.draw_boolean(config.identical_probability)) {
        packet = packets_.back();
        max_identical_count_ = std::max(max_identical_count_, ++identical_count);
      } else {
        identical_count = 1;
        packet.arrival_time = time += simulator.draw_integer(0, 2);
        packet.time = time - simulator.draw_integer(0, config.max_reordering_microseconds);
        packet.header = {static_cast<std::uint32_t>(simulator.draw_integer(1, UINT32_MAX)), 1};
        packet.frame = make_ipv4_frame(packet.header.source, packet.header.destination);
      }
      packet.drop_count =
          simulator.draw_boolean(config.drop_probability) ? simulator.draw_integer(1, 1000) : 0;
      if (config.has_two_interfaces) {
        packet.interface = static_cast<InterfaceId>(simulator.draw_integer(1, 2));
      }
      packets_.push_back(std::move(packet));
    }
  }
  // Admission can wait for a later packet to decide those that directly follow a rotation.
  Packet last = packets_.back();
  last.time = last.arrival_time += kMaxReorderedTime + 1;
  last.frame = make_ipv4_frame(++last.header.source, last.header.destination);
  packets_.push_back(std::move(last));
}

PacketIndex Traffic::count_arrived_packets() const {
  return std::ranges::upper_bound(packets_, to_capture_time(simulator_.get_time()), {},
                                  &Packet::arrival_time) -
         packets_.begin();
}

PacketIndex Traffic::find_batch_end(OffsetRange range) const {
  PacketIndex end = range.begin + 1;
  while (end < range.end && packets_[end].drop_count == 0) {
    ++end;
  }
  return end;
}

std::vector<CapturedPacket> Traffic::make_records(OffsetRange range, bool is_converted) const {
  std::vector<CapturedPacket> records;
  records.reserve(range.size());
  for (PacketIndex index = range.begin; index < range.end; ++index) {
    const Packet& packet = packets_.at(index);
    records.emplace_back(LinkLayer::kEthernet, as_byte_span(packet.frame), 0, packet.time,
                         is_converted ? kUnnamedInterface : packet.interface);
  }
  return records;
}

std::vector<PacketHeader> Traffic::make_headers(OffsetRange range) const {
  std::vector<PacketHeader> headers;
  for (PacketIndex index = range.begin; index < range.end; ++index) {
    headers.push_back(packets_.at(index).header);
  }
  return headers;
}

}  // namespace trafmat::simulation
