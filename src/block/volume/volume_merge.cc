#include "block/volume/volume_merge.h"

#include <algorithm>
#include <array>
#include <deque>
#include <utility>

#include "block/volume/entry_merge.h"
#include "block/volume/entry_splitter.h"

namespace trafmat {
namespace {

using Entries = std::span<const VolumeEntry>;

// Limits the buffers of a merge to about 4 MiB, however many runs it has.
constexpr std::size_t kMaxBufferedEntryCount = 16 * kVolumeBlockSize;

// Adds lists of entries in a balanced tree of merges.
class BatchMerger {
 public:
  // The result is valid until the next call.
  Entries merge_lists(std::vector<Entries>& lists) {
    std::size_t entry_count = 0;
    for (const Entries list : lists) {
      entry_count += list.size();
    }
    if (lists.size() > 1 && entry_count > capacity_) {
      capacity_ = std::max(entry_count,
                           std::min(2 * entry_count, kMaxBufferedEntryCount + kVolumeBlockSize));
      for (std::unique_ptr<VolumeEntry[]>& buffer : buffers_) {
        buffer = std::make_unique_for_overwrite<VolumeEntry[]>(capacity_);
      }
    }
    for (; lists.size() > 1; std::swap(buffers_[0], buffers_[1])) {
      VolumeEntry* output = buffers_[0].get();
      for (std::size_t index = 0; index < lists.size(); index += 2) {
        lists[index / 2] = merge_entries(
            lists[index], index + 1 < lists.size() ? lists[index + 1] : Entries(), output);
        output += lists[index / 2].size();
      }
      lists.resize((lists.size() + 1) / 2);
    }
    return lists.front();
  }

 private:
  std::array<std::unique_ptr<VolumeEntry[]>, 2> buffers_;
  std::size_t capacity_ = 0;
};

Result<VolumePtr> parse_volume(SharedBytes table) {
  if (table.empty()) {
    return VolumePtr();
  }
  TRAFMAT_ASSIGN(VolumeRun run, parse_volume_table(std::move(table)));
  return make_volume({std::move(run)});
}

// Holds a decoded block of each run, and two more copies of it.
Status merge_runs(std::span<const VolumeRun> runs, VolumeReader::Options options,
                  const std::function<void(Entries)>& visit) {
  struct Cursor {
    VolumeReader reader;
    Entries entries;
  };
  std::vector<Cursor> cursors;
  cursors.reserve(runs.size());
  for (const VolumeRun& run : runs) {
    cursors.push_back({VolumeReader(run, options), {}});
  }
  BatchMerger merger;
  for (std::vector<Entries> batch;; batch.clear()) {
    __uint128_t last_key = ~__uint128_t{0};
    for (Cursor& cursor : cursors) {
      if (cursor.entries.empty()) {
        TRAFMAT_ASSIGN(cursor.entries, cursor.reader.read_entries());
      }
      if (!cursor.entries.empty()) {
        last_key = std::min(last_key, cursor.entries.back().get_key());
      }
    }
    std::erase_if(cursors, [](const Cursor& cursor) { return cursor.entries.empty(); });
    if (cursors.empty()) {
      return {};
    }
    for (Cursor& cursor : cursors) {
      if (cursor.entries.front().get_key() <= last_key) {
        const auto end =
            std::ranges::upper_bound(cursor.entries, last_key, {}, &VolumeEntry::get_key);
        batch.emplace_back(cursor.entries.begin(), end);
        cursor.entries = {end, cursor.entries.end()};
      }
    }
    visit(merger.merge_lists(batch));
  }
}

bool is_compact(std::span<const VolumeRun> runs) {
  return runs.size() == 1 && runs.front().is_whole_table() && !runs.front().table->reader;
}

std::size_t count_buffered_entries(const VolumeRun& run) {
  return std::min(run.count_entries(), kVolumeBlockSize);
}

}  // namespace

Status visit_volume_sum(std::span<const VolumeRun> runs, VolumeReader::Options options,
                        const std::function<void(Entries)>& visit) {
  std::size_t buffered_count = 0;
  for (const VolumeRun& run : runs) {
    buffered_count += count_buffered_entries(run);
  }
  if (buffered_count <= kMaxBufferedEntryCount) {
    return merge_runs(runs, options, visit);
  }
  // Groups of runs become intermediate tables, but no more of them than the last merge requires.
  std::deque<VolumeRun> queue(runs.begin(), runs.end());
  while (buffered_count > kMaxBufferedEntryCount) {
    std::vector<VolumeRun> group;
    for (std::size_t group_count = 0; group_count + kVolumeBlockSize <= kMaxBufferedEntryCount &&
                                      buffered_count + kVolumeBlockSize > kMaxBufferedEntryCount;
         queue.pop_front()) {
      group_count += count_buffered_entries(queue.front());
      buffered_count -= count_buffered_entries(queue.front());
      group.push_back(std::move(queue.front()));
    }
    TRAFMAT_ASSIGN(SharedBytes table, encode_volume_sum(group, options));
    if (!table.empty()) {
      TRAFMAT_ASSIGN(queue.emplace_back(), parse_volume_table(std::move(table)));
      buffered_count += count_buffered_entries(queue.back());
    }
  }
  return merge_runs(std::vector(queue.begin(), queue.end()), options, visit);
}

Result<SharedBytes> encode_volume_sum(std::span<const VolumeRun> runs,
                                      VolumeReader::Options options) {
  if (is_compact(runs)) {
    return runs.front().table->bytes;
  }
  VolumeEncoder encoder;
  std::uint64_t packet_count_bits = 0;
  TRAFMAT_TRY(visit_volume_sum(runs, options, [&](Entries entries) {
    for (const VolumeEntry& entry : entries) {
      packet_count_bits |= entry.packet_count;
    }
    encoder.append_entries(entries);
  }));
  if (packet_count_bits > UINT32_MAX) {
    return make_error(ErrorCode::kTooLarge,
                      "the packet_count of a volume entry must be below 2^32");
  }
  return std::move(encoder).finish_table();
}

Result<LayerPtr> compact_volume(LayerPtr layer) {
  if (!layer->get_volume() || is_compact(layer->get_volume()->get_runs())) {
    return layer;
  }
  TRAFMAT_ASSIGN(SharedBytes table, encode_volume_sum(layer->get_volume()->get_runs()));
  TRAFMAT_ASSIGN(VolumePtr volume, parse_volume(std::move(table)));
  return attach_volume(std::move(layer), std::move(volume));
}

std::vector<LayerPtr> split_and_compact_layer(const TileSplitter& splitter, const Layer& layer) {
  std::vector<LayerPtr> parts = splitter.split_layer(layer);
  if (!layer.get_volume()) {
    return parts;
  }
  EntrySplitter tables(&splitter, {});
  const Status status = visit_volume_sum(layer.get_volume()->get_runs(), {},
                                         [&](Entries entries) { tables.add_entries(entries); });
  // After a failure, the parts keep their views, and their readers get the error.
  for (std::size_t part = 0; status.ok() && part < parts.size(); ++part) {
    parts[part] = attach_volume(parts[part], *parse_volume(tables.finish_table(part)));
  }
  return parts;
}

Result<LayerPtr> load_volume(LayerPtr layer) {
  const auto is_in_file = [](const VolumeRun& run) { return run.table->reader != nullptr; };
  if (layer->get_volume() && std::ranges::any_of(layer->get_volume()->get_runs(), is_in_file)) {
    return compact_volume(std::move(layer));
  }
  return layer;
}

}  // namespace trafmat
