#include <algorithm>

#include "block/volume/volume_builder.h"
#include "block/volume/volume_merge.h"
#include "fuzz/fuzz_target.h"
#include "fuzz/layer_samples.h"

namespace trafmat {
namespace {

Result<std::vector<VolumeEntry>> read_table(const VolumeRun& run, VolumeReader::Options options) {
  std::vector<VolumeEntry> entries;
  TRAFMAT_TRY(visit_volume_entries(run, options, [&](std::span<const VolumeEntry> block) {
    entries.insert(entries.end(), block.begin(), block.end());
  }));
  TRAFMAT_CHECK(std::ranges::adjacent_find(entries, std::greater_equal(), &VolumeEntry::get_key) ==
                entries.end());
  return entries;
}

}  // namespace

std::vector<std::string> make_seed_inputs() {
  std::vector<std::string> tables;
  for (const std::size_t header_count : {1, 20, 1500}) {
    VolumeBuilder builder(0, header_count);
    StatusCounts status_counts{};
    for (const std::uint64_t offset : {std::uint64_t{0}, get_window_size(kMinLevel)}) {
      builder.add_packets(make_sample_headers(header_count), make_sample_details(header_count),
                          offset, status_counts);
    }
    const auto fragments = std::move(builder).finish_tables(get_window_size(kMinLevel + 1), {}, {});
    tables.emplace_back(as_string_view(fragments.front().front().span()));
  }
  return tables;
}

void test_input(ByteSpan input) {
  const Result<VolumeRun> run = parse_volume_table(SharedBytes::copy_from(input));
  if (!run.ok()) {
    return;
  }
  const auto entries = read_table(*run, {.keeps_slices = true});
  VolumeRun subset = *run;
  subset.slice_mask = 2;
  subset.keys.first = make_volume_key(UINT64_MAX / 2, 0);
  // A valid table can be committed, so one that cannot be filtered would block its windows.
  TRAFMAT_CHECK(read_table(subset, {.destinations = {.length = 1}}).ok() || !entries.ok());
  if (entries.ok() && std::ranges::all_of(*entries, [](const VolumeEntry& entry) {
        return entry.packet_count <= UINT32_MAX;
      })) {
    const SharedBytes copy = encode_volume_sum({&*run, 1}, {.keeps_slices = true}).value();
    TRAFMAT_CHECK(read_table(parse_volume_table(copy).value(), {.keeps_slices = true}).value() ==
                  *entries);
  }
}

}  // namespace trafmat
