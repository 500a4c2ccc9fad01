#include "query/jobs/external_sum.h"

#include <algorithm>
#include <utility>

#include "layers/cascade/parallel_layers.h"
#include "layers/cascade/spill_directory.h"
#include "matrix/column_sum.h"
#include "matrix/packed_builder.h"
#include "matrix/volume.h"
#include "query/explore/link_transform.h"

namespace trafmat {
namespace {

using Layers = std::vector<LayerPtr>;

constexpr std::size_t kMergeFanIn = 16;
constexpr std::size_t kMinJobLinkCount = std::size_t{1} << 14;
constexpr std::size_t kMaxJobLinkCount = std::size_t{1} << 19;
// A merge job holds its packed and unpacked input, and its unpacked and packed output.
constexpr std::size_t kJobBytesPerLink = 4 * kBytesPerLink;
// The running merge jobs, and the output that awaits its spill, each take this share of the budget.
constexpr std::size_t kBudgetDivisor = 32;

struct Piece {
  LayerPtr layer;
  std::uint64_t packet_count = 0;
};

Result<std::vector<Piece>> sum_key_range(const Layers& layers, KeyRange range,
                                         MemoryBudget& memory) {
  TRAFMAT_TRY(check_not_cancelled());
  TRAFMAT_ASSIGN(const Layers slices, load_key_range(layers, range));
  const MemoryReservation scratch =
      memory.force_reserve(count_stored_links(slices) * kJobBytesPerLink);
  std::vector<Piece> pieces;
  for (const LayerPtr& sum : consolidate_layers(slices)) {
    pieces.push_back({charge_layer(memory, pack_layer(sum)), sum->count_packets()});
  }
  return pieces;
}

}  // namespace

Task<Status> ExternalSum::add_layers(Layers layers) {
  // Merging first keeps a failed call free of effects on the sum.
  while (runs_.size() >= kMergeFanIn &&
         runs_[runs_.size() - kMergeFanIn].merge_count == runs_.back().merge_count) {
    TRAFMAT_CO_TRY(co_await merge_runs(runs_.size() - kMergeFanIn));
  }
  const VolumePtr volume = sum_volumes(layers);
  if (count_stored_links(layers) > 0) {
    Run run;
    TRAFMAT_CO_ASSIGN(run.layers, co_await spill_sum(omit_volumes(layers)));
    if (volume) {
      Layers volume_holder = {attach_volume(std::make_shared<const Layer>(), volume)};
      TRAFMAT_CO_TRY(co_await spill_pieces(std::move(volume_holder), run.volumes));
    }
    runs_.push_back(std::move(run));
  }
  co_return Status{};
}

Task<Status> ExternalSum::limit_runs(std::size_t max_run_count) {
  co_return runs_.size() > max_run_count ? co_await merge_runs(max_run_count - 1) : Status{};
}

std::size_t ExternalSum::get_index_bytes() const {
  std::size_t byte_count = 0;
  for (const Run& run : runs_) {
    byte_count += count_volume_bytes(run.volumes);
    for (const LayerPtr& layer : run.layers) {
      byte_count += layer->get_memory_bytes();
    }
  }
  return byte_count;
}

Layers ExternalSum::get_layers() const {
  const auto get_first_key = [](const LayerPtr& layer) {
    return layer->get_chunks().front().get_packed_links().get_lower_bound();
  };
  Layers layers;
  for (const Run& run : runs_) {
    const VolumePtr volume = sum_volumes(run.volumes);
    // A link that spans layers has its volume in the last of them.
    for (auto layer = run.layers.begin(); layer != run.layers.end(); ++layer) {
      const LinkKey first_key = get_first_key(*layer);
      const bool is_last = std::next(layer) == run.layers.end();
      const KeyRange range{first_key,
                           is_last ? KeyRange().last : get_first_key(*std::next(layer)) - 1};
      const bool has_own_link = is_last || get_first_key(*std::next(layer)) > first_key;
      layers.push_back(attach_volume(*layer, has_own_link ? slice_volume(volume, range) : nullptr));
    }
  }
  return layers;
}

Task<Status> ExternalSum::merge_runs(std::size_t first_run) {
  Layers inputs;
  Run output{.merge_count = runs_[first_run].merge_count + 1};
  for (const Run& run : std::span(runs_).subspan(first_run)) {
    inputs.insert(inputs.end(), run.layers.begin(), run.layers.end());
    output.volumes.insert(output.volumes.end(), run.volumes.begin(), run.volumes.end());
  }
  TRAFMAT_CO_ASSIGN(output.layers, co_await spill_sum(std::move(inputs)));
  runs_.resize(first_run);
  runs_.push_back(std::move(output));
  co_return Status{};
}

Task<Result<Layers>> ExternalSum::spill_sum(Layers inputs) const {
  const std::size_t max_bytes = context_.memory.get_limit_bytes() / kBudgetDivisor;
  const std::size_t job_link_count =
      std::clamp(max_bytes / kJobBytesPerLink / context_.workers.get_thread_count(),
                 kMinJobLinkCount, kMaxJobLinkCount);
  const std::size_t batch_size =
      std::max<std::size_t>(max_bytes / kJobBytesPerLink / job_link_count, 1);
  const std::vector<KeyRange> ranges = co_await context_.workers.run(
      context_.priority, [&] { return partition_key_space(inputs, job_link_count); });

  Layers output;
  Layers pending;
  std::uint64_t pending_packet_count = 0;
  std::size_t pending_bytes = 0;
  for (std::size_t first = 0; first < ranges.size(); first += batch_size) {
    const auto run_job = [&](std::size_t index) {
      return sum_key_range(inputs, ranges[first + index], context_.memory);
    };
    TRAFMAT_CO_ASSIGN(const std::vector<std::vector<Piece>> batch,
                      co_await map_in_parallel<std::vector<Piece>>(
                          context_.workers, context_.priority,
                          std::min(batch_size, ranges.size() - first), run_job));
    for (const std::vector<Piece>& pieces : batch) {
      // Two pieces with a common key have 2^32 packets or more, so no layer gets both.
      for (const auto& [layer, packet_count] : pieces) {
        if (pending_packet_count + packet_count > UINT32_MAX || pending_bytes > max_bytes) {
          TRAFMAT_CO_TRY(co_await spill_pieces(std::exchange(pending, {}), output));
          pending_packet_count = pending_bytes = 0;
        }
        pending.push_back(layer);
        pending_packet_count += packet_count;
        pending_bytes += layer->get_memory_bytes();
      }
    }
  }
  TRAFMAT_CO_TRY(co_await spill_pieces(std::move(pending), output));
  co_return output;
}

Task<Status> ExternalSum::spill_pieces(Layers pieces, Layers& output) const {
  const auto spill = [&] {
    return context_.spills->spill_layer(*concatenate_layers(pieces), [] {});
  };
  TRAFMAT_CO_ASSIGN(LayerPtr spilled, co_await context_.workers.run(context_.priority, spill));
  output.push_back(charge_layer(context_.memory, std::move(spilled)));
  co_return Status{};
}

}  // namespace trafmat
