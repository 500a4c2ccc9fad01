#pragma once

#include <memory>

#include "capture/files/capture_parser.h"

namespace trafmat {

// logrotate's `copytruncate` empties a pcap file under its writer. The file then has a hole, unless
// the writer appends, the rest of a record, and whole records without a file header.
//
// Consumes `input` up to the first whole record, and returns a parser for the link type that the
// lengths in the records' IP headers prove. Returns null, without waiting for a growing file, if
// its bytes have no such proof. All versions and copies of a file get the same first record.
Result<std::unique_ptr<CaptureParser>> detect_headerless_pcap_parser(InputBuffer& input);

}  // namespace trafmat
