#include "collector/follow/directory_tracker.h"

#include <gtest/gtest.h>

#include "collector/follow/directory_events.h"

namespace trafmat {
namespace {

ListingEntry make_listed_capture(std::uint64_t number) {
  return {.path = "/captures/" + std::to_string(number),
          .status = {.id = {.inode = number}, .size = 100, .modification_time = 5},
          .head = {.kind = FileHead::Kind::kRecords,
                   .fingerprint = std::to_string(number),
                   .first_key = {number * 100, 1},
                   .content_size = 100}};
}

// Returns the losses of a follower whose second listing lacks `file`, before it has read any file.
// The ledger has evicted capture 1, and has capture 2.
std::uint64_t count_losses_of_removal(const ListingEntry& file) {
  InputLedger ledger(std::string(32, 'k'), /*max_entry_count=*/1);
  for (const std::uint64_t number : {1, 2}) {
    const ListingEntry capture = make_listed_capture(number);
    LedgerEntry entry{.id = number,
                      .is_closed = true,
                      .first_key = capture.head.first_key,
                      .chain = {.record_count = 1},
                      .files = {{capture.path, capture.status}}};
    entry.ranges[kUnnamedInterface].add_range({number * 100, number * 100});
    ledger.put_entry(std::move(entry));
  }
  EXPECT_EQ(ledger.find_entry(1), nullptr);
  DirectoryTracker tracker;
  tracker.apply_listing({.entries = {file, make_listed_capture(2)}}, {});
  tracker.apply_listing({.entries = {make_listed_capture(2)}}, {});
  return tracker.take_step(ledger, {}, /*is_stopping=*/true).loss.unknown_loss_count;
}

TEST(DirectoryTrackerTest, RemovalOfAnEvictedFileIsALossOnlyIfItHasChanged) {
  ListingEntry file = make_listed_capture(1);
  EXPECT_EQ(count_losses_of_removal(file), 0U);
  ++file.status.size;
  EXPECT_EQ(count_losses_of_removal(file), 1U);
}

// A capture program writes file 1 until 9.5 s, and its close is read at 10 s. Returns whether a gap
// precedes file 2, which is opened and gets its first packet that many milliseconds later. Each
// read of events follows the previous one by `read_interval_ms`.
bool has_gap_after_close(int open_delay_ms, int packet_delay_ms, int read_interval_ms = 10) {
  using Kind = DirectoryEvent::Kind;
  const auto get_time = [](int delay_ms) -> CaptureTime { return 1000 * (10'000 + delay_ms); };
  DirectoryEvents events;
  const auto apply_event = [&](Kind kind, std::uint64_t number, int delay_ms) {
    events.apply_event({kind,
                        make_listed_capture(number).path,
                        0,
                        {get_time(delay_ms - read_interval_ms), get_time(delay_ms)}});
  };
  DirectoryTracker tracker;
  InputLedger ledger(std::string(32, 'k'));
  DirectoryListing listing;
  const auto read_next_file = [&](std::uint64_t number, CaptureTime first_time) {
    listing.entries.push_back(make_listed_capture(number));
    listing.entries.back().head.first_key.time = first_time;
    listing.entries.back().status.modification_time = 9'500'000'000;
    events.begin_listing();
    events.end_listing(listing);
    tracker.apply_listing(listing, {});
    const FollowStep step = tracker.take_step(ledger, {});
    tracker.finish_file({.is_complete = true, .record_count = 1, .sent_record_count = 1},
                        step.file.value().status);
    return step.follows_unobserved_time;
  };
  tracker.apply_listing({}, {});
  apply_event(Kind::kCreate, 1, -5000);
  read_next_file(1, get_time(-5000));
  apply_event(Kind::kCloseWrite, 1, 0);
  apply_event(Kind::kCreate, 2, open_delay_ms);
  return read_next_file(2, get_time(packet_delay_ms));
}

TEST(DirectoryTrackerTest, RestartOfTheCaptureProgramBetweenTwoListingsIsAGap) {
  EXPECT_TRUE(has_gap_after_close(20, 21));
  EXPECT_FALSE(has_gap_after_close(20, -1));   // A slow rotation.
  EXPECT_FALSE(has_gap_after_close(0, 5000));  // A rotation by a timer, on a quiet link.
  EXPECT_FALSE(has_gap_after_close(10, 5000));
}

TEST(DirectoryTrackerTest, RotationDuringAPauseIsAGapUnlessTheLastWriteAdjoinsIt) {
  EXPECT_FALSE(has_gap_after_close(0, -490, 1000));
  EXPECT_TRUE(has_gap_after_close(0, -400, 1000));
}

}  // namespace
}  // namespace trafmat
