#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <string_view>

#include "common/parameters.h"
#include "query/explore/link_transform.h"

namespace trafmat {

// docs/analysts/export.md specifies each format.
enum class ExportFormat : std::uint8_t { kCsv, kTable, kJson, kMtx, kGrb, kLinks, kTar };

struct ExportFormatInfo {
  std::string_view name;
  std::string_view content_type;
  bool has_dotted_quads = false;
};

// Indexed by ExportFormat.
inline constexpr auto kExportFormats = std::to_array<ExportFormatInfo>({
    {"csv", "text/csv", true},
    {"table", "text/plain", true},
    {"json", "application/json", true},
    {"mtx", "text/plain"},
    {"grb", "application/octet-stream"},
    {"links", "application/octet-stream"},
    {"tar", "application/x-tar"},
});

[[nodiscard]] constexpr const ExportFormatInfo& get_format_info(ExportFormat format) {
  return kExportFormats[static_cast<std::size_t>(format)];
}

struct ExportOptions {
  ExportFormat format = ExportFormat::kCsv;
  LinkSelection selection;
};

// Reads `format`, `byte_order` and the four filters. Returns kInvalidArgument for a bad value.
Result<ExportOptions> parse_export_options(const Parameters& parameters);

}  // namespace trafmat
