#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>

#include "anonymize/key.h"
#include "capture/decoding/decode_options.h"
#include "capture/record_source.h"
#include "collector/ledger/capture_ranges.h"
#include "protocol/legacy.pb.h"

namespace trafmat {

// A file that can be read and decoded repeatedly.
struct RereadableInput {
  InputFormat format = InputFormat::kPcap;
  DecodeOptions options;
  // Opens it at its first record. An idle batch counts as its end.
  std::function<Result<std::unique_ptr<RecordSource>>()> open_source;
  std::string decoder_state;  // Of the exporters before its first record.
};

// The comparison of an input with one cursor.
struct CursorMatch {
  const wire::LegacyCursor* cursor = nullptr;
  // If set, so many first records give exactly the cursor's headers.
  std::optional<std::uint64_t> record_count;
  CaptureRange period;  // Of those records. Empty if only their record_digest was compared.
  // The longest prefix whose digest is the cursor's.
  std::uint64_t equal_header_count = 0;
  // Whether the input may be a shorter version: it ends early, and no digest differs.
  bool is_shorter = false;
};

// Completes each of `matches`. It reads the input once for each decoding that the cursors' releases
// may have used, and only until every cursor is verified or differs. A malformed record counts as
// the input's end.
Status verify_cursors(const AnonymizationKey& cursor_key, const RereadableInput& input,
                      std::span<CursorMatch> matches);

// Returns the drops of the input that the feed has, given a verified `match`.
Result<PacketLoss> read_stated_loss(const RereadableInput& input, const CursorMatch& match);

// Returns the state of the exporters after `record_count` records, without their held samples and
// open sequence gaps.
Result<std::string> read_decoder_state(const RereadableInput& input, std::uint64_t record_count);

}  // namespace trafmat
