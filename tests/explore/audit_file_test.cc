#include "explore/audit_file.h"

#include <gmock/gmock.h>

#include "support/test_utilities.h"

namespace trafmat {
namespace {

using testing::ElementsAre;

std::string make_record(UnixMicros time) {
  return fmt::format(R"({{"time":"{}","node":7}})", format_time(time));
}

TEST(AuditFileTest, TornRecordHidesNeitherEarlierNorLaterRecords) {
  const TemporaryDirectory directory;
  const std::filesystem::path path = directory.get_path() / "audit.jsonl";
  ASSERT_OK(append_audit_record(path, make_record(1)));
  ASSERT_OK(append_audit_record(path, make_record(2)));
  std::filesystem::resize_file(path, std::filesystem::file_size(path) - 5);
  ASSERT_OK(append_audit_record(path, make_record(3)));

  AuditPage page(INT64_MAX, 10);
  ASSERT_OK(read_audit_records(path, page));
  EXPECT_THAT(page.get_records(), ElementsAre(make_record(3), make_record(1)));
}

TEST(AuditFileTest, MissingFileIsEmptyButUnreadableFileIsAnError) {
  const TemporaryDirectory directory;
  AuditPage page(INT64_MAX, 10);
  EXPECT_OK(read_audit_records(directory.get_path() / "absent", page));
  EXPECT_FALSE(read_audit_records(directory.get_path(), page).ok());
}

TEST(AuditFileTest, ChunksHoldEachRestoredRecordOnce) {
  const TemporaryDirectory directory;
  const std::filesystem::path path = directory.get_path() / "audit.jsonl";
  ASSERT_OK(append_audit_record(path, make_record(2)));
  ASSERT_OK(restore_audit_records(path, {make_record(1), make_record(2), make_record(3)}));

  AuditChunk chunk;
  for (const UnixMicros time : {2, 1, 3}) {
    chunk = read_audit_chunk(path, chunk.end_offset, 1).value();
    EXPECT_THAT(chunk.records[7], ElementsAre(make_record(time)));
  }
  EXPECT_EQ(read_audit_chunk(path, chunk.end_offset, 1)->end_offset, chunk.end_offset);
}

TEST(AuditPageTest, KeepsTheNewestDistinctRecordsBeforeItsTime) {
  AuditPage page(5, 2);
  for (const UnixMicros time : {4, 1, 5, 4, 3, 6, 2}) {
    page.add_record(make_record(time));
  }
  EXPECT_THAT(page.get_records(), ElementsAre(make_record(4), make_record(3)));
}

}  // namespace
}  // namespace trafmat
