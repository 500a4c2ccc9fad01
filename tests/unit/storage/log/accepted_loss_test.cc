#include <fstream>
#include <random>
#include <set>

#include "common/file.h"
#include "storage/files/segment_format.h"
#include "storage/files/segment_reader.h"
#include "storage/log/metadata/metadata_store.h"
#include "storage/log/record_query.h"
#include "storage/log/recovery/chain_reconstruction.h"
#include "storage/log/recovery/recovery.h"
#include "storage/log/replica/replica_service.h"
#include "unit/storage/log/log_fixture.h"

namespace trafmat {
namespace {

using namespace std::chrono_literals;
using Path = std::filesystem::path;
using RecordSet = std::set<std::uint64_t>;  // Indexes.

constexpr std::uint64_t kRecordCount = 40;

class AcceptedLossTest : public LogFixture {
 protected:
  void start_with_closed_segments(std::uint32_t node_count) {
    options_.log.scrub_interval = 100ms;
    options_.log.segment_bytes = 64 << 10;
    start_cluster(node_count);
    append_until(kRecordCount);
    stop_nodes();
    start_nodes();
    ASSERT_TRUE(wait_until_copies_match({}));
  }

  void stop_nodes() {
    for (NodeId node = 0; node < options_.node_count; ++node) {
      if (cluster_->is_running(node)) {
        directories_[node] = cluster_->get_node(node).data_directory / "segments";
        cluster_->stop_node(node);
      }
    }
  }

  void start_nodes() {
    for (NodeId node = 0; node < options_.node_count; ++node) {
      cluster_->start_node(node);
    }
  }

  void accept_losses(NodeId node = 0) {
    TestNode& admin = cluster_->get_node(node);
    ASSERT_OK(admin.run_blocking(accept_log_losses(admin.view.get_etcd(), 0)));
  }

  [[nodiscard]] LogHead load_head(NodeId node = 0) {
    TestNode& admin = cluster_->get_node(node);
    return admin.run_blocking(load_log_head(admin.view.get_etcd(), 0)).value().head;
  }

  [[nodiscard]] std::uint64_t get_index(std::uint64_t sequence) const {
    return sequence / pattern_.get_sequence(1);
  }

  [[nodiscard]] RecordSet list_indexes(const std::vector<LostRecords>& records) const {
    RecordSet indexes;
    for (const LostRecords& lost : records) {
      EXPECT_EQ(lost.sequences, (OffsetRange{2 * lost.valid.begin, 2 * lost.valid.end}));
      for (auto index = get_index(lost.sequences.begin); index < get_index(lost.sequences.end);) {
        indexes.insert(index++);
      }
    }
    return indexes;
  }

  // Returns the records that the file has intact, by one ordinary read of each.
  [[nodiscard]] RecordSet read_file_records(const Path& path) const {
    RecordSet indexes;
    const Result<LoadedSegment> file =
        load_segment_file(path, *parse_segment_name(path.filename().string()));
    const OffsetRange sequences = file ? file->index.info.sequences : OffsetRange();
    for (auto index = get_index(sequences.begin); index < get_index(sequences.end); ++index) {
      const SegmentReadRequest query{
          .range = {pattern_.get_sequence(index), pattern_.get_sequence(index + 1)}};
      const auto records = read_segment_file(path, file->index.locate_records(query), query);
      if (records && !records->empty() && !records->front().payload.empty()) {
        indexes.insert(index);
      }
    }
    return indexes;
  }

  [[nodiscard]] std::vector<Path> list_files() const {
    std::vector<Path> paths;
    for (const auto& [node, directory] : directories_) {
      for (const auto& entry : std::filesystem::directory_iterator(directory)) {
        if (const auto id = parse_segment_name(entry.path().filename().string());
            id && id->log == 0) {
          paths.push_back(entry.path());
        }
      }
    }
    std::ranges::sort(paths);
    return paths;
  }

  [[nodiscard]] RecordSet list_records_with_copy_count(std::size_t copy_count) const {
    std::vector<std::size_t> counts(kRecordCount);
    for (const Path& path : list_files()) {
      for (const std::uint64_t index : read_file_records(path)) {
        ++counts.at(index);
      }
    }
    RecordSet indexes;
    for (std::uint64_t index = 0; index < kRecordCount; ++index) {
      if (counts[index] == copy_count) {
        indexes.insert(index);
      }
    }
    return indexes;
  }

  // Whether the log is healthy, states exactly `lost`, and has all copies of the other records.
  bool do_copies_match(const RecordSet& lost) {
    const LogStatus status = get_status();
    return status.problem.empty() && status.degraded_segment_count == 0 &&
           status.repair_pending_bytes == 0 && list_indexes(status.tail.lost_records) == lost &&
           list_records_with_copy_count(std::min(3u, options_.node_count)).size() ==
               kRecordCount - lost.size();
  }

  [[nodiscard]] bool wait_until_copies_match(const RecordSet& lost) {
    return wait_until([&] { return do_copies_match(lost); });
  }

  std::map<NodeId, Path> directories_;
};

struct RandomCase {
  std::uint32_t node_count = 0;
  std::uint64_t seed = 0;
};

class RandomLossTest : public AcceptedLossTest, public testing::WithParamInterface<RandomCase> {
 protected:
  std::uint64_t draw_index(std::uint64_t count) { return random_() % count; }

  // Equal seeds damage equal records of equal files.
  static void damage_file(const Path& path, std::uint64_t seed) {
    std::mt19937_64 random(seed);
    const std::string bytes = read_file(path, SIZE_MAX).value();
    std::vector<std::size_t> payload_offsets;
    for (auto offset = bytes.find("record "); offset != std::string::npos;
         offset = bytes.find("record ", offset + 1)) {
      payload_offsets.push_back(offset);
    }
    const std::uint64_t kind = random() % 8;
    if (kind == 0 || payload_offsets.empty()) {
      std::filesystem::remove(path);
      return;
    }
    for (std::uint64_t count = kind == 1 ? 1 : 1 + (random() % 3); count > 0; --count) {
      const std::size_t offset = payload_offsets[random() % payload_offsets.size()];
      if (kind == 1) {
        return std::filesystem::resize_file(path, offset);
      }
      // The last byte of the record's header, or the payload.
      const std::size_t corrupt_offset = random() % 2 == 0 ? offset - 1 : offset + 100;
      std::fstream(path, std::ios::in | std::ios::out | std::ios::binary)
          .seekp(static_cast<std::streamoff>(corrupt_offset))
          .put('\xFF');
    }
  }

  void damage_segment(const std::string& name) {
    const std::uint64_t shared_seed = random_();
    for (const auto& [node, directory] : directories_) {
      const std::uint64_t seed = draw_index(4) == 0 ? random_() : shared_seed;
      if (std::filesystem::exists(directory / name)) {
        damage_file(directory / name, seed);
      }
    }
  }

  // Any node gets the original file, usually with new damage.
  void return_file(const std::string& name, const std::string& bytes) {
    const Path path = directories_.at(draw_index(directories_.size())) / name;
    ASSERT_OK(write_file_atomically(path, bytes));
    if (draw_index(4) != 0) {
      damage_file(path, random_());
    }
  }

  void expect_reads(const RecordSet& lost) {
    for (std::uint64_t index = 0; index < kRecordCount; ++index) {
      const auto read_metadata = [&](const SegmentReadRequest& query) {
        return call_until_available([&] {
          return call_logs(0, [&](LogService& logs) { return logs.read_metadata(0, query); });
        });
      };
      const auto by_time =
          read_metadata({.key = RecordQueryKey::kTime, .time = RecordPattern::get_time(index)});
      if (Result<RecordMetadata> metadata = by_time) {
        metadata->is_payload_lost = false;
        EXPECT_EQ(*metadata, pattern_.make_record(index).metadata);
      } else {
        EXPECT_TRUE(lost.contains(index) || lost.contains(index + 1)) << "index=" << index;
      }
      if (lost.contains(index)) {
        const OffsetRange sequences = pattern_.make_record(index).metadata.sequences;
        EXPECT_FALSE(call_logs(0, [&](LogService& logs) {
                       return logs.read_by_sequence(0, sequences, 0);
                     }).ok());
      } else {
        expect_records(0, index, index + 1);
      }
    }
  }

  void expect_rebuild(const RecordSet& lost) {
    SegmentCopies copies;
    for (const auto& [node, directory] : directories_) {
      for (const CopyState& copy : list_stored_copies(*cluster_->get_log_node(node).store)) {
        if (copy.id.log == 0) {
          copies[copy.id][node] = copy;
        }
      }
    }
    const ReconstructedLog log = reconstruct_log(copies, /*marks_gaps=*/true);
    EXPECT_THAT(log.omitted, testing::IsEmpty());
    RecordSet rebuilt_lost;
    for (const StoredSegment& segment : log.metadata.closed_segments) {
      rebuilt_lost.merge(list_indexes(segment.lost_records));
    }
    EXPECT_EQ(rebuilt_lost, lost);
    const RecordMetadata expected = pattern_.make_record(kRecordCount - 1).metadata;
    const RecordMetadata& last = log.metadata.head.last_closed_record;
    EXPECT_EQ(
        std::tie(last.sequences.end, last.valid.end, last.time, last.checkpoint),
        std::tie(expected.sequences.end, expected.valid.end, expected.time, expected.checkpoint));
  }

  std::mt19937_64 random_{GetParam().seed};
};

TEST_P(RandomLossTest, OnlyTheRecordsThatNoFileHasAreLost) {
  start_with_closed_segments(GetParam().node_count);
  std::map<std::string, std::string> originals;
  for (const Path& path : list_files()) {
    if (!read_file_records(path).empty()) {
      originals[path.filename()] = read_file(path, SIZE_MAX).value();
    }
  }
  RecordSet accepted;
  for (int round = 0; round < 4 && !HasFailure(); ++round) {
    SCOPED_TRACE(fmt::format("round={}", round));
    stop_nodes();
    for (const auto& [name, bytes] : originals) {
      if (draw_index(3) != 0) {
        round % 2 == 0 ? damage_segment(name) : return_file(name, bytes);
      }
    }
    const RecordSet lost = list_records_with_copy_count(0);
    start_nodes();
    // The scrubber may find further corruption after an acceptance.
    const bool has_new_loss = !std::ranges::includes(accepted, lost);
    ASSERT_TRUE(wait_until([&] {
      if (has_new_loss && get_status().unavailable_segment_count > 0 &&
          load_head().acceptable_sequence_end == 0 &&
          !std::ranges::includes(list_indexes(get_status().tail.lost_records), lost)) {
        accept_losses();
      }
      return do_copies_match(lost);
    })) << testing::PrintToString(lost)
        << " stated=" << testing::PrintToString(list_indexes(get_status().tail.lost_records))
        << " without_copy=" << testing::PrintToString(list_records_with_copy_count(0))
        << " with_three_copies=" << testing::PrintToString(list_records_with_copy_count(3));
    expect_reads(lost);
    expect_rebuild(lost);
    accepted = lost;
  }
}

// TRAFMAT_LOSS_SEEDS selects a longer run.
std::vector<RandomCase> list_random_cases() {
  const char* const text = std::getenv("TRAFMAT_LOSS_SEEDS");
  std::vector<RandomCase> cases(text == nullptr ? 1 : std::stoul(text));
  for (std::uint64_t seed = 0; seed < cases.size(); ++seed) {
    cases[seed] = {static_cast<std::uint32_t>(4 - (seed % 4)), seed};
  }
  return cases;
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomLossTest, testing::ValuesIn(list_random_cases()));

TEST_F(AcceptedLossTest, UnreachableMetadataOfALostPayloadIsNotLost) {
  start_with_closed_segments(3);
  stop_nodes();
  for (const auto& [node, directory] : directories_) {
    corrupt_record(directory, 1);
  }
  start_nodes();
  ASSERT_TRUE(wait_until([&] {
    if (get_status().tail.lost_records.empty() && load_head().acceptable_sequence_end == 0) {
      accept_losses();
    }
    return do_copies_match({1});
  }));
  const NodeId leader = cluster_->wait_for_leader(0);
  const auto read_metadata = [&] {
    return call_logs(leader, [&](LogService& logs) {
      return logs.read_metadata(0, make_packet_query(pattern_.valid_count));
    });
  };
  ASSERT_OK(call_until_available(read_metadata));

  cluster_->stop_node((leader + 1) % 3);
  cluster_->stop_node((leader + 2) % 3);
  const std::vector<Path> paths = list_files();
  std::filesystem::remove(*std::ranges::find(paths, directories_.at(leader), &Path::parent_path));

  const Result<RecordMetadata> metadata = read_metadata();
  ASSERT_FALSE(metadata.ok());
  EXPECT_TRUE(is_retryable(metadata.error().code)) << metadata.error().message;
}

TEST_F(AcceptedLossTest, AcceptanceEndsWithoutTheSegmentsOfANodeThatIsDown) {
  start_with_closed_segments(3);
  stop_nodes();
  for (const auto& [node, directory] : directories_) {
    corrupt_record(directory, 1);
  }
  start_nodes();
  cluster_->wait_for_leader(0);
  cluster_->stop_node(2);
  cluster_->wait_until_converged();
  ASSERT_TRUE(wait_until([&] { return get_status().unavailable_segment_count > 0; }));

  ASSERT_TRUE(wait_until([&] {
    accept_losses();
    return load_head().acceptance_epoch != 0;
  }));

  EXPECT_TRUE(wait_until([&] { return load_head().acceptable_sequence_end == 0; }));
  EXPECT_THAT(get_status().tail.lost_records, testing::IsEmpty());
}

}  // namespace
}  // namespace trafmat
