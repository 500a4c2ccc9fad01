#pragma once

#include <openssl/types.h>

#include <filesystem>
#include <string>
#include <vector>

#include "common/clock.h"
#include "common/result.h"
#include "common/tls_files.h"

namespace trafmat {

// The names of the files that issue_certificate() writes to `directory`.
[[nodiscard]] TlsFiles get_tls_files(const std::filesystem::path& directory);

// Writes a P-256 key, a server and client certificate for `hosts` (names or IP addresses) and the
// certificates of all trusted authorities to `output_directory`. The newest authority in
// `authority_directory` signs it; the first is created on first use. An authority is valid for ten
// years, and a certificate for 795 days or until its authority expires.
Status issue_certificate(const std::filesystem::path& authority_directory,
                         const std::vector<std::string>& hosts,
                         const std::filesystem::path& output_directory);

// Creates an authority that signs from now on. The earlier ones stay trusted.
Status add_authority(const std::filesystem::path& authority_directory);

// Trusts only the newest authority. Returns kConflict if it did not sign each of
// `certificate_files`.
Status remove_old_authorities(const std::filesystem::path& authority_directory,
                              const std::vector<std::filesystem::path>& certificate_files);

// Returns when the first certificate in a PEM file expires.
Result<UnixMicros> read_certificate_expiry(const std::filesystem::path& path);
Result<UnixMicros> get_certificate_expiry(const X509& certificate);

}  // namespace trafmat
