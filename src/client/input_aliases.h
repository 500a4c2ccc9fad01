#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "capture/input.h"
#include "client/feed_writer.h"
#include "client/input_cursor.h"

namespace trafmat {

// The index of the alias that a capture has for its first timestamp.
inline constexpr int kCaptureAliasIndex = 1;

// Sets the aliases of `config`, by which the feed's leader finds the positions of earlier inputs,
// and returns the input's origin. A shared alias makes two inputs candidates for having the same
// packets; their cursors decide.
//
// A capture with a `first_timestamp` shares an alias with every capture of its format, and one with
// those that begin at the same time. Any other regular file has the aliases of its canonical path,
// less a compression suffix, of its inode and of its directory. Any other stream has none.
Result<InputOrigin> set_input_aliases(const Input& input,
                                      std::optional<CaptureTime> first_timestamp,
                                      const InputStatistics& statistics, FeedWriterConfig& config);

// Returns the aliases under which the captures of its format find the cursor of a UDP socket.
[[nodiscard]] std::vector<std::uint64_t> make_socket_aliases(const Input& input);

// Returns the path of a file in the directory of `input` that has the inode of `origin` or, with
// `matches_path`, its path.
[[nodiscard]] std::optional<std::string> find_origin_file(const Input& input,
                                                          const InputOrigin& origin,
                                                          bool matches_path);

// Sets the aliases of `error` in this file, under any name. Sets none if the file no longer exists.
void set_failure_aliases(const Input& input, const InputStatistics& statistics, const Error& error,
                         FeedWriterConfig& config);

// Returns the alias that the losses of all deleted files in the directory of `input` share.
[[nodiscard]] std::uint64_t make_deletion_alias(const Input& input);
// Returns the cursor of such a loss at the feed's `valid_offset`. It is no InputPosition.
// `next_file_timestamp` is as in Input.
[[nodiscard]] std::string make_deletion_cursor(std::uint64_t valid_offset,
                                               CaptureTime next_file_timestamp);

// Returns a digest of those of input.listed_ids that were created up to `change_time`. Renaming a
// file does not change it, but adding such a file or removing one does.
[[nodiscard]] std::uint64_t compute_listing_digest(const Input& input, std::int64_t change_time);

}  // namespace trafmat
