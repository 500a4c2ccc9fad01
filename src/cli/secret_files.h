#pragma once

#include <filesystem>
#include <string_view>

#include "common/result.h"

// Protects keys, tokens and real addresses in the files that commands write.
namespace trafmat {

// If standard output is a regular file, removes the permissions of its group and of other users.
// After an error, nothing secret may be printed.
Status restrict_standard_output();

// The same for `descriptor`, which an error calls `name`.
Status restrict_descriptor(int descriptor, std::string_view name);

// Returns kInvalidArgument if `path` holds an anonymization key, a token, a certificate, a private
// key, or the description of a cluster or its credentials.
Status check_file_is_replaceable(const std::filesystem::path& path);

}  // namespace trafmat
