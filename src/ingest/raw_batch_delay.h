#pragma once

#include <cstdint>

#include "common/clock.h"
#include "common/cut.h"

namespace trafmat {

// Decides how long a connection's raw batches wait for later ones. A frame that fills a block
// stores a third fewer bytes than small frames do, and one of two windows needs half as many
// messages and disk writes. Only a fast client's batches wait, and a client
// that sends nothing more until it gets a response is delayed exponentially less often.
// Performs no I/O. Not thread-safe.
class RawBatchDelay {
 public:
  static constexpr Duration kMaxDelay = std::chrono::milliseconds(125);
  // Batches that have completed a window wait for the next one if it is expected within this time.
  static constexpr Duration kMaxPairDelay = 2 * kMaxDelay;

  void record_arrival(std::uint64_t header_count, TimePoint now);

  // Returns until when to wait for the next batch, or TimePoint::min() to build the frame now.
  // The queued batches cover about `valid`, and the first of them arrived at `first_arrival_time`.
  [[nodiscard]] TimePoint choose_deadline(OffsetRange valid, TimePoint first_arrival_time,
                                          TimePoint now);

 private:
  [[nodiscard]] bool expects_pair(OffsetRange valid, TimePoint first_arrival_time) const;

  TimePoint last_arrival_time_;
  Duration mean_interval_ = kMaxDelay;
  double mean_header_count_ = 0;
  std::uint64_t backoff_frame_count_ = 1;
  // The frames to build before the next delay. The means converge during the first ones.
  std::uint64_t undelayed_frame_count_ = 32;
  // The frames to build before the next wait for a pair, because the client's pipeline was shorter.
  std::uint64_t unpaired_frame_count_ = 0;
};

}  // namespace trafmat
