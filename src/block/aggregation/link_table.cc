#include "block/aggregation/link_table.h"

#include <algorithm>
#include <bit>
#include <utility>

namespace trafmat {
namespace {

constexpr std::size_t kPacketsPerSlot = 2;
constexpr std::size_t kMaxSlotCount = std::size_t{1} << 14;

constexpr std::size_t kSamplePacketCount = 2048;

// Above this ratio the table costs more than it saves.
constexpr double kMaxMissRatio = 15.0 / 16;
// At this many more misses per packet, kAdmission costs as much as kEviction.
constexpr double kMaxExtraMissRatio = 0.1;

// The durations of policies, in packets.
constexpr std::size_t kWarmUpPacketCount = std::size_t{1} << 15;
constexpr std::size_t kEvictionPacketCount = std::size_t{1} << 18;
constexpr std::size_t kBypassPacketCount = std::size_t{1} << 17;

void expand_sums(CountedPackets& packets) {
  for (const ByteSpan chunk : packets.sums.list_chunks().chunks) {
    for (auto [slice_counts, key] : get_elements<TableEntry>(chunk)) {
      while (slice_counts != 0) {
        const std::size_t slice_index = std::countr_zero(slice_counts) / 8;
        packets.singles.append_packets({&key, 1}, slice_index);
        slice_counts -= std::uint64_t{1} << 8 * slice_index;
      }
    }
  }
  packets.sums = EntryBuckets(0, 1);
}

}  // namespace

LinkTable::LinkTable(std::size_t max_packet_count)
    : max_packet_count_(max_packet_count),
      slots_(std::min(std::bit_ceil(std::max(max_packet_count / kPacketsPerSlot, kLinkPadding)),
                      kMaxSlotCount)),
      remaining_packet_count_(kWarmUpPacketCount) {}

void LinkTable::add_headers(HeaderSpan headers, std::size_t slice_index,
                            StatusCounts& status_counts) {
  const SliceOutput output{slice_index, slots_, get_packets(), status_counts};
  while (!headers.empty()) {
    const HeaderSpan step = headers.first(std::min(headers.size(), kHeaderPrefetchDistance));
    headers = headers.subspan(step.size());
    const std::uint64_t previous_valid_count = status_counts[0];
    if (policy_ == Policy::kBypass) {
      count_without_table(step, output);
    } else {
      sampled_miss_count_ += policy_ == Policy::kEviction ? count_with_eviction(step, output)
                                                          : count_with_admission(step, output);
    }
    const std::size_t packet_count = status_counts[0] - previous_valid_count;
    (policy_ == Policy::kBypass ? bypassed_packet_count_ : table_packet_count_) += packet_count;
    sampled_packet_count_ += packet_count;
    if (sampled_packet_count_ >= kSamplePacketCount) {
      finish_sample();
    }
  }
}

void LinkTable::load_slots() const {
  for (std::size_t index = 0; policy_ != Policy::kBypass && index < slots_.size();
       index += 64 / sizeof(TableEntry)) {
    static_cast<void>(*static_cast<const volatile LinkKey*>(&slots_[index].key));
  }
}

CountedPackets LinkTable::take_packets() {
  flush_slots(slots_, get_packets());
  CountedPackets packets = std::move(get_packets());
  packets_.reset();
  packets.is_flat =
      std::exchange(bypassed_packet_count_, 0) > std::exchange(table_packet_count_, 0);
  if (packets.is_flat) {
    expand_sums(packets);
  }
  return packets;
}

CountedPackets& LinkTable::get_packets() {
  return packets_ ? *packets_ : packets_.emplace(max_packet_count_);
}

void LinkTable::finish_sample() {
  remaining_packet_count_ -= std::min(remaining_packet_count_, sampled_packet_count_);
  const double miss_ratio = static_cast<double>(std::exchange(sampled_miss_count_, 0)) /
                            static_cast<double>(std::exchange(sampled_packet_count_, 0));
  switch (policy_) {
    case Policy::kEviction:
      eviction_miss_ratio_ = miss_ratio;
      if (miss_ratio > kMaxMissRatio) {
        set_policy(Policy::kBypass, kBypassPacketCount);
      } else if (remaining_packet_count_ == 0) {
        clear_top_bits(slots_);
        set_policy(Policy::kAdmission, SIZE_MAX);
      }
      return;
    case Policy::kAdmission:
      if (miss_ratio > std::min(eviction_miss_ratio_ + kMaxExtraMissRatio, kMaxMissRatio)) {
        set_policy(Policy::kEviction, kEvictionPacketCount);
      }
      return;
    case Policy::kBypass:
      if (remaining_packet_count_ == 0) {
        set_policy(Policy::kEviction, kWarmUpPacketCount);
      }
  }
}

void LinkTable::set_policy(Policy policy, std::size_t packet_count) {
  policy_ = policy;
  remaining_packet_count_ = packet_count;
}

}  // namespace trafmat
