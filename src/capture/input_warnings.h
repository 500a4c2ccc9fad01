#pragma once

#include <string>
#include <vector>

#include "capture/input.h"

namespace trafmat {

// Returns one sentence for each kind of packet loss in `statistics`, and for each sign that the
// options of `input` do not suit its packets.
[[nodiscard]] std::vector<std::string> describe_warnings(const Input& input,
                                                         const InputStatistics& statistics);

}  // namespace trafmat
