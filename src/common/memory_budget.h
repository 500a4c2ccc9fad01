#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <chrono>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <map>
#include <mutex>
#include <optional>
#include <string_view>
#include <vector>

#include "common/bytes.h"
#include "common/notifier.h"
#include "common/result.h"

namespace trafmat {

// What memory is used for, in the order in which it is reclaimed.
enum class MemoryPool : std::uint8_t {
  kCaches,      // Records, parts, and the state of earlier evaluations.
  kScans,       // Layers decoded from the log, which several tile owners ask for in turn.
  kDeliveries,  // Encoded windows of the split level.
  kLayers,      // Standby and cached layers are evicted, and then required ones spill.
  kFragments,   // Of open windows. A dropped window is read again when it seals.
  kWork,        // Requests, jobs and everything else that cannot be reclaimed.
};

struct MemoryPoolInfo {
  std::string_view name;
  // The share of the budget that the pool keeps against optional work, and while other pools exceed
  // theirs. A pool can borrow any free memory, up to the limits of its own components.
  double min_share = 0;
};

// Indexed by MemoryPool. The shares add up to 1.
inline constexpr std::array<MemoryPoolInfo, 6> kMemoryPools = {{{"caches", 0.02},
                                                                {"scans", 0.08},
                                                                {"deliveries", 0.02},
                                                                {"layers", 0.08},
                                                                {"fragments", 0.10},
                                                                {"work", 0.70}}};

// What a job does while it holds its memory. The kinds determine who waits for whom, so that no two
// nodes wait for each other.
enum class JobKind : std::uint8_t {
  // Only runs on workers. Every job awaits it, however slow the processors are.
  kCompute,
  // Also reads from a disk or another node. Jobs await it, but not for long: it may be blocked.
  kRead,
  // Serves another node or a takeover. It overtakes the queue, and awaits only kCompute jobs.
  kTransfer,
  // Holds a buffer for an unbounded time. No job awaits it.
  kBuffer,
};

struct JobTimeouts {
  // The wait for spills and for work that is no large job.
  Duration reclaim = std::chrono::seconds(2);
  // After this long, the job no longer awaits a kRead or kTransfer job, nor is it awaited as one.
  Duration blocking = std::chrono::seconds(10);
};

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

  struct Account {
    std::uint32_t job_id = 0;  // 0 unless it is that of a large job.
    MemoryPool pool = MemoryPool::kWork;
    bool is_for_analyst = false;
  };

  MemoryReservation(MemoryBudget* budget, std::size_t byte_count, Account account)
      : budget_(budget), byte_count_(byte_count), account_(account) {}

  MemoryBudget* budget_ = nullptr;
  std::size_t byte_count_ = 0;
  Account account_;
};

// The arbiter of one node's memory: it accounts for every pool, reclaims from them in order, and
// queues the jobs that still do not fit. Thread-safe.
class MemoryBudget {
 public:
  // Asked to release about `byte_count` bytes, immediately or soon. Called on the reserving thread,
  // so do not reserve while holding a lock that a reclaimer takes.
  using Reclaimer = std::function<void(std::size_t byte_count)>;

  explicit MemoryBudget(std::size_t limit_bytes) : limit_bytes_(limit_bytes) {}

  [[nodiscard]] std::size_t get_limit_bytes() const { return limit_bytes_; }
  // The lowest limit among the cluster's nodes. Every size that another node must hold, such as
  // that of a message or of its share of a query, derives from this and not from get_limit_bytes().
  [[nodiscard]] std::size_t get_cluster_limit_bytes() const { return cluster_limit_bytes_.load(); }
  void set_cluster_limit_bytes(std::size_t byte_count) {
    cluster_limit_bytes_ = std::min(byte_count, limit_bytes_);
  }
  [[nodiscard]] std::size_t get_used_bytes() const { return used_bytes_.load(); }
  [[nodiscard]] std::size_t get_pool_bytes(MemoryPool pool) const;
  // The part of get_used_bytes() that jobs in reserve_for_job() have yet to allocate.
  [[nodiscard]] std::size_t get_waiting_bytes() const { return waiting_bytes_.load(); }
  // While this is true, work that buffers data must lower its concurrency.
  [[nodiscard]] bool is_exceeded() const { return get_used_bytes() > limit_bytes_; }

  // Sets the use above which the process is close to memory_limit.
  void set_critical_bytes(std::size_t byte_count) { critical_bytes_ = byte_count; }
  // Whether the use is above that, or would be with `added_bytes` more.
  [[nodiscard]] bool is_critical(std::size_t added_bytes = 0) const;

  // The reclaimers of one pool are asked in registration order. Another thread can call `reclaimer`
  // at once.
  void add_reclaimer(Reclaimer reclaimer, MemoryPool pool = MemoryPool::kCaches);

  // Returns nullopt if `byte_count` does not fit after one round of reclaiming.
  [[nodiscard]] std::optional<MemoryReservation> try_reserve(std::size_t byte_count);
  // The same for optional work, which takes no pool's minimum.
  [[nodiscard]] std::optional<MemoryReservation> try_borrow(std::size_t byte_count,
                                                            MemoryPool pool = MemoryPool::kWork);

  // Waits until `byte_count` fits. Returns kOverloaded after `timeout`, or immediately if
  // `byte_count` exceeds the limit, and kTimeout if the work is cancelled. While other reads hold
  // memory from this function, the read of an analyst also leaves a share of the limit to ingest.
  Task<Result<MemoryReservation>> reserve(std::size_t byte_count, Duration timeout);

  [[nodiscard]] bool is_large(std::size_t byte_count) const {
    return byte_count > limit_bytes_ / 32;
  }

  // For a job that cannot be refused. The caller bounds the number of its jobs, and holds no other
  // job's reservation. Large jobs that do not fit are queued. The first is charged at once, so that
  // no later work takes its memory. It exceeds the budget by more than a tolerance only when it
  // awaits no other job (see JobKind), and reclaiming has failed for timeouts.reclaim. Later jobs
  // then reach the same use without that wait, because they may be the work that frees the memory.
  Task<MemoryReservation> reserve_for_job(std::size_t byte_count, JobKind kind = JobKind::kRead,
                                          JobTimeouts timeouts = {});

  // Charges memory that is already allocated, even past the limit, and reclaims the excess.
  [[nodiscard]] MemoryReservation force_reserve(std::size_t byte_count,
                                                MemoryPool pool = MemoryPool::kWork);

 private:
  friend class MemoryReservation;

  enum class JobStage : std::uint8_t { kQueued, kCharged, kRunning };
  struct Job {
    JobKind kind = JobKind::kRead;
    JobTimeouts timeouts;
    std::size_t byte_count = 0;
    JobStage stage = JobStage::kQueued;
    TimePoint time = Clock::now();  // Of its request, and then of its start.
  };
  struct PoolReclaimer {
    MemoryPool pool = MemoryPool::kCaches;
    Reclaimer reclaimer;
  };

  [[nodiscard]] std::optional<MemoryReservation> take_free_bytes(std::size_t byte_count,
                                                                 MemoryPool pool);
  void add_pool_bytes(MemoryPool pool, std::size_t byte_count);
  void reclaim_excess(std::size_t requested_bytes);
  void run_reclaimers(std::size_t requested_bytes, bool keeps_minimums);
  void release_bytes(std::size_t byte_count, MemoryReservation::Account account);

  [[nodiscard]] std::uint32_t add_job(const Job& job);
  // Returns the stage of the job after advancing it by at most one.
  JobStage advance_job(std::uint32_t id);
  void remove_job(std::uint32_t id);
  // These require jobs_mutex_.
  [[nodiscard]] bool awaits_other_job(const Job& job, TimePoint now) const;
  [[nodiscard]] bool try_admit_job(const Job& job, TimePoint now);

  const std::size_t limit_bytes_;
  std::atomic<std::size_t> cluster_limit_bytes_ = limit_bytes_;
  std::atomic<std::size_t> used_bytes_ = 0;
  // Of all pools but kWork, which has the rest.
  std::array<std::atomic<std::size_t>, kMemoryPools.size() - 1> pool_bytes_{};
  std::atomic<std::size_t> analyst_bytes_ = 0;  // Reserved by reserve().
  std::atomic<std::size_t> waiting_bytes_ = 0;
  std::atomic<std::size_t> critical_bytes_ = SIZE_MAX;
  Notifier released_;

  std::mutex reclaimers_mutex_;
  std::vector<PoolReclaimer> reclaimers_;  // Sorted by pool.

  std::mutex jobs_mutex_;
  std::map<std::uint32_t, Job> jobs_;  // The large ones, in the order of their requests.
  std::uint32_t last_job_id_ = 0;
  // The use that the last job reached after its timeouts.reclaim, and until when that counts.
  std::size_t stalled_bytes_ = 0;
  TimePoint stall_end_time_;
  Notifier jobs_changed_;
};

// Returns `bytes`, charged to `budget` until the last copy of the result is destroyed.
[[nodiscard]] SharedBytes charge_bytes(MemoryBudget& budget, const SharedBytes& bytes);

}  // namespace trafmat
