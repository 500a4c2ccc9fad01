#include "cli/export_options.h"

#include <absl/strings/ascii.h>

#include <algorithm>

#include "cli/client_options.h"
#include "query/explore/export_format.h"

namespace trafmat {
namespace {

constexpr auto kCompressedExtensions =
    std::to_array<std::string_view>({"7z", "br", "bz2", "gz", "lz4", "tgz", "xz", "zip", "zst"});
constexpr auto kInputExtensions = std::to_array<std::string_view>({"erf", "hdr", "pcap", "pcapng"});
constexpr auto kGenericExtensions = std::to_array<std::string_view>({"dat", "out", "tmp", "txt"});

// Returns it in lowercase and without the dot. A suffix such as ".2027-01-08" is no extension.
std::string get_extension(const std::filesystem::path& path) {
  const std::string suffix = absl::AsciiStrToLower(path.extension().native());
  return std::ranges::any_of(suffix, absl::ascii_isalpha) ? suffix.substr(1) : "";
}

}  // namespace

std::array<CLI::Option*, 2> add_export_options(CLI::App& command, Parameters& parameters,
                                               std::string& output_path) {
  return {add_parameter_option(
              command, parameters, "byte_order",
              "numeric (default) indexes 1.2.3.4 as 0x01020304, swapped as 0x04030201"),
          command.add_option("-o,--output", output_path, "Output file (default: standard output)")
              ->type_name("FILE")};
}

Result<std::string> select_export_format(const std::string& format,
                                         const std::string& output_path) {
  std::string extension = get_extension(output_path);
  const auto is_listed = [&](const auto& list) { return std::ranges::count(list, extension) > 0; };
  const auto refuse_name = [&](std::string_view reason) {
    return make_error(ErrorCode::kInvalidArgument, "--output={} {}", output_path, reason);
  };
  if (is_listed(kCompressedExtensions)) {
    return refuse_name("names a compressed file; pipe standard output through the compressor");
  }
  if (is_listed(kInputExtensions)) {
    return refuse_name("names a file of packets, but an export holds links");
  }
  if (std::ranges::count(kExportFormats, extension, &ExportFormatInfo::name) > 0) {
    if (!format.empty() && format != extension) {
      return refuse_name(fmt::format("names another format than {}", format));
    }
    return extension;
  }
  if (format.empty() && !extension.empty() && !is_listed(kGenericExtensions)) {
    return refuse_name(
        "must end in .csv, .json, .mtx, .grb, .links or .tar, unless --format is given");
  }
  return format.empty() ? "csv" : format;
}

}  // namespace trafmat
