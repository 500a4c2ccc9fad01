#include <algorithm>
#include <utility>

#include "collector/follow/directory_tracker.h"
#include "simulation/collector_commands.h"

namespace trafmat::simulation {
namespace {

constexpr Duration kListingInterval = 100ms;

// DirectoryFollower on the real DirectoryTracker and DirectoryEvents.
class Follower final : public CollectorProcess {
 public:
  Follower(CollectorWorld& world, std::optional<std::size_t> max_event_count)
      : CollectorProcess(world, nullptr), lister_(simulator_, world.files, max_event_count) {
    trace_event("follows the directory");
    update_listing();
    // On an empty feed, only an unknown loss can state a missing file, and that requires its
    // events.
    for (const std::string& path : world.files.list_paths()) {
      if (max_event_count < 1000) {
        break;
      }
      first_packet_ =
          std::max(first_packet_.value_or(0), world.files.find_file(path)->packets.begin);
    }
  }

 private:
  Task<Status> run_command() override {
    TRAFMAT_CO_TRY(co_await wait_for_ledger());
    while (!is_stopped_) {
      TRAFMAT_CO_TRY(co_await run_follow_step(/*is_stopping=*/false));
    }
    if (lister_.is_listing()) {
      update_listing();
    }
    update_listing();
    TRAFMAT_CO_TRY(co_await run_follow_step(/*is_stopping=*/true));
    TRAFMAT_CO_TRY(co_await flush_ledger());
    if (first_packet_ && has_sent_records_) {
      world_.checker.require_continuity_from(*first_packet_);
    }
    co_return Status{};
  }

  void advance_threads() override {
    if (is_stopped_) {
      return;
    }
    lister_.read_events();
    if (lister_.is_listing() || simulator_.get_time() >= listing_time_) {
      if (!lister_.is_listing() && simulator_.draw_boolean(0.2)) {
        lister_.begin_listing();
      } else {
        update_listing();
      }
    }
  }

  void update_listing() {
    if (!lister_.is_listing()) {
      lister_.begin_listing();
    }
    DirectoryListing listing = lister_.end_listing();
    listing.directory_key = SimulatedFiles::kDirectory;
    if (world_.defect == CollectorDefect::kIgnoredRemovals) {
      listing.removals.clear();
    }
    for (const UnlistedRemoval& removal : listing.removals) {
      simulator_.count_situation("removal between listings");
      trace_event("unlisted removal of {}", removal.path);
      // Another collector can have had it, but nothing shows what it had.
      if (!removal.listed_id && !world_.files.find_file(removal.path)) {
        world_.checker.record_harmful_fault("file deleted before its first listing");
      }
    }
    tracker_.apply_listing(listing, simulator_.get_time());
    listing_time_ = simulator_.get_time() + kListingInterval;
    if (world_.defect == CollectorDefect::kLossAtEveryRemovedFile && ledger_ &&
        std::exchange(file_count_, listing.entries.size()) > listing.entries.size()) {
      false_loss_count_ = 1;
    }
  }

  Task<Status> run_follow_step(bool is_stopping) {
    tracker_.advance_watermark(*ledger_);
    FollowStep step = tracker_.take_step(*ledger_, simulator_.get_time(), is_stopping);
    std::erase_if(step.warnings,
                  [](const std::string& warning) { return !warning.ends_with("unknown size"); });
    TRAFMAT_CHECK(!step.error && step.warnings.size() == step.loss.unknown_loss_count);
    step.warnings.insert(step.warnings.end(), std::exchange(false_loss_count_, 0), "a file");
    for (const std::string& warning : step.warnings) {
      trace_event("warning: {}", warning);
      state_loss({.unknown_loss_count = 1}, warning.substr(0, warning.find(':')));
    }
    if (const std::uint64_t duration = step.loss.unobserved_microseconds; duration != 0) {
      state_loss({.unobserved_microseconds = duration}, "");
    }
    const bool had_file = std::exchange(has_read_file_, step.file.has_value());
    if (step.needs_flush || (had_file && !step.file)) {
      TRAFMAT_CO_TRY(co_await flush_ledger());
    }
    TRAFMAT_CO_TRY(co_await yield_step());
    if (step.file) {
      co_return co_await collect_entry(*step.file, step);
    }
    co_return Status{};
  }

  Task<Status> collect_entry(const ListingEntry& entry, const FollowStep& step) {
    const InodePtr file = world_.files.find_file(entry.path);
    const FileHead head = file ? world_.files.read_head(*file) : FileHead{};
    if (!file || file->status.id != entry.status.id || head.kind != entry.head.kind ||
        !head.fingerprint.starts_with(entry.head.fingerprint)) {
      tracker_.abandon_file();
      co_return Status{};
    }
    const PacketIndex first_packet = file->packets.begin;
    FileStatus status;
    const auto may_grow = [&] {
      status = file->status;
      tracker_.advance_watermark(*ledger_);
      return tracker_.may_grow(status, simulator_.get_time());
    };
    FileInput input{entry.path,
                    file,
                    nullptr,
                    /*is_followed=*/true,
                    step.follows_unobserved_time,
                    step.is_running_capture};
    if (may_grow() && head.kind == FileHead::Kind::kRecords && !head.is_compressed) {
      input.may_grow = may_grow;
    }
    TRAFMAT_CO_ASSIGN(const InputOutcome outcome, co_await collect_file(input));
    // Nothing shows whether packets were appended directly before that.
    if (outcome.error && outcome.error->code == ErrorCode::kNotFound &&
        file->packets.begin != first_packet) {
      world_.checker.record_harmful_fault("file reused while it is read");
    }
    has_sent_records_ |= outcome.sent_record_count != 0;
    tracker_.finish_file(outcome, status);
    co_return Status{};
  }

  SimulatedLister lister_;
  DirectoryTracker tracker_;
  TimePoint listing_time_;
  std::optional<PacketIndex> first_packet_;  // Of the newest file of the first listing.
  bool has_read_file_ = false;               // In the previous step.
  bool has_sent_records_ = false;
  // Of CollectorDefect::kLossAtEveryRemovedFile.
  std::size_t file_count_ = 0;
  std::size_t false_loss_count_ = 0;
};

class FileCommand final : public CollectorProcess {
 public:
  FileCommand(CollectorWorld& world, SimulatedSpool* spool, std::vector<std::string> paths)
      : CollectorProcess(world, spool), paths_(std::move(paths)) {
    trace_event("collects {} files", paths_.size());
  }

 private:
  Task<Status> run_command() override {
    TRAFMAT_CO_TRY(co_await wait_for_ledger());
    std::vector<OffsetRange> collected_ranges;
    for (const std::string& path : paths_) {
      const FileInput input{path, world_.files.find_file(path)};
      if (!input.file || is_stopped_) {
        continue;
      }
      const OffsetRange packets = input.file->packets;
      TRAFMAT_CO_ASSIGN(const InputOutcome outcome, co_await collect_file(input));
      if (outcome.is_complete) {
        collected_ranges.push_back(packets);
      } else if (outcome.error && outcome.error->code == ErrorCode::kConflict &&
                 !outcome.is_shorter_version) {
        world_.checker.record_refusal();
      }
    }
    TRAFMAT_CO_TRY(co_await flush_ledger());
    for (const OffsetRange packets : collected_ranges) {
      world_.checker.require_packets(packets);
    }
    co_return Status{};
  }

  std::vector<std::string> paths_;
};

}  // namespace

std::unique_ptr<CollectorProcess> make_follower(CollectorWorld& world,
                                                std::optional<std::size_t> max_event_count) {
  return std::make_unique<Follower>(world, max_event_count);
}

std::unique_ptr<CollectorProcess> make_file_command(CollectorWorld& world, SimulatedSpool* spool,
                                                    std::vector<std::string> paths) {
  return std::make_unique<FileCommand>(world, spool, std::move(paths));
}

}  // namespace trafmat::simulation
