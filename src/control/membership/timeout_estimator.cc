#include "control/membership/timeout_estimator.h"

#include <algorithm>
#include <chrono>
#include <functional>
#include <set>
#include <vector>

#include "control/placement/failure_domains.h"

namespace trafmat {
namespace {

constexpr int kMaxTimeoutFactor = 16;

constexpr int kMaxExtensionTimeouts = 3;
constexpr int kExtensionPerDelay = 4;
constexpr int kExtensionDecayTicks = 32;

// A peer's delay is that of the third slowest of its last 32 answers, so that one or two pauses do
// not count. The delays of a saturated machine have a long tail.
constexpr std::size_t kAnswerCount = 32;
constexpr std::size_t kIgnoredAnswerCount = 2;
constexpr int kTimeoutPerDelay = 16;

// A mark-down is refuted if the same process rejoins within this time: waiting would have cost
// less than moving its roles twice.
constexpr Duration kRefutationTimeout = std::chrono::seconds(5);
// Within this period, one failure domain and one further node may be refuted. Each one more doubles
// the timeouts of all nodes.
constexpr Duration kRefutationPeriod = std::chrono::seconds(20);
constexpr int kMaxDoublingCount = 3;
// The mark-downs within this many failure timeouts are one batch, which may have one cause. In
// kRefutationPeriod, each batch after the second doubles the timeouts once it has ended. A
// saturated cluster needs this limit because its nodes take too long to rejoin for a refutation.
constexpr int kBatchTimeoutCount = 2;

}  // namespace

void TimeoutEstimator::advance_time(Duration now, Duration delay) {
  now_ = now;
  own_extension_ -= own_extension_ / kExtensionDecayTicks;
  own_extension_ =
      std::clamp(kExtensionPerDelay * delay, own_extension_, kMaxExtensionTimeouts * base_timeout_);
  update_backoff();
}

void TimeoutEstimator::record_answer(NodeId successor, Duration round_trip_time) {
  auto& [times, delay] = successors_[successor];
  times.push_back(round_trip_time);
  if (times.size() > kAnswerCount) {
    times.pop_front();
  }
  std::vector<Duration> sorted_times(times.begin(), times.end());
  std::ranges::sort(sorted_times, std::greater());
  delay = sorted_times[std::min(kIgnoredAnswerCount, times.size() - 1)] - sorted_times.back();
}

void TimeoutEstimator::record_placement(const Placement& previous, const Placement& current) {
  std::erase_if(recent_mark_downs_, [&](const auto& entry) {
    const NodeInfo* const node = current.find_node(entry.first);
    return node == nullptr || node->incarnation != entry.second.incarnation;
  });
  for (const NodeInfo& node : current.nodes) {
    if (!node.is_up) {
      if (previous.is_node_up(node.id)) {
        mark_downs_[node.id] = {now_, node.incarnation};
        if (current.has_cells()) {
          recent_mark_downs_[node.id] = mark_downs_[node.id];
        }
      }
    } else if (const auto entry = mark_downs_.extract(node.id);
               entry && entry.mapped().incarnation == node.incarnation &&
               now_ - entry.mapped().time <= kRefutationTimeout) {
      refutations_[node.id] = {now_, FailureDomains(current).get_domain(node.id)};
    }
  }
  update_backoff();
}

void TimeoutEstimator::update_backoff() {
  std::erase_if(refutations_,
                [&](const auto& entry) { return now_ - entry.second.first > kRefutationPeriod; });
  std::map<DomainId, int> domain_counts;
  int max_domain_count = 0;
  for (const auto& [node, refutation] : refutations_) {
    max_domain_count = std::max(max_domain_count, ++domain_counts[refutation.second]);
  }
  std::erase_if(recent_mark_downs_,
                [&](const auto& entry) { return now_ - entry.second.time > kRefutationPeriod; });
  const int excess_count = std::max(static_cast<int>(refutations_.size()) - max_domain_count - 1,
                                    count_mark_down_batches() - 2);
  backoff_factor_ = 1 << std::clamp(excess_count, 0, kMaxDoublingCount);
}

int TimeoutEstimator::count_mark_down_batches() const {
  std::set<Duration> times;
  for (const auto& [node, mark_down] : recent_mark_downs_) {
    times.insert(mark_down.time);
  }
  const Duration batch_duration = kBatchTimeoutCount * base_timeout_;
  int batch_count = 0;
  for (auto time = times.begin(); time != times.end() && *time + batch_duration <= now_;
       time = times.lower_bound(*time + batch_duration)) {
    ++batch_count;
  }
  return batch_count;
}

Duration TimeoutEstimator::get_timeout(NodeId node) const {
  Duration peer_delay{};
  for (const auto& [id, successor] : successors_) {
    if (id == node || !successors_.contains(node)) {
      peer_delay = std::max(peer_delay, successor.delay);
    }
  }
  const Duration timeout = std::min(
      backoff_factor_ * std::max(base_timeout_ + own_extension_, kTimeoutPerDelay * peer_delay),
      kMaxTimeoutFactor * base_timeout_);
  // Silence is measured in whole intervals, so a fraction of one would extend it by a whole one.
  return timeout - ((timeout - base_timeout_) % interval_);
}

}  // namespace trafmat
