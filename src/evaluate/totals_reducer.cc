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

// The blocks of one partition and entry format, without their headers.
struct BlockList {
  std::vector<ByteSpan> payloads;
  std::size_t entry_count = 0;
};

struct Partition {
  [[nodiscard]] std::size_t get_entry_count() const {
    return narrow.entry_count + wide.entry_count;
  }

  BlockList narrow;
  BlockList wide;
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
    BlockList& blocks = header.entry_bytes == 4 ? partition.narrow : partition.wide;
    blocks.payloads.push_back(message.subspan(sizeof(header), header.get_payload_bytes()));
    blocks.entry_count += header.entry_count;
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
    if (partition.get_entry_count() == 0) {
      continue;
    }
    if (job_entry_count >= kJobEntryCount) {
      index.jobs.emplace_back();
      job_entry_count = 0;
    }
    index.jobs.back().push_back(number);
    job_entry_count += partition.get_entry_count();
  }
  return index;
}

// The entries of a BlockList, counting-sorted by the top bits of their remainders.
template <typename Format, typename Word>
class GroupedEntries {
 public:
  void group_entries(const BlockList& blocks, int group_bits) {
    const int shift = 8 * sizeof(Word) - group_bits;
    entries_.resize(std::max(entries_.size(), blocks.entry_count));
    boundaries_.assign((std::size_t{1} << group_bits) + 1, 0);
    Word* const entries = entries_.data();
    std::uint32_t* const offsets = &boundaries_[1];
    visit_entries(blocks.payloads, [=](Word entry) { ++offsets[entry >> shift]; });
    std::exclusive_scan(boundaries_.begin() + 1, boundaries_.end(), offsets, 0U);
    visit_entries(blocks.payloads, [=](Word entry) { entries[offsets[entry >> shift]++] = entry; });
  }

  [[nodiscard]] std::size_t get_group_size(std::size_t group) const {
    return boundaries_[group + 1] - boundaries_[group];
  }

  void decode_group(std::size_t group, AddressHash first_hash, std::uint64_t* addresses,
                    AddressTotals* totals) const {
    for (const Word entry :
         std::span(entries_).subspan(boundaries_[group], get_group_size(group))) {
      *addresses++ = invert_address_hash(first_hash | Format::get_remainder(entry));
      *totals++ = Format::get_totals(entry);
    }
  }

 private:
  template <typename Visitor>
  static void visit_entries(std::span<const ByteSpan> payloads, Visitor visit) {
    for (std::size_t index = 0; index < payloads.size(); ++index) {
      const ByteSpan payload = payloads[index];
      const ByteSpan next_payload = payloads[std::min(index + 2, payloads.size() - 1)];
      for (std::size_t offset = 0; offset < next_payload.size(); offset += 64) {
        __builtin_prefetch(&next_payload[offset]);
      }
      for (std::size_t offset = 0; offset < payload.size(); offset += sizeof(Word)) {
        visit(load_unaligned<Word>(&payload[offset]));
      }
    }
  }

  std::vector<Word> entries_;
  std::vector<std::uint32_t> boundaries_;  // Group i is [boundaries_[i], boundaries_[i + 1]).
};

// Holds the scratch memory of one job.
class PartitionReducer {
 public:
  void reduce_partition(std::uint32_t number, const Partition& partition, AxisRanker& ranker) {
    const int group_bits = std::bit_width(partition.get_entry_count() / kGroupEntryCount | 1);
    narrow_.group_entries(partition.narrow, group_bits);
    wide_.group_entries(partition.wide, group_bits);
    for (std::size_t group = 0; group < std::size_t{1} << group_bits; ++group) {
      reduce_group(group, number << kHashRemainderBits, ranker);
    }
  }

 private:
  void reduce_group(std::size_t group, AddressHash first_hash, AxisRanker& ranker) {
    const std::size_t narrow_count = narrow_.get_group_size(group);
    const std::size_t entry_count = narrow_count + wide_.get_group_size(group);
    if (entry_count == 0) {
      return;
    }
    addresses_.resize(std::max(addresses_.size(), entry_count));
    totals_.resize(addresses_.size());
    narrow_.decode_group(group, first_hash, addresses_.data(), totals_.data());
    wide_.decode_group(group, first_hash, addresses_.data() + narrow_count,
                       totals_.data() + narrow_count);
    const std::span addresses(addresses_.data(), entry_count);
    ranker.address_count += finder_.combine_values(addresses, totals_.data());
    ranker.offer_addresses(addresses, totals_);
  }

  GroupedEntries<NarrowEntry, std::uint32_t> narrow_;
  GroupedEntries<WideEntry, std::uint64_t> wide_;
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
          index.partitions[number].get_entry_count() * sizeof(std::uint64_t));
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
