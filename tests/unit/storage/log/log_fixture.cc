#include "unit/storage/log/log_fixture.h"

#include <algorithm>
#include <fstream>

#include "common/file.h"

namespace trafmat {

using namespace std::chrono_literals;

LogFixture::LogFixture() {
  options_.log.segment_bytes = 128 << 10;
  options_.log.repair_delay = 200ms;
  options_.log.exclusion_period = 500ms;
  options_.log.retention_delay = 0s;
}

void LogFixture::start_cluster(std::uint32_t node_count) {
  options_.node_count = node_count;
  cluster_.emplace(options_);
}

void LogFixture::append_until(std::uint64_t record_count) {
  constexpr std::uint64_t kPipelineDepth = 4;
  while (true) {
    const NodeId leader = cluster_->wait_for_leader(0);
    const std::shared_ptr<LogWriter> writer = cluster_->wait_for_writer(0);
    const std::uint64_t begin = writer->get_tail().sequence_end / pattern_.get_sequence(1);
    if (begin >= record_count) {
      return;
    }
    std::optional<Future<Status>> last_commit;
    for (std::uint64_t index = begin; index < std::min(begin + kPipelineDepth, record_count);
         ++index) {
      const Result<Future<Status>> commit = writer->append(pattern_.make_record(index));
      if (!commit.ok()) {
        break;
      }
      last_commit = *commit;
    }
    ASSERT_TRUE(!last_commit ||
                cluster_->get_node(leader).run_blocking(last_commit->wait_for(120s)));
  }
}

void LogFixture::expect_records(NodeId node, std::uint64_t begin, std::uint64_t end) {
  while (begin < end) {
    const OffsetRange sequences{pattern_.get_sequence(begin), pattern_.get_sequence(end)};
    const auto records = call_until_available([&] {
      return call_logs(
          node, [&](LogService& logs) { return logs.read_by_sequence(0, sequences, 64 << 10); });
    });
    ASSERT_OK(records);
    for (const LogRecord& record : *records) {
      const LogRecord expected = pattern_.make_record(begin++);
      ASSERT_EQ(record.metadata, expected.metadata);
      ASSERT_EQ(as_string_view(record.payload.span()), as_string_view(expected.payload.span()));
    }
  }
  EXPECT_EQ(begin, end);
}

LogStatus LogFixture::get_status() {
  return call_logs(cluster_->wait_for_leader(0),
                   [](LogService& logs) { return logs.get_log_statuses(); })
      .front();
}

bool LogFixture::wait_until_repaired() {
  return wait_until([&] {
    const LogStatus status = get_status();
    return status.problem.empty() && status.degraded_segment_count == 0 &&
           status.repair_pending_bytes == 0;
  });
}

bool LogFixture::stores_all_records(NodeId node, std::uint64_t record_count) {
  SegmentStore& store = *cluster_->get_log_node(node).store;
  std::uint64_t sequence_end = 0;
  for (const SegmentInfo& info : store.list_segments()) {
    if (info.id.log == 0 && !info.is_damaged && info.sequences.contains(sequence_end) &&
        cluster_->get_node(node).run_blocking(store.read_records(info.id, {})).ok()) {
      sequence_end = info.sequences.end;
    }
  }
  return sequence_end >= pattern_.get_sequence(record_count);
}

void LogFixture::corrupt_record(const std::filesystem::path& directory, std::uint64_t index) {
  const std::string marker(as_string_view(RecordPattern{}.make_record(index).payload.span()), 0,
                           32);
  int file_count = 0;
  for (const auto& entry : std::filesystem::recursive_directory_iterator(directory)) {
    const Result<std::string> contents = read_file(entry.path(), SIZE_MAX);
    if (const std::size_t offset = contents.ok() ? contents->find(marker) : std::string::npos;
        offset != std::string::npos) {
      std::fstream file(entry.path(), std::ios::in | std::ios::out | std::ios::binary);
      file.seekp(static_cast<std::streamoff>(offset)).put(static_cast<char>(~marker[0]));
      ++file_count;
    }
  }
  ASSERT_GT(file_count, 0);
}

Result<Boundary> LogFixture::find_boundary(NodeId node, std::uint64_t valid_offset) {
  return call_until_available([&] {
    return call_logs(node,
                     [&](LogService& logs) { return logs.find_boundaries({{0, valid_offset}}); })
        .front();
  });
}

}  // namespace trafmat
