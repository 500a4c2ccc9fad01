#include "explore/audit_file.h"

#include <gmock/gmock.h>

#include "support/test_utilities.h"

namespace trafmat {
namespace {

using testing::ElementsAre;

std::string make_record(UnixMicros time) {
  return fmt::format(R"({{"time":"{}"}})", format_time(time));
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

TEST(AuditPageTest, KeepsTheNewestDistinctRecordsBeforeItsTime) {
  AuditPage page(5, 2);
  for (const UnixMicros time : {4, 1, 5, 4, 3, 6, 2}) {
    page.add_record(make_record(time));
  }
  EXPECT_THAT(page.get_records(), ElementsAre(make_record(4), make_record(3)));
}

}  // namespace
}  // namespace trafmat
