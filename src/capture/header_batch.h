#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <utility>
#include <vector>

#include "capture/header_source.h"

namespace trafmat {

// Everything that one read of a HeaderSource yields.
struct HeaderBatch {
  static HeaderBatch copy_from(std::span<const PacketHeader> headers,
                               std::span<const std::uint32_t> sampling_rates,
                               std::span<const CaptureTime> timestamps) {
    return {{headers.begin(), headers.end()},
            {sampling_rates.begin(), sampling_rates.end()},
            {timestamps.begin(), timestamps.end()}};
  }

  // Keeps the loss.
  void clear_headers() {
    headers.clear();
    sampling_rates.clear();
    timestamps.clear();
  }

  [[nodiscard]] std::size_t get_byte_count() const {
    return std::span(headers).size_bytes() + std::span(sampling_rates).size_bytes() +
           std::span(timestamps).size_bytes();
  }

  std::vector<PacketHeader> headers;
  // Each is empty, or has one element per header.
  std::vector<std::uint32_t> sampling_rates;
  std::vector<CaptureTime> timestamps;
  PacketLoss loss;
  std::shared_ptr<const SamplePosition> sample_position;
};

// A source whose reads fill batch_.
class BatchSource : public HeaderSource {
 public:
  PacketLoss take_loss() final { return std::exchange(batch_.loss, {}); }
  [[nodiscard]] std::span<const std::uint32_t> get_sampling_rates() const final {
    return batch_.sampling_rates;
  }
  std::span<const CaptureTime> get_timestamps() override { return batch_.timestamps; }
  [[nodiscard]] std::shared_ptr<const SamplePosition> get_sample_position() const final {
    return batch_.sample_position;
  }

 protected:
  HeaderBatch batch_;
};

}  // namespace trafmat
