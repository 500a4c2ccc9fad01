#include "storage/log/leader/takeover.h"

#include <algorithm>
#include <string>
#include <utility>

#include "storage/log/recovery/chain_reconstruction.h"
#include "storage/log/recovery/unreplicated_tail.h"

namespace trafmat {

namespace {

// After this long the caller starts over, which also picks up an operator's override.
constexpr Duration kFenceTimeout = std::chrono::seconds(3);
// A feed must not depend on the publisher's log, so it continues without it after this long.
constexpr Duration kPublisherTimeout = std::chrono::seconds(3);

// A tail is also copied to a second node if the first has not stored it after this long. That node
// must be a member unless the segment is small.
constexpr Duration kTransferHedgeDelay = std::chrono::milliseconds(100);
constexpr std::uint64_t kMaxHedgedBytes = std::uint64_t{8} << 20;

constexpr std::size_t kMaxSurveyedNodes = 16;
constexpr std::size_t kMaxReportedTransfers = 3;

std::string describe_members(const OpenSegment& segment, const FenceResponses& responses) {
  std::string text;
  for (const Member& member : segment.members) {
    const auto response = responses.find(member.node);
    const char* state = response == responses.end()              ? "is unreachable"
                        : !response->second                      ? "lost its copy"
                        : response->second->is_original          ? "is fenced"
                        : response->second->is_corrupt           ? "has a corrupt copy"
                        : response->second->is_partly_restored() ? "has a partly restored copy"
                                                                 : "restarted";
    text += fmt::format("{}node {} {}", text.empty() ? "" : ", ", member.node, state);
  }
  return text;
}

// Returns how many members it takes to have one of every possible write quorum.
std::size_t get_fence_quorum_size(const OpenSegment& segment) {
  return segment.members.size() - segment.quorum.size + 1;
}

// Whether a rebuild of etcd has left `segment` open; see UnreplicatedTail.
bool is_recovered(const OpenSegment& segment) {
  return segment.members.front().incarnation == kRecoveredIncarnation;
}

// The longest copy of a recovered segment counts as its only original, and has all of its records.
bool has_original_in_each_quorum(const OpenSegment& segment, const FenceResponses& responses) {
  const auto is_original = [](const auto& entry) {
    return entry.second && entry.second->is_original;
  };
  return std::cmp_greater_equal(std::ranges::count_if(responses, is_original),
                                is_recovered(segment) ? 1 : get_fence_quorum_size(segment));
}

}  // namespace

bool is_fence_complete(const OpenSegment& segment, const FenceResponses& responses,
                       bool has_timed_out) {
  std::size_t intact_count = 0;
  for (const auto& [node, copy] : responses) {
    // No transfer has created the copy of an only member.
    const bool is_intact = copy && (copy->is_original ||
                                    ((!copy->is_corrupt || copy->has_known_end) &&
                                     (!copy->is_partly_restored() || segment.members.size() == 1)));
    intact_count += is_intact ? 1 : 0;
  }
  const std::size_t max_silent_count = has_timed_out && segment.quorum.size > 2 ? 1 : 0;
  return has_original_in_each_quorum(segment, responses) ||
         (responses.size() + max_silent_count >= segment.members.size() &&
          intact_count >= get_fence_quorum_size(segment));
}

Takeover::Takeover(LeaderContext& context, LogHead head, Epoch epoch, Callback done)
    : context_(context),
      environment_(context.environment),
      head_(std::move(head)),
      is_forced_(head_.awaits_lost_copies &&
                 environment_.get_wall_time() < head_.forced_takeover_deadline),
      done_(std::move(done)),
      tail_{.last_record = head_.last_closed_record} {
  creation_ = std::make_unique<SegmentCreation>(
      context_, SegmentId{context_.log, epoch, 0},
      SegmentHeader{.commit_end = head_.last_closed_record.sequences.end,
                    .lost_periods = head_.lost_periods},
      head_.newest_segment,
      /*is_urgent=*/true, [this](const Result<OpenSegment>& segment) {
        if (!segment.ok()) {
          return finish_step(segment.error());
        }
        context_.record_step("created");
        tail_.next_segment = *segment;
        finish_step({});
      });
}

void Takeover::fence_segments() {
  std::ranges::all_of(head_.open_segments, is_recovered) ? survey_disks() : fence_members();
}

void Takeover::fence_members() {
  if (head_.open_segments.empty()) {
    return adopt_tail();
  }
  for (const OpenSegment& segment : head_.open_segments) {
    responses_[segment.id] = {};
    for (const Member& member : segment.members) {
      if (!contains_node(ignored_nodes_, member.node)) {
        fence_member(segment.id, member);
      }
    }
  }
  environment_.schedule_callback(kFenceTimeout, [this] { handle_timeout(); });
}

// A new or recovered log has no member that could object to an outdated head. Nodes that know a
// later state of etcd do not start, so half of the nodes must run, and those must not object. All
// but one failure domain also suffice, because each commit is in two.
void Takeover::survey_disks() {
  const Placement& placement = context_.get_placement();
  std::vector<NodeId> down_nodes;
  for (const NodeInfo& node : placement.nodes) {
    if (!node.is_up && !node.is_draining) {
      down_nodes.push_back(node.id);
    }
  }
  if (placement.compare_up_nodes_with_half() < 0 &&
      (!context_.get_domains().has_shared_domain() ||
       context_.get_domains().count_domains(down_nodes) > 1)) {
    return finish_step(make_error(ErrorCode::kUnavailable,
                                  "a new or recovered log needs half of the nodes to be up"));
  }
  for (const NodeId node : context_.rank_nodes({.log = context_.log})) {
    if (placement.is_node_up(node) && surveyed_count_ < kMaxSurveyedNodes) {
      ++surveyed_count_;
      survey_disk(node);
    }
  }
  environment_.schedule_callback(kControlTimeout, [this] { finish_survey(); });
}

void Takeover::survey_disk(NodeId node) {
  environment_.call_replica(node,
                            {.operation = ReplicaOperation::kFenceOpen,
                             .segment = {.log = context_.log, .epoch = UINT64_MAX},
                             .newest_segment = head_.newest_segment},
                            kControlTimeout, [this, node](const Result<ReplicaResponse>& response) {
                              if (!response.ok() && response.error().code == ErrorCode::kConflict) {
                                report_disk_conflict(node, response.error());
                              } else if (!response.ok()) {
                                environment_.schedule_callback(kRetryDelay,
                                                               [this, node] { survey_disk(node); });
                              } else if (++answered_count_ == surveyed_count_) {
                                finish_survey();
                              }
                            });
}

void Takeover::finish_survey() {
  environment_.cancel_callbacks();
  if (2 * answered_count_ >= surveyed_count_) {
    return fence_members();
  }
  finish_step(make_error(ErrorCode::kUnavailable,
                         "only {} of {} nodes confirm that they have no newer segment",
                         answered_count_, surveyed_count_));
}

void Takeover::report_disk_conflict(NodeId node, const Error& error) {
  environment_.cancel_callbacks();
  finish_step(make_error(ErrorCode::kConflict, "node {}: {}", node, error.message));
}

void Takeover::fence_member(SegmentId segment, Member member) {
  environment_.call_replica(
      member.node,
      {.operation = ReplicaOperation::kFenceOpen,
       .segment = segment,
       .newest_segment = head_.newest_segment,
       .stamp = context_.issue_stamp()},
      kControlTimeout, [this, segment, member](Result<ReplicaResponse> response) {
        if (!response.ok() && response.error().code == ErrorCode::kConflict) {
          return report_disk_conflict(member.node, response.error());
        }
        if (!response.ok()) {
          return environment_.schedule_callback(
              kRetryDelay, [this, segment, member] { fence_member(segment, member); });
        }
        std::optional<CopyState>& copy = responses_[segment][member.node];
        if (!response->copies.empty()) {
          copy = std::move(response->copies.front());
          const OpenSegment& open =
              *std::ranges::find(head_.open_segments, segment, &OpenSegment::id);
          copy->is_original =
              is_recovered(open) ? member == open.members.front() && copy->covers(head_.commit_end)
                                 : copy->is_original && response->incarnation == member.incarnation;
        }
        if (try_discard_corrupt_copies()) {
          finish_fence();
        }
      });
}

const OpenSegment* Takeover::find_unfenced_segment() const {
  for (const OpenSegment& segment : head_.open_segments) {
    if (!is_fence_complete(segment, responses_.at(segment.id), /*has_timed_out=*/true)) {
      return &segment;
    }
  }
  return nullptr;
}

// A corrupt copy may end with an uncommitted record that is readable nowhere.
bool Takeover::try_discard_corrupt_copies() {
  std::map<SegmentId, FenceResponses> remaining = responses_;
  for (const OpenSegment& segment : head_.open_segments) {
    for (auto& [node, copy] : remaining.at(segment.id)) {
      if (copy && copy->is_corrupt) {
        copy.reset();
      }
    }
    if (!is_fence_complete(segment, remaining.at(segment.id))) {
      return false;
    }
  }
  responses_ = std::move(remaining);
  return true;
}

void Takeover::handle_timeout() {
  if (is_forced_ || find_unfenced_segment() == nullptr) {
    return finish_fence();
  }
  if (!ignored_nodes_.empty()) {
    return abandon_transfers(unreadable_tail_error_);
  }
  environment_.cancel_callbacks();
  awaits_lost_copies_ = true;
  const OpenSegment& segment = *find_unfenced_segment();
  finish_step(make_error(
      ErrorCode::kUnavailable,
      "cannot determine the end of segment {}: {}; start the missing nodes, or, if their data is "
      "lost, run `trafmat recover --force-takeover {}`",
      format_segment_id(segment.id), describe_members(segment, responses_.at(segment.id)),
      format_log_id(context_.log)));
}

// Restarted members may have been rolled back. The publisher's log can be on other disks, and can
// be ahead of the commit end in etcd.
void Takeover::finish_fence() {
  const auto is_unproven = [this](const OpenSegment& segment) {
    return !has_original_in_each_quorum(segment, responses_.at(segment.id));
  };
  if (!is_feed_log(context_.log) || find_unfenced_segment() != nullptr ||
      std::ranges::none_of(head_.open_segments, is_unproven)) {
    return adopt_tail();
  }
  environment_.cancel_callbacks();
  environment_.schedule_callback(kPublisherTimeout, [this] { adopt_tail(); });
  load_published_end();
}

void Takeover::load_published_end() {
  environment_.load_published_end(
      context_.log, head_.newest_segment.epoch, [this](const Result<std::uint64_t>& end) {
        if (!end.ok()) {
          return environment_.schedule_callback(kRetryDelay, [this] { load_published_end(); });
        }
        head_.commit_end = std::max(head_.commit_end, *end);
        adopt_tail();
      });
}

void Takeover::adopt_tail() {
  context_.record_step("fenced");
  environment_.cancel_callbacks();
  for (const OpenSegment& segment : head_.open_segments) {
    adopt_segment(segment);
  }
  if (const std::uint64_t end = tail_.last_record.sequences.end;
      end < head_.commit_end && !is_forced_) {
    awaits_lost_copies_ = true;
    return finish_step(make_error(
        ErrorCode::kUnavailable,
        "the copies end at sequence={}, but the log was committed up to sequence={} or later; "
        "restore the current disks, or, if they are lost, run `trafmat recover --force-takeover "
        "{}`",
        end, head_.commit_end, format_log_id(context_.log)));
  }
  // A recovery has recorded its truncation at the end of the longest copy, which may be lost since.
  tail_.may_lack_records =
      tail_.last_record.sequences.end < head_.commit_end || find_unfenced_segment() != nullptr ||
      (!head_.truncations.empty() &&
       tail_.last_record.sequences.end < head_.truncations.back().sequence_end);
  replicate_segment(0);
}

// All open segments have one writer, so equal positions hold equal records. A segment that begins
// before the end of its predecessor began at the writer's commit point and supersedes the rest. One
// that begins after it holds nothing committed, because records commit in order.
void Takeover::adopt_segment(const OpenSegment& segment) {
  const CopyState* longest = nullptr;
  const RecordMetadata& previous = tail_.last_record;
  std::optional<SegmentExtent> first_records;
  for (const auto& [node, copy] : responses_.at(segment.id)) {
    if (copy && copy->get_stored_extent().sequences.end >
                    (longest == nullptr ? 0 : longest->get_stored_extent().sequences.end)) {
      longest = &*copy;
    }
    if (copy && !copy->extent.empty()) {
      first_records = copy->extent;
    }
  }
  if (longest == nullptr) {
    return;
  }
  SegmentExtent extent = longest->get_stored_extent();
  // If the first records are corrupt in every copy, they fill the gap after the predecessor.
  if (!first_records && extent.sequences.begin > previous.sequences.end) {
    first_records = {.sequences = {previous.sequences.end},
                     .valid = {previous.valid.end},
                     .first_time = previous.time};
  }
  if (first_records) {
    extent.sequences.begin = first_records->sequences.begin;
    extent.valid.begin = first_records->valid.begin;
    extent.first_time = first_records->first_time;
  }
  if (extent.sequences.begin > previous.sequences.end) {
    return;
  }
  TRAFMAT_CHECK(extent.sequences.begin >= head_.last_closed_record.sequences.end);
  splice_segment(tail_.segments, {segment.id, extent, segment.get_nodes()});
  tail_.last_record = longest->last_record;
}

void Takeover::replicate_segment(std::size_t index) {
  environment_.cancel_callbacks();
  transfers_.clear();
  transfer_errors_.clear();
  is_hedge_scheduled_ = false;
  if (index == tail_.segments.size()) {
    context_.record_step("replicated");
    return finish_step({});
  }
  start_transfer(index);
}

// A tail beyond `commit_end` may be acknowledged for the first time after this takeover, so it
// needs the segment's quorum if enough nodes are up. Otherwise only members that still work count
// toward a quorum of three, because any other node needs the whole segment, and repair adds the
// third copy.
WriteQuorum Takeover::get_required_copies(const OpenSegment& segment,
                                          std::uint64_t sequence_end) const {
  if (sequence_end > head_.commit_end &&
      segment.quorum ==
          get_current_write_quorum(context_.get_placement(), context_.get_domains())) {
    return segment.quorum;
  }
  const FenceResponses& responses = responses_.at(segment.id);
  const std::size_t working_count = std::ranges::count_if(segment.members, [&](Member member) {
    const auto response = responses.find(member.node);
    if (response != responses.end() && response->second && response->second->covers(sequence_end)) {
      return true;
    }
    if (const auto transfer = transfers_.find(member.node); transfer != transfers_.end()) {
      return transfer->second != nullptr;
    }
    return response == responses.end() ? context_.get_placement().is_node_up(member.node)
                                       : response->second && !response->second->is_corrupt;
  });
  return {std::max(context_.get_min_quorum().size, std::min(segment.quorum.size, working_count))};
}

void Takeover::start_transfer(std::size_t index) {
  StoredSegment& segment = tail_.segments[index];
  const OpenSegment& open_segment =
      *std::ranges::find(head_.open_segments, segment.id, &OpenSegment::id);
  std::vector<NodeId> complete_nodes;
  std::vector<NodeId> targets;
  const FenceResponses& responses = responses_.at(segment.id);
  for (const auto& [node, copy] : responses) {
    if (copy && copy->covers(segment.extent.sequences.end)) {
      complete_nodes.push_back(node);
    } else if (copy && !copy->is_corrupt) {
      targets.push_back(node);
    }
  }
  const FailureDomains& domains = context_.get_domains();
  const WriteQuorum required = get_required_copies(open_segment, segment.extent.sequences.end);
  if (required.is_reached_by(complete_nodes, domains)) {
    return replicate_segment(index + 1);
  }
  std::size_t down_count = 0;
  for (const NodeId node : segment.nodes) {
    if (!responses.contains(node) && context_.get_placement().is_node_responsive(node)) {
      targets.push_back(node);
    }
    down_count += !responses.contains(node) && !context_.get_placement().is_node_up(node) ? 1 : 0;
  }
  // Both members of a pair have what it has committed. Repair replaces the one that is down without
  // using the reserve of the full disk that may have been left out of the group.
  if (segment.nodes.size() == 2 && complete_nodes.size() == 1 && down_count == 1 &&
      segment.extent.sequences.end <= head_.commit_end) {
    return replicate_segment(index + 1);
  }
  // A member needs only the tail; any other node needs the whole segment.
  std::ranges::copy(context_.rank_nodes(segment.id), std::back_inserter(targets));
  const std::vector<NodeId> members = open_segment.get_nodes();
  const bool needs_member = has_running_transfer() && segment.extent.byte_count > kMaxHedgedBytes;
  std::erase_if(targets, [&](NodeId node) {
    return (needs_member && !contains_node(members, node)) || contains_node(complete_nodes, node) ||
           transfers_.contains(node) ||
           domains.count_domain_nodes(complete_nodes, node) >= required.get_domain_limit();
  });
  if (targets.empty() && has_running_transfer()) {
    return;
  }
  if (targets.empty() &&
      (is_forced_ || context_.get_min_quorum().is_reached_by(complete_nodes, domains))) {
    return replicate_segment(index + 1);
  }
  if (targets.empty()) {
    return abandon_transfers(make_error(ErrorCode::kUnavailable,
                                        "no node accepts a second copy of segment {}{}",
                                        format_segment_id(segment.id), transfer_errors_));
  }
  const NodeId target = targets.front();
  // Only a member's copy justifies deleting a corrupt one, because the next takeover fences no
  // other node. A forced takeover continues without the second copy instead.
  std::erase_if(complete_nodes,
                [&](NodeId node) { return is_forced_ || !contains_node(members, node); });
  transfers_[target] = std::make_unique<SegmentTransfer>(
      context_, segment, target, TransferUrgency::kTakeover,
      [this, index, target, &segment](const Status& status) {
        transfers_[target].reset();
        if (status.ok()) {
          responses_.at(segment.id)[target] = CopyState{.id = segment.id, .extent = segment.extent};
          std::erase(segment.nodes, target);
          segment.nodes.insert(segment.nodes.begin(), target);
          is_hedge_scheduled_ = false;
        } else if (status.error().code == ErrorCode::kCorrupt && is_stored_by_quorum(segment)) {
          return replicate_segment(index + 1);
        } else if (status.error().code == ErrorCode::kCorrupt && !is_forced_) {
          return has_running_transfer() ? void() : handle_unreadable_tail(index, status.error());
        } else if (transfers_.size() <= kMaxReportedTransfers) {
          transfer_errors_ += "; " + status.error().message;
        }
        start_transfer(index);
      },
      std::move(complete_nodes));
  // The member that lacks the tail is often the one whose disk is stalled.
  if (!std::exchange(is_hedge_scheduled_, true)) {
    environment_.schedule_callback(kTransferHedgeDelay, [this, index] { start_transfer(index); });
  }
}

// A record that is corrupt in every copy must not block the others.
bool Takeover::is_stored_by_quorum(const StoredSegment& segment) const {
  const std::uint64_t end = segment.extent.sequences.end;
  std::vector<NodeId> nodes;
  for (const auto& [node, copy] : responses_.at(segment.id)) {
    if (copy && (!copy->is_corrupt || copy->has_known_end) &&
        copy->get_stored_extent().sequences.end >= end) {
      nodes.push_back(node);
    }
  }
  return std::ranges::find(head_.open_segments, segment.id, &OpenSegment::id)
      ->quorum.is_reached_by(nodes, context_.get_domains());
}

// The longest copy may end with uncommitted records, on a disk that has stalled since. If the other
// members can complete the fence, they have every committed record.
void Takeover::handle_unreadable_tail(std::size_t index, const Error& error) {
  const StoredSegment& segment = tail_.segments[index];
  const OpenSegment& open_segment =
      *std::ranges::find(head_.open_segments, segment.id, &OpenSegment::id);
  std::vector<NodeId> holders;
  std::size_t down_count = 0;
  for (const NodeId node : open_segment.get_nodes()) {
    const std::optional<CopyState>& copy = responses_.at(segment.id)[node];
    if (copy && copy->covers(segment.extent.sequences.end)) {
      holders.push_back(node);
    } else if (!context_.get_placement().is_node_up(node)) {
      ++down_count;
    }
  }
  if (!ignored_nodes_.empty() || holders.empty() ||
      holders.size() + down_count >= open_segment.quorum.size) {
    return abandon_transfers(error);
  }
  ignored_nodes_ = std::move(holders);
  unreadable_tail_error_ = error;
  environment_.cancel_callbacks();
  transfers_.clear();
  tail_.segments.clear();
  tail_.last_record = head_.last_closed_record;
  fence_members();
}

bool Takeover::has_running_transfer() const {
  return std::ranges::any_of(transfers_, [](const auto& entry) { return entry.second != nullptr; });
}

void Takeover::abandon_transfers(const Status& status) {
  environment_.cancel_callbacks();
  transfers_.clear();
  awaits_lost_copies_ = true;
  finish_step(status);
}

void Takeover::finish_step(const Status& status) {
  if (!status.ok() && (status_.ok() || status_.error().code != ErrorCode::kConflict)) {
    status_ = status;
  }
  if (--running_step_count_ > 0) {
    return;
  }
  if (!status_.ok()) {
    context_.remove_copies(tail_.next_segment);
  }
  const auto result = status_.ok() ? Result<RecoveredTail>(tail_) : status_.error();
  environment_.finish_with([done = done_, result] { done(result); });
}

}  // namespace trafmat
