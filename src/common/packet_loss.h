#pragma once

#include <cstdint>

namespace trafmat {

// Packets that belonged to a stream but are missing from it.
struct PacketLoss {
  std::uint64_t packet_count = 0;
  // The number of further losses whose size is unknown.
  std::uint64_t unknown_loss_count = 0;

  [[nodiscard]] bool is_empty() const { return packet_count == 0 && unknown_loss_count == 0; }

  PacketLoss& operator+=(const PacketLoss& other) {
    packet_count += other.packet_count;
    unknown_loss_count += other.unknown_loss_count;
    return *this;
  }

  // Requires that `earlier` is a part of this loss.
  PacketLoss operator-(const PacketLoss& earlier) const {
    return {packet_count - earlier.packet_count, unknown_loss_count - earlier.unknown_loss_count};
  }

  bool operator==(const PacketLoss&) const = default;
};

}  // namespace trafmat
