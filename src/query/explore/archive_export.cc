#include "query/explore/archive_export.h"

#include <algorithm>
#include <numeric>
#include <string>
#include <string_view>
#include <utility>

#include "matrix/key_range.h"
#include "query/explore/graphblas_blob.h"
#include "query/explore/ordered_pipeline.h"

namespace trafmat {
namespace {

constexpr std::size_t kTarBlockSize = 512;
// Bounds the layers, arrays and blob of a member in which every packet is a separate row.
constexpr std::size_t kMemberMemoryBytes = 64 * kArchiveMemberPacketCount;
constexpr std::size_t kMaxPipelineDepth = 16;

// A POSIX ustar header. The owner and time are 0, so that it is reproducible.
std::string encode_tar_header(const std::string& name, std::size_t file_size) {
  constexpr std::size_t kChecksumOffset = 148;
  std::string header(kTarBlockSize, '\0');
  const auto set_field = [&](std::size_t offset, std::string_view text) {
    header.replace(offset, text.size(), text);
  };
  set_field(0, name);
  set_field(100, "0000644");  // Mode.
  set_field(108, "0000000");  // User.
  set_field(116, "0000000");  // Group.
  set_field(124, fmt::format("{:011o}", file_size));
  set_field(136, "00000000000");  // Modification time.
  set_field(156, "0");            // A regular file.
  set_field(257, "ustar");
  set_field(263, "00");
  set_field(kChecksumOffset, std::string(8, ' '));
  set_field(kChecksumOffset,
            fmt::format("{:06o}{}", std::accumulate(header.begin(), header.end(), 0), '\0'));
  return header;
}

// Members end at window boundaries, because the log can be read only to those and to frame ends.
std::size_t count_members(OffsetRange range) {
  return range.empty() ? 0
                       : ((range.end - 1) / kArchiveMemberPacketCount) -
                             (range.begin / kArchiveMemberPacketCount) + 1;
}

// Returns an empty cut if `cut` has no such member.
Cut get_member_cut(const Cut& cut, std::size_t member_index) {
  for (const auto& [feed, range] : cut) {
    if (member_index < count_members(range)) {
      const std::uint64_t begin =
          (range.begin / kArchiveMemberPacketCount + member_index) * kArchiveMemberPacketCount;
      return {{feed, intersect_ranges(range, {begin, begin + kArchiveMemberPacketCount})}};
    }
    member_index -= count_members(range);
  }
  return {};
}

}  // namespace

SharedBytes encode_archive_member(std::size_t member_index, std::span<const LayerPtr> layers,
                                  const LinkSelection& selection) {
  const std::vector<LayerPtr> selected = LinkFilter(selection).select_links(layers);
  const std::string blob = encode_compressed_blob(
      selection.swaps_bytes ? swap_address_bytes(selected) : consolidate_layers(selected));
  std::string member = encode_tar_header(fmt::format("{}.grb", member_index), blob.size()) + blob;
  member.resize(round_up(member.size(), kTarBlockSize));
  return SharedBytes::from_string(std::move(member));
}

Task<Status> export_archive(LayerSource& source, Cut cut, LinkSelection selection,
                            JobContext context, ExportSink& sink) {
  std::size_t member_count = count_packets(cut) == 0 ? 1 : 0;
  for (const FeedRange& entry : cut) {
    member_count += count_members(entry.range);
  }
  const std::size_t max_depth =
      std::clamp<std::size_t>(context.memory.get_cluster_limit_bytes() / 16 / kMemberMemoryBytes, 1,
                              std::min(member_count, kMaxPipelineDepth));
  TRAFMAT_CO_ASSIGN(PipelineDepth depth, co_await PipelineDepth::create_adaptive(
                                             context.memory, kMemberMemoryBytes, max_depth));

  const auto read_member = [&](std::size_t index) -> Task<Result<SharedBytes>> {
    TRAFMAT_CO_ASSIGN(const std::vector<LayerPtr> layers,
                      co_await source.acquire_layers(get_member_cut(cut, index), get_all_tiles(),
                                                     context.priority));
    co_return co_await context.workers.run(context.priority, [&]() -> Result<SharedBytes> {
      TRAFMAT_ASSIGN(const std::vector<LayerPtr> unpacked, load_key_range(layers, {}));
      return encode_archive_member(index, unpacked, selection);
    });
  };
  bool is_first = true;
  const auto write_member = [&](SharedBytes member) {
    if (std::exchange(is_first, false)) {
      sink.set_size({.estimated_bytes = member.size() * member_count});
    }
    return sink.write_part(std::move(member));
  };
  co_return co_await run_ordered_pipeline<SharedBytes>(member_count, depth, read_member,
                                                       write_member);
}

}  // namespace trafmat
