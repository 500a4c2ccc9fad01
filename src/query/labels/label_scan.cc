#include "query/labels/label_scan.h"

#include <algorithm>
#include <mutex>
#include <numeric>
#include <span>
#include <utility>

#include "block/volume/volume_codec.h"
#include "layers/cascade/parallel_layers.h"
#include "matrix/column_sum.h"
#include "query/explore/scan_jobs.h"

namespace trafmat {
namespace {

constexpr std::size_t kMaxJobLinkCount = std::size_t{1} << 19;

// Adds links to the cells of one scan. One job uses it at a time.
class LabelCounter {
 public:
  // `cell_offsets` is empty, or has for each label what it adds to the index of a pair's cell.
  LabelCounter(const LabelTable& table, const PerAxis<std::vector<std::uint32_t>>& cell_offsets,
               std::size_t cell_count)
      : table_(table),
        cell_offsets_(cell_offsets),
        scan_{.cells = std::vector<LabelCell>(cell_count)} {}

  [[nodiscard]] LabelScan& get_scan() { return scan_; }

  void add_links(const LinkColumns& links) {
    add_cells({links.sources, links.size}, {links.destinations, links.size},
              [&](LabelCell& cell, std::size_t index) {
                cell.packet_count += links.get_count(index);
                ++cell.link_count;
              });
    scan_.max_link_packets =
        std::max<std::uint64_t>({scan_.max_link_packets, links.get_count(0),
                                 std::ranges::max(std::span(links.counts, links.size))});
  }

  void add_bytes(std::span<const VolumeEntry> entries, const LinkSelection& selection) {
    PerAxis<std::vector<std::uint32_t>> addresses;
    std::vector<std::uint64_t> byte_counts;
    for (const VolumeEntry& entry : entries) {
      scan_.measured_packet_count += entry.packet_count;
      if (selection.source_filter.accepts(get_source(entry.link)) &&
          selection.destination_filter.accepts(get_destination(entry.link))) {
        addresses[kSourceAxis].push_back(get_source(entry.link));
        addresses[kDestinationAxis].push_back(get_destination(entry.link));
        byte_counts.push_back(entry.byte_count);
      }
    }
    add_cells(addresses[kSourceAxis], addresses[kDestinationAxis],
              [&](LabelCell& cell, std::size_t index) { cell.byte_count += byte_counts[index]; });
  }

 private:
  template <typename Function>
  void add_cells(std::span<const std::uint32_t> sources,
                 std::span<const std::uint32_t> destinations, Function add_entry) {
    labels_.resize(std::max(labels_.size(), 2 * sources.size()));
    std::uint32_t* const rows = labels_.data();
    std::uint32_t* const columns = rows + sources.size();
    table_.find_labels(sources, rows);
    table_.find_labels(destinations, columns);
    LabelCell* const cells = scan_.cells.data();
    if (const auto& [row_offsets, column_offsets] = cell_offsets_; !row_offsets.empty()) {
      for (std::size_t index = 0; index < sources.size(); ++index) {
        add_entry(cells[row_offsets[rows[index]] + column_offsets[columns[index]]], index);
      }
      return;
    }
    LabelCell* const destination_cells = cells + table_.get_labels().size();
    for (std::size_t index = 0; index < sources.size(); ++index) {
      add_entry(cells[rows[index]], index);
      add_entry(destination_cells[columns[index]], index);
    }
  }

  const LabelTable& table_;
  const PerAxis<std::vector<std::uint32_t>>& cell_offsets_;
  LabelScan scan_;
  std::vector<std::uint32_t> labels_;
};

PerAxis<std::vector<std::uint32_t>> compute_cell_offsets(const LabelTable& table,
                                                         const LabelScanOptions& options) {
  PerAxis<std::vector<std::uint32_t>> offsets;
  if (!options.pair_labels) {
    return offsets;
  }
  for (const Axis axis : kAxes) {
    const std::vector<std::uint32_t>& labels = (*options.pair_labels)[axis];
    const std::size_t stride =
        axis == kSourceAxis ? (*options.pair_labels)[kDestinationAxis].size() + 1 : 1;
    offsets[axis].assign(table.get_labels().size(), labels.size() * stride);
    for (std::size_t index = 0; index < labels.size(); ++index) {
      offsets[axis][labels[index]] = index * stride;
    }
  }
  return offsets;
}

Status count_slices(const std::vector<LayerPtr>& slices, const LabelScanOptions& options,
                    const LinkFilter& filter, LabelCounter& counter) {
  std::uint64_t& packet_count = counter.get_scan().scanned_packet_count;
  const bool has_filter = options.selection.has_filter();
  packet_count += has_filter ? count_layer_packets(slices) : 0;
  stream_column_sum(filter.select_links(slices), [&](const LinkColumns& links) {
    counter.add_links(links);
    if (!has_filter) {
      packet_count +=
          links.extra_packet_count + std::reduce(links.counts, links.counts + links.size);
    }
  });
  if (const VolumePtr volume = options.sums_bytes ? sum_volumes(slices) : nullptr) {
    for (const VolumeRun& run : volume->get_runs()) {
      TRAFMAT_TRY(visit_volume_entries(run, {.keeps_services = false},
                                       [&](std::span<const VolumeEntry> entries) {
                                         counter.add_bytes(entries, options.selection);
                                       }));
    }
  }
  return {};
}

LabelScan sum_scans(std::vector<LabelCounter>& counters, std::size_t cell_count) {
  LabelScan sum{.cells = std::vector<LabelCell>(cell_count)};
  for (LabelCounter& counter : counters) {
    const LabelScan& scan = counter.get_scan();
    sum.scanned_packet_count += scan.scanned_packet_count;
    sum.measured_packet_count += scan.measured_packet_count;
    sum.max_link_packets = std::max(sum.max_link_packets, scan.max_link_packets);
    for (std::size_t index = 0; index < cell_count; ++index) {
      sum.cells[index] += scan.cells[index];
    }
  }
  return sum;
}

}  // namespace

std::size_t LabelScanOptions::count_cells(const LabelTable& table) const {
  return pair_labels ? ((*pair_labels)[0].size() + 1) * ((*pair_labels)[1].size() + 1)
                     : kAxes.size() * table.get_labels().size();
}

Task<Result<LabelScan>> scan_labels(std::vector<LayerPtr> layers, LabelTablePtr table,
                                    LabelScanOptions options, JobContext context) {
  const std::vector<KeyRange> ranges = co_await plan_scan_jobs(layers, kMaxJobLinkCount, context);
  const std::size_t cell_count = options.count_cells(*table);
  const std::size_t counter_count =
      std::min<std::size_t>(ranges.size(), context.workers.get_thread_count());
  MemoryReservation reservation =
      co_await context.memory.reserve_for_job((counter_count + 1) * cell_count * sizeof(LabelCell));
  const PerAxis<std::vector<std::uint32_t>> cell_offsets = compute_cell_offsets(*table, options);
  const LinkFilter filter(options.selection);
  std::mutex mutex;
  std::vector<LabelCounter> idle_counters;
  const auto take_counter = [&] {
    std::unique_lock lock(mutex);
    if (idle_counters.empty()) {
      lock.unlock();
      return LabelCounter(*table, cell_offsets, cell_count);
    }
    LabelCounter counter = std::move(idle_counters.back());
    idle_counters.pop_back();
    return counter;
  };
  const auto run_job = [&](std::size_t job_index) -> Result<std::size_t> {
    TRAFMAT_TRY(check_not_cancelled());
    TRAFMAT_ASSIGN(const std::vector<LayerPtr> slices, slice_key_range(layers, ranges[job_index]));
    const MemoryReservation scratch =
        context.memory.force_reserve(count_stored_links(slices) * kScanBytesPerLink);
    LabelCounter counter = take_counter();
    TRAFMAT_TRY(count_slices(slices, options, filter, counter));
    const std::lock_guard lock(mutex);
    idle_counters.push_back(std::move(counter));
    return job_index;
  };
  TRAFMAT_CO_TRY(co_await map_in_parallel<std::size_t>(context.workers, context.priority,
                                                       ranges.size(), run_job));
  LabelScan sum = co_await context.workers.run(
      context.priority, [&] { return sum_scans(idle_counters, cell_count); });
  sum.reservation = std::move(reservation);
  co_return sum;
}

}  // namespace trafmat
