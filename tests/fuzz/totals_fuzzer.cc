#include <numeric>

#include "fuzz/fuzz_target.h"
#include "query/execute/totals_message.h"

namespace trafmat {

std::vector<std::string> make_seed_inputs() {
  constexpr std::size_t kNarrowCount = 100;
  std::vector<NarrowEntry::Word> narrow(kNarrowCount + kLinkPadding);
  std::iota(narrow.begin(), narrow.end(), 0);
  const std::vector<WideEntry::Word> wide = {1, UINT64_MAX};
  TotalsMessageWriter writer(1 << 20);
  writer.add_block(0, std::span(narrow).first(kNarrowCount), wide);
  writer.add_block(kTotalsPartitionCount - 1, std::span(narrow).first(1), {});
  const TotalsMessages messages = std::move(writer).finish_messages();
  return {std::string(as_string_view(messages.front().span()))};
}

void test_input(ByteSpan input) {
  TotalsIndex index;
  if (!index.add_message(input)) {
    return;
  }
  TotalsIndex::Buffer buffer;
  for (std::uint32_t partition = 0; partition < kTotalsPartitionCount; ++partition) {
    if (const std::size_t count = index.get_entry_count(partition); count > 0) {
      TRAFMAT_CHECK(count <= input.size());
      TRAFMAT_CHECK(index.load_partition(partition, buffer).get_entry_count() == count);
    }
  }
}

}  // namespace trafmat
