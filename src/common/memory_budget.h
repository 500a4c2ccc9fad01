#pragma once

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <mutex>
#include <optional>
#include <vector>

#include "common/bytes.h"
#include "common/notifier.h"
#include "common/result.h"

namespace trafmat {

class MemoryBudget;

// Bytes charged to a MemoryBudget until destruction. Must not outlive the budget.
class MemoryReservation {
 public:
  MemoryReservation() = default;
  MemoryReservation(MemoryReservation&& other) noexcept;
  MemoryReservation& operator=(MemoryReservation&& other) noexcept;
  ~MemoryReservation();

  [[nodiscard]] std::size_t size() const { return byte_count_; }

  // Releases the bytes above `byte_count`, if any.
  void shrink_to(std::size_t byte_count);

 private:
  friend class MemoryBudget;
  enum class Kind : std::uint8_t { kPlain, kRead, kJob, kExcessJob };

  MemoryReservation(MemoryBudget* budget, std::size_t byte_count)
      : budget_(budget), byte_count_(byte_count) {}

  MemoryBudget* budget_ = nullptr;
  std::size_t byte_count_ = 0;
  Kind kind_ = Kind::kPlain;
};

// One node's account of the memory in buffers, layers, caches and queries. Thread-safe.
class MemoryBudget {
 public:
  // Asked to release about `byte_count` bytes of cache, immediately or soon. Called on the
  // reserving thread, so do not reserve while holding a lock that a reclaimer takes.
  using Reclaimer = std::function<void(std::size_t byte_count)>;

  explicit MemoryBudget(std::size_t limit_bytes) : limit_bytes_(limit_bytes) {}

  [[nodiscard]] std::size_t get_limit_bytes() const { return limit_bytes_; }
  [[nodiscard]] std::size_t get_used_bytes() const { return used_bytes_.load(); }
  // The part of get_used_bytes() that a job in reserve_for_job() has yet to allocate.
  [[nodiscard]] std::size_t get_waiting_bytes() const { return waiting_bytes_.load(); }
  // While this is true, work that buffers data must lower its concurrency.
  [[nodiscard]] bool is_exceeded() const { return get_used_bytes() > limit_bytes_; }

  // Sets the use above which the process is close to memory_limit.
  void set_critical_bytes(std::size_t byte_count) { critical_bytes_ = byte_count; }
  // Whether the use is above that, or would be with `added_bytes` more.
  [[nodiscard]] bool is_critical(std::size_t added_bytes = 0) const;

  // Reclaimers are asked in registration order. Another thread can call `reclaimer` at once.
  void add_reclaimer(Reclaimer reclaimer);

  // Returns nullopt if `byte_count` does not fit after one round of reclaiming.
  [[nodiscard]] std::optional<MemoryReservation> try_reserve(std::size_t byte_count);

  // Waits until `byte_count` fits. Returns kOverloaded after `timeout`, or immediately if
  // `byte_count` exceeds the limit, and kTimeout if the work is cancelled. While other reads hold
  // memory from this function, the read of an analyst also leaves a share of the limit to ingest.
  Task<Result<MemoryReservation>> reserve(std::size_t byte_count, Duration timeout);

  [[nodiscard]] bool is_large(std::size_t byte_count) const {
    return byte_count > limit_bytes_ / 32;
  }

  // For a job that cannot be refused. A large job that does not fit is charged at once, so that no
  // later work takes its memory, and waits until the budget is near its limit again. After
  // `timeout` it exceeds the limit, but only as the only large job. For the next `max_wait_time`,
  // jobs reach the same use without a wait, because they may be the work that frees the memory.
  // No job waits longer than `max_wait_time`, because another one may be blocked by a disk or a
  // peer. The caller bounds the number of its jobs.
  Task<MemoryReservation> reserve_for_job(std::size_t byte_count,
                                          Duration timeout = std::chrono::seconds(2),
                                          Duration max_wait_time = std::chrono::seconds(10));

  // Charges memory that is already allocated, even past the limit, and reclaims the excess.
  [[nodiscard]] MemoryReservation force_reserve(std::size_t byte_count);

 private:
  friend class MemoryReservation;

  void reclaim_excess(std::size_t requested_bytes);
  void release_bytes(std::size_t byte_count, MemoryReservation::Kind kind);

  const std::size_t limit_bytes_;
  std::atomic<std::size_t> used_bytes_ = 0;
  std::atomic<std::size_t> read_bytes_ = 0;        // Reserved by reserve() for analysts.
  std::atomic<std::size_t> job_bytes_ = 0;         // Of the large jobs that fitted.
  std::atomic<std::size_t> excess_job_bytes_ = 0;  // Of the one large job that did not.
  std::atomic<std::size_t> waiting_bytes_ = 0;
  std::atomic<std::size_t> critical_bytes_ = SIZE_MAX;
  // The lowest use during the last wait that timed out, with that job's own bytes. Only the job of
  // excess_job_bytes_ accesses these two.
  std::size_t base_bytes_ = 0;
  TimePoint base_expiry_time_;
  std::mutex reclaimers_mutex_;
  std::vector<Reclaimer> reclaimers_;
  Notifier released_;
  Notifier job_released_;
};

// Returns `bytes`, charged to `budget` until the last copy of the result is destroyed.
[[nodiscard]] SharedBytes charge_bytes(MemoryBudget& budget, const SharedBytes& bytes);

}  // namespace trafmat
