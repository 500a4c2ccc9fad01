#include "storage/parts/free_space_table.h"

#include <algorithm>
#include <utility>
#include <vector>

namespace trafmat {
namespace {

// Below 1/2 of the median free space, a node's share of the parity falls in proportion.
constexpr std::uint64_t kReducedWeightDivisor = 2;
// Below 1/4 of it, a nearly full node does not get the parts of its own tiles either.
constexpr std::uint64_t kExclusionDivisor = 4;

}  // namespace

void FreeSpaceTable::record_report(NodeId node, FreeSpace space, TimePoint now) {
  reports_[node] = {space, now + kReportLifetime};
}

void FreeSpaceTable::record_receipt(NodeId node, const wire::PartReceipt& receipt, TimePoint now) {
  if (receipt.has_usable_bytes()) {
    record_report(node, {receipt.usable_bytes(), receipt.is_nearly_full()}, now);
  }
}

void FreeSpaceTable::record_refusal(NodeId node, const Error& error, TimePoint now) {
  if (error.code == ErrorCode::kDiskFull) {
    record_report(node, {}, now);
  }
}

PartLayoutPtr FreeSpaceTable::adjust_weights(PartLayoutPtr layout, TimePoint now) {
  std::erase_if(reports_, [&](const auto& entry) { return entry.second.expiry_time <= now; });
  std::vector<std::pair<std::uint64_t, NodeId>> spaces;
  spaces.reserve(reports_.size());
  for (const auto& [node, report] : reports_) {
    spaces.emplace_back(report.space.usable_bytes, node);
  }
  if (spaces.empty()) {
    return layout;
  }
  std::ranges::sort(spaces);
  const std::uint64_t median_bytes = spaces[spaces.size() / 2].first;
  const std::uint64_t sufficient_bytes =
      std::max<std::uint64_t>(median_bytes / kReducedWeightDivisor, 1);
  if (spaces.front().first >= sufficient_bytes) {
    return layout;
  }

  PartLayout adjusted{.placement_version = layout->placement_version,
                      .nodes = layout->nodes,
                      .domains = layout->domains};
  std::size_t node_count =
      std::ranges::count_if(adjusted.nodes, [](const PartNode& node) { return node.weight > 0; });
  for (const auto& [usable_bytes, id] : spaces) {
    const auto node = std::ranges::find(adjusted.nodes, id, &PartNode::id);
    if (usable_bytes >= sufficient_bytes || node == adjusted.nodes.end() || node->weight == 0) {
      continue;
    }
    // Narrower groups than those of the smallest layout would cost more space than they save.
    if (usable_bytes == 0 ||
        (reports_[id].space.is_nearly_full && usable_bytes < median_bytes / kExclusionDivisor &&
         node_count > kMinLayoutNodeCount)) {
      node->weight = 0;
      --node_count;
    } else {
      const double share =
          static_cast<double>(usable_bytes) / static_cast<double>(sufficient_bytes);
      node->weight = std::max<std::size_t>(
          static_cast<std::size_t>(share * static_cast<double>(node->weight)), 1);
    }
  }
  return std::make_shared<const PartLayout>(std::move(adjusted));
}

}  // namespace trafmat
