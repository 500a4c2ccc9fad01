#pragma once

#include <array>
#include <boost/json/object.hpp>
#include <string>

#include "cli/command.h"
#include "common/parameters.h"

// What `export` and `analyze` share.
namespace trafmat {

// Adds --byte-order and --output, and returns them.
std::array<CLI::Option*, 2> add_export_options(CLI::App& command, Parameters& parameters,
                                               std::string& output_path);

// Adds the first value of each ranking of `answer`, which completes the Graph Challenge's nine
// quantities.
void append_maxima_json(boost::json::object& answer);

}  // namespace trafmat
