#include <fstream>

#include "storage/files/segment_format.h"
#include "storage/files/segment_reader.h"
#include "unit/storage/log/log_fixture.h"

namespace trafmat {
namespace {

using namespace std::chrono_literals;

class DiskDamageTest : public LogFixture {};

TEST_F(DiskDamageTest, ScrubberRepairsACorruptFileHeader) {
  options_.log.scrub_interval = 100ms;
  start_cluster(3);
  append_until(42);
  ASSERT_TRUE(wait_until([&] { return stores_all_records(2, 42); }));
  const SegmentId id = cluster_->get_log_node(2).store->list_segments().front().id;
  const auto path = cluster_->get_node(2).data_directory / "segments" / format_segment_name(id);

  std::fstream(path, std::ios::in | std::ios::out).seekp(40) << "corrupt" << std::flush;

  EXPECT_TRUE(wait_until([&] {
    const Result<LoadedSegment> segment = load_segment_file(path, id);
    return segment && !segment->index.info.is_damaged && stores_all_records(2, 42);
  }));
}

TEST_F(DiskDamageTest, OnlyCopyCountsAgainOnceItIsReadable) {
  start_cluster(1);
  append_until(42);
  const SegmentId id = cluster_->get_log_node(0).store->list_segments().front().id;
  const auto path = cluster_->get_node(0).data_directory / "segments" / format_segment_name(id);
  ASSERT_TRUE(
      wait_until([&] { return cluster_->get_log_node(0).store->find_segment(id)->is_closed; }));
  cluster_->stop_node(0);  // Empties the cache.
  cluster_->start_node(0);
  ASSERT_TRUE(wait_until_repaired());

  std::filesystem::rename(path, path.parent_path() / "hidden");
  EXPECT_FALSE(
      call_logs(0, [](LogService& logs) { return logs.read_by_sequence(0, {0, 1}, 0); }).ok());
  ASSERT_TRUE(wait_until([&] { return get_status().unavailable_segment_count == 1; }));
  std::filesystem::rename(path.parent_path() / "hidden", path);

  EXPECT_TRUE(wait_until_repaired());
}

TEST_F(DiskDamageTest, OnlyCopiesThatWereUnreadableAtTheStartCountAgain) {
  start_cluster(1);
  append_until(42);
  const std::filesystem::path directory = cluster_->get_node(0).data_directory / "segments";
  const SegmentId id = cluster_->get_log_node(0).store->list_segments().front().id;
  cluster_->stop_node(0);
  const auto set_first_bytes = [&](char value) {
    for (const auto& entry : std::filesystem::directory_iterator(directory)) {
      if (parse_segment_name(entry.path().filename().string())) {
        std::fstream(entry.path(), std::ios::in | std::ios::out) << value;
      }
    }
  };
  const auto first_byte =
      static_cast<char>(std::ifstream(directory / format_segment_name(id)).get());
  set_first_bytes('?');
  cluster_->start_node(0);
  ASSERT_TRUE(cluster_->get_log_node(0).store->list_segments().front().is_damaged);
  set_first_bytes(first_byte);

  ASSERT_TRUE(wait_until_repaired());
  expect_records(0, 0, 42);
}

TEST_F(DiskDamageTest, TwoCopiesThatAreCorruptInDifferentRecordsAreRepaired) {
  options_.log.scrub_interval = 100ms;
  start_cluster(2);
  append_until(40);
  const std::filesystem::path directory = cluster_->get_node(1).data_directory;
  cluster_->stop_node(1);
  corrupt_record(cluster_->get_node(0).data_directory, 1);
  corrupt_record(directory, 2);
  cluster_->start_node(1);

  expect_records(0, 0, 40);
  EXPECT_TRUE(wait_until([&] { return stores_all_records(0, 40) && stores_all_records(1, 40); }));
  EXPECT_TRUE(wait_until_repaired());
  for (const NodeId node : {0, 1}) {
    cluster_->stop_node(node);
    cluster_->start_node(node);
    EXPECT_TRUE(stores_all_records(node, 40));
  }
}

}  // namespace
}  // namespace trafmat
