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

}  // namespace trafmat
