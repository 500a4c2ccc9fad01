#pragma once

#include "capture/input.h"
#include "collector/ledger/input_ledger.h"

namespace trafmat {

// A program such as `rsync --inplace` overwrites a file without truncating it, so the file can end
// with the bytes of its earlier capture. If the ledger has another capture for the inode of
// `input`, blocks until the file has been idle for 1 s, its size changes, or `stop` is set.
// Requires Input::listed_file. Returns the file's status at that time.
Result<FileStatus> wait_for_overwritten_file(const Input& input, const InputLedger& ledger,
                                             const StopFlag& stop);

}  // namespace trafmat
