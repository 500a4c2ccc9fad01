#include "query/volume/marginal_cache.h"

#include <algorithm>
#include <utility>

namespace trafmat {
namespace {

// How long an unused marginal outlives its volume.
constexpr Duration kOrphanTimeout = std::chrono::seconds(2);

}  // namespace

MarginalCache::MarginalCache(MemoryBudget& memory, std::size_t limit_bytes)
    : memory_(memory), limit_bytes_(limit_bytes) {
  memory.add_reclaimer([this](std::size_t byte_count) {
    const std::lock_guard lock(mutex_);
    evict_slots(byte_count_ - std::min(byte_count_, byte_count));
  });
}

bool MarginalCache::has_marginals(const Part& part, const QueryOptions& options,
                                  const std::vector<Dimension>& dimensions) {
  const Key key({part.whole->get_fingerprint(), part.index}, dimensions, options);
  const std::lock_guard lock(mutex_);
  return slots_.contains(key);
}

Result<MarginalCache::Value> MarginalCache::get_marginals(
    const Part& part, const QueryOptions& options, const std::vector<Dimension>& dimensions) {
  const SliceId id(part.whole->get_fingerprint(), part.index);
  const Key key(id, dimensions, options);
  std::unique_lock lock(mutex_);
  const std::shared_ptr<Slot> slot = find_or_add_slot(key);
  slot->volume = part.whole;
  slot->use_time = Clock::now();
  lock.unlock();
  const std::lock_guard computation_lock(slot->mutex);
  lock.lock();
  if (slot->value) {
    return *slot->value;
  }
  // With the coverage of another marginal, a filter can skip blocks.
  std::optional<VolumeCoverage> coverage;
  for (auto other = slots_.lower_bound({id, {}, {.top_count = 0}});
       !coverage && other != slots_.end() && std::get<0>(other->first) == id; ++other) {
    if (const std::optional<Value>& value = other->second->value;
        value && (needs_services(std::get<1>(other->first)) || !needs_services(dimensions))) {
      coverage = value->coverage;
    }
  }
  lock.unlock();

  // The caller's parts are small enough that every worker can have one.
  MemoryReservation scratch = memory_.force_reserve(
      estimate_marginal_bytes(measure_volume(part.volume).entry_count, dimensions.size()));
  Value value{coverage.value_or(VolumeCoverage{})};
  TRAFMAT_ASSIGN(value.marginals, compute_marginals(part.volume, options, dimensions,
                                                    coverage ? nullptr : &value.coverage));
  std::size_t byte_count = sizeof(Slot) + (2 * sizeof(Key));
  for (const AddressFilter* filter : {&options.source_filter, &options.destination_filter}) {
    byte_count += 2 * sizeof(AddressPrefix) * (filter->included.size() + filter->excluded.size());
  }
  for (const MarginalPtr& marginal : value.marginals) {
    byte_count += marginal->get_memory_bytes();
  }
  scratch.shrink_to(byte_count);
  std::optional<MemoryReservation> reservation =
      memory_.try_borrow(byte_count, MemoryPool::kCaches);
  if (!reservation) {
    value.reservation = std::make_shared<MemoryReservation>(std::move(scratch));
  }

  lock.lock();
  slot->value = value;
  if (const auto stored = slots_.find(key); stored != slots_.end() && stored->second == slot) {
    if (reservation) {
      slot->reservation = std::move(*reservation);
      byte_count_ += byte_count;
      evict_slots(limit_bytes_);
    } else {
      erase_slot(stored);
    }
  }
  lock.unlock();
  return value;
}

std::shared_ptr<MarginalCache::Slot> MarginalCache::find_or_add_slot(const Key& key) {
  if (const auto stored = slots_.find(key); stored != slots_.end()) {
    use_order_.splice(use_order_.end(), use_order_, stored->second->use_position);
    return stored->second;
  }
  if (additions_until_sweep_-- == 0) {
    const TimePoint min_use_time = Clock::now() - kOrphanTimeout;
    for (auto slot = slots_.begin(); slot != slots_.end();) {
      const bool is_expired =
          slot->second->volume.expired() && slot->second->use_time < min_use_time;
      slot = is_expired ? erase_slot(slot) : std::next(slot);
    }
    additions_until_sweep_ = slots_.size() / 8;
  }
  const auto slot = std::make_shared<Slot>();
  slot->use_position = use_order_.insert(use_order_.end(), key);
  return slots_[key] = slot;
}

MarginalCache::Slots::iterator MarginalCache::erase_slot(Slots::iterator slot) {
  byte_count_ -= std::exchange(slot->second->reservation, {}).size();
  use_order_.erase(slot->second->use_position);
  return slots_.erase(slot);
}

void MarginalCache::evict_slots(std::size_t max_bytes) {
  while (byte_count_ > max_bytes) {
    erase_slot(slots_.find(use_order_.front()));
  }
}

}  // namespace trafmat
