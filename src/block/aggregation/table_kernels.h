#pragma once

#include <cstddef>
#include <span>

#include "block/aggregation/entry_buckets.h"
#include "block/aggregation/header_scan.h"

// The loops of LinkTable, whose `slots` are a direct-mapped table of at least kLinkPadding entries,
// a power of two. Byte i of a slot's counts is that of slice i, modulo 128.
namespace trafmat {

// The functions prefetch the memory this many headers ahead, even past the end of their argument.
inline constexpr std::size_t kHeaderPrefetchDistance = 4096;

// Where the valid headers of one slice are counted. All headers are added to `status_counts`.
struct SliceOutput {
  std::size_t slice_index;
  std::span<TableEntry> slots;
  CountedPackets& packets;  // Takes what the slots do not hold.
  StatusCounts& status_counts;
};

// Each miss evicts the resident entry, so that a train of packets becomes one entry. Returns the
// number of misses. Leaves the top bit of each count unspecified.
std::size_t count_with_eviction(HeaderSpan headers, const SliceOutput& output);

// Each miss becomes a single packet, and only a sample of them replace idle residents, so that
// rare links do not displace frequent ones. Returns the number of misses. Requires that the top bit
// of each count is 0.
std::size_t count_with_admission(HeaderSpan headers, const SliceOutput& output);

// Treats every packet as a miss, and leaves the slots unchanged.
void count_without_table(HeaderSpan headers, const SliceOutput& output);

void clear_top_bits(std::span<TableEntry> slots);

// Moves all counts to `packets`. The links stay resident.
void flush_slots(std::span<TableEntry> slots, CountedPackets& packets);

}  // namespace trafmat
