#include "query/execute/totals_reducer.h"

#include <algorithm>
#include <bit>
#include <mutex>
#include <numeric>
#include <span>
#include <vector>

#include "matrix/duplicate_finder.h"
#include "query/execute/partition_filter.h"
#include "query/execute/singleton_filter.h"
#include "query/execute/totals_message.h"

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
// filter_partition() alone removes most entries if an address needs this many to be ranked.
constexpr std::uint64_t kMinSelectiveThreshold = 8;
// The corresponding limits of the singleton filter.
constexpr std::size_t kMinSingletonEntryCount = 128;
constexpr std::size_t kMinSingletonPercent = 40;

// Returns the non-empty partitions of each job.
std::vector<std::vector<std::uint32_t>> plan_jobs(const TotalsIndex& index) {
  std::vector<std::vector<std::uint32_t>> jobs;
  std::size_t job_entry_count = kJobEntryCount;
  for (std::uint32_t partition = 0; partition < kTotalsPartitionCount; ++partition) {
    if (index.get_entry_count(partition) == 0) {
      continue;
    }
    if (job_entry_count >= kJobEntryCount) {
      jobs.emplace_back();
      job_entry_count = 0;
    }
    jobs.back().push_back(partition);
    job_entry_count += index.get_entry_count(partition);
  }
  return jobs;
}

// Entries, counting-sorted by the top bits of their remainders.
template <typename Format>
class GroupedEntries {
 public:
  using Word = Format::Word;

  void group_entries(std::span<const Word> input, int group_bits) {
    const int shift = 8 * sizeof(Word) - group_bits;
    entries_.resize(std::max(entries_.size(), input.size()));
    boundaries_.assign((std::size_t{1} << group_bits) + 1, 0);
    Word* const entries = entries_.data();
    std::uint32_t* const offsets = &boundaries_[1];
    for (const Word entry : input) {
      ++offsets[entry >> shift];
    }
    std::exclusive_scan(boundaries_.begin() + 1, boundaries_.end(), offsets, 0U);
    for (const Word entry : input) {
      entries[offsets[entry >> shift]++] = entry;
    }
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
  PartitionReducer(const QueryOptions& options, Weight weight)
      : weight_(weight),
        counts_addresses_(options.count_unique_addresses),
        uses_filter_(!counts_addresses_ && options.top_count <= kMaxFilteredTopCount) {}

  void reduce_partition(const TotalsIndex& index, std::uint32_t number, AxisRanker& ranker) {
    TotalsPartition partition = index.load_partition(number, buffer_);
    std::size_t address_count = 0;
    if (const std::size_t entry_count = partition.get_entry_count();
        uses_singleton_filter_ && entry_count >= kMinSingletonEntryCount &&
        (!uses_filter_ || get_min_threshold(ranker) < kMinSelectiveThreshold)) {
      address_count = singleton_filter_.rank_singletons(partition, ranker);
      uses_singleton_filter_ = address_count >= entry_count * kMinSingletonPercent / 100;
    }
    if (const std::size_t entry_count = partition.get_entry_count();
        uses_filter_ && entry_count >= kMinFilteredEntryCount && get_min_threshold(ranker) > 1) {
      filter_partition(partition, ranker);
      uses_filter_ = partition.get_entry_count() < entry_count * kMaxContenderPercent / 100;
    }
    address_count += rank_addresses(partition, ranker);
    ranker.address_count += counts_addresses_ ? address_count : 0;
  }

 private:
  static std::uint64_t get_min_threshold(const AxisRanker& ranker) {
    return std::min(ranker.by_packets.get_threshold().value,
                    ranker.by_degree.get_threshold().value);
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
    if (weight_ == Weight::kBytes) {
      for (AddressTotals& totals : std::span(totals_).first(entry_count).subspan(narrow_count)) {
        totals = {totals.packets + (totals.degree * (WideEntry::kMaxTotals.packets + 1)), 0};
      }
    }
    const std::span addresses(addresses_.data(), entry_count);
    const std::size_t address_count =
        finder_.combine_values({addresses.data(), addresses.data(), entry_count}, totals_.data());
    ranker.offer_addresses(addresses, totals_);
    return address_count;
  }

  Weight weight_;
  bool counts_addresses_;
  bool uses_filter_;
  bool uses_singleton_filter_ = true;
  TotalsIndex::Buffer buffer_;
  GroupedEntries<NarrowEntry> narrow_;
  GroupedEntries<WideEntry> wide_;
  std::vector<std::uint32_t> addresses_;
  std::vector<AddressTotals> totals_;
  DuplicateFinder finder_;
  SingletonFilter singleton_filter_;
};

}  // namespace

Task<Result<Rankers>> reduce_totals(TotalsMessages messages, const QueryOptions& options,
                                    JobContext context, Weight weight) {
  TotalsIndex index;
  std::vector<std::vector<std::uint32_t>> jobs;
  Rankers rankers = make_rankers(options.top_count);
  std::mutex mutex;
  const auto run_job = [&](std::size_t job) {
    std::unique_lock lock(mutex);
    Rankers job_rankers = {rankers[kSourceAxis].fork_ranker(),
                           rankers[kDestinationAxis].fork_ranker()};
    lock.unlock();
    PartitionReducer reducer(options, weight);
    for (const std::uint32_t number : jobs[job]) {
      const MemoryReservation scratch =
          context.memory.force_reserve(index.get_entry_count(number) * sizeof(std::uint64_t));
      reducer.reduce_partition(index, number, job_rankers[number / kAxisPartitionCount]);
    }
    lock.lock();
    for (const Axis axis : kAxes) {
      rankers[axis].merge_ranker(job_rankers[axis]);
    }
  };
  // The first job runs alone, so that the others can filter by its thresholds.
  std::size_t serial_count = 0;
  TRAFMAT_CO_TRY(co_await context.workers.run(context.priority, [&]() -> Status {
    for (const SharedBytes& message : messages) {
      TRAFMAT_TRY(index.add_message(message.span()));
    }
    jobs = plan_jobs(index);
    if (!jobs.empty()) {
      run_job(serial_count++);
    }
    return {};
  }));
  co_await context.workers.run_parallel(context.priority, jobs.size() - serial_count,
                                        [&](std::size_t job) { run_job(serial_count + job); });
  co_return rankers;
}

}  // namespace trafmat
