#include "query/explore/export_format.h"

#include <algorithm>
#include <utility>

#include "query/query_request.h"

namespace trafmat {

Result<ExportOptions> parse_export_options(const Parameters& parameters) {
  const std::string_view name = get_parameter_or(parameters, "format", "csv");
  const auto* const format = std::ranges::find(kExportFormats, name, &ExportFormatInfo::name);
  if (format == kExportFormats.end()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "format={} must be csv, table, json, mtx, grb, links or tar", name);
  }
  const std::string_view byte_order = get_parameter_or(parameters, "byte_order", "numeric");
  const bool swaps_bytes = byte_order == "swapped";
  if (!swaps_bytes && byte_order != "numeric") {
    return make_error(ErrorCode::kInvalidArgument, "byte_order={} must be numeric or swapped",
                      byte_order);
  }
  if (swaps_bytes && format->has_dotted_quads) {
    return make_error(ErrorCode::kInvalidArgument,
                      "byte_order=swapped does not apply to format={}, which has dotted quads",
                      name);
  }
  TRAFMAT_ASSIGN(QueryOptions query, parse_query_options(parameters));
  const bool has_bytes = query.weight == Weight::kBytes;
  if (has_bytes && (swaps_bytes || name == "tar")) {
    return make_error(ErrorCode::kInvalidArgument,
                      "weight=bytes does not apply to format=tar or byte_order=swapped, which are "
                      "for the Graph Challenge's packet matrices");
  }
  return ExportOptions{static_cast<ExportFormat>(format - kExportFormats.begin()),
                       {std::move(query.source_filter), std::move(query.destination_filter),
                        swaps_bytes, has_bytes}};
}

}  // namespace trafmat
