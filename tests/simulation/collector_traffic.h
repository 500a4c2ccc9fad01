#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "capture/decoding/captured_packet.h"
#include "common/cut.h"
#include "common/packet_header.h"
#include "simulation/simulator.h"

namespace trafmat::simulation {

// The position of a packet in Traffic. It is the packet's identity, which no record contains.
using PacketIndex = std::uint64_t;

// Returns the wall-clock time that all simulated hosts have at `time`.
[[nodiscard]] CaptureTime to_capture_time(TimePoint time);

struct TrafficConfig {
  Duration duration{};
  Duration max_pause = 50ms;  // Between bursts.
  std::uint64_t max_burst_size = 3;
  double identical_probability = 0;  // That a packet has the bytes and the time of its predecessor.
  double drop_probability = 0;
  bool has_two_interfaces = false;
  bool is_hdr = false;                            // Whether files have headers without times.
  std::uint64_t max_reordering_microseconds = 0;  // How far a timestamp precedes the arrival.
};

// The packets of one link, in the order in which every capture program receives them. So each file,
// pipe and interface has one range of them.
class Traffic {
 public:
  struct Packet {
    CaptureTime arrival_time = 0;
    CaptureTime time = 0;
    InterfaceId interface = kUnnamedInterface;
    PacketHeader header{};
    std::string frame;
    std::uint64_t drop_count = 0;  // What a capture reports directly before it.
  };

  Traffic(Simulator& simulator, const TrafficConfig& config);

  [[nodiscard]] const TrafficConfig& get_config() const { return config_; }
  [[nodiscard]] const Packet& get_packet(PacketIndex index) const { return packets_.at(index); }
  [[nodiscard]] PacketIndex get_packet_count() const { return packets_.size(); }
  // The length of the longest sequence of identical packets.
  [[nodiscard]] std::uint64_t get_max_identical_count() const { return max_identical_count_; }
  // Returns the index of the first packet that arrives after the simulator's time.
  [[nodiscard]] PacketIndex count_arrived_packets() const;

  // Returns the end of a batch that begins as `range` does: it has drops only before its first
  // packet.
  [[nodiscard]] PacketIndex find_batch_end(OffsetRange range) const;
  // With `is_converted`, they have no interface names, as after a conversion to pcap.
  [[nodiscard]] std::vector<CapturedPacket> make_records(OffsetRange range,
                                                         bool is_converted = false) const;
  [[nodiscard]] std::vector<PacketHeader> make_headers(OffsetRange range) const;

 private:
  const Simulator& simulator_;
  TrafficConfig config_;
  std::vector<Packet> packets_;
  std::uint64_t max_identical_count_ = 1;
};

}  // namespace trafmat::simulation
