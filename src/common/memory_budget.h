#pragma once

#include <atomic>
#include <cstddef>
#include <functional>
#include <optional>
#include <vector>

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
  MemoryReservation(MemoryBudget* budget, std::size_t byte_count)
      : budget_(budget), byte_count_(byte_count) {}

  MemoryBudget* budget_ = nullptr;
  std::size_t byte_count_ = 0;
  bool is_for_read_ = false;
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

  // Reclaimers are asked in registration order. Register them before any concurrent use.
  void add_reclaimer(Reclaimer reclaimer);

  // Returns nullopt if `byte_count` does not fit after one round of reclaiming.
  [[nodiscard]] std::optional<MemoryReservation> try_reserve(std::size_t byte_count);

  // Waits until `byte_count` fits. Returns kOverloaded after `timeout`, or immediately if
  // `byte_count` exceeds the limit, and kTimeout if the work is cancelled. While other reads hold
  // memory from this function, the read of an analyst also leaves a share of the limit to ingest.
  Task<Result<MemoryReservation>> reserve(std::size_t byte_count, Duration timeout);

  // Charges memory that is already allocated, even past the limit, and reclaims the excess.
  [[nodiscard]] MemoryReservation force_reserve(std::size_t byte_count);

 private:
  friend class MemoryReservation;

  void reclaim_excess(std::size_t requested_bytes);
  void release_bytes(std::size_t byte_count);

  const std::size_t limit_bytes_;
  std::atomic<std::size_t> used_bytes_ = 0;
  std::atomic<std::size_t> read_bytes_ = 0;  // Reserved by reserve() for analysts.
  std::vector<Reclaimer> reclaimers_;
  Notifier released_;
};

}  // namespace trafmat
