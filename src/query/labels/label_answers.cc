#include "query/labels/label_answers.h"

#include <fmt/format.h>

#include <algorithm>
#include <boost/json/serialize.hpp>
#include <boost/json/value.hpp>
#include <span>

#include "common/summary_json.h"

namespace trafmat {
namespace {

namespace json = boost::json;

std::span<const LabelCell> get_axis_cells(const LabelScan& scan, Axis axis) {
  const std::size_t label_count = scan.cells.size() / kAxes.size();
  return std::span(scan.cells).subspan(axis * label_count, label_count);
}

std::vector<std::uint32_t> rank_cells(std::span<const LabelCell> cells,
                                      std::uint64_t LabelCell::* value, std::size_t top_count) {
  std::vector<std::uint32_t> indexes;
  for (std::uint32_t index = 0; index < cells.size(); ++index) {
    if (cells[index].link_count > 0) {
      indexes.push_back(index);
    }
  }
  top_count = std::min(top_count, indexes.size());
  std::ranges::partial_sort(
      indexes, indexes.begin() + static_cast<std::ptrdiff_t>(top_count), {},
      [&](std::uint32_t index) { return std::pair(~(cells[index].*value), index); });
  indexes.resize(top_count);
  return indexes;
}

}  // namespace

std::vector<std::uint32_t> rank_labels(const LabelScan& scan, Axis axis,
                                       std::uint64_t LabelCell::* value, std::size_t top_count) {
  return rank_cells(get_axis_cells(scan, axis), value, top_count);
}

void append_label_summary_json(const LabelScan& scan, const LabelTable& table,
                               const QueryOptions& options, json::object& output) {
  LabelCell total;
  for (const LabelCell& cell : get_axis_cells(scan, kSourceAxis)) {
    total += cell;
  }
  Summary summary{total.packet_count, total.link_count, scan.max_link_packets};
  if (options.weight == Weight::kBytes) {
    summary.valid_bytes = total.byte_count;
  }
  if (options.count_unique_addresses) {
    const auto has_links = [](const LabelCell& cell) { return cell.link_count > 0; };
    summary.unique_sources = std::ranges::count_if(get_axis_cells(scan, kSourceAxis), has_links);
    summary.unique_destinations =
        std::ranges::count_if(get_axis_cells(scan, kDestinationAxis), has_links);
  }
  QueryOptions grouped_options = options;
  grouped_options.group_prefix_length = 0;
  append_summary_json(summary, grouped_options, output);
  const auto fill_ranking = [&](const char* name, Axis axis, std::uint64_t LabelCell::* value) {
    for (const std::uint32_t label : rank_labels(scan, axis, value, options.top_count)) {
      output[name].as_array().emplace_back(
          json::object{{"label", table.get_labels()[label]},
                       {"value", get_axis_cells(scan, axis)[label].*value}});
    }
  };
  fill_ranking("top_sources", kSourceAxis, get_weight_member(options.weight));
  fill_ranking("top_destinations", kDestinationAxis, get_weight_member(options.weight));
  fill_ranking("top_source_links", kSourceAxis, &LabelCell::link_count);
  fill_ranking("top_destination_links", kDestinationAxis, &LabelCell::link_count);
}

std::string serialize_label_pairs(const LabelScan& scan, const LabelTable& table,
                                  const PerAxis<std::vector<std::uint32_t>>& labels,
                                  Weight weight) {
  PerAxis<std::vector<std::string>> names;
  for (const Axis axis : kAxes) {
    for (const std::uint32_t label : labels[axis]) {
      names[axis].push_back(json::serialize(json::string_view(table.get_labels()[label])));
    }
    names[axis].emplace_back("null");
  }
  const std::size_t column_count = names[kDestinationAxis].size();
  std::string text = "[";
  for (const std::uint32_t index : rank_cells(scan.cells, get_weight_member(weight), SIZE_MAX)) {
    const LabelCell& cell = scan.cells[index];
    fmt::format_to(std::back_inserter(text),
                   R"({}{{"source":{},"destination":{},"packets":{},"bytes":{},"links":{}}})",
                   text.size() > 1 ? "," : "", names[kSourceAxis][index / column_count],
                   names[kDestinationAxis][index % column_count], cell.packet_count,
                   scan.has_bytes() ? std::to_string(cell.byte_count) : "null", cell.link_count);
  }
  return text + "]";
}

}  // namespace trafmat
