#pragma once

#include "capture/input.h"
#include "collector/ledger/input_ledger.h"

// A program such as `rsync --inplace` overwrites a file without truncating it. Until it finishes,
// the file ends with its earlier content, and one record can have bytes of both.
// Both functions require Input::listed_file.
namespace trafmat {

inline constexpr ErrorCode kPartlyOverwrittenCode = ErrorCode::kUnavailable;

// If the ledger has other content for the inode of `input`, blocks until the file has been idle
// for 1 s, its size changes, or `stop` is set. Returns the file's status at that time.
Result<FileStatus> wait_for_overwritten_file(const Input& input, const InputLedger& ledger,
                                             const StopFlag& stop);

// Returns kPartlyOverwrittenCode if the file begins with new content and still ends with the
// earlier one. A capture that may have kept its earlier size is read completely for that. The
// checksum of a compressed file makes this check unnecessary.
Status check_overwritten_file(const Input& input, const FileStatus& status,
                              const InputLedger& ledger, const StopFlag& stop);

}  // namespace trafmat
