#include <fstream>

#include "storage/files/segment_reader.h"
#include "unit/storage/files/segment_store_fixture.h"

namespace trafmat {
namespace {

using Key = SegmentReadRequest::Key;

struct FileKind {
  LogId log = 0;
  bool is_closed = false;
};

class CorruptByteTest : public SegmentStoreTest, public testing::WithParamInterface<FileKind> {
 protected:
  // The header of a log's file fills more than a page. Some writes have two records.
  void write_file() {
    const std::string header(id_.log == kPartLog ? 0 : 5000, 'h');
    ASSERT_OK(wait_for_result(store_->create_segment(id_, header, 0, id_.log != kPartLog)));
    for (std::uint64_t index = 0; index < 7; ++index) {
      LogRecord record = generate_record(index == 4 ? 70'000 : 20);
      record.metadata = {.sequences = {index * 2, (index + 1) * 2},
                         .valid = {index, index + 1},
                         .time = static_cast<UnixMicros>(index),
                         .checkpoint = std::string(index == 0 ? 300 : 5, 'c')};
      records_.back() = record;
    }
    for (const auto& [begin, end] : {std::pair(0, 2), {2, 3}, {3, 6}, {6, 7}}) {
      const Future<Status> result;
      store_->append_records(id_, {records_.begin() + begin, records_.begin() + end}, false,
                             [result](Status status) { result.set_value(std::move(status)); });
      ASSERT_OK(wait_for_result(result));
    }
    if (GetParam().is_closed) {
      ASSERT_OK(wait_for_result(store_->close_segment(id_)));
    }
    store_.reset();
  }

  // Returns the offsets of the nonzero bytes, thinned out, which include every field of the file.
  [[nodiscard]] std::vector<std::uint64_t> list_offsets() const {
    std::ifstream file(path_, std::ios::binary);
    std::vector<std::uint64_t> offsets;
    std::size_t run_length = 0;
    std::size_t zero_count = 0;
    for (std::uint64_t offset = 0; file.peek() != EOF; ++offset) {
      zero_count = file.get() == 0 ? zero_count + 1 : 0;
      run_length = zero_count > 8 ? 0 : run_length + 1;
      if ((run_length > 0 && run_length < 900 && offset % 4 == 0) || offset % 4001 == 0) {
        offsets.push_back(offset);
      }
    }
    return offsets;
  }

  void invert_byte(std::uint64_t offset) const {
    std::fstream file(path_, std::ios::in | std::ios::out | std::ios::binary);
    const int byte = file.seekg(static_cast<std::streamoff>(offset)).get();
    file.seekp(static_cast<std::streamoff>(offset)).put(static_cast<char>(~byte));
  }

  // Requires every read to return its own record or none. Returns the records that one lacks.
  [[nodiscard]] std::vector<std::size_t> list_failed_records(const SegmentIndex& index,
                                                             Key key) const {
    std::vector<std::size_t> failures;
    for (std::size_t position = 0; position < records_.size(); ++position) {
      const RecordMetadata& metadata = records_[position].metadata;
      const SegmentReadRequest request{
          .key = key,
          .range = {(key == Key::kSequence ? metadata.sequences : metadata.valid).begin,
                    UINT64_MAX},
          .time = metadata.time,
          .sequence_limit = records_.back().metadata.sequences.end,
          .max_bytes = 0};
      const auto records = read_segment_file(path_, index.locate_records(request), request);
      if (records && !records->empty()) {
        expect_records(records, {&records_[position], 1});
      } else {
        failures.push_back(position);
      }
    }
    return failures;
  }

  const SegmentId id_{.log = GetParam().log, .epoch = 1};
  const std::filesystem::path path_ = config_.directory / format_segment_name(id_);
};

TEST_P(CorruptByteTest, CostsAtMostItsOwnRecordBeforeAndAfterARestart) {
  write_file();
  const SegmentIndex intact = load_segment_file(path_, id_).value().index;
  for (const std::uint64_t offset : list_offsets()) {
    SCOPED_TRACE(fmt::format("offset={}", offset));
    invert_byte(offset);
    const SegmentIndex loaded = load_segment_file(path_, id_).value().index;
    const std::vector<std::size_t> failures = list_failed_records(intact, Key::kSequence);
    ASSERT_LE(failures.size(), 1U);
    ASSERT_EQ(list_failed_records(loaded, Key::kValidOffset), failures);
    // A read by time also needs the time of the next record.
    ASSERT_LE(list_failed_records(loaded, Key::kTime).size(), 2 * failures.size());
    if (id_.log != kPartLog) {
      const SegmentInfo& info = loaded.info;
      EXPECT_EQ(info.may_lack_last_records, info.sequences.end != intact.info.sequences.end);
      EXPECT_TRUE(info.may_lack_first_records || info.sequences.begin == 0);
    }
    invert_byte(offset);
  }
}

INSTANTIATE_TEST_SUITE_P(Files, CorruptByteTest,
                         testing::Values(FileKind{1, false}, FileKind{1, true},
                                         FileKind{kPartLog, false}, FileKind{kPartLog, true}));

}  // namespace
}  // namespace trafmat
