#include "collector/stream/legacy_spool.h"

#include <algorithm>
#include <charconv>
#include <optional>
#include <span>
#include <utility>

#include "collector/stream/spool_recovery.h"
#include "collector/writer/spool.h"

namespace trafmat {
namespace {

using Descriptor = wire::GroupDescriptor;

// The aliases of a running capture: of all captures, of its first timestamp, and of this run only.
constexpr int kCaptureAliasIndex = 1;
constexpr int kOwnAliasIndex = 2;
// What all sockets have at kCaptureAliasIndex. No file is a copy of one.
constexpr std::uint64_t kSocketAlias = 0;
// A running capture can begin this long before its collector.
constexpr CaptureTime kMaxPacketAge = 60 * kMicrosecondsPerSecond;

// Returns the index of the last committed group of `run`. A cursor has a run and an index as 16
// hexadecimal digits each. Version 1 sends its runs in order, and records only the last one.
std::optional<std::uint64_t> parse_last_index(std::string_view cursor, std::uint64_t run) {
  constexpr std::size_t kDigitCount = 16;
  if (cursor.size() != 2 * kDigitCount) {
    return std::nullopt;
  }
  const char* digits = &cursor.front();
  std::uint64_t last_run = 0;
  std::uint64_t last_index = 0;
  std::from_chars(digits, digits + kDigitCount, last_run, 16);
  std::from_chars(digits + kDigitCount, digits + (2 * kDigitCount), last_index, 16);
  if (last_run < run) {
    return std::nullopt;
  }
  return last_run == run ? last_index : UINT64_MAX;
}

class LegacyRunImporter {
 public:
  LegacyRunImporter(Runtime& runtime, SessionWriter& writer, OverlapPolicy policy,
                    SpoolProgress& progress, InputLedger& ledger)
      : runtime_(runtime),
        writer_(writer),
        spool_(*writer.get_spool()),
        policy_(policy),
        progress_(progress),
        ledger_(ledger) {}

  // Returns why the run must stay in the spool, or an empty string.
  Result<std::string> import_run(std::span<Descriptor> frames) {
    const std::uint64_t run = frames.front().run();
    const std::uint64_t id = get_progress_id(spool_.get_id(), run);
    if (progress_.find_position(id)) {
      return "";  // Its first frame under this release has extended the horizon.
    }
    TRAFMAT_ASSIGN(const Lookup lookup,
                   fetch_newest_cursor(run <= kMaxVersion1Run ? spool_.get_id() : run));
    const std::optional<std::uint64_t> last_index = parse_last_index(lookup.cursor, run);
    const auto pending = std::ranges::find_if(frames, [&](const Descriptor& frame) {
      return frame.form() != Descriptor::UNREADABLE && (!last_index || frame.index() > *last_index);
    });
    if (pending != frames.end()) {
      const std::optional<CaptureRange> period = estimate_period(*pending, frames.back());
      TRAFMAT_ASSIGN(const bool is_copied, has_copy(*pending, period));
      if (is_copied && policy_ == OverlapPolicy::kSkip) {
        progress_.apply_update(SpoolProgress::make_run_update(id, UINT64_MAX));
        return "";
      }
      if (is_copied && !sends_ambiguous_frames(policy_)) {
        return "the feed has another input that may have their packets; --overlap skip deletes "
               "them, and --overlap append sends them";
      }
      if (!last_index && std::cmp_less_equal(run, lookup.omitted_time) &&
          !sends_ambiguous_frames(policy_)) {
        return "retention has deleted the records that show whether the feed has them; --overlap "
               "append sends them";
      }
      if (period) {
        state_unobserved_time(*pending);
        ledger_.extend_horizon(*period);
      }
    }
    if (last_index) {
      progress_.apply_update(SpoolProgress::make_run_update(id, *last_index));
    }
    return "";
  }

 private:
  struct Lookup {
    std::string cursor;  // Empty if there is none.
    UnixMicros omitted_time = 0;
  };

  Result<Lookup> fetch_newest_cursor(std::uint64_t alias) {
    wire::OpenSessionRequest request;
    request.add_input_aliases(alias);
    TRAFMAT_ASSIGN(const wire::OpenSessionResponse response,
                   runtime_.run_blocking(writer_.continue_session(std::move(request))));
    return Lookup{response.input_cursors().empty() ? "" : response.input_cursors(0),
                  response.omitted_inputs_time()};
  }

  // Returns the capture times of a run, unless it is known to be from a .hdr pipe.
  [[nodiscard]] std::optional<CaptureRange> estimate_period(const Descriptor& frame,
                                                            const Descriptor& last_frame) const {
    const auto end = static_cast<CaptureTime>(
        std::max(spool_.read_write_time(frame), spool_.read_write_time(last_frame)));
    const wire::FrameAnnotations& annotations = frame.annotations();
    if (frame.run() <= kMaxVersion1Run) {
      return CaptureRange{0, end};
    }
    if (!annotations.is_live() && !annotations.has_stream_input()) {
      return std::nullopt;
    }
    return CaptureRange{std::min(end, frame.run() - (annotations.is_live() ? 0 : kMaxPacketAge)),
                        end};
  }

  Result<bool> has_copy(const Descriptor& frame, const std::optional<CaptureRange>& period) {
    const auto& aliases = frame.annotations().stream_input().aliases();
    if (aliases.size() > kOwnAliasIndex && aliases[kCaptureAliasIndex] != kSocketAlias) {
      TRAFMAT_ASSIGN(const Lookup capture, fetch_newest_cursor(aliases[kCaptureAliasIndex]));
      TRAFMAT_ASSIGN(const Lookup own, fetch_newest_cursor(aliases[kOwnAliasIndex]));
      if (capture.cursor != own.cursor) {
        return true;
      }
    }
    return period && std::ranges::any_of(ledger_.get_entries(), [&](const auto& element) {
             const LedgerEntry& entry = *element.second;
             return !entry.is_hdr && entry.legacy_cursor.empty() &&
                    entry.get_period().intersects(*period);
           });
  }

  // Those releases stated the gap before a live run only when they sent its first frame.
  void state_unobserved_time(Descriptor& frame) const {
    const CaptureTime last_time = ledger_.get_max_capture_time();
    if (frame.index() == 0 && frame.annotations().is_live() && last_time != 0) {
      auto& events = *frame.mutable_annotations()->mutable_losses();
      events.Add()->set_unobserved_microseconds(std::max(frame.run(), last_time + 1) - last_time);
      std::ranges::sort(events, {}, &wire::LossEvent::valid_offset);
    }
  }

  Runtime& runtime_;
  SessionWriter& writer_;
  const Spool& spool_;
  OverlapPolicy policy_;
  SpoolProgress& progress_;
  InputLedger& ledger_;
};

}  // namespace

Result<std::set<std::string>> import_legacy_runs(Runtime& runtime, SessionWriter& writer,
                                                 OverlapPolicy policy,
                                                 std::vector<Descriptor>& frames,
                                                 SpoolProgress& progress, InputLedger& ledger) {
  LegacyRunImporter importer(runtime, writer, policy, progress, ledger);
  std::set<std::string> warnings;
  std::set<std::uint64_t> retained_runs;
  for (std::span<Descriptor> remaining = frames; !remaining.empty();) {
    const std::uint64_t run = remaining.front().run();
    const std::span<Descriptor> run_frames =
        std::ranges::equal_range(remaining, run, {}, &Descriptor::run);
    remaining = remaining.subspan(run_frames.size());
    if (std::ranges::any_of(run_frames, &Descriptor::has_extent)) {
      continue;
    }
    TRAFMAT_ASSIGN(const std::string reason, importer.import_run(run_frames));
    if (!reason.empty()) {
      retained_runs.insert(run);
      warnings.insert(fmt::format("{}/{:016x}-* are not sent, because {}",
                                  writer.get_spool()->get_directory().string(), run, reason));
    }
  }
  std::erase_if(frames,
                [&](const Descriptor& frame) { return retained_runs.contains(frame.run()); });
  return warnings;
}

}  // namespace trafmat
