#include "evaluate/totals_reducer.h"

#include <algorithm>
#include <bit>
#include <mutex>
#include <numeric>
#include <span>
#include <vector>

#include "matrix/duplicate_finder.h"

namespace trafmat {
namespace {

constexpr std::size_t kJobEntryCount = std::size_t{1} << 17;
// A partition is divided into groups of about this many entries, which fit the cache.
constexpr std::size_t kGroupEntryCount = 2048;

struct Partition {
  // Calls `visit` with each entry, converted to a WideEntry.
  template <typename Visitor>
  void visit_entries(Visitor visit) const {
    for (const ByteSpan& block : narrow_blocks) {
      prefetch_block(&block == &narrow_blocks.back() ? ByteSpan() : (&block)[1]);
      for (const auto *entry = block.data(), *end = entry + block.size(); entry != end;
           entry += 4) {
        const auto narrow = load_unaligned<std::uint32_t>(entry);
        visit(WideEntry::encode_entry(NarrowEntry::get_remainder(narrow),
                                      NarrowEntry::get_totals(narrow)));
      }
    }
    for (const ByteSpan block : wide_blocks) {
      for (std::size_t offset = 0; offset < block.size(); offset += 8) {
        visit(load_unaligned<std::uint64_t>(&block[offset]));
      }
    }
  }

  static void prefetch_block(ByteSpan block) {
    for (std::size_t offset = 0; offset < block.size(); offset += 64) {
      __builtin_prefetch(&block[offset]);
    }
  }

  std::vector<ByteSpan> narrow_blocks;  // Without their headers.
  std::vector<ByteSpan> wide_blocks;
  std::size_t entry_count = 0;
};

struct BlockIndex {
  std::vector<Partition> partitions = std::vector<Partition>(kTotalsPartitionCount);
  std::vector<std::vector<std::uint32_t>> jobs;  // The non-empty partitions of each job.
};

Status index_message(ByteSpan message, std::span<Partition> partitions) {
  while (!message.empty()) {
    TotalsBlockHeader header;
    if (message.size() >= sizeof(header)) {
      header = load_unaligned<TotalsBlockHeader>(message.data());
    }
    const std::size_t block_bytes = sizeof(header) + header.get_payload_bytes();
    if (header.version != kTotalsFormatVersion || header.partition >= partitions.size() ||
        (header.entry_bytes != 4 && header.entry_bytes != 8) || block_bytes > message.size()) {
      return make_error(ErrorCode::kInvalidArgument,
                        "malformed totals block: version={} partition={} entry_bytes={} "
                        "entry_count={} available_bytes={}",
                        header.version, header.partition, header.entry_bytes, header.entry_count,
                        message.size());
    }
    Partition& partition = partitions[header.partition];
    (header.entry_bytes == 4 ? partition.narrow_blocks : partition.wide_blocks)
        .push_back(message.subspan(sizeof(header), header.get_payload_bytes()));
    partition.entry_count += header.entry_count;
    message = message.subspan(block_bytes);
  }
  return {};
}

Result<BlockIndex> index_blocks(const TotalsMessages& messages) {
  BlockIndex index;
  for (const SharedBytes& message : messages) {
    TRAFMAT_TRY(index_message(message.span(), index.partitions));
  }
  std::size_t job_entry_count = kJobEntryCount;
  for (std::uint32_t number = 0; number < kTotalsPartitionCount; ++number) {
    const Partition& partition = index.partitions[number];
    if (partition.entry_count == 0) {
      continue;
    }
    if (job_entry_count >= kJobEntryCount) {
      index.jobs.emplace_back();
      job_entry_count = 0;
    }
    index.jobs.back().push_back(number);
    job_entry_count += partition.entry_count;
  }
  return index;
}

// Holds the scratch memory of one job.
class PartitionReducer {
 public:
  void reduce_partition(std::uint32_t number, const Partition& partition, AxisRanker& ranker) {
    group_entries(partition);
    std::size_t begin = 0;
    for (const std::size_t end : group_ends_) {
      reduce_group(number, std::span(entries_).subspan(begin, end - begin), ranker);
      begin = end;
    }
  }

 private:
  // A counting sort by the top bits of the remainder.
  void group_entries(const Partition& partition) {
    const int group_bits = std::bit_width(partition.entry_count / kGroupEntryCount | 1);
    const int shift = 64 - group_bits;
    group_ends_.assign(std::size_t{1} << group_bits, 0);
    entries_.resize(std::max(entries_.size(), partition.entry_count));
    std::uint32_t* const offsets = group_ends_.data();
    std::uint64_t* const entries = entries_.data();
    partition.visit_entries([=](std::uint64_t entry) { ++offsets[entry >> shift]; });
    std::exclusive_scan(group_ends_.begin(), group_ends_.end(), offsets, 0U);
    partition.visit_entries(
        [=](std::uint64_t entry) { entries[offsets[entry >> shift]++] = entry; });
  }

  void reduce_group(std::uint32_t number, std::span<const std::uint64_t> entries,
                    AxisRanker& ranker) {
    addresses_.resize(entries.size());
    totals_.resize(entries.size());
    const std::span addresses(addresses_);
    const std::span totals(totals_);
    for (std::size_t index = 0; index < entries.size(); ++index) {
      const std::uint64_t entry = entries[index];
      addresses[index] =
          invert_address_hash(number << kHashRemainderBits | WideEntry::get_remainder(entry));
      totals[index] = WideEntry::get_totals(entry);
    }
    ranker.address_count += finder_.combine_values(addresses, totals.data());
    ranker.offer_addresses(addresses, totals);
  }

  std::vector<std::uint32_t> group_ends_;
  std::vector<std::uint64_t> entries_;
  std::vector<std::uint64_t> addresses_;
  std::vector<AddressTotals> totals_;
  DuplicateFinder finder_;
};

}  // namespace

Task<Result<Rankers>> reduce_totals(TotalsMessages messages, std::uint32_t top_count,
                                    JobContext context) {
  TRAFMAT_CO_ASSIGN(const BlockIndex index, co_await context.workers.run(context.priority, [&] {
    return index_blocks(messages);
  }));
  Rankers rankers = make_rankers(top_count);
  std::mutex mutex;
  co_await context.workers.run_parallel(context.priority, index.jobs.size(), [&](std::size_t job) {
    std::unique_lock lock(mutex);
    Rankers job_rankers = {rankers[kSourceAxis].fork_ranker(),
                           rankers[kDestinationAxis].fork_ranker()};
    lock.unlock();
    PartitionReducer reducer;
    for (const std::uint32_t number : index.jobs[job]) {
      const MemoryReservation scratch = context.memory.force_reserve(
          index.partitions[number].entry_count * sizeof(std::uint64_t));
      reducer.reduce_partition(number, index.partitions[number],
                               job_rankers[number / kAxisPartitionCount]);
    }
    lock.lock();
    for (const Axis axis : kAxes) {
      rankers[axis].merge_ranker(job_rankers[axis]);
    }
  });
  co_return rankers;
}

}  // namespace trafmat
