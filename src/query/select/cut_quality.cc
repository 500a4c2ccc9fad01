#include "query/select/cut_quality.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <string>
#include <vector>

namespace trafmat {
namespace {

std::optional<std::uint32_t> find_sampling_rate(const Window& window) {
  const FeedTotals totals = window.end_totals.value_or(FeedTotals{});
  return totals.sampling_begin <= window.valid.begin ? std::optional(totals.sampling_rate)
                                                     : std::nullopt;
}

bool has_skipped_counts(const Window& window) {
  return window.end_totals && window.end_totals->skipped;
}

}  // namespace

PacketLoss sum_loss(std::span<const Window> windows) {
  PacketLoss loss;
  for (const Window& window : windows) {
    if (window.end_totals) {
      loss += window.end_totals->loss - window.preceding_loss;
    }
  }
  return loss;
}

SkippedPackets sum_skipped_packets(std::span<const Window> windows) {
  SkippedPackets skipped;
  if (std::ranges::none_of(windows, has_skipped_counts)) {
    return skipped;
  }
  for (const Window& window : windows) {
    // The totals agree only if preceding_skipped and the counts at the end are known.
    const std::uint64_t total = window.sequences.size() - window.valid.size();
    if (const SkippedCounts counts = get_skipped_counts(window); counts.get_total() == total) {
      skipped.counts += counts;
    } else {
      skipped.unknown_reason_count += total;
    }
  }
  return skipped;
}

SkippedCounts get_skipped_counts(const Window& window) {
  return has_skipped_counts(window) ? *window.end_totals->skipped - window.preceding_skipped
                                    : SkippedCounts{};
}

std::optional<std::uint32_t> find_common_sampling_rate(std::span<const Window> windows) {
  std::optional<std::uint32_t> common_rate;
  for (const Window& window : windows) {
    if (!window.valid.empty()) {
      const std::optional<std::uint32_t> rate = find_sampling_rate(window);
      if (!rate || (common_rate && common_rate != rate)) {
        return std::nullopt;
      }
      common_rate = rate;
    }
  }
  if (common_rate || windows.empty()) {
    return common_rate.value_or(1);
  }
  const auto skipping =
      std::ranges::find_if(windows, [](const Window& window) { return !window.sequences.empty(); });
  return find_sampling_rate(skipping != windows.end() ? *skipping : windows.front());
}

bool has_common_loss_unit(std::span<const Window> windows) {
  const std::optional<std::uint32_t> rate = find_common_sampling_rate(windows);
  return windows.size() == 1 ||
         (rate && std::ranges::all_of(windows, [&](const Window& window) {
            return find_sampling_rate(window) == rate ||
                   (window.sequences.empty() && sum_loss({&window, 1}).packet_count == 0);
          }));
}

Status check_common_sampling_rate(std::span<const Window> windows) {
  if (find_common_sampling_rate(windows)) {
    return {};
  }
  std::map<std::optional<std::uint32_t>, std::vector<FeedId>> feeds_by_rate;
  for (const Window& window : windows) {
    if (!window.valid.empty()) {
      feeds_by_rate[find_sampling_rate(window)].push_back(window.feed);
    }
  }
  std::vector<std::string> groups;
  groups.reserve(feeds_by_rate.size());
  for (const auto& [rate, feeds] : feeds_by_rate) {
    groups.push_back(fmt::format("{} in feeds={}",
                                 rate ? fmt::format("1:{}", *rate) : "a change within the window",
                                 fmt::join(feeds, ",")));
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "packet counts of different sampling rates cannot be added ({}); select "
                    "windows of one rate",
                    fmt::join(groups, "; "));
}

}  // namespace trafmat
