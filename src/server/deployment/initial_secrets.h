#pragma once

#include <filesystem>
#include <vector>

#include "common/result.h"
#include "server/principal.h"

namespace trafmat {

// Generates a key in `path` unless the file exists.
Status ensure_key_file(const std::filesystem::path& path);

// Unless `table_file` exists, creates it with `principals` and the credential "operator", and
// writes each token to `token_directory`/NAME.token.
Status ensure_credentials(const std::filesystem::path& table_file,
                          const std::filesystem::path& token_directory,
                          std::vector<Principal> principals);

}  // namespace trafmat
