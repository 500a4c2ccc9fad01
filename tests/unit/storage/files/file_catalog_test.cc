#include "storage/files/file_catalog.h"

#include <xxhash.h>

#include <array>
#include <fstream>

#include "protocol/file_catalog.pb.h"
#include "unit/storage/files/read_fault.h"
#include "unit/storage/files/segment_store_fixture.h"

namespace trafmat {
namespace {

using namespace std::chrono_literals;

// kSegment is closed and in the catalog.
class FileCatalogTest : public SegmentStoreTest {
 protected:
  void SetUp() override {
    config_.min_cataloged_file_count = 1;
    config_.catalog_interval = 10ms;
    SegmentStoreTest::SetUp();
    for (int index = 0; index < 20; ++index) {
      ASSERT_OK(append_record(20'000));
    }
    ASSERT_OK(wait_for_result(store_->close_segment(kSegment)));
    // Only a file that is a few seconds old gets an entry.
    std::filesystem::last_write_time(get_path(), std::filesystem::last_write_time(get_path()) - 1h);
    ASSERT_TRUE(wait_until([&] { return count_entries() == 1; }));
  }

  [[nodiscard]] std::size_t count_entries() const {
    return FileCatalog(config_.directory).load_entries().size();
  }
};

TEST_F(FileCatalogTest, StartOpensNoCatalogedFile) {
  const SegmentInfo expected = get_info();
  {
    const ScopedOpenFault fault(get_path(), EACCES);
    reopen_store();
  }
  EXPECT_EQ(get_info(), expected);
  const SegmentReadRequest request{.range = records_[10].metadata.sequences};
  EXPECT_LT(store_->estimate_record_bytes(kSegment, request), expected.byte_count / 2);
  expect_records(read_records(request), std::span(records_).subspan(10, 1));
  expect_records(read_records(), records_);
}

TEST_F(FileCatalogTest, ChangedFileIsReadInsteadOfItsEntry) {
  store_.reset();
  std::filesystem::resize_file(get_path(), 100'000);
  reopen_store();
  EXPECT_FALSE(get_info().is_closed);
  EXPECT_LT(get_info().sequences.end, records_.back().metadata.sequences.end);
}

TEST_F(FileCatalogTest, DamagedCatalogIsIgnoredAndWrittenAgain) {
  const SegmentInfo expected = get_info();
  store_.reset();
  std::fstream(config_.directory / "catalog", std::ios::in | std::ios::out).seekp(40) << "damage";
  ASSERT_EQ(count_entries(), 0U);
  reopen_store();
  EXPECT_EQ(get_info(), expected);
  EXPECT_TRUE(wait_until([&] { return count_entries() == 1; }));
}

TEST_F(FileCatalogTest, MalformedEntryWithAValidChecksumIsIgnored) {
  store_.reset();
  wire::CatalogBatch batch;
  batch.set_format_version(1);
  batch.add_entries()->add_feeds(0);  // Without the feed's counts.
  const std::string message = batch.SerializeAsString();
  const std::array<std::uint64_t, 2> header = {message.size(),
                                               XXH3_64bits(message.data(), message.size())};
  std::ofstream(config_.directory / "catalog", std::ios::app)
      << std::string_view(reinterpret_cast<const char*>(header.data()), sizeof(header)) << message;
  EXPECT_EQ(count_entries(), 1U);
}

TEST_F(FileCatalogTest, EntriesOfRemovedFilesAreDropped) {
  // A closed segment that is too new for an entry keeps the catalog in use.
  constexpr SegmentId kOther{3, 2, 2};
  ASSERT_OK(wait_for_result(store_->create_segment(kOther, "header")));
  store_->append_records(kOther, {generate_record(10)}, false, [](const Status&) {});
  ASSERT_OK(wait_for_result(store_->close_segment(kOther)));
  const std::filesystem::path other_path = config_.directory / format_segment_name(kOther);
  std::filesystem::last_write_time(other_path, std::filesystem::last_write_time(other_path) + 1h);
  ASSERT_OK(wait_for_result(store_->remove_segment(kSegment)));
  EXPECT_TRUE(wait_until([&] { return count_entries() == 0; }));
}

}  // namespace
}  // namespace trafmat
