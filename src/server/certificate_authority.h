#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "common/result.h"
#include "common/tls_files.h"

namespace trafmat {

// The names of the files that issue_certificate() writes to `directory`.
[[nodiscard]] TlsFiles get_tls_files(const std::filesystem::path& directory);

// Writes a P-256 key, a server and client certificate for `hosts` (names or IP addresses) and the
// authority's certificate to `output_directory`. Creates the authority in `authority_directory`
// on first use. Certificates are valid for ten years.
Status issue_certificate(const std::filesystem::path& authority_directory,
                         const std::vector<std::string>& hosts,
                         const std::filesystem::path& output_directory);

}  // namespace trafmat
