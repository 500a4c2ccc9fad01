#pragma once

#include <cstdint>
#include <vector>

#include "capture/input.h"
#include "client/feed_writer.h"

namespace trafmat {

// Sets the aliases of `config`, by which the feed's leader finds the positions of earlier inputs.
// A shared alias makes two inputs candidates for having the same packets; their cursors decide.
//
// A capture with a `first_timestamp` shares an alias with every capture of its format, and one with
// those that begin at the same time. Any other regular file has the aliases of its canonical path,
// less a compression suffix, and of its inode. Any other stream has none.
Status set_input_aliases(const Input& input, CaptureTime first_timestamp,
                         const InputStatistics& statistics, FeedWriterConfig& config);

// Returns an alias of `error` in this file, or none if the file no longer exists.
[[nodiscard]] std::vector<std::uint64_t> compute_failure_aliases(const Input& input,
                                                                 const InputStatistics& statistics,
                                                                 const Error& error);

}  // namespace trafmat
