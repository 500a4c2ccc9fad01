#include "storage/log/recovery/unreplicated_tail.h"

#include <gmock/gmock.h>

namespace trafmat {
namespace {

using testing::ElementsAre;

class UnreplicatedTailTest : public testing::Test {
 protected:
  // Node i has the sequence numbers [begin, ends[i]).
  void add_segment(Epoch epoch, std::uint64_t index, std::uint64_t begin,
                   const std::vector<std::uint64_t>& ends, const SegmentHeader& header = {}) {
    const SegmentId id{0, epoch, index};
    for (NodeId node = 0; const std::uint64_t end : ends) {
      CopyState& copy = copies_[id][node++] = {.id = id, .header = header};
      if (end > begin) {
        copy.extent = {.sequences = {begin, end}, .valid = {begin, end}};
        copy.last_record = {.sequences = {end - 1, end}, .checkpoint = std::to_string(end)};
      }
    }
  }

  LogMetadata recover_log(bool may_lack_copies = false) {
    LogMetadata metadata = reconstruct_log(copies_).metadata;
    if (const auto tail =
            find_unreplicated_tail(copies_, metadata.closed_segments, may_lack_copies)) {
      tail->reopen_segments(metadata);
    }
    return metadata;
  }

  SegmentCopies copies_;
};

TEST_F(UnreplicatedTailTest, EndOnTwoDisksStaysClosed) {
  add_segment(1, 0, 0, {9, 5, 9});
  EXPECT_TRUE(recover_log().head.open_segments.empty());
}

TEST_F(UnreplicatedTailTest, GroupOfOneNodeStaysClosed) {
  add_segment(1, 0, 0, {9}, {.is_only_copy = true});
  EXPECT_TRUE(recover_log().head.open_segments.empty());
}

TEST_F(UnreplicatedTailTest, EndOnOneDiskIsLeftToTheTakeover) {
  add_segment(1, 0, 0, {4, 4, 4});
  add_segment(1, 1, 4, {6, 9, 7});
  const LogMetadata log = recover_log();
  ASSERT_EQ(log.head.open_segments.size(), 1);
  EXPECT_THAT(log.head.open_segments[0].get_nodes(), ElementsAre(1, 2, 0));
  EXPECT_EQ(log.closed_segments.size(), 1);
  EXPECT_EQ(log.head.last_closed_record.checkpoint, "4");
  EXPECT_EQ(log.head.commit_end, 7);
  EXPECT_EQ(recover_log(/*may_lack_copies=*/true).head.commit_end, 9);
}

TEST_F(UnreplicatedTailTest, RollReopensBothSegments) {
  add_segment(1, 0, 0, {4, 3, 3});
  add_segment(1, 1, 4, {6, 6, 6}, {.epoch_sequence_begin = 0});
  const LogMetadata log = recover_log();
  EXPECT_EQ(log.head.open_segments.size(), 2);
  EXPECT_TRUE(log.closed_segments.empty());
  EXPECT_EQ(log.head.commit_end, 3);
}

TEST_F(UnreplicatedTailTest, PredecessorWithoutItsLastRecordIsReopenedToo) {
  add_segment(1, 0, 0, {5, 5, 5});
  add_segment(1, 1, 4, {6, 4, 4}, {.epoch_sequence_begin = 0});
  const LogMetadata log = recover_log();
  EXPECT_EQ(log.head.open_segments.size(), 2);
  EXPECT_EQ(log.head.commit_end, 4);
}

TEST_F(UnreplicatedTailTest, EndThatALaterTakeoverRecordedStaysClosed) {
  add_segment(1, 0, 0, {9, 5, 5});
  add_segment(2, 1, 7, {7, 7, 7},
              {.takeover_end = RecordMetadata{.sequences = {6, 7}, .valid = {6, 7}}});
  EXPECT_TRUE(recover_log().head.open_segments.empty());
}

}  // namespace
}  // namespace trafmat
