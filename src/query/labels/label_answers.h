#pragma once

#include <boost/json/object.hpp>
#include <cstddef>
#include <string>

#include "common/summary.h"
#include "query/labels/label_scan.h"

// Turns the cells of a LabelScan into the fields of an answer.
namespace trafmat {

// Returns the indexes of up to `top_count` labels with traffic, by `value` descending and then by
// name. `scan` has no pair_labels.
[[nodiscard]] std::vector<std::uint32_t> rank_labels(const LabelScan& scan, Axis axis,
                                                     std::uint64_t LabelCell::* value,
                                                     std::size_t top_count);

[[nodiscard]] constexpr std::uint64_t LabelCell::* get_weight_member(Weight weight) {
  return weight == Weight::kBytes ? &LabelCell::byte_count : &LabelCell::packet_count;
}

// As append_summary_json(), for a `scan` without pair_labels.
void append_label_summary_json(const LabelScan& scan, const LabelTable& table,
                               const QueryOptions& options, boost::json::object& output);

// Returns a JSON array of the pairs with traffic, largest first.
[[nodiscard]] std::string serialize_label_pairs(const LabelScan& scan, const LabelTable& table,
                                                const PerAxis<std::vector<std::uint32_t>>& labels,
                                                Weight weight);

}  // namespace trafmat
