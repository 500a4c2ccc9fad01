#include "storage/parts/part_fetcher.h"

#include <algorithm>
#include <optional>
#include <string>
#include <tuple>
#include <utility>
#include <vector>

#include "block/frame/parity.h"
#include "control/placement/leader_assignment.h"
#include "storage/files/part_store.h"
#include "storage/parts/part_layout.h"
#include "storage/parts/repair_planner.h"

namespace trafmat {
namespace {

// A read checks its nodes this many times while its duration doubles.
constexpr int kChecksPerDoubling = 4;
// The groups that are being read for reconstruction get this fraction of the budget.
constexpr std::size_t kMemoryShareDivisor = 8;

}  // namespace

// One part of the group.
struct PartFetcher::Member {
  enum class State : std::uint8_t { kIdle, kPending, kPresent, kMissing };

  std::uint32_t index = 0;
  State state = State::kIdle;
  NodeId node = kNoNode;   // The node that is being asked, if any.
  TimePoint request_time;  // When that began.
  SharedBytes bytes;
};

struct PartFetcher::Read {
  std::shared_ptr<const Manifest> manifest;
  std::vector<Member> members;  // In the order of PartGrouping::list_members.
  Member* target = nullptr;
  TimePoint start_time = Clock::now();
  std::optional<Error> expiry;
  std::optional<TimePoint> retry_time;  // When the first attempt failed.
  // The oldest in which every node was asked for a missing member.
  std::uint64_t placement_version = UINT64_MAX;
  std::string failures;
  bool has_temporary_failure = false;  // A node may have an intact part that was not read.
  Notifier changed;
  bool has_requested_reconstruction = false;
  bool can_reconstruct = false;
  Future<bool> end;

  [[nodiscard]] std::size_t count_members(Member::State state) const {
    return std::ranges::count(members, state, &Member::state);
  }
  [[nodiscard]] std::size_t get_required_count() const { return members.size() - kParityPartCount; }
};

PartFetcher::PartFetcher(ServiceContext& context, ClusterView& cluster, const Executor& executor,
                         Duration repair_delay)
    : context_(context),
      cluster_(cluster),
      repair_delay_(repair_delay),
      budget_(cluster.get_peer_health().get_budget(PeerService::kPartRead)),
      reconstruction_bytes_(context.memory.get_limit_bytes() / kMemoryShareDivisor),
      locator_(cluster, executor),
      reads_(cluster, executor) {}

Task<Result<SharedBytes>> PartFetcher::fetch_part(std::shared_ptr<const Manifest> manifest,
                                                  std::uint32_t index) {
  const auto read = std::make_shared<Read>();
  read->manifest = manifest;
  for (const std::uint32_t member :
       manifest->grouping.list_members(manifest->grouping.get_group(index))) {
    read->members.push_back({.index = member});
  }
  read->target = &*std::ranges::find(read->members, index, &Member::index);
  Result<SharedBytes> bytes = co_await complete_read(read);
  // A reconstruction costs as much as the reads that earn its token.
  if (bytes && !read->has_requested_reconstruction) {
    budget_.record_success(1.0 / static_cast<double>(read->get_required_count()));
  }
  // A request to a stalled node can keep `read` alive until it times out.
  for (Member& member : read->members) {
    member.bytes = {};
  }
  read->end.set_value(true);
  co_return bytes;
}

Task<Result<SharedBytes>> PartFetcher::complete_read(std::shared_ptr<Read> read) {
  const Executor executor = co_await asio::this_coro::executor;
  while (read->target->state != Member::State::kPresent) {
    if (read->count_members(Member::State::kPresent) >= read->get_required_count()) {
      co_return co_await reconstruct_target(*read);
    }
    if (read->expiry) {
      co_return *read->expiry;
    }
    TRAFMAT_CO_TRY(check_not_cancelled());
    if (read->target->state == Member::State::kMissing &&
        read->count_members(Member::State::kMissing) > kParityPartCount && !read->retry_time) {
      read->retry_time = Clock::now();
      read->failures.clear();
      read->has_temporary_failure = false;
      for (Member& member : read->members) {
        member.state =
            member.state == Member::State::kMissing ? Member::State::kIdle : member.state;
      }
    }
    if (read->count_members(Member::State::kPending) + read->count_members(Member::State::kIdle) ==
        0) {
      // An outdated placement may lack a node to which repair has moved parts.
      if (!read->has_temporary_failure) {
        const Status status = co_await cluster_.refresh_placement();
        read->has_temporary_failure =
            !status || cluster_.get_placement()->version != read->placement_version;
      }
      co_return make_error(
          read->has_temporary_failure ? ErrorCode::kUnavailable : ErrorCode::kDataLoss,
          "part {} is neither readable nor computable{}",
          format_part_id(read->manifest->get_part_id(read->target->index)), read->failures);
    }
    const std::uint64_t version = read->changed.get_version();
    start_members(executor, read);
    const Duration interval = std::clamp((Clock::now() - read->start_time) / kChecksPerDoubling,
                                         kPeerCheckInterval, kMaxPartDelay / 4);
    co_await read->changed.wait_for_change(version, Clock::now() + interval);
  }
  co_return read->target->bytes;
}

void PartFetcher::start_members(const Executor& executor, const std::shared_ptr<Read>& read) {
  const auto start_member = [&](Member& member) {
    member.state = Member::State::kPending;
    member.request_time = Clock::now();
    spawn_task(executor, fetch_member(read, member));
  };
  const auto is_expected = [&](const Member& member) {
    return member.state == Member::State::kPresent ||
           (member.state == Member::State::kPending &&
            (Clock::now() < member.request_time + kPeerCheckInterval || !is_late(member.node)));
  };
  const PlacementPtr placement = cluster_.get_placement();
  if (read->target->state == Member::State::kIdle &&
      !placement->is_node_overloaded(read->manifest->parts[read->target->index].node)) {
    start_member(*read->target);
  }
  if (is_expected(*read->target)) {
    return;
  }
  if (!read->has_requested_reconstruction) {
    // A node that is only late may still answer, and under overload all nodes are late.
    if (read->target->state == Member::State::kPending &&
        !budget_.try_spend_unless(cluster_.check_peer(read->target->node, PeerService::kPartRead) ==
                                  PeerState::kFailed)) {
      return;
    }
    read->has_requested_reconstruction = true;
    // No part of a group is larger than its parity parts.
    const std::size_t byte_count =
        read->members.size() * read->manifest->parts[read->members.back().index].byte_count;
    (void)start_task(
        executor, reconstruction_bytes_.run_task(byte_count, allow_reconstruction(read, byte_count),
                                                 Priority::kBackgroundQuery));
  }
  if (!read->can_reconstruct) {
    return;
  }
  // A group has one part more than it needs, so the node with the longest queue is left out.
  std::vector<std::tuple<bool, std::size_t, Member*>> candidates;
  for (Member& member : read->members) {
    const NodeId node = read->manifest->parts[member.index].node;
    if (member.state == Member::State::kIdle) {
      const std::size_t pending_count = progress_[node].pending_count;
      candidates.emplace_back(!placement->is_node_responsive(node) ||
                                  is_node_lagging(*placement, node) ||
                                  (pending_count > 0 && is_late(node)),
                              pending_count, &member);
    }
  }
  std::ranges::sort(candidates);
  for (const auto& [is_slow, pending_count, member] : candidates) {
    if (std::cmp_less(std::ranges::count_if(read->members, is_expected),
                      read->get_required_count())) {
      start_member(*member);
    }
  }
}

Task<bool> PartFetcher::allow_reconstruction(std::shared_ptr<Read> read, std::size_t byte_count) {
  const MemoryReservation reservation =
      context_.memory.force_reserve(read->end.is_ready() ? 0 : byte_count);
  read->can_reconstruct = true;
  read->changed.notify_all();
  co_return co_await read->end.wait();
}

bool PartFetcher::is_late(NodeId node) {
  const auto progress = progress_.find(node);
  return progress != progress_.end() && progress->second.pending_count > 0 &&
         (Clock::now() - progress->second.time >= kMaxPartDelay ||
          cluster_.check_peer(node, PeerService::kPartRead) != PeerState::kHealthy);
}

bool PartFetcher::has_just_failed(NodeId home) const {
  const PlacementPtr placement = cluster_.get_placement();
  const NodeInfo* const info = placement->find_node(home);
  return info != nullptr && !info->is_up && !info->is_draining &&
         cluster_.get_peer_health().get_statistics(home).last_response_time >
             Clock::now() - repair_delay_;
}

std::vector<NodeId> PartFetcher::find_successors(const Manifest& manifest, std::uint32_t index) {
  if (PlacementPtr placement = cluster_.get_placement(); placement != domain_placement_) {
    domains_ = FailureDomains(*placement);
    domain_placement_ = std::move(placement);
  }
  return list_successors(manifest, index, *domain_placement_, domains_);
}

Task<> PartFetcher::fetch_member(std::shared_ptr<Read> read, Member& member) {
  const NodeId home = read->manifest->parts[member.index].node;
  bool is_present = co_await read_from_node(*read, member, home);
  if (!is_present && !read->expiry && !read->end.is_ready()) {
    std::vector<NodeId> nodes;
    if (read->retry_time) {
      PartLocator::Holders holders = co_await locator_.find_holders(
          read->manifest->get_part_id(member.index), *read->retry_time);
      nodes = std::move(holders.nodes);
      read->has_temporary_failure |= holders.complete_placement_version == 0;
      read->placement_version =
          std::min(read->placement_version, holders.complete_placement_version);
    } else if (!has_just_failed(home)) {
      nodes = find_successors(*read->manifest, member.index);
    }
    const bool is_first_attempt = !read->retry_time;
    for (const NodeId node : nodes) {
      is_present =
          is_present || (!read->end.is_ready() && co_await read_from_node(*read, member, node));
    }
    // The retry began meanwhile, and must include this member.
    if (!is_present && is_first_attempt && read->retry_time) {
      member.state = Member::State::kIdle;
      read->changed.notify_all();
      co_return;
    }
  }
  member.state = is_present ? Member::State::kPresent : Member::State::kMissing;
  read->changed.notify_all();
}

Task<bool> PartFetcher::read_from_node(Read& read, Member& member, NodeId node) {
  const ManifestEntry& entry = read.manifest->parts[member.index];
  NodeProgress& progress = progress_[node];
  if (progress.pending_count++ == 0) {
    progress.time = Clock::now();
  }
  member.node = node;
  member.request_time = Clock::now();
  PartReadQueue::Request request{read.manifest->get_part_id(member.index), read.manifest->valid.end,
                                 entry.byte_count, read.end};
  Result<SharedBytes> response = co_await reads_.read_part(node, std::move(request));
  member.node = kNoNode;
  --progress.pending_count;
  progress.time = Clock::now();

  if (response && matches_entry(response->span(), entry)) {
    member.bytes = std::move(*response);
    co_return true;
  }
  const Error error = response ? Error{ErrorCode::kCorrupt, "checksum mismatch"} : response.error();
  if (error.code == ErrorCode::kExpired) {
    read.expiry = error;
  }
  read.has_temporary_failure |= error.code != ErrorCode::kCorrupt &&
                                error.code != ErrorCode::kNotFound &&
                                cluster_.get_placement()->find_node(node) != nullptr;
  read.failures += fmt::format("; node {}: {}", node, error.message);
  co_return false;
}

Task<Result<SharedBytes>> PartFetcher::reconstruct_target(const Read& read) {
  std::vector<SharedBytes> parts(read.members.size());
  std::ranges::transform(read.members, parts.begin(), &Member::bytes);
  const ManifestEntry& entry = read.manifest->parts[read.target->index];
  const auto position = static_cast<std::size_t>(read.target - read.members.data());
  co_return co_await context_.workers.run(Priority::kMerge, [&]() -> Result<SharedBytes> {
    SharedBytes bytes = reconstruct_part(parts, position, entry.byte_count);
    if (!matches_entry(bytes.span(), entry)) {
      return make_error(ErrorCode::kUnavailable, "the computed part {} has a wrong checksum",
                        format_part_id(read.manifest->get_part_id(read.target->index)));
    }
    return bytes;
  });
}

bool matches_entry(ByteSpan part, const ManifestEntry& entry) {
  return part.size() == entry.byte_count && compute_part_checksum(part) == entry.checksum;
}

}  // namespace trafmat
