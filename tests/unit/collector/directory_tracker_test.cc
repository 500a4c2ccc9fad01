#include "collector/follow/directory_tracker.h"

#include <gtest/gtest.h>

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

}  // namespace
}  // namespace trafmat
