#include "storage/log/leader/segment_roller.h"

#include <algorithm>
#include <utility>

#include "common/rollback_count.h"
#include "protocol/frame_time.h"

namespace trafmat {

namespace {

constexpr std::size_t kMaxOpenSegments = 16;
constexpr int kSegmentsPerRetentionLimit = 8;
constexpr std::uint64_t kMinEarlyRollBytes = std::uint64_t{32} << 20;
constexpr std::uint64_t kMinPairBytes = std::uint64_t{512} << 10;
constexpr Duration kFailedRollDelay = std::chrono::milliseconds(500);
constexpr std::size_t kMaxOptionalRollCount = 4;  // Per process.
constexpr Duration kPermitPollInterval = std::chrono::milliseconds(50);

void add_open_segment(LogHead& head, const OpenSegment& segment) {
  head.open_segments.push_back(segment);
  head.newest_segment = segment.id;
}

}  // namespace

void SegmentRoller::record_takeover(const RecoveredTail& tail, std::function<void()> done) {
  header_.epoch_sequence_begin = tail.last_record.sequences.end;
  // A log that never had a segment has nothing to discard.
  if (chain_.get_head().newest_segment.epoch != 0) {
    header_.takeover_end = tail.last_record;
  }
  has_new_lost_period_ = tail.may_lack_records;
  // The log has had no leader for seconds, so no node can read the discarded records again.
  if (tail.may_lack_records) {
    record_rollback();
  }
  const bool accepts_segment_losses =
      context_.get_placement().feature_version >= kSegmentLossFeatureVersion;
  const auto replace_open_segments = [tail, accepts_segment_losses,
                                      now = environment_.get_wall_time(),
                                      published_time =
                                          environment_.get_max_published_time()](LogHead& head) {
    // A disk that the rebuild of etcd lacked can have further records.
    if (!head.truncations.empty() && head.truncations.back().epoch > head.newest_segment.epoch &&
        head.truncations.back().sequence_end < tail.last_record.sequences.end) {
      head.truncations.back().sequence_end = tail.last_record.sequences.end;
      head.truncations.back().valid_end = tail.last_record.valid.end;
    }
    head.set_end(tail.last_record);
    if (tail.may_lack_records) {
      head.record_truncation();
      head.accept_part_losses();
      for (const TimeRange period : list_following_periods(tail.last_record, now, published_time)) {
        head.add_lost_period(period);
      }
    }
    if (head.has_acceptance_request() || (tail.may_lack_records && accepts_segment_losses)) {
      head.accept_part_losses();
      head.acceptable_sequence_end = tail.last_record.sequences.end;
      head.acceptance_epoch = head.epoch;
    }
    add_open_segment(head, tail.next_segment);
  };
  const auto start_segment = [this, segment = tail.next_segment, done = std::move(done)] {
    replicator_.start_segment(segment);
    done();
  };
  chain_.submit_change({replace_open_segments, tail.segments, start_segment});
}

void SegmentRoller::check_segments() {
  if (replicator_.get_last_committed().sequences.end > header_.epoch_sequence_begin) {
    header_.takeover_end.reset();
  }
  if (!header_.takeover_end && !has_new_lost_period_) {
    report_takeover_stored();
  }
  if (!is_closing_ && replicator_.can_close_oldest_segment()) {
    close_oldest_segment();
  }
  if (!creation_ && should_roll() && try_admit_roll()) {
    start_roll();
  }
}

// The epoch's first segment was created before the takeover's end was known.
bool SegmentRoller::needs_takeover_end() const {
  return (header_.takeover_end || has_new_lost_period_) &&
         replicator_.get_segments().back().id.index == 0;
}

void SegmentRoller::report_takeover_stored() {
  if (on_takeover_stored_) {
    std::exchange(on_takeover_stored_, nullptr)();
  }
}

bool SegmentRoller::should_roll() const {
  const TimePoint now = context_.environment.get_time();
  const SegmentProgress& newest = replicator_.get_segments().back();
  const SegmentProgress* stalled = replicator_.find_stalled_segment();
  // A roll after a stall ends every earlier segment at the commit point, so all can close.
  if (now < next_roll_time_ || (replicator_.get_segments().size() >= kMaxOpenSegments &&
                                (stalled == nullptr || is_closing_))) {
    return false;
  }
  return is_segment_full(newest) || (stalled != nullptr && stalled != &newest) ||
         can_improve_group(newest) || needs_takeover_end() ||
         replicator_.endangers_disk_reserve() || exceeds_pair_limit(newest) ||
         lacks_losses(header_.part_losses);
}

// A group of two has usually left out a full disk, into whose reserve a takeover copies the whole
// segment if a member fails. The segments of all logs together must fit into half of that reserve.
bool SegmentRoller::exceeds_pair_limit(const SegmentProgress& segment) const {
  const std::uint64_t log_count = context_.get_placement().feeds.size() + 1;
  const std::uint64_t max_bytes = std::clamp(context_.config.disk_reserve_bytes / 2 / log_count,
                                             kMinPairBytes, kMinEarlyRollBytes);
  return segment.members.size() == 2 && segment.committed.byte_count >= max_bytes &&
         context_.count_up_domains() > 2;
}

// Retention deletes whole segments, so a segment of useful size ends at an eighth of a limit.
bool SegmentRoller::is_segment_full(const SegmentProgress& segment) const {
  const RetentionLimits limits = context_.get_retention_limits();
  const std::uint64_t byte_count = segment.committed.get_stored_bytes();
  const Duration age = limits.max_age == Duration::zero() || segment.committed.empty()
                           ? Duration::zero()
                           : context_.environment.get_time() - segment.start_time;
  const bool exceeds_limit_share =
      age * kSegmentsPerRetentionLimit > limits.max_age ||
      (limits.max_bytes != 0 && byte_count * kSegmentsPerRetentionLimit > limits.max_bytes);
  return segment.committed.byte_count >= context_.config.segment_bytes ||
         byte_count >= choose_max_stored_bytes(context_.config, chain_.get_closed_bytes()) ||
         age > limits.max_age || (byte_count >= kMinEarlyRollBytes && exceeds_limit_share);
}

bool SegmentRoller::has_dead_member(const SegmentProgress& segment) const {
  const Placement& placement = context_.get_placement();
  return std::ranges::any_of(segment.members, [&](const MemberProgress& progress) {
    return progress.is_dropped || (!placement.is_node_up(progress.member.node) &&
                                   context_.count_up_domains() >= context_.get_min_quorum().size);
  });
}

bool SegmentRoller::can_improve_group(const SegmentProgress& segment) const {
  GroupNodes preferred_nodes;
  for (const MemberProgress& progress : segment.members) {
    if (context_.is_preferred(progress.member.node)) {
      preferred_nodes.push_back(progress.member.node);
    }
  }
  const auto is_exceeded = [&](std::size_t max_count, std::size_t domain_limit) {
    return context_.get_domains().count_selectable_nodes(preferred_nodes, domain_limit) <
           context_.selector.count_preferred_nodes(max_count, domain_limit,
                                                   context_.environment.get_time());
  };
  // A dead member could block takeovers and confirmed reads, so even a smaller group, or one of
  // full disks, is better.
  if (has_dead_member(segment) || is_exceeded(context_.get_group_size(), 1)) {
    return true;
  }
  const WriteQuorum quorum = context_.selector.get_write_quorum();
  if (segment.quorum != quorum) {
    return context_.selector.count_preferred_nodes(quorum.size, quorum.get_domain_limit(),
                                                   context_.environment.get_time()) == quorum.size;
  }
  return is_exceeded(context_.get_member_count(quorum), quorum.get_domain_limit());
}

bool SegmentRoller::is_roll_optional() const {
  return !is_segment_full(replicator_.get_segments().back()) &&
         replicator_.find_stalled_segment() == nullptr && !needs_takeover_end();
}

// One node's restart makes every log need a better group at once.
bool SegmentRoller::try_admit_roll() {
  if (!is_roll_optional()) {
    return true;
  }
  permit_ = environment_.get_maintenance_limits().creations.try_acquire_permit(
      has_dead_member(replicator_.get_segments().back()) ? 2 * kMaxOptionalRollCount
                                                         : kMaxOptionalRollCount);
  if (!permit_ && !std::exchange(is_waiting_for_permit_, true)) {
    environment_.schedule_callback(kPermitPollInterval, [this] {
      is_waiting_for_permit_ = false;
      check_segments();
    });
  }
  return permit_ != nullptr;
}

void SegmentRoller::start_roll() {
  header_.expected_bytes = replicator_.get_segments().back().committed.byte_count;
  header_.commit_end = replicator_.get_last_committed().sequences.end;
  header_.lost_periods = chain_.get_head().lost_periods;
  rolled_losses_ = header_.part_losses.value_or(std::vector<OffsetRange>());
  creation_ = std::make_unique<SegmentCreation>(
      context_, SegmentId{context_.log, context_.get_epoch(), ++last_index_}, header_,
      chain_.get_head().newest_segment,
      replicator_.find_stalled_segment() != nullptr || needs_takeover_end(),
      [this](const Result<OpenSegment>& segment) {
        segment.ok() ? open_segment(*segment) : finish_roll(kFailedRollDelay);
      },
      // An abandoned copy still takes its disk's time, so a disk that is behind would stay behind.
      [this] { return is_roll_optional() && !has_dead_member(replicator_.get_segments().back()); });
}

void SegmentRoller::open_segment(const OpenSegment& segment) {
  // The node that would have improved the group may have refused.
  if (!should_roll()) {
    context_.remove_copies(segment);
    return finish_roll(kRetryDelay);
  }
  const auto start_segment = [this, segment] {
    const bool resends_records = replicator_.find_stalled_segment() != nullptr;
    replicator_.start_segment(segment);
    stored_losses_ = rolled_losses_;
    const bool is_preferred = std::ranges::all_of(
        segment.members, [this](Member member) { return context_.is_preferred(member.node); });
    finish_roll(resends_records || !is_preferred ? kRetryDelay : Duration::zero());
  };
  chain_.submit_change({.edit_head = [segment](LogHead& head) { add_open_segment(head, segment); },
                        .on_applied = start_segment});
  report_takeover_stored();
}

void SegmentRoller::finish_roll(Duration delay) {
  creation_.reset();
  permit_.reset();
  next_roll_time_ = context_.environment.get_time() + delay;
  check_segments();
}

void SegmentRoller::close_oldest_segment() {
  is_closing_ = true;
  const SegmentProgress& segment = replicator_.get_segments().front();
  ChainChange change{.on_applied = [this] { finish_close(); }};
  change.edit_head = [&segment](LogHead& head) {
    TRAFMAT_CHECK(head.open_segments.front().id == segment.id);
    head.open_segments.erase(head.open_segments.begin());
    if (!segment.committed.empty()) {
      head.last_closed_record = segment.last_committed;
    }
  };
  if (!segment.committed.empty()) {
    change.closed_segments.push_back(segment.describe_committed());
  }
  chain_.submit_change(std::move(change));
}

void SegmentRoller::finish_close() {
  const SegmentProgress& segment = replicator_.get_segments().front();
  for (const MemberProgress& progress : segment.members) {
    if (segment.committed.empty()) {
      context_.remove_copy(progress.member, segment.id);
    } else {
      context_.close_copy(progress.member.node, segment.id, segment.sequences);
    }
  }
  if (!segment.committed.empty()) {
    on_closed_(segment);
  }
  replicator_.remove_oldest_segment();
  is_closing_ = false;
  check_segments();
}

}  // namespace trafmat
