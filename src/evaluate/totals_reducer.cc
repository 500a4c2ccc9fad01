#include "evaluate/totals_reducer.h"

#include <hwy/contrib/sort/vqsort.h>

#include <algorithm>
#include <cstring>
#include <mutex>
#include <span>
#include <vector>

namespace trafmat {
namespace {

constexpr std::size_t kJobEntryCount = std::size_t{1} << 17;

struct Partition {
  std::vector<const std::uint8_t*> blocks;
  std::size_t narrow_count = 0;
  std::size_t wide_count = 0;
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
    if (header.version != kTotalsFormatVersion || header.partition >= partitions.size() ||
        header.get_block_bytes() > message.size()) {
      return make_error(ErrorCode::kInvalidArgument,
                        "malformed totals block: version={} partition={} bytes={} available={}",
                        header.version, header.partition, header.get_block_bytes(), message.size());
    }
    Partition& partition = partitions[header.partition];
    partition.blocks.push_back(message.data());
    partition.narrow_count += header.narrow_count;
    partition.wide_count += header.wide_count;
    message = message.subspan(header.get_block_bytes());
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
    if (partition.blocks.empty()) {
      continue;
    }
    if (job_entry_count >= kJobEntryCount) {
      index.jobs.emplace_back();
      job_entry_count = 0;
    }
    index.jobs.back().push_back(number);
    job_entry_count += partition.narrow_count + partition.wide_count;
  }
  return index;
}

// Reads sorted entries one address at a time.
template <typename Format, typename Word>
struct EntryCursor {
  static constexpr std::uint32_t kEnd = 1U << kHashRemainderBits;

  [[nodiscard]] std::uint32_t get_remainder() const {
    return next == end ? kEnd : Format::get_remainder(*next);
  }
  void consume_entries(std::uint32_t remainder, AddressTotals& totals) {
    while (get_remainder() == remainder) {
      totals += Format::get_totals(*next++);
    }
  }

  const Word* next;
  const Word* end;
};

// Holds the scratch memory of one job.
class PartitionReducer {
 public:
  void reduce_partition(std::uint32_t number, const Partition& partition, AxisRanker& ranker) {
    load_sorted_entries(partition);
    EntryCursor<NarrowEntry, std::uint32_t> narrow{narrow_.data(), &narrow_.back()};
    EntryCursor<WideEntry, std::uint64_t> wide{wide_.data(), &wide_.back()};
    while (narrow.next != narrow.end || wide.next != wide.end) {
      const std::uint32_t remainder = std::min(narrow.get_remainder(), wide.get_remainder());
      AddressTotals totals;
      narrow.consume_entries(remainder, totals);
      wide.consume_entries(remainder, totals);
      ranker.add_address(invert_address_hash(number << kHashRemainderBits | remainder), totals);
    }
  }

 private:
  void load_sorted_entries(const Partition& partition) {
    narrow_.resize(partition.narrow_count + 1);
    wide_.resize(partition.wide_count + 1);
    std::uint32_t* narrow_output = narrow_.data();
    std::uint64_t* wide_output = wide_.data();
    for (const std::uint8_t* block : partition.blocks) {
      const auto header = load_unaligned<TotalsBlockHeader>(block);
      const std::uint8_t* entries = block + sizeof(header);
      std::memcpy(narrow_output, entries, header.get_narrow_bytes());
      std::memcpy(wide_output, entries + header.get_narrow_bytes(), header.get_wide_bytes());
      narrow_output += header.narrow_count;
      wide_output += header.wide_count;
    }
    sorter_(narrow_.data(), partition.narrow_count, hwy::SortAscending());
    sorter_(wide_.data(), partition.wide_count, hwy::SortAscending());
  }

  hwy::Sorter sorter_;
  // Each has one unused last element, so that data() is never null.
  std::vector<std::uint32_t> narrow_;
  std::vector<std::uint64_t> wide_;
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
