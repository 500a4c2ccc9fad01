#include "storage/log/leader/leader.h"

#include <algorithm>
#include <iterator>
#include <set>
#include <utility>

namespace trafmat {

namespace {

constexpr Duration kCheckInterval = std::chrono::milliseconds(250);
// Probing an idle log reveals a fence or a restarted member.
constexpr Duration kProbeInterval = std::chrono::seconds(2);
// Each log stores its commit end at most once per second, and all feeds together ten times.
constexpr Duration kMinCommitEndInterval = std::chrono::seconds(1);
constexpr Duration kCommitEndIntervalPerFeed = std::chrono::milliseconds(100);

// Returns the first segment that ends after `valid_offset`.
auto find_first_segment(const std::deque<StoredSegment>& segments, std::uint64_t valid_offset) {
  return std::ranges::partition_point(
      segments, [&](const StoredSegment& entry) { return entry.extent.valid.end <= valid_offset; });
}

std::vector<OffsetRange> list_lost_ranges(const LogHead& head,
                                          const std::vector<LostRecords>& records) {
  const auto& [acceptable, confirmed] = head.part_losses;
  std::vector<OffsetRange> ranges = confirmed;
  if (ranges.size() == PartLosses::kMaxRangeCount && !acceptable.empty()) {
    ranges.back().end = std::max(ranges.back().end, acceptable.back().end);
  }
  std::ranges::transform(records, std::back_inserter(ranges), &LostRecords::valid);
  std::ranges::sort(ranges);
  std::erase_if(ranges,
                [&](OffsetRange range) { return range.empty() || range.end <= head.valid_floor; });
  return ranges;
}

}  // namespace

Leader::Leader(LogId log, Member self, const LogConfig& config, PlacementPtr placement,
               LeaderEnvironment& environment, RateLimiter& repair_limiter, Callbacks callbacks,
               TimePoint max_forced_claim_time, TimePoint max_accepting_claim_time)
    : context_{log,         self,           config,
               environment, repair_limiter, NodeSelector(self.node, std::move(placement))},
      environment_(environment),
      callbacks_(std::move(callbacks)),
      max_forced_claim_time_(max_forced_claim_time),
      max_accepting_claim_time_(max_accepting_claim_time) {
  environment_.load_head(log, [this](Result<VersionedHead> head) {
    head.ok() ? claim_epoch(std::move(*head)) : stop_leading(head.error());
  });
}

Leader::~Leader() {
  // Pending confirmations must not start new requests.
  environment_.cancel_callbacks();
  repairer_.reset();
  if (probe_) {
    probe_->fail_requests(make_error(ErrorCode::kNotLeader, "epoch {} of log {} has ended",
                                     context_.get_epoch(), format_log_id(context_.log)));
  }
}

void Leader::set_placement(PlacementPtr placement) {
  const PlacementPtr previous = context_.selector.exchange_placement(std::move(placement));
  if (!is_ready() || previous->nodes == context_.get_placement().nodes) {
    return;
  }
  if (repairer_) {
    repairer_->get_auditor().handle_placement_change(*previous);
  }
  // Either side may be stale, so only the member itself can tell whether it restarted.
  for (const MemberProgress& progress : replicator_->get_segments().back().members) {
    const NodeInfo* info = context_.get_placement().find_node(progress.member.node);
    if (info == nullptr || info->incarnation != progress.member.incarnation) {
      probe_->probe_all_members([](const Status&) {});
    }
  }
  check_segments();
}

std::vector<NodeId> Leader::get_awaited_nodes() const {
  std::set<NodeId> nodes;
  if (chain_ && chain_->get_head().awaits_lost_copies) {
    for (const OpenSegment& segment : chain_->get_head().open_segments) {
      std::ranges::copy(segment.get_nodes(), std::inserter(nodes, nodes.end()));
    }
  }
  return {nodes.begin(), nodes.end()};
}

void Leader::append_records(std::vector<LogRecord> records) {
  replicator_->append_records(std::move(records));
}

void Leader::store_part_losses(PartLosses losses) {
  chain_->submit_change(
      {.edit_head = [losses = std::move(losses)](LogHead& head) { head.part_losses = losses; },
       .on_applied = [] {}});
}

void Leader::check_acceptance_request() {
  if (context_.get_placement().feature_version >= kSegmentLossFeatureVersion) {
    chain_->verify_epoch();
  }
}

Status Leader::request_audit(NodeId node) {
  TRAFMAT_TRY(check_chain_loaded());
  repairer_->get_auditor().request_audit(node);
  return {};
}

std::vector<LostRecords> Leader::list_lost_records() const {
  if (!repairer_ || !repairer_->get_health()) {
    return {};
  }
  const std::vector<LostRecords>& newest_first = repairer_->get_health()->lost_records;
  return {newest_first.rbegin(), newest_first.rend()};
}

std::optional<std::vector<OffsetRange>> Leader::list_header_part_losses() const {
  if (context_.get_placement().feature_version < kSegmentLossFeatureVersion) {
    return std::nullopt;
  }
  std::vector<OffsetRange> losses = get_part_losses().acceptable;
  std::erase_if(losses, std::mem_fn(&OffsetRange::empty));
  return losses;
}

LogTail Leader::get_tail() const {
  const std::vector<LostRecords> lost_records = list_lost_records();
  const RecordMetadata& last = replicator_->get_last_committed();
  return {.epoch = context_.get_epoch(),
          .sequence_end = last.sequences.end,
          .valid_end = last.valid.end,
          .time = last.time,
          .checkpoint = last.checkpoint,
          .valid_floor = chain_->get_head().valid_floor,
          .sequence_floor = chain_->get_head().sequence_floor,
          .truncations = chain_->get_head().truncations,
          .last_valid_count = last.valid.size(),
          .lost_periods = chain_->get_head().lost_periods,
          .lost_ranges = list_lost_ranges(chain_->get_head(), lost_records),
          .lost_records = lost_records};
}

LogStatus Leader::get_status() const {
  LogStatus status{.log = context_.log,
                   .leader = context_.self.node,
                   .tail = get_tail(),
                   .pending_bytes = replicator_->get_pending_bytes(),
                   .stored_bytes = get_stored_bytes(),
                   .idle_seconds = to_seconds(replicator_->get_idle_duration())};
  if (const Status quorum = check_quorum(); !quorum.ok()) {
    status.problem = quorum.error().message;
    status.waits_for_disk_space = quorum.error().code == ErrorCode::kDiskFull;
  } else if (const Placement& placement = context_.get_placement();
             context_.count_up_domains() < placement.get_min_write_quorum()) {
    // An idle log has no append that could stall.
    status.problem = fmt::format("log {} has no write quorum: fewer than {} {} are up",
                                 format_log_id(context_.log), placement.get_min_write_quorum(),
                                 context_.get_domains().has_shared_domain() ? "zones" : "nodes");
  }
  for (const SegmentProgress& segment : replicator_->get_segments()) {
    std::vector<NodeId> working;  // Healthy, or full: a takeover can use the disk reserve.
    GroupNodes healthy_nodes;
    status.members.clear();
    for (const MemberProgress& progress : segment.members) {
      const NodeId node = progress.member.node;
      status.members.push_back(node);
      status.storing_nodes.push_back(node);
      // A restarted member may have an empty disk, although no request to it has failed yet.
      if (!context_.get_placement().is_process_up(node, progress.member.incarnation) ||
          (repairer_ && repairer_->get_auditor().has_refused_audit(node))) {
        continue;
      }
      if (progress.is_healthy()) {
        healthy_nodes.push_back(node);
      }
      if (!progress.is_dropped &&
          (!progress.error || progress.error->code == ErrorCode::kDiskFull)) {
        working.push_back(node);
      }
    }
    ++status.segment_count;
    const FailureDomains& domains = context_.get_domains();
    const bool is_degraded =
        domains.count_domains(healthy_nodes) < context_.get_group_size() ||
        domains.count_selectable_nodes(healthy_nodes, segment.quorum.get_domain_limit()) <
            segment.members.size() ||
        segment.quorum.size < get_full_write_quorum(context_.get_placement()).size;
    status.degraded_segment_count += is_degraded ? 1 : 0;
    // A takeover needs a member of each quorum. Full disks leave a segment with only a quorum of
    // members, and another node can then replace any one.
    const std::size_t quorum_size = segment.quorum.size;
    const bool has_spare_node = context_.get_placement().get_eligible_nodes().size() > quorum_size;
    if (working.size() <=
        (has_spare_node ? segment.members.size() - quorum_size + 1 : quorum_size)) {
      std::ranges::copy(working, std::back_inserter(status.critical_nodes));
    }
  }
  status.segment_count += chain_->get_closed_segments().size();
  if (roller_->lacks_losses(list_header_part_losses())) {
    status.degraded_segment_count = std::max<std::uint64_t>(status.degraded_segment_count, 1);
  }
  if (!repairer_ || !repairer_->try_add_status(status)) {
    // Until every closed segment has been examined, any node may hold a last copy.
    ++status.degraded_segment_count;
    status.has_unverified_copies = true;
    status.storing_nodes.clear();
    std::ranges::transform(context_.get_placement().nodes, std::back_inserter(status.storing_nodes),
                           &NodeInfo::id);
    status.critical_nodes = status.storing_nodes;
  }
  for (const NodeInfo& node : context_.get_placement().nodes) {
    status.up_incarnation_sum += node.is_up ? node.incarnation : 0;
  }
  return status;
}

Status Leader::check_quorum() const {
  const SegmentProgress* segment = replicator_->find_stalled_segment();
  if (segment == nullptr) {
    return {};
  }
  Error error = make_error(ErrorCode::kUnavailable, "log {} has no write quorum",
                           format_log_id(context_.log));
  for (const MemberProgress& progress : segment->members) {
    if (progress.error) {
      error.message += fmt::format("; node {}: {}", progress.member.node, progress.error->message);
      if (progress.error->code == ErrorCode::kDiskFull) {
        error.code = ErrorCode::kDiskFull;
      }
    }
  }
  return error;
}

Result<std::vector<StoredSegment>> Leader::find_segments(const SegmentReadRequest& query,
                                                         std::size_t limit) const {
  const LogHead& head = chain_->get_head();
  if (query.key != RecordQueryKey::kTime) {
    const bool is_sequence = query.key == RecordQueryKey::kSequence;
    const OffsetRange stored{is_sequence ? head.sequence_floor : head.valid_floor,
                             select_range(query, replicator_->get_last_committed()).end};
    // The metadata of the last packet below the floor defines the first window's sequence_begin.
    const std::uint64_t margin = is_sequence || query.with_payload ? 0 : 1;
    const char* const unit = is_sequence ? "sequence numbers" : "valid offsets";
    if (query.range.begin + margin < stored.begin) {
      return make_error(ErrorCode::kExpired,
                        "the data has expired: retention deleted the {} below {} of log {}", unit,
                        stored.begin, format_log_id(context_.log));
    }
    if (query.range.end > stored.end) {
      return make_error(ErrorCode::kUnavailable, "log {} has the {} [{}, {}), not [{}, {})",
                        format_log_id(context_.log), unit, stored.begin, stored.end,
                        query.range.begin, query.range.end);
    }
    if (select_range(query, chain_->get_preceding_extent()).contains(query.range.begin)) {
      TRAFMAT_TRY(check_chain_loaded());
    }
  }
  std::vector<StoredSegment> open_segments;
  for (const SegmentProgress& segment : replicator_->get_segments()) {
    if (!segment.committed.empty()) {
      open_segments.push_back(segment.describe_committed());
    }
  }
  std::vector<StoredSegment> matches;
  match_segments(chain_->get_closed_segments(), query, limit, matches);
  match_segments(open_segments, query, limit, matches);
  if (query.key == RecordQueryKey::kTime && matches.empty()) {
    TRAFMAT_TRY(check_chain_loaded());
    return make_error(head.sequence_floor == 0 ? ErrorCode::kNotFound : ErrorCode::kExpired,
                      "log {} has no record at or before {}", format_log_id(context_.log),
                      format_time(query.time));
  }
  return matches;
}

std::vector<OffsetRange> Leader::find_lost_ranges(OffsetRange valid) const {
  std::vector<OffsetRange> ranges;
  const std::deque<StoredSegment>& closed = chain_->get_closed_segments();
  for (auto segment = find_first_segment(closed, valid.begin);
       segment != closed.end() && segment->extent.valid.begin < valid.end; ++segment) {
    std::ranges::transform(segment->lost_records, std::back_inserter(ranges), &LostRecords::valid);
  }
  return ranges;
}

Result<std::vector<OffsetRange>> Leader::find_part_segments(OffsetRange valid,
                                                            std::size_t limit) const {
  TRAFMAT_TRY(check_chain_loaded());
  std::vector<OffsetRange> ranges;
  const auto add_extent = [&](const SegmentExtent& extent) {
    // A rebuild of etcd does not know the sizes of a lost segment.
    if ((extent.part_bytes > 0 || extent.byte_count == 0) && ranges.size() < limit &&
        !intersect_ranges(extent.valid, valid).empty()) {
      ranges.push_back(extent.valid);
    }
  };
  const std::deque<StoredSegment>& closed = chain_->get_closed_segments();
  for (auto segment = find_first_segment(closed, valid.begin);
       segment != closed.end() && segment->extent.valid.begin < valid.end && ranges.size() < limit;
       ++segment) {
    SegmentExtent extent = segment->extent;
    for (const LostRecords& lost : segment->lost_records) {
      extent.valid.end = lost.valid.begin;
      add_extent(extent);
      extent.valid = {lost.valid.end, segment->extent.valid.end};
    }
    add_extent(extent);
  }
  // An open segment is listed as closed shortly before the replicator drops it.
  for (const SegmentProgress& segment : replicator_->get_segments()) {
    if (ranges.empty() || segment.committed.valid.begin >= ranges.back().end) {
      add_extent(segment.committed);
    }
  }
  return ranges;
}

// The claim makes every later metadata change of the previous leader fail, so the open segments
// that it lists are all that need a fence.
void Leader::claim_epoch(VersionedHead head) {
  if (!head.head.disk_conflict.empty()) {
    return stop_leading({ErrorCode::kConflict, head.head.disk_conflict});
  }
  context_.record_step("loaded");
  const Epoch epoch = head.head.epoch + 1;
  if (environment_.get_time() > max_forced_claim_time_) {
    head.head.forced_takeover_deadline = 0;
  }
  takeover_ = std::make_unique<Takeover>(
      context_, head.head, epoch, [this](const Result<RecoveredTail>& tail) {
        awaits_lost_copies_ = takeover_->awaits_lost_copies();
        const std::uint64_t commit_end = takeover_->get_commit_end();
        takeover_.reset();
        tail.ok() ? start_writing(*tail)
                  : record_failed_takeover(tail.error(), awaits_lost_copies_, commit_end);
      });
  chain_ = std::make_unique<SegmentChain>(
      context_, std::move(head),
      SegmentChain::Callbacks{[this] { continue_startup(); },
                              [this](const Error& error) { stop_leading(error); }});
  // An interrupted command leaves its request, which must not accept a later loss.
  const bool has_outdated_request = chain_->get_head().has_acceptance_request() &&
                                    environment_.get_time() > max_accepting_claim_time_;
  const auto set_leader = [this, epoch, has_outdated_request](LogHead& next) {
    if (has_outdated_request) {
      next.acceptable_sequence_end = 0;
    }
    next.epoch = epoch;
    next.leader = context_.self;
    next.awaits_lost_copies = false;
    next.forced_takeover_deadline = 0;
  };
  const auto fence_segments = [this, epoch] {
    context_.record_step("claimed");
    context_.stamp.epoch = epoch;
    takeover_->fence_segments();
  };
  chain_->submit_change({.edit_head = set_leader, .on_applied = fence_segments});
}

// A disk also objects to a leader that was replaced. The swap of such a leader fails.
void Leader::record_failed_takeover(const Error& reason, bool awaits_lost_copies,
                                    std::uint64_t commit_end) {
  const bool is_disk_ahead = reason.code == ErrorCode::kConflict;
  if (!is_disk_ahead && !awaits_lost_copies) {
    return stop_leading(reason);
  }
  const auto record_failure = [=](LogHead& head) {
    head.awaits_lost_copies = !is_disk_ahead;
    head.commit_end = commit_end;
    head.disk_conflict = is_disk_ahead ? reason.message : "";
  };
  chain_->submit_change(
      {.edit_head = record_failure, .on_applied = [this, reason] { stop_leading(reason); }});
}

void Leader::start_writing(const RecoveredTail& tail) {
  const auto handle_fence = [this] {
    stop_leading(make_error(ErrorCode::kNotLeader, "another leader has fenced epoch {} of log {}",
                            context_.get_epoch(), format_log_id(context_.log)));
  };
  replicator_ = std::make_unique<Replicator>(
      context_, tail.last_record,
      Replicator::Callbacks{callbacks_.on_commit, [this] { check_segments(); }, handle_fence});
  roller_ = std::make_unique<SegmentRoller>(
      context_, *chain_, *replicator_,
      [this](const SegmentProgress& segment) {
        if (repairer_) {
          repairer_->add_closed_segment(segment);
        }
      },
      [this] { probe_->allow_confirmations(); });
  roller_->record_takeover(tail, [this] { continue_startup(); });
}

// Runs when the takeover is recorded and after each loaded batch, in either order.
void Leader::continue_startup() {
  const bool is_recorded = replicator_ && !replicator_->get_segments().empty();
  if (is_stopped_ || !is_recorded || !chain_->has_newest_segments()) {
    return;
  }
  const bool was_ready = is_ready();
  if (!was_ready) {
    probe_ = std::make_unique<LeadershipProbe>(context_, *replicator_);
  }
  if (chain_->is_loaded()) {
    repairer_ = std::make_unique<Repairer>(context_, *chain_, *probe_);
    retention_ = std::make_unique<RetentionEnforcer>(context_, *chain_,
                                                     [this] { repairer_->refresh_health(); });
  }
  if (!was_ready) {
    callbacks_.on_ready();
    run_periodic_checks();
  }
}

Status Leader::check_chain_loaded() const {
  if (chain_->is_loaded()) {
    return {};
  }
  return make_error(ErrorCode::kUnavailable, "the new leader of log {} is loading older segments",
                    format_log_id(context_.log));
}

void Leader::check_segments() {
  if (!is_ready()) {
    return;
  }
  roller_->check_segments();
  if (callbacks_.on_change) {
    callbacks_.on_change();
  }
}

void Leader::store_commit_end() {
  const std::uint64_t end = replicator_->get_last_committed().sequences.end;
  if (end == chain_->get_head().commit_end || environment_.get_time() < next_commit_end_time_) {
    return;
  }
  next_commit_end_time_ = TimePoint::max();
  const auto schedule_next_update = [this] {
    next_commit_end_time_ =
        environment_.get_time() +
        std::max(kMinCommitEndInterval,
                 kCommitEndIntervalPerFeed * std::ssize(context_.get_placement().feeds));
  };
  chain_->submit_change({.edit_head = [end](LogHead& head) { head.commit_end = end; },
                         .on_applied = schedule_next_update});
}

// The log of a retired feed closes only without pending records. A takeover decides their outcome.
bool Leader::is_retirement_blocked() const {
  const FeedInfo* feed = context_.get_placement().find_feed(context_.log);
  if (feed == nullptr || !feed->is_retired || replicator_->get_segments().size() > 1 ||
      replicator_->endangers_disk_reserve()) {
    return false;
  }
  const Status quorum = check_quorum();
  return !quorum.ok() && quorum.error().code == ErrorCode::kDiskFull;
}

void Leader::run_periodic_checks() {
  if (is_retirement_blocked()) {
    return stop_leading(make_error(ErrorCode::kNotLeader,
                                   "feed={} is retired, and pending_bytes={} wait for disk space",
                                   context_.log, replicator_->get_pending_bytes()));
  }
  replicator_->check_lagging_members();
  roller_->set_part_losses(list_header_part_losses());
  check_segments();
  store_commit_end();
  if (retention_) {
    retention_->enforce_limits(replicator_->get_last_committed().valid.end, get_stored_bytes());
  }
  if (environment_.get_time() >= next_probe_time_) {
    next_probe_time_ = environment_.get_time() + kProbeInterval;
    if (LogStatus status;
        repairer_ && repairer_->try_add_status(status) && status.unavailable_segment_count > 0) {
      check_acceptance_request();
    }
    // Members report no fence once they have restarted, or a successor has removed their copies.
    probe_->probe_all_members(environment_.guard_callback([this](const Status& status) {
      if (!status.ok()) {
        chain_->verify_epoch();
      }
    }));
  }
  environment_.schedule_callback(kCheckInterval, [this] { run_periodic_checks(); });
}

void Leader::stop_leading(const Error& reason) {
  if (!std::exchange(is_stopped_, true)) {
    environment_.finish_with([on_stopped = callbacks_.on_stopped, reason] { on_stopped(reason); });
  }
}

std::uint64_t Leader::get_stored_bytes() const {
  std::uint64_t byte_count = chain_->get_closed_bytes();
  for (const SegmentProgress& segment : replicator_->get_segments()) {
    byte_count += segment.committed.get_stored_bytes();
  }
  return byte_count;
}

}  // namespace trafmat
