#include "collector/admission/ambiguity.h"

#include <algorithm>

#include "common/clock.h"
#include "common/result.h"

namespace trafmat {
namespace {

std::string format_capture_time(CaptureTime time) {
  constexpr CaptureTime kEndOfYear9999 = 253'402'300'799'999'999;
  return format_time(static_cast<UnixMicros>(std::min(time, kEndOfYear9999)));
}

std::string format_input_name(const LedgerEntry* entry) {
  if (entry == nullptr || entry->id == 0) {
    return "inputs that the feed no longer lists";
  }
  if (!entry->legacy_cursor.empty()) {
    return "an input that an earlier release collected";
  }
  if (entry->files.empty() || entry->files.front().path.empty()) {
    return "an earlier pipe, interface or socket";
  }
  return entry->files.front().path;
}

std::string_view get_explanation(Ambiguity::Cause cause) {
  switch (cause) {
    case Ambiguity::Cause::kHorizon:
      return "only their period is still known";
    case Ambiguity::Cause::kUnavailableKeys:
      return "no file with that input's packets can be compared";
    case Ambiguity::Cause::kPartlyEqualKeys:
      return "only some packets are equal, as in a filtered or merged copy";
    case Ambiguity::Cause::kSimilarKeys:
      return "they differ only slightly in their timestamps, as in a second capture of one "
             "interface";
    case Ambiguity::Cause::kHandover:
      return "that is another capture, which can have received them at other times";
    case Ambiguity::Cause::kUnnamedInterfaces:
      return "they are equal, but a file does not name its interfaces, and repeated packets or "
             "reordered timestamps show that a second interface may have captured them too";
    case Ambiguity::Cause::kFewEqualKeys:
    case Ambiguity::Cause::kRotation:
      return "too few packets are equal to tell a copy from identical packets";
    case Ambiguity::Cause::kShorterVersion:
      return "it begins like that input, and is shorter";
    case Ambiguity::Cause::kRepeatedHeaders:
      return "it begins with the same headers, and has no timestamps";
    case Ambiguity::Cause::kHdrHorizon:
      return "it was created or last modified no later than they were modified, and has no "
             "timestamps";
    case Ambiguity::Cause::kForgottenHeaders:
      return "the digests of the oldest are no longer known, and it has no timestamps";
    case Ambiguity::Cause::kRandomStatuses:
      break;
  }
  return "its statuses are random or a fill pattern, as after `shred`";
}

}  // namespace

std::string Ambiguity::format_message(bool is_live) const {
  const std::string subject = period.is_empty() ? "its packets"
                                                : fmt::format("its packets from {} to {}",
                                                              format_capture_time(period.begin),
                                                              format_capture_time(period.end));
  const std::string claim = cause == Cause::kRandomStatuses
                                ? "may be overwritten bytes"
                                : "may repeat those of " + format_input_name(entry);
  return fmt::format(
      "{} {}: {}. {}", subject, claim, get_explanation(cause),
      is_live ? "They are discarded; --overlap append sends such packets"
              : "Pass --overlap skip to leave them out, or --overlap append to send them");
}

}  // namespace trafmat
