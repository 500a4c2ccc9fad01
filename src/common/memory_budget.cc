#include "common/memory_budget.h"

#include <algorithm>
#include <utility>

namespace trafmat {

MemoryReservation::MemoryReservation(MemoryReservation&& other) noexcept
    : budget_(other.budget_),
      byte_count_(std::exchange(other.byte_count_, 0)),
      is_for_read_(other.is_for_read_) {}

MemoryReservation& MemoryReservation::operator=(MemoryReservation&& other) noexcept {
  if (this != &other) {
    shrink_to(0);
    budget_ = other.budget_;
    byte_count_ = std::exchange(other.byte_count_, 0);
    is_for_read_ = other.is_for_read_;
  }
  return *this;
}

MemoryReservation::~MemoryReservation() { shrink_to(0); }

void MemoryReservation::shrink_to(std::size_t byte_count) {
  if (byte_count < byte_count_) {
    budget_->read_bytes_ -= is_for_read_ ? byte_count_ - byte_count : 0;
    budget_->release_bytes(std::exchange(byte_count_, byte_count) - byte_count);
  }
}

void MemoryBudget::add_reclaimer(Reclaimer reclaimer) {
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
  // Memory can become reclaimable without being released, so the wait is also periodic.
  constexpr std::chrono::milliseconds kRetryInterval(20);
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
      reservation->is_for_read_ = is_for_read;
      read_bytes_ += is_for_read ? byte_count : 0;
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

MemoryReservation MemoryBudget::force_reserve(std::size_t byte_count) {
  used_bytes_ += byte_count;
  reclaim_excess(0);
  return {this, byte_count};
}

void MemoryBudget::reclaim_excess(std::size_t requested_bytes) {
  for (const Reclaimer& reclaimer : reclaimers_) {
    const std::size_t required_bytes = get_used_bytes() + requested_bytes;
    if (required_bytes <= limit_bytes_) {
      return;
    }
    reclaimer(required_bytes - limit_bytes_);
  }
}

void MemoryBudget::release_bytes(std::size_t byte_count) {
  used_bytes_ -= byte_count;
  released_.notify_all();
}

}  // namespace trafmat
