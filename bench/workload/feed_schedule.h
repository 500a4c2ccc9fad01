#pragma once

#include <cstdint>
#include <vector>

#include "common/cut.h"
#include "protocol/workload.pb.h"
#include "workload/traffic_generator.h"

namespace trafmat {

// The open-loop arrival times and batch boundaries of one simulated feed. They depend only on the
// scenario, so collectors, probes and the report agree without communicating. Times are seconds
// since the start of the run.
class FeedSchedule {
 public:
  FeedSchedule(const wire::Scenario& scenario, FeedId feed);

  [[nodiscard]] const TrafficGenerator& get_generator() const { return generator_; }

  // The sequence numbers that the run offers.
  [[nodiscard]] OffsetRange get_sequences() const { return sequences_; }

  // Returns the valid offset that the feed has reached at the collector at `time`.
  [[nodiscard]] std::uint64_t count_valid_arrivals(double time) const;

  // Returns the sequence numbers of a batch; empty after the last one. Batch sizes vary around
  // 20 ms of traffic, and their mean is below 2^17.
  [[nodiscard]] OffsetRange get_batch(std::uint64_t index) const;

  // Return when the last header before `sequence_end` or `valid_end` reaches the collector.
  [[nodiscard]] double get_arrival_time(std::uint64_t sequence_end) const;
  [[nodiscard]] double get_valid_arrival_time(std::uint64_t valid_end) const;

 private:
  // From `time` on, headers arrive at `rate`. `header_count` have arrived before.
  struct RatePhase {
    double time = 0;
    double rate = 0;
    double header_count = 0;
  };

  [[nodiscard]] double count_arrivals(double time) const;
  [[nodiscard]] std::uint64_t get_batch_begin(std::uint64_t index) const;

  TrafficGenerator generator_;
  std::vector<RatePhase> phases_;
  OffsetRange sequences_;
  std::uint64_t mean_batch_size_ = 0;
  std::uint64_t jitter_key_;
};

// Both are indexed by feed.
[[nodiscard]] std::vector<TrafficGenerator> make_feed_generators(const wire::Scenario& scenario);
[[nodiscard]] std::vector<FeedSchedule> make_feed_schedules(const wire::Scenario& scenario);

}  // namespace trafmat
