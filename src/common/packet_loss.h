#pragma once

#include <cstdint>

namespace trafmat {

// Packets that belonged to a stream but are missing from it.
struct PacketLoss {
  std::uint64_t packet_count = 0;
  // The number of further losses whose size is unknown.
  std::uint64_t unknown_loss_count = 0;
  // Time that no continuous input covered, so that any packets of it are missing.
  std::uint64_t unobserved_microseconds = 0;

  [[nodiscard]] bool is_empty() const { return *this == PacketLoss{}; }
  [[nodiscard]] double get_unobserved_seconds() const {
    return static_cast<double>(unobserved_microseconds) / 1e6;
  }

  PacketLoss& operator+=(const PacketLoss& other) {
    packet_count += other.packet_count;
    unknown_loss_count += other.unknown_loss_count;
    unobserved_microseconds += other.unobserved_microseconds;
    return *this;
  }

  // Requires that `earlier` is a part of this loss.
  PacketLoss operator-(const PacketLoss& earlier) const {
    return {packet_count - earlier.packet_count, unknown_loss_count - earlier.unknown_loss_count,
            unobserved_microseconds - earlier.unobserved_microseconds};
  }

  bool operator==(const PacketLoss&) const = default;
};

}  // namespace trafmat
