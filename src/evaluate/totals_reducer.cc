#include "evaluate/totals_reducer.h"

#include <algorithm>
#include <bit>
#include <mutex>
#include <numeric>
#include <span>
#include <vector>

#include "evaluate/partition_filter.h"
#include "evaluate/singleton_filter.h"
#include "matrix/duplicate_finder.h"

namespace trafmat {
namespace {

constexpr std::size_t kJobEntryCount = std::size_t{1} << 18;
// A partition is divided into groups of about this many entries, which fit the cache.
constexpr std::size_t kGroupEntryCount = 2048;
// filter_partition() saves no time on smaller partitions or longer rankings.
constexpr std::size_t kMinFilteredEntryCount = 512;
constexpr std::uint32_t kMaxFilteredTopCount = 1000;
// A job stops filtering after a partition in which this share of the entries remains.
constexpr std::size_t kMaxContenderPercent = 25;

struct BlockIndex {
  std::vector<TotalsPartition> partitions = std::vector<TotalsPartition>(kTotalsPartitionCount);
  std::vector<std::vector<std::uint32_t>> jobs;  // The non-empty partitions of each job.
};

Status index_message(ByteSpan message, std::span<TotalsPartition> partitions) {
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
    TotalsPartition& partition = partitions[header.partition];
    partition.first_hash = AddressHash{header.partition} << kHashRemainderBits;
    const ByteSpan payload = message.subspan(sizeof(header), header.get_payload_bytes());
    if (header.entry_bytes == sizeof(NarrowEntry::Word)) {
      partition.narrow.add_payload(payload);
    } else {
      partition.wide.add_payload(payload);
    }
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
    const TotalsPartition& partition = index.partitions[number];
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

// Entries, counting-sorted by the top bits of their remainders.
template <typename Format>
class GroupedEntries {
 public:
  using Word = Format::Word;

  void group_entries(const EntryBlocks<Format>& blocks, int group_bits) {
    const int shift = 8 * sizeof(Word) - group_bits;
    entries_.resize(std::max(entries_.size(), blocks.entry_count));
    boundaries_.assign((std::size_t{1} << group_bits) + 1, 0);
    Word* const entries = entries_.data();
    std::uint32_t* const offsets = &boundaries_[1];
    blocks.visit_entries([=](Word entry) { ++offsets[entry >> shift]; });
    std::exclusive_scan(boundaries_.begin() + 1, boundaries_.end(), offsets, 0U);
    blocks.visit_entries([=](Word entry) { entries[offsets[entry >> shift]++] = entry; });
  }

  [[nodiscard]] std::size_t get_group_size(std::size_t group) const {
    return boundaries_[group + 1] - boundaries_[group];
  }

  void decode_group(std::size_t group, AddressHash first_hash, std::uint32_t* addresses,
                    AddressTotals* totals) const {
    for (const Word entry :
         std::span(entries_).subspan(boundaries_[group], get_group_size(group))) {
      *addresses++ = invert_address_hash(first_hash | Format::get_remainder(entry));
      *totals++ = Format::get_totals(entry);
    }
  }

 private:
  std::vector<Word> entries_;
  std::vector<std::uint32_t> boundaries_;  // Group i is [boundaries_[i], boundaries_[i + 1]).
};

// Holds the scratch memory of one job.
class PartitionReducer {
 public:
  explicit PartitionReducer(const QueryOptions& options)
      : counts_addresses_(options.count_unique_addresses),
        uses_filter_(!counts_addresses_ && options.top_count <= kMaxFilteredTopCount) {}

  void reduce_partition(const TotalsPartition& partition, AxisRanker& ranker) {
    const auto remainder = singleton_filter_.remove_singletons(partition, ranker);
    ranker.address_count += remainder && counts_addresses_ ? remainder->singleton_count : 0;
    rank_contenders(remainder ? remainder->partition : partition, ranker);
  }

 private:
  void rank_contenders(const TotalsPartition& partition, AxisRanker& ranker) {
    const std::size_t entry_count = partition.get_entry_count();
    if (uses_filter_ && ranker.by_degree.get_threshold().value > 0 &&
        entry_count >= kMinFilteredEntryCount) {
      ByteBuffer storage;
      const TotalsPartition contenders = filter_partition(partition, ranker, storage);
      uses_filter_ = contenders.get_entry_count() < entry_count * kMaxContenderPercent / 100;
      rank_addresses(contenders, ranker);
    } else {
      const std::size_t address_count = rank_addresses(partition, ranker);
      ranker.address_count += counts_addresses_ ? address_count : 0;
    }
  }

  // These two return the number of addresses.
  std::size_t rank_addresses(const TotalsPartition& partition, AxisRanker& ranker) {
    const int group_bits = std::bit_width(partition.get_entry_count() / kGroupEntryCount | 1);
    narrow_.group_entries(partition.narrow, group_bits);
    wide_.group_entries(partition.wide, group_bits);
    std::size_t address_count = 0;
    for (std::size_t group = 0; group < std::size_t{1} << group_bits; ++group) {
      address_count += rank_group(group, partition.first_hash, ranker);
    }
    return address_count;
  }

  std::size_t rank_group(std::size_t group, AddressHash first_hash, AxisRanker& ranker) {
    const std::size_t narrow_count = narrow_.get_group_size(group);
    const std::size_t entry_count = narrow_count + wide_.get_group_size(group);
    if (entry_count == 0) {
      return 0;
    }
    addresses_.resize(std::max(addresses_.size(), entry_count + kLinkPadding));
    totals_.resize(addresses_.size());
    narrow_.decode_group(group, first_hash, addresses_.data(), totals_.data());
    wide_.decode_group(group, first_hash, addresses_.data() + narrow_count,
                       totals_.data() + narrow_count);
    const std::span addresses(addresses_.data(), entry_count);
    const std::size_t address_count =
        finder_.combine_values({addresses.data(), addresses.data(), entry_count}, totals_.data());
    ranker.offer_addresses(addresses, totals_);
    return address_count;
  }

  bool counts_addresses_;
  bool uses_filter_;
  GroupedEntries<NarrowEntry> narrow_;
  GroupedEntries<WideEntry> wide_;
  std::vector<std::uint32_t> addresses_;
  std::vector<AddressTotals> totals_;
  DuplicateFinder finder_;
  SingletonFilter singleton_filter_;
};

}  // namespace

Task<Result<Rankers>> reduce_totals(TotalsMessages messages, const QueryOptions& options,
                                    JobContext context) {
  BlockIndex index;
  Rankers rankers = make_rankers(options.top_count);
  std::mutex mutex;
  const auto run_job = [&](std::size_t job) {
    std::unique_lock lock(mutex);
    Rankers job_rankers = {rankers[kSourceAxis].fork_ranker(),
                           rankers[kDestinationAxis].fork_ranker()};
    lock.unlock();
    PartitionReducer reducer(options);
    for (const std::uint32_t number : index.jobs[job]) {
      const MemoryReservation scratch = context.memory.force_reserve(
          index.partitions[number].get_entry_count() * sizeof(std::uint64_t));
      reducer.reduce_partition(index.partitions[number], job_rankers[number / kAxisPartitionCount]);
    }
    lock.lock();
    for (const Axis axis : kAxes) {
      rankers[axis].merge_ranker(job_rankers[axis]);
    }
  };
  // The first job runs alone, so that the others can filter by its thresholds.
  std::size_t serial_count = 0;
  TRAFMAT_CO_TRY(co_await context.workers.run(context.priority, [&]() -> Status {
    TRAFMAT_ASSIGN(index, index_blocks(messages));
    if (!index.jobs.empty()) {
      run_job(serial_count++);
    }
    return {};
  }));
  co_await context.workers.run_parallel(context.priority, index.jobs.size() - serial_count,
                                        [&](std::size_t job) { run_job(serial_count + job); });
  co_return rankers;
}

}  // namespace trafmat
