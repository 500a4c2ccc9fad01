#include "query/rollup/rollup_writer.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <map>
#include <set>

namespace trafmat {
namespace {

// Until it is truncated, the sum of a feed has up to six times the entries of a stored one.
constexpr std::size_t kMergedFeedCount = 64;

RollupState remove_expired_roots(RollupState state, std::uint64_t sequence_floor) {
  UnixMicros retained_begin = state.next_time;
  std::erase_if(state.roots, [&](const RollupLink& root) {
    if (root.sequence < sequence_floor) {
      state.record_expiry(root.time);
      return true;
    }
    retained_begin = std::min(retained_begin, root.time.from);
    return false;
  });
  // The clock has stepped back to before expired rollups.
  if (state.expired_end > state.next_time) {
    state.record_expiry({retained_begin, std::exchange(state.expired_end, retained_begin)});
  }
  return state;
}

}  // namespace

Task<Status> RollupWriter::commit_state(RollupState next) {
  std::vector<Record> records = {{encode_empty_rollup_record(), encode_rollup_state(next)}};
  TRAFMAT_CO_TRY(co_await append_records_(sequence_end_++, std::move(records)));
  state_ = std::move(next);
  co_return Status{};
}

Task<Status> RollupWriter::commit_rollup(Rollup rollup, RollupState next) {
  std::vector<Record> records;
  co_await reader_.run_on_worker([&] {
    const std::string checkpoint = encode_rollup_state(state_);
    for (std::string& payload : encode_rollup(rollup, sequence_end_)) {
      records.push_back({std::move(payload), checkpoint});
    }
    const RollupLink& link = rollup.head.link;
    next.roots.push_back(link);
    next.begin_time = std::min(next.begin_time, link.time.from);
    if (rollup.head.deferred_cut) {
      next.deferred_sequences.push_back(link.sequence);
    }
    records.back().checkpoint = encode_rollup_state(next);
  });
  const std::uint64_t first_sequence = std::exchange(sequence_end_, sequence_end_ + records.size());
  TRAFMAT_CO_TRY(co_await append_records_(first_sequence, std::move(records)));
  state_ = std::move(next);
  co_return Status{};
}

Task<Status> RollupWriter::merge_roots(std::uint64_t sequence_floor) {
  if (RollupState next = remove_expired_roots(state_, sequence_floor); next != state_) {
    TRAFMAT_CO_TRY(co_await commit_state(std::move(next)));
  }
  for (const RollupTier tier :
       {RollupTier::kMinute, RollupTier::kHour, RollupTier::kDay, RollupTier::kDirectory}) {
    const UnixMicros period = get_tier_period(tier);
    std::map<UnixMicros, std::vector<RollupLink>> groups;
    for (const RollupLink& root : state_.roots) {
      if (root.tier < tier && root.time.from / period != state_.next_time / period) {
        groups[root.time.from / period].push_back(root);
      }
    }
    for (auto& [index, children] : groups) {
      // A single root stays one until a higher tier finds others in its period.
      if (children.size() > 1) {
        TRAFMAT_CO_TRY(co_await merge_group(tier, std::move(children)));
      }
    }
  }
  co_return Status{};
}

Task<Status> RollupWriter::merge_group(RollupTier tier, std::vector<RollupLink> children) {
  RollupState next = state_;
  while (children.size() > 1) {
    MemoryReservation reservation;
    RollupLink link;
    Result<Rollup> parent = co_await merge_children(tier, children, reservation, link);
    if (parent) {
      for (const RollupLink& child : children) {
        std::erase(next.roots, child);
      }
      co_return co_await commit_rollup(std::move(*parent), std::move(next));
    }
    if (parent.error().code == ErrorCode::kExpired) {
      next.record_expiry(link.time);
      std::erase(next.roots, link);
    } else if (parent.error().code == ErrorCode::kDataLoss) {
      spdlog::debug("cannot merge the rollup from={}: {}", format_time(link.time.from),
                    parent.error().message);
    } else {
      break;
    }
    std::erase(children, link);
  }
  co_return Status{};
}

Task<Result<Rollup>> RollupWriter::merge_children(RollupTier tier,
                                                  const std::vector<RollupLink>& children,
                                                  MemoryReservation& reservation,
                                                  RollupLink& failed_link) {
  Rollup parent{.head = {.link = {.tier = tier}}};
  for (const RollupLink& link : children) {
    failed_link = link;
    TRAFMAT_CO_ASSIGN(RollupHead head, co_await reader_.read_head(link.sequence));
    co_await reader_.run_on_worker([&] { parent.add_child({.head = std::move(head)}); });
  }
  co_await reader_.run_on_worker([&] { parent.truncate_rankings(); });
  for (auto entry = parent.head.feeds.begin(); entry != parent.head.feeds.end();) {
    std::set<FeedId> feeds;
    for (; entry != parent.head.feeds.end() && feeds.size() < kMergedFeedCount; ++entry) {
      feeds.insert(entry->first);
    }
    for (const RollupLink& link : children) {
      failed_link = link;
      TRAFMAT_CO_ASSIGN(const RollupHead head, co_await reader_.read_head(link.sequence));
      TRAFMAT_CO_TRY(co_await reader_.read_feed_traffic(
          head, [&](FeedId feed) { return feeds.contains(feed); },
          std::bind_front(&Rollup::add_feed_traffic, &parent)));
    }
    co_await reader_.run_on_worker([&] {
      for (const FeedId feed : feeds) {
        parent.truncate_feed_rankings(feed);
      }
    });
    // Its records take about half as much again.
    reservation = {};
    reservation = memory_.force_reserve(parent.count_memory_bytes() / 2 * 3);
  }
  co_return parent;
}

}  // namespace trafmat
