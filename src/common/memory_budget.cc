#include "common/memory_budget.h"

#include <algorithm>
#include <utility>

namespace trafmat {
namespace {

// Memory can become reclaimable without being released, so waits are also periodic.
constexpr std::chrono::milliseconds kRetryInterval(20);

}  // namespace

MemoryReservation::MemoryReservation(MemoryReservation&& other) noexcept
    : budget_(other.budget_),
      byte_count_(std::exchange(other.byte_count_, 0)),
      kind_(other.kind_) {}

MemoryReservation& MemoryReservation::operator=(MemoryReservation&& other) noexcept {
  if (this != &other) {
    shrink_to(0);
    budget_ = other.budget_;
    byte_count_ = std::exchange(other.byte_count_, 0);
    kind_ = other.kind_;
  }
  return *this;
}

MemoryReservation::~MemoryReservation() { shrink_to(0); }

void MemoryReservation::shrink_to(std::size_t byte_count) {
  if (byte_count < byte_count_) {
    budget_->release_bytes(std::exchange(byte_count_, byte_count) - byte_count, kind_);
  }
}

bool MemoryBudget::is_critical(std::size_t added_bytes) const {
  const std::size_t used_bytes = get_used_bytes();
  return used_bytes - std::min(used_bytes, get_waiting_bytes()) + added_bytes > critical_bytes_;
}

void MemoryBudget::add_reclaimer(Reclaimer reclaimer) {
  const std::lock_guard lock(reclaimers_mutex_);
  reclaimers_.push_back(std::move(reclaimer));
}

std::optional<MemoryReservation> MemoryBudget::try_reserve(std::size_t byte_count) {
  if (byte_count > limit_bytes_) {
    return std::nullopt;
  }
  reclaim_excess(byte_count);
  std::size_t used_bytes = used_bytes_.load();
  while (used_bytes + byte_count <= limit_bytes_) {
    if (used_bytes_.compare_exchange_weak(used_bytes, used_bytes + byte_count)) {
      return MemoryReservation(this, byte_count);
    }
  }
  return std::nullopt;
}

Task<Result<MemoryReservation>> MemoryBudget::reserve(std::size_t byte_count, Duration timeout) {
  const TimePoint deadline = Clock::now() + timeout;
  const WorkAttributes work = get_work_attributes();
  const bool is_for_read = is_read(work.priority) && work.principal != kSharedPrincipal;
  const auto is_within_share = [&] {
    const std::size_t read_bytes = read_bytes_.load();
    return !is_for_read || read_bytes == 0 || read_bytes + byte_count <= limit_bytes_ / 2;
  };
  while (true) {
    TRAFMAT_CO_TRY(check_not_cancelled());
    if (auto reservation = is_within_share() ? try_reserve(byte_count) : std::nullopt) {
      if (is_for_read) {
        reservation->kind_ = MemoryReservation::Kind::kRead;
        read_bytes_ += byte_count;
      }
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

Task<MemoryReservation> MemoryBudget::reserve_for_job(std::size_t byte_count, Duration timeout,
                                                      Duration max_wait_time) {
  if (!is_large(byte_count)) {
    co_return force_reserve(byte_count);
  }
  const TimePoint start_time = Clock::now();
  const auto can_wait = [&] { return Clock::now() < start_time + max_wait_time; };
  while (true) {
    const std::uint64_t version = job_released_.get_version();
    if (std::optional<MemoryReservation> reservation = try_reserve(byte_count)) {
      reservation->kind_ = MemoryReservation::Kind::kJob;
      job_bytes_ += byte_count;
      co_return std::move(*reservation);
    }
    if (std::size_t expected = 0; excess_job_bytes_.compare_exchange_strong(expected, byte_count)) {
      break;
    }
    if (!can_wait()) {
      co_return force_reserve(byte_count);
    }
    co_await job_released_.wait_for_change(version, Clock::now() + kRetryInterval);
  }
  MemoryReservation reservation = force_reserve(byte_count);
  reservation.kind_ = MemoryReservation::Kind::kExcessJob;
  const std::size_t base_bytes = Clock::now() < base_expiry_time_ ? base_bytes_ : 0;
  // The tolerance fits between the budget and memory_limit.
  const std::size_t max_used_bytes =
      std::min(std::max(limit_bytes_, base_bytes) + (limit_bytes_ / 16),
               std::max(critical_bytes_.load(), base_bytes));
  std::size_t min_used_bytes = get_used_bytes();
  waiting_bytes_ = byte_count;
  while (min_used_bytes > max_used_bytes) {
    if (!can_wait() || (job_bytes_ == 0 && Clock::now() >= start_time + timeout)) {
      base_bytes_ = min_used_bytes;
      base_expiry_time_ = Clock::now() + max_wait_time;
      break;
    }
    co_await job_released_.wait_until(Clock::now() + kRetryInterval);
    reclaim_excess(0);
    min_used_bytes = std::min(min_used_bytes, get_used_bytes());
  }
  waiting_bytes_ = 0;
  co_return reservation;
}

MemoryReservation MemoryBudget::force_reserve(std::size_t byte_count) {
  used_bytes_ += byte_count;
  reclaim_excess(0);
  return {this, byte_count};
}

void MemoryBudget::reclaim_excess(std::size_t requested_bytes) {
  for (std::size_t index = 0;; ++index) {
    const std::size_t required_bytes = get_used_bytes() + requested_bytes;
    if (required_bytes <= limit_bytes_) {
      return;
    }
    std::unique_lock lock(reclaimers_mutex_);
    if (index == reclaimers_.size()) {
      return;
    }
    const Reclaimer reclaimer = reclaimers_[index];
    lock.unlock();
    reclaimer(required_bytes - limit_bytes_);
  }
}

void MemoryBudget::release_bytes(std::size_t byte_count, MemoryReservation::Kind kind) {
  used_bytes_ -= byte_count;
  if (kind == MemoryReservation::Kind::kRead) {
    read_bytes_ -= byte_count;
  } else if (kind != MemoryReservation::Kind::kPlain) {
    (kind == MemoryReservation::Kind::kJob ? job_bytes_ : excess_job_bytes_) -= byte_count;
    job_released_.notify_all();
  }
  released_.notify_all();
}

SharedBytes charge_bytes(MemoryBudget& budget, const SharedBytes& bytes) {
  return {std::make_shared<std::pair<MemoryReservation, SharedBytes>>(
              budget.force_reserve(bytes.size()), bytes),
          bytes.span()};
}

}  // namespace trafmat
