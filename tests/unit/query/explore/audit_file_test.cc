#include "query/explore/audit_file.h"

#include <gmock/gmock.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <boost/json/serialize.hpp>
#include <fstream>
#include <ranges>

#include "common/file.h"
#include "support/test_utilities.h"

namespace trafmat {
namespace {

using testing::ElementsAre;

thread_local int fsync_count = 0;

boost::json::object make_fields(UnixMicros time, std::string_view text = "") {
  return {{"time", format_time(time)}, {"node", 7}, {"text", text}};
}

std::string make_record(UnixMicros time, std::string_view text = "") {
  return encode_audit_record(make_fields(time, text));
}

class AuditFileTest : public testing::Test {
 protected:
  std::vector<std::string> list_records(AuditKey before = {INT64_MAX}, std::size_t limit = 10) {
    const AuditPage page = file_.read_page(before, limit).value();
    const auto records = page.get_records() | std::views::values;
    return {records.begin(), records.end()};
  }

  const TemporaryDirectory directory_;
  const std::filesystem::path path_ = directory_.get_path() / "audit.jsonl";
  AuditFile file_{path_, [](boost::json::object& fields) { fields["text"] = "upgraded"; }};
};

TEST_F(AuditFileTest, TornRecordHidesNeitherEarlierNorLaterRecords) {
  ASSERT_OK(file_.append_record(make_record(1)));
  ASSERT_OK(file_.append_record(make_record(2)));
  std::filesystem::resize_file(path_, std::filesystem::file_size(path_) - 5);
  ASSERT_OK(file_.append_record(make_record(3)));
  EXPECT_THAT(list_records(), ElementsAre(make_record(3), make_record(1)));
}

TEST_F(AuditFileTest, AppendSyncsOnlyTheRecord) {
  ASSERT_OK(file_.append_record(make_record(1)));
  fsync_count = 0;
  ASSERT_OK(file_.append_record(make_record(2)));
  EXPECT_EQ(fsync_count, 1);  // Of the directory. The file has O_DSYNC.
  EXPECT_EQ(read_expected_audit_keys(path_),
            format_audit_keys({verify_audit_record(make_record(2))->key}));
}

TEST_F(AuditFileTest, LostKeyLineCountsOnlyWhileItsRecordIsAbsent) {
  const AuditKey key = verify_audit_record(make_record(1))->key;
  ASSERT_OK(write_file_atomically(path_, format_lost_key_line(key) + "\n"));
  EXPECT_THAT(file_.list_lost_keys().value(), ElementsAre(key));
  ASSERT_OK(file_.append_record(make_record(1)));
  EXPECT_THAT(file_.list_lost_keys().value(), ElementsAre());
  EXPECT_EQ(file_.get_loss_count(), 1);
  EXPECT_EQ(file_.get_damage_count(), 0);
}

TEST_F(AuditFileTest, MissingFileIsEmptyButUnreadableFileIsAnError) {
  EXPECT_THAT(list_records(), ElementsAre());
  std::filesystem::create_directories(path_ / "entry");
  EXPECT_FALSE(file_.read_page({INT64_MAX}, 10).ok());
}

TEST_F(AuditFileTest, RestoringAddsEachMissingRecordOnce) {
  ASSERT_OK(file_.append_record(make_record(2)));
  ASSERT_OK(file_.restore_records(std::vector{make_record(1), make_record(2), make_record(3)}));
  EXPECT_EQ(*read_file(path_),
            fmt::format("{}\n{}\n{}\n", make_record(2), make_record(1), make_record(3)));
  std::vector<AuditKey> keys = file_.list_keys(7, {}, 10).value();
  for (const UnixMicros time : {3, 2, 1}) {
    EXPECT_THAT(file_.read_records(keys, 1).value(), ElementsAre(make_record(time)));
  }
  EXPECT_TRUE(keys.empty());
}

TEST_F(AuditFileTest, NoFlippedBitYieldsARecord) {
  const std::string record = make_record(1, "ana");
  for (std::size_t bit = 0; bit < 8 * record.size(); ++bit) {
    std::string damaged = record;
    damaged[bit / 8] = static_cast<char>(damaged[bit / 8] ^ (1 << (bit % 8)));
    EXPECT_FALSE(verify_audit_record(damaged) || parse_unchecked_audit_record(damaged)) << damaged;
  }
}

TEST_F(AuditFileTest, RecordThatIsDamagedAfterIndexingBecomesMissing) {
  ASSERT_OK(file_.append_record(make_record(1, "ana")));
  const std::vector<AuditKey> keys = file_.list_keys(7, {}, 10).value();
  const AuditDigests digests = file_.get_digests().value();
  std::fstream(path_).seekp(static_cast<std::streamoff>(make_record(1, "ana").find("ana"))) << 'c';

  EXPECT_THAT(list_records(), ElementsAre());
  EXPECT_EQ(*file_.find_missing_keys(keys), keys);
  ASSERT_OK(file_.restore_records(std::vector{make_record(1, "ana")}));
  EXPECT_EQ(*file_.get_digests(), digests);
}

TEST_F(AuditFileTest, RecordsOfFormat1AreConverted) {
  ASSERT_OK(write_file_atomically(path_, boost::json::serialize(make_fields(1)) + "\ntorn"));
  EXPECT_THAT(list_records(), ElementsAre(make_record(1, "upgraded")));
  EXPECT_EQ(*read_file(path_), make_record(1, "upgraded") + "\ntorn\n");
}

TEST_F(AuditFileTest, PageKeepsTheNewestDistinctRecordsBeforeItsTime) {
  for (const UnixMicros time : {4, 1, 5, 4, 3, 6, 2}) {
    ASSERT_OK(file_.append_record(make_record(time)));
  }
  EXPECT_THAT(list_records({5}, 2), ElementsAre(make_record(4), make_record(3)));
}

TEST(AuditPageTest, KeepsTheNewestDistinctRecordsUpToItsLimit) {
  AuditPage page(2);
  for (const UnixMicros time : {4, 1, 4, 3, 2}) {
    page.add_record({time}, make_record(time));
  }
  EXPECT_THAT(page.get_records(),
              ElementsAre(testing::Key(AuditKey{4}), testing::Key(AuditKey{3})));
}

TEST(AuditPageTest, EndsWithTheRecordThatFillsIt) {
  AuditPage page(10);
  for (const UnixMicros time : {1, 4, 2, 4, 3}) {
    page.add_record({time}, std::string(AuditPage::kMaxBytes / 2, 'x'));
  }
  EXPECT_TRUE(page.is_full());
  EXPECT_THAT(page.get_records(),
              ElementsAre(testing::Key(AuditKey{4}), testing::Key(AuditKey{3})));
}

}  // namespace
}  // namespace trafmat

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" int fsync(int descriptor) {
  ++trafmat::fsync_count;
  return static_cast<int>(syscall(SYS_fsync, descriptor));
}
