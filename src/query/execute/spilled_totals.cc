#include "query/execute/spilled_totals.h"

#include <algorithm>
#include <utility>

namespace trafmat {
namespace {

// The write buffers of all reducers together use at most this fraction of the memory.
constexpr std::size_t kBufferMemoryDivisor = 16;
constexpr std::size_t kMinExtentBytes = std::size_t{32} << 10;
constexpr std::size_t kIndexBytesPerExtent = 160;

}  // namespace

std::size_t SpilledTotals::get_max_reducer_count(const MemoryBudget& memory) {
  return memory.get_limit_bytes() / kBufferMemoryDivisor / kMinExtentBytes;
}

SpilledTotals::SpilledTotals(SpillDirectory& directory, MemoryBudget& memory,
                             std::vector<std::uint32_t> partition_boundaries)
    : directory_(directory),
      memory_(memory),
      partition_boundaries_(std::move(partition_boundaries)),
      reducers_(partition_boundaries_.size() - 1),
      buffer_memory_(memory.force_reserve(reducers_.size() * kMinExtentBytes)) {}

void SpilledTotals::add_messages(const std::vector<TotalsMessages>& messages) {
  for (std::size_t index = 0; index < messages.size() && !has_failed_; ++index) {
    Reducer& reducer = reducers_[index];
    for (const SharedBytes& message : messages[index]) {
      const std::lock_guard lock(reducer.mutex);
      reducer.buffered_messages.push_back(message);
      reducer.buffered_bytes += sizeof(std::uint32_t) + message.size();
      if (reducer.buffered_bytes >= kMinExtentBytes) {
        write_extent(reducer);
      }
    }
  }
}

void SpilledTotals::flush_messages() {
  for (Reducer& reducer : reducers_) {
    if (reducer.buffered_bytes > 0) {
      write_extent(reducer);
    }
  }
  buffer_memory_ = {};
}

void SpilledTotals::write_extent(Reducer& reducer) {
  ByteBuffer bytes(std::exchange(reducer.buffered_bytes, 0));
  std::uint8_t* position = bytes.data();
  for (const SharedBytes& message : std::exchange(reducer.buffered_messages, {})) {
    store_unaligned(position, static_cast<std::uint32_t>(message.size()));
    position = std::copy_n(message.data(), message.size(), position + sizeof(std::uint32_t));
  }
  if (Result<SpillDirectory::BytesReader> extent = directory_.spill_bytes(bytes.span())) {
    reducer.extents.push_back(std::move(*extent));
    reducer.reservations.push_back(memory_.force_reserve(kIndexBytesPerExtent));
  } else {
    has_failed_ = true;
  }
}

bool SpilledTotals::has_round(const ExchangeRound& round) const {
  return !has_failed_ &&
         !std::ranges::search(partition_boundaries_, round.partition_boundaries).empty();
}

Result<TotalsMessages> SpilledTotals::take_messages(std::uint32_t first_partition) {
  Reducer& reducer = reducers_[std::ranges::lower_bound(partition_boundaries_, first_partition) -
                               partition_boundaries_.begin()];
  const std::lock_guard lock(reducer.mutex);
  TotalsMessages messages;
  for (const SpillDirectory::BytesReader& read_bytes : std::exchange(reducer.extents, {})) {
    TRAFMAT_ASSIGN(const SharedBytes bytes, read_bytes());
    for (std::size_t offset = 0; offset < bytes.size();) {
      const auto size = load_unaligned<std::uint32_t>(bytes.data() + offset);
      messages.push_back(bytes.slice(offset + sizeof(size), size));
      offset += sizeof(size) + size;
    }
  }
  reducer.reservations.clear();
  return messages;
}

}  // namespace trafmat
