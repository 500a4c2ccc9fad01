#include "collector/follow/directory_follower.h"

#include <algorithm>
#include <chrono>
#include <mutex>
#include <thread>

#include "collector/follow/directory_lister.h"
#include "collector/follow/directory_tracker.h"

namespace trafmat {
namespace {

constexpr Duration kMinListingInterval = std::chrono::milliseconds(100);
// The pause after a slow listing is this many times its duration.
constexpr int kListingPauseFactor = 4;
constexpr Duration kPollInterval = std::chrono::milliseconds(10);

class DirectoryFollower {
 public:
  DirectoryFollower(const std::string& directory, const InputSettings& settings,
                    InputCollector& collector, const StopFlag& stop,
                    const FollowCallbacks& callbacks)
      : settings_(settings),
        collector_(collector),
        stop_(stop),
        callbacks_(callbacks),
        lister_(directory, settings) {}

  Status collect_files() {
    if (const Status status = lister_.watch_directory(); !status) {
      callbacks_.on_warning(status.error().message +
                            "; the time between two files counts as unobserved");
    }
    // An unusable directory must not fence the feed's collector.
    TRAFMAT_TRY(update_listing());
    {
      const std::jthread thread([this](const std::stop_token& stop) { run_listing_loop(stop); });
      TRAFMAT_TRY(collector_.wait_for_ledger());
      while (!stop_) {
        TRAFMAT_TRY(run_step(/*is_stopping=*/false));
      }
    }
    TRAFMAT_TRY(update_listing());
    return run_step(/*is_stopping=*/true);
  }

 private:
  Status update_listing() {
    const Result<DirectoryListing> listing = lister_.list_files();
    const std::lock_guard lock(mutex_);
    if (listing.ok()) {
      tracker_.apply_listing(*listing, Clock::now());
    } else {
      listing_status_ = listing.error();
    }
    return listing_status_;
  }

  void run_listing_loop(const std::stop_token& stop) {
    TimePoint listing_time = Clock::now() + kMinListingInterval;
    for (; !stop.stop_requested(); std::this_thread::sleep_for(kPollInterval)) {
      lister_.read_events();
      if (const TimePoint begin = Clock::now(); begin >= listing_time) {
        if (!update_listing()) {
          return;
        }
        listing_time =
            begin + std::max(kMinListingInterval, kListingPauseFactor * (Clock::now() - begin));
      }
    }
  }

  Status run_step(bool is_stopping) {
    std::unique_lock lock(mutex_);
    TRAFMAT_TRY(Status(listing_status_));
    tracker_.advance_watermark(collector_.get_ledger());
    const FollowStep step = tracker_.take_step(collector_.get_ledger(), Clock::now(), is_stopping);
    lock.unlock();

    for (const std::string& warning : step.warnings) {
      callbacks_.on_warning(warning);
    }
    if (!step.loss.is_empty()) {
      TRAFMAT_TRY(collector_.state_loss(step.loss));
    }
    // A file can end with a count of drops, which no later record may carry.
    if (step.needs_flush || (!step.file && has_read_file_)) {
      TRAFMAT_TRY(collector_.flush());
    }
    has_read_file_ = step.file.has_value();
    if (step.error) {
      return *step.error;
    }
    if (step.file) {
      return collect_file(*step.file, step);
    }
    std::this_thread::sleep_for(kPollInterval);
    return {};
  }

  Status collect_file(const ListingEntry& entry, const FollowStep& step) {
    std::optional<Input> input = open_listing_entry(entry, settings_);
    if (!input) {
      {
        const std::lock_guard lock(mutex_);
        tracker_.abandon_file();
      }
      std::this_thread::sleep_for(kPollInterval);
      return {};
    }
    TRAFMAT_ASSIGN(FileStatus status, input->read_status());
    input->has_successor = true;
    input->is_followed = true;
    input->is_running_capture = step.is_running_capture;
    input->follows_unobserved_time = step.follows_unobserved_time;
    input->overwritten_size = step.overwritten_size;
    const auto may_grow = [&] {
      if (const Result<FileStatus> current = input->read_status(); current.ok()) {
        status = *current;
      }
      const std::lock_guard lock(mutex_);
      tracker_.advance_watermark(collector_.get_ledger());
      return listing_status_.ok() && tracker_.may_grow(status, Clock::now());
    };
    if ((may_grow() || step.is_late_upload) && entry.head.kind == FileHead::Kind::kRecords &&
        !entry.head.is_compressed) {
      input->may_grow = may_grow;
    }
    TRAFMAT_ASSIGN(const InputOutcome outcome, collector_.collect_file(*input));
    if (outcome.error && outcome.needs_option) {
      return *outcome.error;  // The later files would be refused too.
    }
    callbacks_.on_input(*input, outcome);
    const std::lock_guard lock(mutex_);
    tracker_.finish_file(outcome, status);
    return {};
  }

  const InputSettings& settings_;
  InputCollector& collector_;
  const StopFlag& stop_;
  const FollowCallbacks& callbacks_;
  DirectoryLister lister_;      // Only the listing thread uses it while that runs.
  bool has_read_file_ = false;  // In the previous step.

  std::mutex mutex_;  // Guards the next members.
  DirectoryTracker tracker_;
  Status listing_status_;
};

}  // namespace

Status follow_directory(const std::string& directory, const InputSettings& settings,
                        InputCollector& collector, const StopFlag& stop,
                        const FollowCallbacks& callbacks) {
  const Status status =
      DirectoryFollower(directory, settings, collector, stop, callbacks).collect_files();
  const Status flush_status = collector.flush();
  return status ? flush_status : status;
}

}  // namespace trafmat
