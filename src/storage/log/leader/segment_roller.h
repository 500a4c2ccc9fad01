#pragma once

#include <cstdint>
#include <functional>
#include <memory>

#include "storage/log/leader/replicator.h"
#include "storage/log/leader/segment_creation.h"
#include "storage/log/leader/takeover.h"
#include "storage/log/metadata/segment_chain.h"

namespace trafmat {

// Opens and closes the segments of a writer. A roll creates the copies and lists the segment in
// etcd while records still go to its predecessor, so no acknowledgement waits for either step.
class SegmentRoller {
 public:
  // `on_closed` is called for each segment with records, as soon as the chain lists it as closed.
  // `on_takeover_stored` is called once a quorum of disks shows where the takeover ended the log.
  SegmentRoller(LeaderContext& context, SegmentChain& chain, Replicator& replicator,
                std::function<void(const SegmentProgress&)> on_closed,
                std::function<void()> on_takeover_stored)
      : context_(context),
        environment_(context.environment),
        chain_(chain),
        replicator_(replicator),
        on_closed_(std::move(on_closed)),
        on_takeover_stored_(std::move(on_takeover_stored)) {}

  // Closes the segments of earlier epochs and opens the first of this one, in one change.
  void record_takeover(const RecoveredTail& tail, std::function<void()> done);

  // Makes the headers of later segments state `losses`. A change needs a roll.
  void set_part_losses(std::optional<std::vector<OffsetRange>> losses) {
    header_.part_losses = std::move(losses);
  }
  // Whether `losses` are known, and the header of the newest segment states others.
  [[nodiscard]] bool lacks_losses(const std::optional<std::vector<OffsetRange>>& losses) const {
    return losses && *losses != stored_losses_;
  }

  // Starts a roll if the newest segment is full, a better replica group is available, no segment
  // shows the takeover's end, or full disks have stalled a segment with records. Closes the oldest
  // segment if it is finished.
  void check_segments();

 private:
  [[nodiscard]] bool needs_takeover_end() const;
  void report_takeover_stored();
  [[nodiscard]] bool should_roll() const;
  [[nodiscard]] bool is_segment_full(const SegmentProgress& segment) const;
  [[nodiscard]] bool exceeds_pair_limit(const SegmentProgress& segment) const;
  [[nodiscard]] bool has_dead_member(const SegmentProgress& segment) const;
  [[nodiscard]] bool is_roll_optional() const;
  [[nodiscard]] bool can_improve_group(const SegmentProgress& segment) const;
  [[nodiscard]] bool try_admit_roll();
  void start_roll();
  void open_segment(const OpenSegment& segment);
  void finish_roll(Duration delay);
  void close_oldest_segment();
  void finish_close();

  LeaderContext& context_;
  ScopedEnvironment environment_;
  SegmentChain& chain_;
  Replicator& replicator_;
  std::function<void(const SegmentProgress&)> on_closed_;
  std::function<void()> on_takeover_stored_;   // Null once it was called.
  std::unique_ptr<SegmentCreation> creation_;  // Set while a roll is in progress.
  ConcurrencyLimit::Permit permit_;            // Of a roll that only improves the group.
  SegmentHeader header_;
  std::vector<OffsetRange> rolled_losses_;  // In the header of the last roll.
  std::vector<OffsetRange> stored_losses_;  // In the header of the newest segment.
  std::uint64_t last_index_ = 0;
  TimePoint next_roll_time_;
  bool has_new_lost_period_ = false;  // The header of the epoch's first segment lacks it.
  bool is_closing_ = false;
  bool is_waiting_for_permit_ = false;
};

}  // namespace trafmat
