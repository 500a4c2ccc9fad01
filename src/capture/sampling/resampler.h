#pragma once

#include <cstddef>
#include <cstdint>
#include <random>
#include <span>
#include <vector>

#include "capture/input_statistics.h"
#include "common/packet_details.h"
#include "common/packet_header.h"
#include "common/packet_loss.h"

namespace trafmat {

struct ResamplingStatistics {
  std::uint32_t sampling_rate = 1;  // Of the output.
  bool is_sampled = false;          // Whether any input or output header had a rate.
  // The sum of the rates of the valid input headers. Set only if is_sampled.
  std::uint64_t represented_packet_count = 0;
  std::uint64_t thinned_sample_count = 0;   // Input headers with a lower rate than the output.
  std::uint64_t repeated_sample_count = 0;  // With a higher one.
  PacketLoss loss;                          // In output headers.
};

// Converts samples of any rates to one rate, so that their counts can be added. A sample of rate r
// yields r / rate headers, rounded up or down at random so that this is the expected value. See
// journal/sampling.md. Deterministic for a seed. Not thread-safe.
class Resampler {
 public:
  // A sample that would yield more headers than this counts as lost instead.
  static constexpr std::uint64_t kMaxCopyCount = std::uint64_t{1} << 16;
  static constexpr std::size_t kMaxOutputCount = std::size_t{1} << 20;

  struct Step {
    std::size_t consumed_count = 0;         // At least 1.
    std::span<const PacketHeader> headers;  // May be empty. Valid until the next call.
    DetailSpan details;                     // Likewise. Empty if the input has none.
  };

  // If `rate` is 0, the first call of resample() chooses it.
  explicit Resampler(std::uint32_t rate = 0, std::uint64_t seed = 1) : rate_(rate), random_(seed) {}

  [[nodiscard]] bool has_rate() const { return rate_ != 0; }

  // Unless there is a rate, takes the lowest of `rates`, or `earlier_rate` if that is lower still
  // but above 1. No sample seen so far is then discarded, and a restart keeps a feed's rate.
  void choose_rate(std::span<const std::uint32_t> rates, std::uint32_t earlier_rate = 1);

  // Continues as if constructed with `rate`, but keeps the statistics. A loss that take_loss() has
  // not returned is discarded.
  void reset_rate(std::uint32_t rate);

  // Converts a prefix of the non-empty `headers` to at most kMaxOutputCount headers. `rates` is as
  // HeaderBatch::sampling_rates. Unsampled headers are not copied.
  Step resample(std::span<const PacketHeader> headers, std::span<const std::uint32_t> rates,
                DetailSpan details = {});

  // `loss` is in packets on the wire.
  void add_loss(PacketLoss loss) { wire_loss_ += loss; }
  // Whether packets are lost, but no rate converts them yet.
  [[nodiscard]] bool has_unconverted_loss() const {
    return !has_rate() && wire_loss_.packet_count != 0;
  }
  // Returns the loss since the previous call in output headers. The total is rounded up.
  [[nodiscard]] PacketLoss take_loss();

  [[nodiscard]] ResamplingStatistics get_statistics() const;

 private:
  [[nodiscard]] std::uint32_t get_rate() const { return has_rate() ? rate_ : 1; }
  void append_copies(const PacketHeader& header, std::uint32_t rate);

  std::uint32_t rate_;
  std::mt19937_64 random_;
  std::vector<PacketHeader> output_;
  std::vector<PacketDetails> output_details_;
  PacketLoss wire_loss_;  // Since the last reset_rate(). statistics_ has the earlier loss.
  PacketLoss taken_loss_;
  ResamplingStatistics statistics_;
};

}  // namespace trafmat
