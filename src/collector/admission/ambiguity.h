#pragma once

#include <cstdint>
#include <string>

#include "collector/ledger/ledger_entry.h"

namespace trafmat {

// Why a record is proven neither present nor absent.
struct Ambiguity {
  enum class Cause : std::uint8_t {
    kHorizon,
    kUnavailableKeys,
    kPartlyEqualKeys,
    kSimilarKeys,        // They differ only by the skew between two capture sockets.
    kHandover,           // Another collector's capture can have it with any timestamp.
    kUnnamedInterfaces,  // The keys are equal, but a second interface can have them too.
    kFewEqualKeys,
    kRotation,  // As kFewEqualKeys, in another file of the same directory.
    kShorterVersion,
    kRepeatedHeaders,
    kHdrHorizon,
    kForgottenHeaders,  // Any .hdr input, once the ledger has dropped the digests of one.
    kRandomStatuses,
  };

  // Names the earlier input, the period and the options that resolve it.
  [[nodiscard]] std::string format_message(bool is_live) const;

  Cause cause = Cause::kHorizon;
  const LedgerEntry* entry = nullptr;
  CaptureRange period;
};

}  // namespace trafmat
