#pragma once

#include <array>
#include <string>

#include "cli/command.h"
#include "common/parameters.h"

// What `export` and `analyze` share.
namespace trafmat {

// Adds --byte-order and --output, and returns them.
std::array<CLI::Option*, 2> add_export_options(CLI::App& command, Parameters& parameters,
                                               std::string& output_path);

// Returns `format` or, if that is empty, the one that the extension of `output_path` names, or csv.
// Returns kInvalidArgument if the extension names something else than the file would hold.
Result<std::string> select_export_format(const std::string& format, const std::string& output_path);

}  // namespace trafmat
