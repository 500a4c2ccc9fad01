#include "block/extraction/link_extraction.h"

#include <algorithm>

#include "block/aggregation/bucket_anonymizer.h"
#include "block/aggregation/entry_sort.h"

namespace trafmat {

LinkExtractor::LinkExtractor(const std::vector<CountedPackets>& fragments,
                             const CryptoPan* crypto_pan)
    : links_(count_entries(fragments)) {
  const int prefix_bits = fragments.front().singles.get_index_bits();
  BucketAnonymizer anonymizer(fragments, crypto_pan, wide_counts_);
  TableEntries scratch(anonymizer.get_max_run_size());
  TableEntries earlier_steps(anonymizer.get_max_run_size());  // Of the current bucket.
  while (anonymizer.has_more_steps()) {
    TableEntries& step = anonymizer.read_step();
    const bool is_whole_run = earlier_steps.size == 0 && anonymizer.is_at_bucket_end();
    if (!is_whole_run) {
      std::copy_n(step.keys.get(), step.size, &earlier_steps.keys[earlier_steps.size]);
      std::copy_n(step.slice_counts.get(), step.size,
                  &earlier_steps.slice_counts[earlier_steps.size]);
      earlier_steps.size += step.size;
    }
    if (anonymizer.is_at_bucket_end()) {
      TableEntries& run = is_whole_run ? step : earlier_steps;
      const std::size_t link_count = links_.size;
      sort_leading_entries(run, run.size, prefix_bits, scratch, links_);
      combine_entries(links_, link_count, wide_counts_);
    }
  }
}

}  // namespace trafmat
