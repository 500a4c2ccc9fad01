#pragma once

#include <boost/json/object.hpp>
#include <functional>
#include <string>

#include "common/summary.h"
#include "query/select/cut_quality.h"
#include "query/select/resolved_cut.h"

namespace trafmat {

// Appends unobserved_seconds.
void append_unobserved_json(const PacketLoss& loss, boost::json::object& output);

// Appends skipped_by_reason, unless no packet was skipped. It is null unless the counts are of one
// sampling rate.
void append_skipped_json(const SkippedPackets& skipped, bool has_common_rate,
                         boost::json::object& output);

[[nodiscard]] boost::json::object make_window_json(int level, const Window& window);

// Adds `state`, `level` or `from` and `to`, `windows` and, where they are set, `silent_feeds` and
// `missing_feeds`.
void append_cut_json(const ResolvedCut& cut, boost::json::object& output);

// Appends `cut` and its `summary`. If the windows have no common sampling rate, the packet totals
// are null and the packet rankings are empty.
void append_answer_json(const ResolvedCut& cut, const Summary& summary, const QueryOptions& options,
                        boost::json::object& output);

// Adds the represented totals to the metrics of a sampled `cut`, or withholds those that count
// packets if its sampling rates differ.
void apply_sampling_json(const ResolvedCut& cut, boost::json::object& answer);

// Serializes `fields` followed by the array `name` of make_item(0) to make_item(item_count - 1). It
// holds one item at a time, because a JSON tree is several times larger than its text.
[[nodiscard]] std::string serialize_with_array(
    boost::json::object fields, std::string_view name, std::size_t item_count,
    const std::function<boost::json::object(std::size_t)>& make_item);

}  // namespace trafmat
