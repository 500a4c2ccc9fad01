#pragma once

#include <cstdint>
#include <filesystem>
#include <string>

#include "common/result.h"

// The certificates in the output directory of `trafmat init`.
namespace trafmat {

enum class CertificateChange : std::uint8_t { kRenew, kAddAuthority, kRemoveOldAuthorities };

// Writes the certificate of the etcd member on `host` to `directory`.
Status issue_etcd_certificate(const std::filesystem::path& authority_directory,
                              const std::string& host, const std::filesystem::path& directory);

// Applies `change`, and updates the PEM files of every directory in `root`.
Status change_certificates(const std::filesystem::path& root, CertificateChange change);

}  // namespace trafmat
