#pragma once

#include <span>
#include <string>

#include "capture/input.h"
#include "collector/input_sender.h"

// How the ledger's paths relate to the file system.
namespace trafmat {

// Returns the name of a directory in InputLedger's watermarks. It differs for another directory
// that takes its path, whose files can have any change time.
[[nodiscard]] std::string make_watermark_key(const std::string& directory);

// Requires Input::listed_file.
Result<FileIdentity> read_file_identity(const Input& input);

// Passes the captures that may have the records of `entry`, the likeliest first: its files and
// their compressed copies, `other_paths`, and the files beside its own or beside `input`.
void visit_earlier_files(const LedgerEntry& entry, const Input& input,
                         std::span<const std::string> other_paths, const StopFlag& stop,
                         const RecordSourceVisitor& visit_source);

}  // namespace trafmat
