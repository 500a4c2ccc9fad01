#include "query/answer_json.h"

#include <algorithm>
#include <boost/json/serialize.hpp>
#include <boost/json/value.hpp>

#include "common/summary_json.h"

namespace trafmat {

namespace json = boost::json;

namespace {

// Omits the fields that the windows' release did not have, because their answers must not change.
void append_quality_json(std::span<const Window> windows, json::object& output) {
  if (std::ranges::none_of(windows,
                           [](const Window& window) { return window.end_totals.has_value(); })) {
    return;
  }
  const PacketLoss loss = sum_loss(windows);
  const std::optional<std::uint32_t> rate = find_common_sampling_rate(windows);
  output["lost_packets"] = has_common_loss_unit(windows) || (rate && loss.packet_count == 0)
                               ? json::value(loss.packet_count)
                               : nullptr;
  output["unknown_losses"] = loss.unknown_loss_count;
  output["sampling_rate"] = rate ? json::value(*rate) : nullptr;
  if (std::ranges::any_of(windows, [](const Window& window) {
        return window.end_totals && window.end_totals->has_unobserved_time;
      })) {
    append_unobserved_json(loss, output);
  }
}

}  // namespace

void append_unobserved_json(const PacketLoss& loss, json::object& output) {
  // Boost.JSON prints 0.0 as 0E0.
  output["unobserved_seconds"] = loss.unobserved_microseconds == 0
                                     ? json::value(0)
                                     : json::value(loss.get_unobserved_seconds());
}

void append_skipped_json(const SkippedPackets& skipped, bool has_common_rate,
                         json::object& output) {
  json::object reasons;
  for (std::size_t status = 1; const std::uint64_t count : skipped.counts.values) {
    if (count != 0) {
      reasons[kHeaderStatusNames[status]] = count;
    }
    ++status;
  }
  if (skipped.unknown_reason_count != 0) {
    reasons["unknown"] = skipped.unknown_reason_count;
  }
  if (!reasons.empty()) {
    output["skipped_by_reason"] = has_common_rate ? json::value(std::move(reasons)) : nullptr;
  }
}

json::object make_window_json(int level, const Window& window) {
  const auto convert_time = [&](UnixMicros time) {
    return window.valid.empty() ? json::value() : json::value(format_time(time));
  };
  json::object output{{"feed", window.feed},
                      {"index", window.valid.begin >> level},
                      {"valid_begin", window.valid.begin},
                      {"valid_end", window.valid.end},
                      {"sequence_begin", window.sequences.begin},
                      {"sequence_end", window.sequences.end},
                      {"time_begin", convert_time(window.time_begin)},
                      {"time_end", convert_time(window.time_end)}};
  append_quality_json({&window, 1}, output);
  append_skipped_json(sum_skipped_packets({&window, 1}), true, output);
  return output;
}

void append_cut_json(const ResolvedCut& cut, json::object& output) {
  output["state"] = cut.is_open ? "open" : "sealed";
  if (cut.time_range) {
    output["from"] = format_time(cut.time_range->from);
    output["to"] = format_time(cut.time_range->to);
  } else {
    output["level"] = cut.level;
  }
  json::array& windows = output["windows"].emplace_array();
  for (const Window& window : cut.windows) {
    json::object entry = make_window_json(cut.level, window);
    if (cut.time_range) {
      entry.stable_erase("index");
    }
    windows.push_back(std::move(entry));
  }
  const std::optional<std::uint32_t> rate = find_common_sampling_rate(cut.windows);
  if (!sum_loss(cut.windows).is_empty() || rate != 1u) {
    append_quality_json(cut.windows, output);
  }
  append_skipped_json(sum_skipped_packets(cut.windows), has_common_loss_unit(cut.windows), output);
  if (cut.silent_feeds) {
    output["silent_feeds"] = json::array(cut.silent_feeds->begin(), cut.silent_feeds->end());
  }
  if (cut.missing_feeds) {
    output["missing_feeds"] = json::array(cut.missing_feeds->begin(), cut.missing_feeds->end());
  }
}

void append_answer_json(const ResolvedCut& cut, const Summary& summary, const QueryOptions& options,
                        json::object& output) {
  append_cut_json(cut, output);
  append_summary_json(summary, options, output);
  apply_sampling_json(cut, output);
}

void apply_sampling_json(const ResolvedCut& cut, json::object& answer) {
  const std::optional<std::uint32_t> rate = find_common_sampling_rate(cut.windows);
  for (const auto& [name, scaled_name] :
       {std::pair("valid_packets", "represented_packets"), {"valid_bytes", "represented_bytes"}}) {
    if (answer.contains(name) && !rate) {
      answer[name] = nullptr;
    } else if (answer.contains(name) && *rate > 1) {
      const std::uint64_t scaled = answer.at(name).to_number<std::uint64_t>() * *rate;
      answer[scaled_name] = scaled;
    }
  }
  if (!rate) {
    answer["max_link_packets"] = nullptr;
    answer["top_sources"].emplace_array();
    answer["top_destinations"].emplace_array();
  }
}

std::string serialize_with_array(json::object fields, std::string_view name, std::size_t item_count,
                                 const std::function<json::object(std::size_t)>& make_item) {
  constexpr std::string_view kSuffix = "]}";
  fields[name].emplace_array();
  std::string text = json::serialize(fields);
  text.resize(text.size() - kSuffix.size());
  for (std::size_t index = 0; index < item_count; ++index) {
    text += index == 0 ? "" : ",";
    text += json::serialize(make_item(index));
  }
  return text += kSuffix;
}

}  // namespace trafmat
