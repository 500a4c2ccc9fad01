#include "storage/log/leader/boundary_finder.h"

#include <algorithm>

namespace trafmat {
namespace {

// More than the largest window listing needs.
constexpr std::size_t kMaxReadBoundaryCount = std::size_t{1} << 14;
constexpr std::uint64_t kReadAheadPackets = std::uint64_t{1} << 24;
constexpr Duration kReadSlotTimeout = std::chrono::seconds(2);

Status check_offset(BoundaryKey key, const LogTail& tail) {
  const std::uint64_t offset = key.valid_offset;
  if (offset != align_to_window(offset, kMinLevel)) {
    return make_error(ErrorCode::kInvalidArgument, "valid_offset={} must be a multiple of 2^{}",
                      offset, kMinLevel);
  }
  if (offset < tail.valid_floor) {
    return make_error(ErrorCode::kExpired,
                      "the window has expired: retention deleted the packets of feed={} below "
                      "valid_offset={}; `trafmat windows` lists those that remain",
                      key.log, tail.valid_floor);
  }
  if (offset > tail.valid_end) {
    return make_error(ErrorCode::kUnavailable, "valid_offset={} is outside [{}, {}] of log {}",
                      offset, tail.valid_floor, tail.valid_end, key.log);
  }
  return {};
}

}  // namespace

Task<Result<Boundary>> BoundaryFinder::find_boundary(BoundaryKey key, bool reads_ahead) {
  TRAFMAT_CO_ASSIGN(const Leader* const leader, co_await host_.find_verified_leader(key.log));
  const LogTail tail = leader->get_tail();
  TRAFMAT_CO_TRY(check_offset(key, tail));
  if (const std::optional<Boundary> recent = host_.find_recent_boundary(key)) {
    co_return *recent;
  }
  if (stamp_.renew()) {
    read_boundaries_.clear();
  }
  FairSemaphore::Permit permit;
  if (!read_boundaries_.contains(key)) {
    TRAFMAT_CO_ASSIGN(permit, co_await read_slots_.acquire_permit(1, kReadSlotTimeout));
  }
  if (const auto known = read_boundaries_.find(key); known != read_boundaries_.end()) {
    co_return known->second;
  }
  co_return co_await read_boundaries(
      key, std::min(key.valid_offset + 1 + (reads_ahead ? kReadAheadPackets : 0), tail.valid_end));
}

// Reads the metadata from the packet before the boundary up to `valid_end`.
Task<Result<Boundary>> BoundaryFinder::read_boundaries(BoundaryKey key, std::uint64_t valid_end) {
  const std::uint64_t offset = key.valid_offset;
  SegmentReadRequest query{.key = RecordQueryKey::kValidOffset,
                           .range = {offset == 0 ? 0 : offset - 1, valid_end},
                           .with_payload = false};
  const CacheStamp stamp;
  BoundaryIndex index;
  Boundary first_boundary;
  while (query.range.begin < query.range.end) {
    const auto records = co_await reader_.read_records(key.log, query);
    if (!records && query.range.begin > offset) {
      break;  // Only the read-ahead has failed.
    }
    // The window that ends at an accepted loss needs no time_after.
    if (!records && records.error().code == ErrorCode::kExpired && offset > 0 &&
        query.range.begin == offset) {
      break;
    }
    if (!records) {
      co_return records.error();
    }
    for (const LogRecord& record : *records) {
      index.add_record(record.metadata);
      first_boundary.time_after = first_boundary.time_after.value_or(record.metadata.time);
      query.range.begin = record.metadata.valid.end;
    }
  }
  const auto find_read_boundary = [&](std::uint64_t valid_offset) {
    return valid_offset == 0 ? first_boundary : index.find_boundary(valid_offset);
  };
  if (read_boundaries_.size() >= kMaxReadBoundaryCount) {
    read_boundaries_.clear();
  }
  for (std::uint64_t next = offset; next < query.range.begin && stamp.is_current();
       next += get_window_size(kMinLevel)) {
    if (const std::optional<Boundary> boundary = find_read_boundary(next)) {
      read_boundaries_[{key.log, next}] = *boundary;
    }
  }
  if (const std::optional<Boundary> boundary = find_read_boundary(offset)) {
    co_return *boundary;
  }
  co_return make_error(ErrorCode::kInternal, "log {} records no boundary at valid_offset={}",
                       key.log, offset);
}

}  // namespace trafmat
