#include "query/select/cut_quality.h"

#include <fmt/format.h>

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
  return find_sampling_rate(windows.front());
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
