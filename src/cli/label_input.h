#pragma once

#include <string>

#include "common/result.h"

namespace trafmat {

// Returns the text of a label file, which may be compressed. "-" is standard input.
Result<std::string> read_label_file(const std::string& path);

}  // namespace trafmat
