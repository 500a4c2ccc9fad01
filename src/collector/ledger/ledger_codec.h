#pragma once

#include "collector/ledger/ledger_entry.h"
#include "common/result.h"
#include "protocol/ledger.pb.h"

// Conversions of the ledger's types to messages and back. Errors are kCorrupt.
namespace trafmat {

void encode_ranges(const CaptureRanges& ranges, wire::LedgerRanges& message);
// Adds to `ranges`.
Status decode_ranges(const wire::LedgerRanges& message, CaptureRanges& ranges);

void encode_entry(const LedgerEntry& entry, wire::LedgerEntry& message);
Result<LedgerEntry> decode_entry(const wire::LedgerEntry& message);

void encode_boundary_keys(const BoundaryKeys& keys, wire::LedgerBoundaryKeys& message);
Result<BoundaryKeys> decode_boundary_keys(const wire::LedgerBoundaryKeys& message);

}  // namespace trafmat
