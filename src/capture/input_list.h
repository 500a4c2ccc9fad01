#pragma once

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "capture/input.h"

namespace trafmat {

// Resolves `names` in order. A directory stands for its regular files, except hidden ones and
// incomplete copies, in the order of their first timestamps. Files without one come first, in the
// natural order of names.
Result<std::vector<Input>> resolve_inputs(std::span<const std::string> names,
                                          const InputSettings& settings);

// Returns nullopt if the input has no record, and 0 if it has no timestamps or is damaged.
[[nodiscard]] std::optional<CaptureTime> read_first_timestamp(const Input& input);

// Returns the ISIZE field of a gzip file: the size of its last member's content, modulo 2^32. It is
// arbitrary if the file is incomplete. Returns nullopt for other formats.
[[nodiscard]] std::optional<std::uint32_t> read_gzip_content_size(const ListedFile& file,
                                                                  std::uint64_t file_size);

Result<std::shared_ptr<const ListedFile>> open_listed_file(const std::string& path);

// Returns whether Input::listed_file is an unfinished compressed file that decompresses to a prefix
// of the file with its name and no compression suffix. It then has no packets of its own.
[[nodiscard]] bool is_incomplete_copy(const Input& input);

// Opens the first of `inputs`, the unread ones of resolve_inputs(). First moves each capture that
// got its first packet after the listing to its position by timestamp. A capture that is opened
// without packets ends at its current size. If a compressor has replaced a listed file, returns the
// copy instead. Fails if neither has the listed content.
Result<Input> open_next_input(std::span<Input> inputs);

}  // namespace trafmat
