#include "storage/parts/holder_table.h"

#include <xxhash.h>

#include <algorithm>
#include <memory>
#include <utility>

namespace trafmat {
namespace {

constexpr Duration kMinPollInterval = std::chrono::seconds(2);
constexpr Duration kMaxPollInterval = std::chrono::seconds(20);
// A round costs a message per feed and node, so larger clusters poll less often.
constexpr Duration kPollIntervalPerNode = std::chrono::milliseconds(250);
constexpr std::ptrdiff_t kUncountedNodeCount = 4;

}  // namespace

Duration get_poll_interval(const Placement& placement) {
  return std::clamp<Duration>(
      kPollIntervalPerNode * (std::ssize(placement.nodes) - kUncountedNodeCount), kMinPollInterval,
      kMaxPollInterval);
}

HolderTable::HolderTable(FeedId feed, Epoch epoch, const LogConfig& config,
                         AuditEnvironment& environment, Callbacks callbacks)
    : feed_(feed),
      config_(config),
      environment_(environment),
      callbacks_(std::move(callbacks)),
      stamp_{.epoch = epoch} {}

void HolderTable::set_placement(PlacementPtr placement) {
  const PlacementPtr previous = std::exchange(placement_, std::move(placement));
  const FailureDomains previous_domains = std::exchange(domains_, FailureDomains(*placement_));
  if (previous && (previous->get_replica_count() < placement_->get_replica_count() ||
                   previous_domains != domains_)) {
    report_change(/*affects_settled=*/true);
  }
  for (const NodeInfo& node : placement_->nodes) {
    holders_.try_emplace(node.id);
  }
  for (auto& [node, holder] : holders_) {
    const NodeInfo* info = placement_->find_node(node);
    Condition condition = holder.condition;
    if (info != nullptr && info->incarnation != condition.incarnation) {
      condition = {.incarnation = info->incarnation, .is_lost = condition.is_lost};
      holder.is_unresponsive = false;
      holder.announced_floor = 0;
    }
    condition.is_draining = info == nullptr || info->is_draining;
    update_holder(node, condition);
  }
}

int HolderTable::get_required_tolerance() const {
  return static_cast<int>(placement_->get_replica_count()) - 1;
}

void HolderTable::check_nodes(bool should_poll) {
  const std::uint64_t floor = environment_.get_extent().floor;
  // Somewhat later than the listing of new frames, which then replaces the poll.
  const TimePoint min_contact_time =
      environment_.get_time() - get_poll_interval(*placement_) * 5 / 4;
  for (auto& [node, holder] : holders_) {
    if (holder.absent_since) {
      update_holder(node, holder.condition);
    }
    if (should_poll && !holder.is_polling && placement_->is_node_up(node) &&
        (holder.is_unresponsive || holder.unlisted_offset != UINT64_MAX ||
         holder.announced_floor < floor || holder.contact_time <= min_contact_time)) {
      holder.is_polling = true;
      call_holder(node, {}, [&holder](const auto&) { holder.is_polling = false; });
    }
  }
}

void HolderTable::adopt_checkpoint(std::function<void(std::uint64_t)> done) {
  call_present_holders({}, [this, done = std::move(done)](const Responses& responses) {
    sends_checkpoints_ = true;
    // Only the newest is valid, because parts may have moved since an older one.
    AuditCheckpoint newest;
    for (const auto& [node, entry] : responses) {
      if (entry.second.checkpoint && entry.second.checkpoint->stamp > newest.stamp) {
        newest = *entry.second.checkpoint;
      }
    }
    const bool is_valid =
        newest.valid_end <= environment_.get_extent().committed_end &&
        std::ranges::all_of(newest.nodes, [&](NodeId node) { return responses.contains(node); }) &&
        newest.condition_hash == hash_conditions(newest.nodes);
    if (is_valid) {
      for (const NodeId node : newest.nodes) {
        add_storing_node(node, newest.valid_end);
        holders_[node].unlisted_offset = UINT64_MAX;
      }
    }
    for (const auto& [node, entry] : responses) {
      newest.valid_end = std::min(newest.valid_end, entry.second.summary.oldest_written_offset);
    }
    done(is_valid ? newest.valid_end : 0);
  });
}

void HolderTable::list_parts(OffsetRange range,
                             std::function<void(std::map<NodeId, HolderListing>)> done) {
  call_present_holders(
      {.listed_range = range}, [this, range, done = std::move(done)](Responses responses) {
        std::map<NodeId, HolderListing> listings;
        for (auto& [node, holder] : holders_) {
          const auto response = responses.find(node);
          if (response != responses.end()) {
            listings[node] = {get_role(node),
                              accepts_parts(node) ? placement_->find_node(node) : nullptr,
                              std::move(response->second.second.parts)};
          } else {
            listings[node].role = std::max(get_role(node), HolderRole::kAbsent);
            holder.unlisted_offset = std::min(holder.unlisted_offset, range.begin);
          }
        }
        done(std::move(listings));
      });
}

void HolderTable::remove_parts(NodeId node, std::vector<PartId> parts, std::function<void()> done) {
  const std::uint64_t offset = std::ranges::min(parts).valid_begin;
  call_holder(node, {.removals = std::move(parts)},
              [&holder = holders_[node], offset, done = std::move(done)](const auto& response) {
                if (!response) {
                  holder.unlisted_offset = std::min(holder.unlisted_offset, offset);
                }
                done();
              });
}

void HolderTable::call_holder(NodeId node, AuditRequest request,
                              std::function<void(std::optional<AuditResponse>)> done) {
  ++stamp_.counter;
  request.feed = feed_;
  request.incarnation = holders_[node].condition.incarnation;
  request.stamp = stamp_;
  request.answered_counter = holders_[node].answered_counter;
  const LogExtent extent = environment_.get_extent();
  // If the request fails, the node is polled until it answers.
  request.valid_floor = holders_[node].announced_floor = extent.floor;
  request.committed_end = extent.committed_end;
  if (sends_checkpoints_) {
    const std::set<NodeId> storing = list_storing_nodes();
    AuditCheckpoint& checkpoint = request.checkpoint.emplace();
    checkpoint.valid_end = callbacks_.get_settled_end();
    for (const NodeId holder : storing) {
      checkpoint.valid_end = std::min(checkpoint.valid_end, holders_[holder].unlisted_offset);
    }
    checkpoint.nodes.assign(storing.begin(), storing.end());
    checkpoint.condition_hash = hash_conditions(checkpoint.nodes);
  }
  const auto handle_response = [this, node, done = std::move(done), counter = stamp_.counter,
                                incarnation = request.incarnation](Result<AuditResponse> response) {
    Holder& holder = holders_[node];
    if (incarnation != holder.condition.incarnation) {
      return done(std::nullopt);
    }
    if (counter > holder.last_counter) {
      holder.last_counter = counter;
      holder.is_unresponsive = !response;
    }
    if (response) {
      holder.answered_counter = std::max(holder.answered_counter, counter);
      record_response(node, *response);
    } else {
      update_holder(node, holder.condition);
    }
    // A later response may have reported corruption that this one does not reflect.
    const bool is_current =
        response && response->summary.corrupt_count == holder.condition.corrupt_count;
    done(is_current ? std::optional(std::move(*response)) : std::nullopt);
  };
  environment_.call_holder(node, std::move(request), handle_response);
}

void HolderTable::call_present_holders(const AuditRequest& request,
                                       std::function<void(Responses)> done) {
  struct Round {
    std::size_t pending_count = 1;
    Responses responses;
  };
  const auto round = std::make_shared<Round>();
  const auto finish_call = [this, round, done = std::move(done)] {
    if (--round->pending_count == 0) {
      std::erase_if(round->responses, [this](const auto& entry) {
        const Holder& holder = holders_[entry.first];
        return holder.absent_since || holder.condition != entry.second.first;
      });
      done(std::move(round->responses));
    }
  };
  for (const auto& [node, holder] : holders_) {
    if (!holder.absent_since) {
      ++round->pending_count;
      call_holder(node, request, [=, &holder](std::optional<AuditResponse> response) {
        if (response) {
          round->responses[node] = {holder.condition, std::move(*response)};
        }
        finish_call();
      });
    }
  }
  environment_.schedule_callback(Duration::zero(), finish_call);
}

void HolderTable::record_response(NodeId node, const AuditResponse& response) {
  const InventorySummary& summary = response.summary;
  Holder& holder = holders_[node];
  holder.contact_time = environment_.get_time();
  holder.is_full = summary.is_full;
  Condition condition = holder.condition;
  condition.corrupt_count = std::max(condition.corrupt_count, summary.corrupt_count);
  update_holder(node, condition);
  callbacks_.on_stray_parts(summary.oldest_written_offset);
  // The checkpoint may still show that the node's parts need no visit.
  if (sends_checkpoints_) {
    callbacks_.on_stray_parts(
        std::max(summary.oldest_offset, std::exchange(holder.unlisted_offset, UINT64_MAX)));
  }
}

void HolderTable::update_holder(NodeId node, Condition condition) {
  Holder& holder = holders_[node];
  const TimePoint now = environment_.get_time();
  const bool was_absent = holder.absent_since.has_value();
  const bool is_absent = holder.is_unresponsive || !placement_->is_node_up(node);
  holder.absent_since = is_absent ? holder.absent_since.value_or(now) : std::optional<TimePoint>();
  condition.is_lost = is_absent && now - *holder.absent_since >= config_.repair_delay;
  if (condition != std::exchange(holder.condition, condition)) {
    holder.unlisted_offset = 0;
    report_change(is_storing(holder));
  } else if (is_absent != was_absent) {
    // With fewer absent nodes than that, no settled group depends on a single node.
    report_change(is_absent && is_storing(holder) &&
                  std::cmp_greater_equal(count_absent_storing_nodes(), get_required_tolerance()));
  }
}

void HolderTable::report_change(bool affects_settled) {
  if (affects_settled) {
    for (auto& [node, holder] : holders_) {
      holder.storing_end = 0;
    }
  }
  callbacks_.on_change(affects_settled);
}

void HolderTable::add_storing_node(NodeId node, std::uint64_t valid_end) {
  std::uint64_t& storing_end = holders_[node].storing_end;
  storing_end = std::max(storing_end, valid_end);
}

bool HolderTable::is_storing(const Holder& holder) const {
  return holder.storing_end > environment_.get_extent().floor;
}

std::set<NodeId> HolderTable::list_storing_nodes() const {
  const std::uint64_t floor = environment_.get_extent().floor;
  std::set<NodeId> nodes;
  for (const auto& [node, holder] : holders_) {
    if (holder.storing_end > floor) {
      nodes.insert(nodes.end(), node);
    }
  }
  return nodes;
}

std::size_t HolderTable::count_absent_storing_nodes() const {
  return std::ranges::count_if(holders_, [this](const auto& entry) {
    return entry.second.absent_since && is_storing(entry.second);
  });
}

HolderRole HolderTable::get_role(NodeId node) const {
  const auto holder = holders_.find(node);
  if (holder == holders_.end() || holder->second.condition.is_lost) {
    return HolderRole::kLost;
  }
  if (holder->second.absent_since) {
    return HolderRole::kAbsent;
  }
  return holder->second.condition.is_draining ? HolderRole::kDraining : HolderRole::kPermanent;
}

void HolderTable::exclude_target(NodeId node) {
  holders_[node].excluded_until = environment_.get_time() + config_.exclusion_period;
}

bool HolderTable::accepts_parts(NodeId node) const {
  const Holder& holder = holders_.at(node);
  return get_role(node) == HolderRole::kPermanent && !holder.is_full &&
         environment_.get_time() >= holder.excluded_until;
}

bool HolderTable::lacks_target() const {
  return std::ranges::any_of(holders_, [this](const auto& entry) {
    return get_role(entry.first) == HolderRole::kPermanent && !accepts_parts(entry.first);
  });
}

std::uint64_t HolderTable::hash_conditions(const std::vector<NodeId>& nodes) const {
  std::vector<std::uint64_t> fields{static_cast<std::uint64_t>(get_required_tolerance())};
  for (const NodeId node : nodes) {
    const Condition& condition = holders_.at(node).condition;
    fields.insert(fields.end(), {node, domains_.get_domain(node), condition.incarnation,
                                 condition.corrupt_count, condition.is_draining});
  }
  return XXH3_64bits(fields.data(), fields.size() * sizeof(std::uint64_t));
}

}  // namespace trafmat
