#include "server/backup/backup_directory.h"

#include <gtest/gtest.h>

#include "storage/log/wire_format.h"

namespace trafmat {
namespace {

TEST(BackupDirectoryTest, AdjacentAcceptedLossesCoverOneIncompleteRange) {
  wire::BackupManifest manifest;
  BackupLog& log = *manifest.add_logs();
  auto& range = *log.add_files()->add_incomplete_ranges();
  range.set_sequence_end(200);
  range.set_valid_end(200);

  *log.mutable_accepted_losses() = to_wire(AcceptedLosses{.parts = {{0, 100}, {100, 200}}});
  EXPECT_TRUE(list_incomplete_ranges(manifest).empty());

  *log.mutable_accepted_losses() = to_wire(AcceptedLosses{.parts = {{0, 100}, {101, 200}}});
  EXPECT_EQ(list_incomplete_ranges(manifest).size(), 1U);
}

}  // namespace
}  // namespace trafmat
