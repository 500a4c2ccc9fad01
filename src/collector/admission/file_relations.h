#pragma once

#include <optional>

#include "collector/ledger/ledger_entry.h"

// How the file of an input, if it has one, relates to those of an entry. Names are compared without
// their compression suffixes.
namespace trafmat {

// The same inode and birth time, or the same path.
[[nodiscard]] bool is_same_file(const FileIdentity& left, const FileIdentity& right);
[[nodiscard]] bool is_same_file(const std::optional<FileIdentity>& file, const LedgerEntry& entry);
// In any directory.
[[nodiscard]] bool has_same_name(const std::optional<FileIdentity>& file, const LedgerEntry& entry);
[[nodiscard]] bool is_in_same_directory(const std::optional<FileIdentity>& file,
                                        const LedgerEntry& entry);
// Whether `file` is compressed, and in the directory of the entry's uncompressed file.
[[nodiscard]] bool may_be_compressed_copy(const std::optional<FileIdentity>& file,
                                          const LedgerEntry& entry);

}  // namespace trafmat
