#include "ingest/untimed_record_search.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>
#include <vector>

#include "protocol/ingest.pb.h"

namespace trafmat {
namespace {

// Record i has the time i + 1.
class LegacyLog {
 public:
  void append_record(std::uint64_t session, bool is_live, std::uint64_t header_count) {
    wire::LegacyCheckpoint checkpoint;
    checkpoint.mutable_newest_session()->set_number(session);
    checkpoint.set_is_from_session(true);
    checkpoint.set_is_from_live_input(is_live);
    checkpoint.set_is_from_input(!is_live);
    checkpoint.add_inputs()->set_cursor("\x03");
    const OffsetRange range{sequence_end_, sequence_end_ + header_count};
    sequence_end_ = range.end;
    records_.push_back({.sequences = range,
                        .valid = range,
                        .time = get_last_time() + 1,
                        .checkpoint = checkpoint.SerializeAsString()});
  }

  // The records up to `expired_time` are lost.
  UnixMicros find_untimed_time(UnixMicros expired_time = 0) {
    UntimedRecordSearch search(sequence_end_);
    while (const std::uint64_t end = search.get_unread_sequence_end()) {
      const RecordMetadata& record = *std::ranges::partition_point(
          records_, [&](const RecordMetadata& other) { return other.sequences.end < end; });
      ++read_count_;
      if (record.time <= expired_time) {
        search.skip_lost_record();
      } else {
        search.add_record(record);
      }
    }
    return search.get_time();
  }

  [[nodiscard]] UnixMicros get_last_time() const { return std::ssize(records_); }
  [[nodiscard]] int get_read_count() const { return read_count_; }

 private:
  std::vector<RecordMetadata> records_;
  std::uint64_t sequence_end_ = 0;
  int read_count_ = 0;
};

TEST(UntimedRecordSearchTest, FindsTheLastRetainedRecordOfAnInterface) {
  for (std::uint64_t seed = 0; seed < 500; ++seed) {
    std::mt19937_64 random(seed);
    LegacyLog log;
    UnixMicros live_time = 0;
    for (std::uint64_t session = 1; session <= 8; ++session) {
      // A session delivers an interface's spool first, and reads an interface last.
      for (int input = 0; input < 3; ++input) {
        const bool is_live = input != 1;
        for (auto count = is_live && random() % 10 != 0 ? 0 : random() % 50; count > 0; --count) {
          log.append_record(session, is_live, 1 + (random() % 1000));
          live_time = is_live ? log.get_last_time() : live_time;
        }
      }
    }
    const auto expired_time = static_cast<UnixMicros>(random() % 200);

    ASSERT_EQ(log.find_untimed_time(), live_time) << "seed=" << seed;
    ASSERT_EQ(log.find_untimed_time(expired_time), live_time > expired_time ? live_time : 0)
        << "seed=" << seed;
  }
}

TEST(UntimedRecordSearchTest, ReadsFewRecordsOfALongSession) {
  LegacyLog log;
  log.append_record(1, /*is_live=*/true, 1000);
  for (int index = 0; index < 100'000; ++index) {
    log.append_record(2, /*is_live=*/false, 1000);
  }

  EXPECT_EQ(log.find_untimed_time(), 1);
  EXPECT_LT(log.get_read_count(), 50);
}

TEST(UntimedRecordSearchTest, ReturnsAnUpperBoundAfterTooManySessions) {
  LegacyLog log;
  for (int session = 1; session <= UntimedRecordSearch::kMaxSessionCount + 10; ++session) {
    log.append_record(session, /*is_live=*/session == 1, 1000);
  }

  EXPECT_EQ(log.find_untimed_time(), 10);
}

}  // namespace
}  // namespace trafmat
