#pragma once

#include <optional>

#include "collector/ledger/input_ledger.h"

// How the file of an input, if it has one, relates to those of an entry. Names are compared without
// their compression suffixes.
namespace trafmat {

// The same inode and birth time, or the same path.

[[nodiscard]] bool is_same_file(const std::optional<FileIdentity>& file, const LedgerEntry& entry);
// In any directory.
[[nodiscard]] bool has_same_name(const std::optional<FileIdentity>& file, const LedgerEntry& entry);
[[nodiscard]] bool is_in_same_directory(const std::optional<FileIdentity>& file,
                                        const LedgerEntry& entry);
// Whether a .hdr file can be a version of the entry's: it has the inode, or the entry's file was
// the last one at its path, or it is compressed and in the directory of the entry's uncompressed
// file.
[[nodiscard]] bool is_same_hdr_file(const std::optional<FileIdentity>& file,
                                    const LedgerEntry& entry, const InputLedger& ledger);

// Whether `file` existed when an evicted .hdr file was last modified, so that it can be that file.
[[nodiscard]] bool may_be_evicted_hdr_file(const std::optional<FileIdentity>& file,
                                           const InputLedger& ledger);

// Whether `entry` is a pipe with RecordBatch::is_interrupted, or a .hdr pipe whose collector has
// crashed. Its traffic has continued, whatever its timestamps say.
[[nodiscard]] bool is_interrupted_pipe(const LedgerEntry& entry);

// Returns the time that no capture covers between the last continuous input and `end_time`, or 0 if
// there is no such input. Those are live inputs, interrupted pipes, followed files, and the files
// of the directory of `file`. A command that names other files states no gap before them.
[[nodiscard]] CaptureTime measure_uncovered_time(const std::optional<FileIdentity>& file,
                                                 CaptureTime end_time, const InputLedger& ledger);

}  // namespace trafmat
