#include "common/memory_budget.h"

#include <algorithm>
#include <memory>
#include <utility>

namespace trafmat {
namespace {

// Memory can become reclaimable without being released, so waits are also periodic.
constexpr std::chrono::milliseconds kRetryInterval(20);
// Jobs may exceed the budget by this fraction, which fits between the budget and memory_limit.
constexpr std::size_t kToleranceDivisor = 16;
constexpr std::size_t kMinQueuedJobDivisor = 1024;
constexpr int kSmallJobTimeoutDivisor = 10;

// Each rank has one queue of large jobs and one of small ones. Lower ranks go first.
int get_rank(JobKind kind) {
  return (kind == JobKind::kTransfer ? 0 : 1) +
         (kind == JobKind::kRead || kind == JobKind::kBuffer ? 1 : 0);
}

std::size_t get_index(MemoryPool pool) { return static_cast<std::size_t>(pool); }

std::size_t subtract_saturating(std::size_t minuend, std::size_t subtrahend) {
  return minuend - std::min(minuend, subtrahend);
}

}  // namespace

MemoryReservation::MemoryReservation(MemoryReservation&& other) noexcept
    : budget_(other.budget_),
      byte_count_(std::exchange(other.byte_count_, 0)),
      account_(std::exchange(other.account_, {})) {}

MemoryReservation& MemoryReservation::operator=(MemoryReservation&& other) noexcept {
  if (this != &other) {
    shrink_to(0);
    budget_ = other.budget_;
    byte_count_ = std::exchange(other.byte_count_, 0);
    account_ = std::exchange(other.account_, {});
  }
  return *this;
}

MemoryReservation::~MemoryReservation() { shrink_to(0); }

void MemoryReservation::shrink_to(std::size_t byte_count) {
  if (byte_count < byte_count_) {
    budget_->release_bytes(std::exchange(byte_count_, byte_count) - byte_count, account_);
  }
  if (byte_count == 0 && account_.job_id != 0) {
    budget_->remove_job(std::exchange(account_.job_id, 0));
  }
}

std::size_t MemoryBudget::get_pool_bytes(MemoryPool pool) const {
  if (pool != MemoryPool::kWork) {
    return pool_bytes_[get_index(pool)];
  }
  std::size_t byte_count = get_used_bytes();
  for (const std::atomic<std::size_t>& pool_bytes : pool_bytes_) {
    byte_count = subtract_saturating(byte_count, pool_bytes);
  }
  return byte_count;
}

bool MemoryBudget::is_critical(std::size_t added_bytes) const {
  return subtract_saturating(get_used_bytes(), get_waiting_bytes()) + added_bytes > critical_bytes_;
}

void MemoryBudget::add_reclaimer(Reclaimer reclaimer, MemoryPool pool) {
  const std::lock_guard lock(reclaimers_mutex_);
  reclaimers_.insert(std::ranges::upper_bound(reclaimers_, pool, {}, &PoolReclaimer::pool),
                     {pool, std::move(reclaimer)});
}

std::optional<MemoryReservation> MemoryBudget::try_reserve(std::size_t byte_count) {
  if (byte_count > limit_bytes_) {
    return std::nullopt;
  }
  reclaim_excess(byte_count);
  return take_free_bytes(byte_count, MemoryPool::kWork);
}

std::optional<MemoryReservation> MemoryBudget::try_borrow(std::size_t byte_count, MemoryPool pool) {
  // Reclaiming for a request that cannot fit would only empty the caches.
  if (get_pool_bytes(MemoryPool::kWork) + byte_count > limit_bytes_) {
    return std::nullopt;
  }
  run_reclaimers(byte_count, /*keeps_minimums=*/true);
  return take_free_bytes(byte_count, pool);
}

Task<Result<MemoryReservation>> MemoryBudget::reserve(std::size_t byte_count, Duration timeout) {
  const TimePoint deadline = Clock::now() + timeout;
  const WorkAttributes work = get_work_attributes();
  const bool is_for_analyst = is_read(work.priority) && work.principal != kSharedPrincipal &&
                              work.principal != kRebuildPrincipal;
  const auto is_within_share = [&] {
    const std::size_t analyst_bytes = analyst_bytes_.load();
    return !is_for_analyst || analyst_bytes == 0 || analyst_bytes + byte_count <= limit_bytes_ / 2;
  };
  while (true) {
    TRAFMAT_CO_TRY(check_not_cancelled());
    if (auto reservation = is_within_share() ? try_reserve(byte_count) : std::nullopt) {
      reservation->account_.is_for_analyst = is_for_analyst;
      analyst_bytes_ += is_for_analyst ? byte_count : 0;
      co_return std::move(*reservation);
    }
    if (byte_count > limit_bytes_ || Clock::now() >= deadline) {
      co_return make_error(ErrorCode::kOverloaded,
                           "cannot reserve byte_count={}: used_bytes={} of limit_bytes={}",
                           byte_count, get_used_bytes(), limit_bytes_);
    }
    // Reclaimers search their caches, so they do not run again for each small release.
    for (const TimePoint retry_time = std::min(deadline, Clock::now() + kRetryInterval);
         Clock::now() < retry_time;) {
      const std::uint64_t version = released_.get_version();
      if (is_within_share() && get_used_bytes() + byte_count <= limit_bytes_) {
        break;
      }
      co_await released_.wait_for_change(version, retry_time);
    }
  }
}

Task<MemoryReservation> MemoryBudget::reserve_for_job(std::size_t byte_count, JobKind kind,
                                                      JobTimeouts timeouts) {
  if (!is_large(byte_count)) {
    // Analysts and rebuilds can start any number of small reads. They run one at a time while the
    // budget is exceeded, but do not wait for more than each other.
    if (kind != JobKind::kRead || byte_count < limit_bytes_ / kMinQueuedJobDivisor ||
        get_used_bytes() + byte_count <= limit_bytes_) {
      co_return force_reserve(byte_count);
    }
    timeouts = {Duration::zero(), timeouts.blocking / kSmallJobTimeoutDivisor};
  }
  reclaim_excess(byte_count);
  const std::uint32_t id = add_job({kind, timeouts, byte_count});
  MemoryReservation reservation(this, 0, {.job_id = id});
  while (true) {
    const std::uint64_t version = jobs_changed_.get_version();
    const JobStage stage = advance_job(id);
    if (stage == JobStage::kRunning) {
      jobs_changed_.notify_all();
      co_return reservation;
    }
    const bool is_newly_charged = stage == JobStage::kCharged && reservation.size() == 0;
    if (is_newly_charged) {
      reservation.byte_count_ = byte_count;
    } else {
      co_await jobs_changed_.wait_for_change(
          version, stage == JobStage::kCharged ? Clock::now() + kRetryInterval : TimePoint::max());
    }
    if (stage == JobStage::kCharged) {
      reclaim_excess(0);
    }
  }
}

MemoryReservation MemoryBudget::force_reserve(std::size_t byte_count, MemoryPool pool) {
  used_bytes_ += byte_count;
  add_pool_bytes(pool, byte_count);
  reclaim_excess(0);
  return {this, byte_count, {.pool = pool}};
}

std::optional<MemoryReservation> MemoryBudget::take_free_bytes(std::size_t byte_count,
                                                               MemoryPool pool) {
  for (std::size_t used_bytes = used_bytes_.load(); used_bytes + byte_count <= limit_bytes_;) {
    if (used_bytes_.compare_exchange_weak(used_bytes, used_bytes + byte_count)) {
      add_pool_bytes(pool, byte_count);
      return MemoryReservation(this, byte_count, {.pool = pool});
    }
  }
  return std::nullopt;
}

void MemoryBudget::add_pool_bytes(MemoryPool pool, std::size_t byte_count) {
  if (pool != MemoryPool::kWork) {
    pool_bytes_[get_index(pool)] += byte_count;
  }
}

void MemoryBudget::reclaim_excess(std::size_t requested_bytes) {
  run_reclaimers(requested_bytes, /*keeps_minimums=*/true);
  run_reclaimers(requested_bytes, /*keeps_minimums=*/false);
}

void MemoryBudget::run_reclaimers(std::size_t requested_bytes, bool keeps_minimums) {
  for (std::size_t index = 0;; ++index) {
    std::size_t byte_count = subtract_saturating(get_used_bytes() + requested_bytes, limit_bytes_);
    if (byte_count == 0) {
      return;
    }
    std::unique_lock lock(reclaimers_mutex_);
    if (index == reclaimers_.size()) {
      return;
    }
    const auto [pool, reclaimer] = reclaimers_[index];
    lock.unlock();
    if (keeps_minimums) {
      const auto min_bytes = static_cast<std::size_t>(kMemoryPools[get_index(pool)].min_share *
                                                      static_cast<double>(limit_bytes_));
      byte_count = std::min(byte_count, subtract_saturating(get_pool_bytes(pool), min_bytes));
    }
    if (byte_count != 0) {
      reclaimer(byte_count);
    }
  }
}

void MemoryBudget::release_bytes(std::size_t byte_count, MemoryReservation::Account account) {
  used_bytes_ -= byte_count;
  if (account.pool != MemoryPool::kWork) {
    pool_bytes_[get_index(account.pool)] -= byte_count;
  }
  if (account.is_for_analyst) {
    analyst_bytes_ -= byte_count;
  }
  released_.notify_all();
}

std::uint32_t MemoryBudget::add_job(const Job& job) {
  const std::lock_guard lock(jobs_mutex_);
  do {
    ++last_job_id_;
  } while (last_job_id_ == 0 || jobs_.contains(last_job_id_));
  jobs_.emplace(last_job_id_, job);
  return last_job_id_;
}

MemoryBudget::JobStage MemoryBudget::advance_job(std::uint32_t id) {
  const std::lock_guard lock(jobs_mutex_);
  const auto entry = jobs_.find(id);
  Job& job = entry->second;
  const auto is_in_queue = [&](const auto& other) {
    return other.second.stage != JobStage::kRunning &&
           get_rank(other.second.kind) == get_rank(job.kind) &&
           is_large(other.second.byte_count) == is_large(job.byte_count);
  };
  if (job.stage == JobStage::kQueued) {
    if (job.kind == JobKind::kTransfer || std::none_of(jobs_.begin(), entry, is_in_queue)) {
      job.stage = JobStage::kCharged;
      job.time = Clock::now();
      waiting_bytes_ += job.byte_count;
      used_bytes_ += job.byte_count;
    }
  } else if (const TimePoint now = Clock::now(); try_admit_job(job, now)) {
    job.stage = JobStage::kRunning;
    job.time = now;
    waiting_bytes_ -= job.byte_count;
  }
  return job.stage;
}

void MemoryBudget::remove_job(std::uint32_t id) {
  {
    const std::lock_guard lock(jobs_mutex_);
    const Job job = jobs_.extract(id).mapped();
    waiting_bytes_ -= job.stage == JobStage::kCharged ? job.byte_count : 0;
  }
  jobs_changed_.notify_all();
}

bool MemoryBudget::awaits_other_job(const Job& job, TimePoint now) const {
  const bool awaits_io = job.kind != JobKind::kTransfer && now < job.time + job.timeouts.blocking;
  return std::ranges::any_of(jobs_, [&](const auto& entry) {
    const Job& other = entry.second;
    if (is_large(job.byte_count) && !is_large(other.byte_count)) {
      return false;
    }
    if (other.stage != JobStage::kRunning) {
      return awaits_io && get_rank(other.kind) < get_rank(job.kind);
    }
    return other.kind == JobKind::kCompute || (awaits_io && other.kind != JobKind::kBuffer &&
                                               now < other.time + other.timeouts.blocking);
  });
}

bool MemoryBudget::try_admit_job(const Job& job, TimePoint now) {
  const std::size_t reached_bytes =
      subtract_saturating(get_used_bytes(), get_waiting_bytes()) + job.byte_count;
  const auto is_near = [&](std::size_t base_bytes) {
    return reached_bytes <= std::min(base_bytes + (limit_bytes_ / kToleranceDivisor),
                                     std::max(critical_bytes_.load(), base_bytes));
  };
  if (is_near(limit_bytes_)) {
    return true;
  }
  if (awaits_other_job(job, now)) {
    return false;
  }
  if (now < stall_end_time_ && is_near(stalled_bytes_)) {
    return true;
  }
  if (now < job.time + std::min(job.timeouts.reclaim, job.timeouts.blocking)) {
    return false;
  }
  if (is_large(job.byte_count)) {
    stalled_bytes_ = reached_bytes;
    stall_end_time_ = now + job.timeouts.blocking;
  }
  return true;
}

SharedBytes charge_bytes(MemoryBudget& budget, const SharedBytes& bytes) {
  return {std::make_shared<std::pair<MemoryReservation, SharedBytes>>(
              budget.force_reserve(bytes.size()), bytes),
          bytes.span()};
}

}  // namespace trafmat
