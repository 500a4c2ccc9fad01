#include <gtest/gtest.h>

#include "ingest/feed_checkpoint.h"
#include "ingest/feed_leader.h"
#include "ingest/methods.h"
#include "support/test_cluster.h"
#include "tile/fake_log_service.h"

namespace trafmat {
namespace {

constexpr std::uint64_t kInputCount = 2 * kMaxCursorsPerAlias;
constexpr std::uint64_t kSharedAlias = kInputCount;

// Record i of feed 0 lists only input i, whose aliases are kSharedAlias and i.
struct CursorSearchTest : testing::Test {
  CursorSearchTest() {
    for (std::uint64_t index = 0; index < kInputCount; ++index) {
      wire::FeedCheckpoint checkpoint = parse_feed_checkpoint({}).value();
      checkpoint.set_older_inputs_sequence_end(index);
      checkpoint.set_older_inputs_time(static_cast<UnixMicros>(index));
      wire::InputProgress& input = *checkpoint.add_inputs();
      input.add_aliases(kSharedAlias);
      input.add_aliases(index);
      input.set_cursor(std::to_string(index));
      RecordMetadata& metadata = logs.records[0].emplace_back().metadata;
      metadata.sequences = {index, index + 1};
      metadata.checkpoint = checkpoint.SerializeAsString();
    }
  }

  // Searches on a new leader, which has cached no checkpoint.
  Task<Result<wire::OpenSessionResponse>> search_cursors(std::vector<std::uint64_t> aliases) {
    FakeLogService service(logs, node.view);
    std::shared_ptr<LogWriter> writer;
    service.add_writer_listener(
        [&](std::shared_ptr<LogWriter> added) { writer = std::move(added); });
    service.take_over(0, 1, 0, Future<Error>());
    const LogTail tail{.sequence_end = kInputCount,
                       .checkpoint = logs.records[0].back().metadata.checkpoint};
    FeedLeader leader(FeedState::recover(1, tail).value(), writer, service, node.view, {},
                      node.context.metrics);
    wire::OpenSessionRequest request;
    request.mutable_continued_session();
    request.set_includes_replaced_inputs(true);
    request.mutable_input_aliases()->Assign(aliases.begin(), aliases.end());
    co_return co_await leader.open_session(request);
  }

  TestCluster cluster{{.node_count = 1}};
  TestNode& node = cluster.get_node(0);
  FakeLogs logs;
};

TEST_F(CursorSearchTest, SearchEndsAtTheFirstOmittedInput) {
  const auto response = node.run_blocking(search_cursors({kSharedAlias})).value();

  // The newest input is in the tail, and the last read finds the omitted one.
  EXPECT_EQ(logs.read_record_count.load(), kMaxCursorsPerAlias);
  ASSERT_EQ(response.input_cursors_size(), static_cast<int>(kMaxCursorsPerAlias));
  EXPECT_EQ(response.input_cursors(0), std::to_string(kInputCount - 1));
  EXPECT_EQ(*response.input_cursors().rbegin(), std::to_string(kInputCount - kMaxCursorsPerAlias));
  EXPECT_EQ(response.omitted_inputs_time(),
            static_cast<UnixMicros>(kInputCount - kMaxCursorsPerAlias));
}

TEST_F(CursorSearchTest, SearchContinuesForAnAliasBelowTheLimit) {
  const auto response = node.run_blocking(search_cursors({kSharedAlias, 0})).value();

  ASSERT_EQ(response.input_cursors_size(), static_cast<int>(kMaxCursorsPerAlias + 1));
  EXPECT_EQ(*response.input_cursors().rbegin(), "0");
}

}  // namespace
}  // namespace trafmat
