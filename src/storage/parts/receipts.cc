#include "storage/parts/receipts.h"

#include <algorithm>
#include <cstring>
#include <set>
#include <string>
#include <vector>

#include "anonymize/key.h"
#include "block/frame/parity.h"
#include "common/tile_runs.h"
#include "control/placement/failure_domains.h"

namespace trafmat {
namespace {

Status check_packet_counts(OffsetRange valid, const wire::FrameReceipts& receipts,
                           const PartGrouping& grouping) {
  const std::uint64_t first_slice = valid.begin >> kMinLevel;
  std::vector<std::uint64_t> sums(((valid.end - 1) >> kMinLevel) - first_slice + 1);
  for (std::uint32_t index = 0; index < grouping.data_part_count; ++index) {
    const auto& counts = receipts.receipts(static_cast<int>(index)).slice_packet_counts();
    if (counts.size() != std::ssize(sums)) {
      return make_error(ErrorCode::kInvalidArgument,
                        "part index={} has slice_count={}, expected {}", index, counts.size(),
                        sums.size());
    }
    std::ranges::transform(sums, counts, sums.begin(), std::plus{});
  }
  for (std::size_t index = 0; index < sums.size(); ++index) {
    const OffsetRange slice =
        intersect_ranges(valid, get_window_range(kMinLevel, first_slice + index));
    if (sums[index] != slice.size()) {
      return make_error(ErrorCode::kInvalidArgument,
                        "the parts have packet_count={} in valid offsets [{}, {})", sums[index],
                        slice.begin, slice.end);
    }
  }
  return {};
}

Status check_tiles(const Manifest& manifest) {
  TileSet tiles;
  std::size_t tile_count = 0;
  for (const ManifestEntry& part : manifest.parts) {
    tiles |= part.tiles;
    tile_count += part.tiles.count();
  }
  if (!tiles.all() || tile_count != kTileCount) {
    return make_error(ErrorCode::kInvalidArgument, "the parts do not partition the {} tiles",
                      kTileCount);
  }
  return {};
}

Status check_group(const PartGrouping& grouping, std::uint32_t group,
                   const wire::FrameReceipts& receipts) {
  std::set<NodeId> nodes;
  std::vector<LinearFingerprint> fingerprints;
  std::uint32_t max_byte_count = 0;
  for (const std::uint32_t index : grouping.list_members(group)) {
    const wire::PartReceipt& receipt = receipts.receipts(static_cast<int>(index));
    if (!nodes.insert(receipt.node()).second) {
      return make_error(ErrorCode::kInvalidArgument, "node={} has two parts of group={}",
                        receipt.node(), group);
    }
    if (receipt.linear_fingerprint().size() != sizeof(LinearFingerprint) ||
        (grouping.is_parity(index) && receipt.byte_count() != max_byte_count)) {
      return make_error(ErrorCode::kInvalidArgument, "the receipt of part index={} is malformed",
                        index);
    }
    max_byte_count = std::max(max_byte_count, receipt.byte_count());
    fingerprints.push_back(load_unaligned<LinearFingerprint>(receipt.linear_fingerprint().data()));
  }
  if (!is_parity_consistent(fingerprints)) {
    return make_error(ErrorCode::kInvalidArgument, "the parity of group={} does not match its data",
                      group);
  }
  return {};
}

PartGrouping get_grouping(const wire::FrameReceipts& receipts) {
  return {static_cast<std::uint32_t>(receipts.receipts_size() -
                                     (kParityPartCount * receipts.group_count())),
          receipts.group_count()};
}

bool survives_domain_loss(const wire::FrameReceipts& receipts, const FailureDomains& domains) {
  const PartGrouping grouping = get_grouping(receipts);
  for (std::uint32_t group = 0; domains.has_shared_domain() && group < grouping.group_count;
       ++group) {
    std::vector<NodeId> nodes;
    for (const std::uint32_t index : grouping.list_members(group)) {
      nodes.push_back(receipts.receipts(static_cast<int>(index)).node());
    }
    if (domains.count_selectable_nodes(nodes, kParityPartCount) < nodes.size()) {
      return false;
    }
  }
  return true;
}

}  // namespace

Result<Manifest> build_manifest(FeedId feed, const FrameView& tables,
                                const wire::FrameReceipts& receipts) {
  const auto part_count = static_cast<std::uint32_t>(receipts.receipts_size());
  const PartGrouping grouping = get_grouping(receipts);
  if (tables.valid.empty() || !grouping.is_valid() || grouping.get_part_count() != part_count) {
    return make_error(ErrorCode::kInvalidArgument,
                      "part_count={} and group_count={} cannot hold packet_count={}", part_count,
                      receipts.group_count(), tables.valid.size());
  }
  Manifest manifest{feed, tables.valid, receipts.attempt(), grouping};
  for (const wire::PartReceipt& receipt : receipts.receipts()) {
    const bool is_parity = grouping.is_parity(manifest.parts.size());
    TRAFMAT_ASSIGN(const TileSet tiles, decode_tile_runs(is_parity ? "" : receipt.tiles()));
    manifest.parts.push_back({receipt.node(), receipt.byte_count(), receipt.checksum(), tiles});
  }
  TRAFMAT_TRY(check_tiles(manifest));
  TRAFMAT_TRY(check_packet_counts(tables.valid, receipts, grouping));
  for (std::uint32_t group = 0; group < grouping.group_count; ++group) {
    TRAFMAT_TRY(check_group(grouping, group, receipts));
  }
  return manifest;
}

void sign_receipt(const PartId& id, std::uint64_t valid_end, Incarnation incarnation,
                  wire::PartReceipt& receipt) {
  AnonymizationKey key;
  std::memcpy(key.bytes.data(), &incarnation, sizeof(incarnation));
  receipt.clear_signature();
  const std::string message = fmt::format("{} {} {} {} {} {}", id.feed, id.valid_begin, valid_end,
                                          id.attempt, id.index, receipt.SerializeAsString());
  receipt.set_signature(load_unaligned<std::uint64_t>(derive_key(key, message).data()));
}

bool are_receipts_current(FeedId feed, OffsetRange valid, const wire::FrameReceipts& receipts,
                          const Placement& placement) {
  PartId id{feed, valid.begin, receipts.attempt()};
  for (wire::PartReceipt receipt : receipts.receipts()) {
    const NodeInfo* const node = placement.find_node(receipt.node());
    if (node == nullptr || node->is_draining) {
      return false;
    }
    const std::uint64_t signature = receipt.signature();
    sign_receipt(id, valid.end, node->incarnation, receipt);
    if (receipt.signature() != signature) {
      return false;
    }
    ++id.index;
  }
  return !get_grouping(receipts).is_valid() ||
         survives_domain_loss(receipts, FailureDomains(placement));
}

}  // namespace trafmat
