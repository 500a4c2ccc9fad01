#include "query/publish/frontier_pacer.h"

#include <algorithm>
#include <bit>
#include <utility>

#include "common/check.h"

namespace trafmat {
namespace {

// A round of small cuts spends its time waiting for messages, which is not charged.
constexpr Duration kMaxChargePerPacket = std::chrono::nanoseconds(5);

std::uint64_t count_new_packets(const std::vector<Cut>& cuts, const std::vector<Cut>& cached_cuts) {
  std::uint64_t packet_count = 0;
  for (const Cut& cut : cuts) {
    if (std::ranges::find(cached_cuts, cut) == cached_cuts.end()) {
      packet_count += count_packets(cut);
    }
  }
  return packet_count;
}

// Changes when a level gets its first window for `now` or for `latest`.
std::pair<int, int> get_highest_levels(const Frontier& frontier) {
  std::uint64_t sealed_end = 0;
  for (const FeedFrontier& entry : frontier.feeds) {
    sealed_end = std::max(sealed_end, entry.sealed_end);
  }
  constexpr std::uint64_t kMaxEnd = get_window_size(kMaxLevel);
  return {std::bit_width(std::min(sealed_end, kMaxEnd)),
          std::bit_width(std::min(frontier.get_merged_end(), kMaxEnd))};
}

// Bit L is set if a feed of `valid_end` packets has a sealed window of level L.
std::uint64_t get_sealed_level_mask(std::uint64_t valid_end) {
  return valid_end == 0 ? 0 : UINT64_MAX >> std::countl_zero(valid_end);
}

}  // namespace

FrontierPacer::FrontierPacer(FrontierKind kind, const PublisherConfig& config)
    : kind_(kind),
      config_(config),
      limits_(kind == FrontierKind::kSealed ? config.sealed_lag : config.open_lag) {}

void FrontierPacer::update_lag(const Frontier& published, const ObservedTails& tails,
                               bool has_demand) {
  lag_begin_ = TimePoint::max();
  std::uint64_t unpublished_levels = 0;
  for (const FeedFrontier& entry : published.feeds) {
    const ObservedTail& tail = tails.at(entry.feed);
    unpublished_levels |=
        get_sealed_level_mask(tail.prefix.valid_end) & ~get_sealed_level_mask(entry.sealed_end);
    TimePoint& current_time =
        current_times_.try_emplace(entry.feed, TimePoint::min()).first->second;
    const bool has_new_loss = kind_ == FrontierKind::kSealed && entry.lost != tail.lost;
    if (!is_behind(entry, tail.prefix) && !has_new_loss) {
      current_time = std::max(current_time, tail.confirmed_time);
    } else if (has_demand) {
      lag_begin_ = std::min(lag_begin_, current_time);
    } else {
      current_time = TimePoint::min();
    }
  }
  blocked_levels_ &= unpublished_levels;
}

void FrontierPacer::defer_costly_round(TimePoint time) {
  if (is_round_costly_) {
    next_start_time_ = std::max(next_start_time_, time);
  }
}

std::optional<EvaluationRound> FrontierPacer::start_candidate(const Frontier& published,
                                                              const ObservedTails& tails,
                                                              SelectorDemand demand,
                                                              TimePoint now) {
  if (candidate_ || (!is_lagging() && !is_candidate_requested_)) {
    return std::nullopt;
  }
  Frontier next = published;
  advance_offsets(tails, next);
  // Queries for the first window of a level have no earlier answer, so they wait for it.
  const bool has_new_level =
      blocked_levels_ != 0 || get_highest_levels(next) != get_highest_levels(published);
  const bool is_requested = std::exchange(is_candidate_requested_, false);
  if (!is_requested && !has_new_level && now < compute_due_time()) {
    return std::nullopt;
  }
  const bool is_round_running = running_rounds_.contains(last_round_id_);
  candidate_ = Candidate{.round_id = ++last_round_id_, .tails = tails};
  SelectorDemand evaluated = demand;
  evaluated.now_levels |= UINT32_MAX << kMinStoredLevel;
  // Its open cuts would not be finished in time either. Queries evaluate those that they need.
  if (is_round_running && kind_ == FrontierKind::kSealed) {
    evaluated.open_levels = 0;
  }
  EvaluationRound round{kind_, last_round_id_, list_cuts(next, evaluated)};
  if (round.cuts.empty()) {
    return std::nullopt;
  }
  round.awaited_cuts = list_cuts(next, {demand.now_levels, demand.latest_levels});
  if (!is_round_running && last_round_duration_ < config_.background_round_timeout) {
    round.background_time = config_.background_round_timeout;
  }
  running_rounds_[round.id] = {
      now, count_new_packets(round.cuts, last_round_cuts_) * kMaxChargePerPacket};
  last_round_cuts_ = round.cuts;
  return round;
}

Duration FrontierPacer::complete_round(std::uint64_t id, std::vector<CutSummaryPtr> summaries,
                                       TimePoint now) {
  const auto round = running_rounds_.extract(id);
  TRAFMAT_CHECK(!round.empty(), "round id={} is not running", id);
  // A token bucket, with a debt that is limited so that freshness returns soon after a load ends.
  const auto [start_time, max_charge] = round.mapped();
  const auto cost = std::chrono::duration_cast<Duration>(std::min(now - start_time, max_charge) /
                                                         config_.evaluation_share);
  next_start_time_ =
      std::min(std::max(next_start_time_, start_time - config_.evaluation_share_period) + cost,
               start_time + limits_.evaluation);
  is_round_costly_ = cost >= limits_.evaluation;
  round_summaries_.insert(round_summaries_.end(), summaries.begin(), summaries.end());
  last_round_duration_ = now - start_time;
  return last_round_duration_;
}

bool FrontierPacer::write_candidate(TimePoint now, Frontier& next,
                                    std::vector<CutSummaryPtr>& stored) {
  if (!candidate_) {
    return store_now_summaries(next, stored);
  }
  const bool is_overdue =
      blocked_levels_ != 0 || (is_lagging() && lag_begin_ + limits_.publication <= now);
  if (running_rounds_.contains(candidate_->round_id) && !is_overdue) {
    return false;
  }
  advance_offsets(candidate_->tails, next);
  store_now_summaries(next, stored);
  candidate_->is_written = true;
  return true;
}

ObservedTails FrontierPacer::finish_written_candidate() {
  if (!candidate_ || !candidate_->is_written) {
    return {};
  }
  ObservedTails tails = std::exchange(candidate_, std::nullopt)->tails;
  record_published_tails(tails);
  return tails;
}

void FrontierPacer::record_published_tails(const ObservedTails& tails) {
  for (auto& [feed, current_time] : current_times_) {
    if (const auto tail = tails.find(feed); tail != tails.end()) {
      current_time = std::max(current_time, tail->second.confirmed_time);
    }
  }
}

void FrontierPacer::inherit_lag(const Frontier& published, const Frontier& earlier,
                                TimePoint time) {
  for (const FeedFrontier& entry : earlier.feeds) {
    const FeedFrontier* const current = published.find_feed(entry.feed);
    if (current != nullptr && current->sealed_end >= entry.sealed_end &&
        current->open.sequence_end >= entry.open.sequence_end) {
      current_times_[entry.feed] = time;
    }
  }
}

void FrontierPacer::remove_candidate_tail(FeedId feed) {
  if (candidate_) {
    candidate_->tails.erase(feed);
  }
}

Duration FrontierPacer::get_max_lag(TimePoint now) const {
  TimePoint oldest_time = now;
  for (const auto& [feed, current_time] : current_times_) {
    oldest_time = std::min(oldest_time, current_time);
  }
  return now - std::max(oldest_time, now - kMaxReportedLag);
}

std::vector<FeedId> FrontierPacer::get_stale_feeds(TimePoint now) const {
  std::vector<FeedId> feeds;
  for (const auto& [feed, current_time] : current_times_) {
    if (current_time + limits_.refusal < now) {
      feeds.push_back(feed);
    }
  }
  return feeds;
}

// Two rounds would only delay each other, so a running one has until shortly before the lag forces
// the next frontier out.
TimePoint FrontierPacer::compute_due_time() const {
  return running_rounds_.contains(last_round_id_)
             ? lag_begin_ + limits_.publication - ((limits_.publication - limits_.evaluation) / 4)
             : std::min(next_start_time_, lag_begin_ + limits_.evaluation);
}

bool FrontierPacer::is_behind(const FeedFrontier& published, const FeedPrefix& tail) const {
  return kind_ == FrontierKind::kSealed
             ? published.sealed_end < align_to_window(tail.valid_end, kMinLevel)
             : published.open.sequence_end < tail.sequence_end;
}

void FrontierPacer::advance_offsets(const ObservedTails& tails, Frontier& frontier) const {
  if (kind_ == FrontierKind::kSealed) {
    advance_sealed_ends(tails, frontier);
  }
  // An open answer must not be behind a sealed one.
  advance_open_prefixes(tails, frontier);
}

std::vector<Cut> FrontierPacer::list_cuts(const Frontier& frontier, SelectorDemand demand) const {
  std::vector<Cut> cuts;
  const auto add_cut = [&](Cut cut) {
    if (!cut.empty() && std::ranges::find(cuts, cut) == cuts.end()) {
      cuts.push_back(std::move(cut));
    }
  };
  const std::vector<FeedId> feeds = frontier.get_active_feeds();
  const bool is_sealed = kind_ == FrontierKind::kSealed;
  for (int level = kMinLevel; level <= kMaxLevel; ++level) {
    const auto has_level = [level](std::uint32_t levels) { return (levels >> level & 1) != 0; };
    if (is_sealed && has_level(demand.now_levels)) {
      add_cut(frontier.get_now_cut(level, feeds));
    }
    if (is_sealed && has_level(demand.latest_levels)) {
      add_cut(frontier.get_latest_merged_cut(level));
    }
    if (has_level(demand.open_levels)) {
      add_cut(frontier.get_open_cut(level, feeds));
    }
  }
  return cuts;
}

bool FrontierPacer::store_now_summaries(Frontier& next, std::vector<CutSummaryPtr>& stored) {
  const std::vector<CutSummaryPtr> summaries = std::exchange(round_summaries_, {});
  if (kind_ != FrontierKind::kSealed || summaries.empty()) {
    return false;
  }
  const std::size_t initial_count = stored.size();
  const std::vector<FeedId> feeds = next.get_active_feeds();
  for (int index = 0; index < kStoredLevelCount; ++index) {
    Cut cut = next.get_now_cut(kMinStoredLevel + index, feeds);
    CutSummaryPtr summary = find_cut_summary(summaries, cut);
    if (summary && cut != stored_now_cuts_[index]) {
      stored.push_back(std::move(summary));
      next.now_summary_versions[index] = next.version;
      stored_now_cuts_[index] = std::move(cut);
    }
  }
  return stored.size() > initial_count;
}

}  // namespace trafmat
