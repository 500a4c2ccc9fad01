#include "collector/legacy/legacy_import.h"

#include <algorithm>
#include <map>
#include <ranges>
#include <utility>
#include <vector>

#include "collector/legacy/legacy_cursor.h"

namespace trafmat {
namespace {

// A capture whose last packet committed within this time was collected while it was written.
constexpr CaptureTime kMaxFollowerLag = 60 * kMicrosecondsPerSecond;

bool is_hdr_cursor(const ParsedCursor& parsed) {
  // Release 0.1.0 gave a capture with timestamps a third alias.
  const wire::LegacyCursor& cursor = parsed.cursor;
  return parsed.ranges.get_ranges().empty() && cursor.decoding_steps().empty() &&
         (cursor.version() != 1 || cursor.aliases_size() < 3);
}

// A resumed input has several cursors, of which only the longest counts.
std::uint64_t count_described_headers(const std::vector<ParsedCursor>& cursors) {
  std::map<std::pair<std::uint64_t, std::uint32_t>, std::uint64_t> counts;
  for (const wire::LegacyCursor& cursor : cursors | std::views::transform(&ParsedCursor::cursor)) {
    const std::uint64_t id = cursor.has_first_time() ? cursor.first_time() : cursor.aliases(0);
    std::uint64_t& count = counts[{id, cursor.prefix_digests(0)}];
    count = std::max(count, cursor.header_count());
  }
  std::uint64_t header_count = 0;
  for (const std::uint64_t count : counts | std::views::values) {
    header_count += count;
  }
  return header_count;
}

// Returns the greatest capture time of the packets of unknown times that a later input may repeat.
// It assumes that no capture host's clock was ahead of the leader's.
CaptureTime choose_horizon_end(const wire::OpenSessionResponse& session,
                               const std::vector<ParsedCursor>& cursors) {
  const auto commit_time = static_cast<CaptureTime>(session.legacy_records().time());
  const wire::LegacyInputs& inputs = session.legacy_inputs();
  auto captures = cursors | std::views::filter([](const ParsedCursor& parsed) {
                    return !parsed.ranges.get_ranges().empty();
                  });
  // Only a capture that wrote the last record can continue. A spool's cursor has no times.
  if (captures.empty() || inputs.ends_without_cursor() || !parse_legacy_cursor(inputs.inputs(0))) {
    return commit_time;
  }
  // The capture continues with packets from just before the last commit, which the feed lacks.
  const std::vector<CaptureRange>& newest = captures.front().ranges.get_ranges();
  if (newest.back().end + kMaxFollowerLag >= commit_time) {
    return std::min(commit_time, std::max<CaptureTime>(newest.front().begin, 1) - 1);
  }
  const CaptureTime earlier_time = captures.back().earlier_max_time;
  const bool has_omitted_inputs = inputs.omitted_time() != 0;
  return has_omitted_inputs && earlier_time != 0 ? std::min(commit_time, earlier_time)
                                                 : commit_time;
}

}  // namespace

PacketLoss import_legacy_inputs(const wire::OpenSessionResponse& session, InputLedger& ledger) {
  if (!session.has_legacy_inputs() || ledger.has_imported_legacy_inputs()) {
    return {};
  }
  const wire::LegacyInputs& inputs = session.legacy_inputs();
  std::vector<ParsedCursor> cursors;  // Newest first.
  std::optional<bool> has_unstated_loss;
  for (const wire::InputProgress& input : inputs.inputs()) {
    std::optional<ParsedCursor> parsed = parse_legacy_cursor(input);
    if (parsed && parsed->cursor.record_count() != 0 && !has_unstated_loss) {
      has_unstated_loss = parsed->has_unstated_loss;
    }
    if (parsed && !parsed->cursor.prefix_digests().empty() && !input.aliases().empty()) {
      cursors.push_back(std::move(*parsed));
    }
  }

  if (!cursors.empty()) {
    cursors.front().cursor.set_is_newest(true);
  }

  const CaptureTime horizon_end = choose_horizon_end(session, cursors);
  // Each input can have added one header to carry a loss.
  const std::uint64_t described_count = count_described_headers(cursors) + inputs.inputs_size();
  if (inputs.omitted_time() != 0 || inputs.ends_without_cursor() ||
      described_count < session.legacy_records().sequence_end()) {
    // A capture can have begun before another collector's last commit.
    ledger.extend_horizon({0, std::max<CaptureTime>(horizon_end, inputs.untimed_record_time())});
  }
  if (inputs.omitted_time() != 0) {
    ledger.extend_hdr_horizon(inputs.omitted_time() * 1000);
  }
  std::uint64_t salt = 0;
  for (const ParsedCursor& parsed : std::views::reverse(cursors)) {
    const bool is_hdr = is_hdr_cursor(parsed);
    const auto commit_time = static_cast<CaptureTime>(session.legacy_records().time());
    LedgerEntry entry{.id = ledger.choose_entry_id({}, ++salt),
                      .is_hdr = is_hdr,
                      .totals = {.header_count = parsed.cursor.header_count()},
                      .legacy_cursor = parsed.cursor.SerializeAsString(),
                      .legacy_time = is_hdr ? commit_time : horizon_end};
    if (!parsed.ranges.get_ranges().empty()) {
      entry.ranges.emplace(kUnnamedInterface, parsed.ranges);
    }
    ledger.put_entry(std::move(entry));
  }
  ledger.mark_legacy_inputs_imported();
  return {.unknown_loss_count = has_unstated_loss.value_or(false) ? 1U : 0U};
}

}  // namespace trafmat
