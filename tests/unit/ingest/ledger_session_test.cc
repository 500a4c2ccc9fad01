#include "feed_protocol/methods.h"
#include "ingest/placement_channel.h"
#include "unit/ingest/ingest_cluster.h"

namespace trafmat {
namespace {

constexpr std::uint64_t kBatchSize = 10;

// Speaks the collector protocol to the leader of feed 0.
struct LedgerSessionTest : IngestCluster {
  template <typename Request, typename Response>
  Result<Response> call_leader(const RpcMethod<Request, Response>& method, const Request& request,
                               Attachments attachments = {}) {
    TestNode& node = cluster.get_node(find_leader());
    PartLayoutCache layouts(node.view);
    PlacementChannel channel(node.view, layouts, 0);
    TRAFMAT_ASSIGN(auto response, node.run_blocking(channel.call(
                                      method, request, {kLeaderCallTimeout, std::move(attachments)},
                                      [](const Error&) { return true; })));
    return std::move(response.message);
  }

  wire::OpenSessionRequest make_session_request(std::uint64_t collector_id) {
    wire::OpenSessionRequest request;
    const wire::OpenSessionResponse clock = call_leader(kOpenSessionMethod, request).value();
    request.set_collector_id(collector_id);
    request.mutable_start()->set_epoch(clock.clock_epoch());
    request.mutable_start()->set_earliest_time(clock.clock_time());
    request.mutable_start()->set_latest_time(INT64_MAX);
    request.set_newest_session_number(clock.newest_session_number());
    return request;
  }

  wire::OpenSessionResponse open_session(const wire::OpenSessionRequest& request) {
    wire::OpenSessionResponse response = call_leader(kOpenSessionMethod, request).value();
    session = response.session();
    end = {response.next_sequence(), response.next_valid_offset()};
    return response;
  }

  void append_update(std::uint64_t key, const std::string& value) {
    wire::AppendFrameRequest request;
    *request.mutable_session() = session;
    request.mutable_raw_position()->set_sequence(end.sequence);
    request.mutable_raw_position()->set_valid_offset(end.valid_offset);
    wire::LedgerUpdate& update = *request.add_ledger_updates();
    update.set_key(key);
    update.set_value(value);
    const SharedBytes batch = make_batch({end.sequence, end.sequence + kBatchSize});
    const auto decision = call_leader(kAppendRawFrameMethod, request, {batch}).value();
    ASSERT_EQ(decision.refusal_message(), "");
    end = {decision.next_sequence(), decision.next_valid_offset()};
  }

  // No node keeps a cached record.
  void restart_nodes() {
    for (NodeId node = 0; node < 3; ++node) {
      cluster.stop_node(node);
    }
    for (NodeId node = 0; node < 3; ++node) {
      cluster.start_node(node);
    }
  }

  wire::CollectorSession session;
  FeedPosition end;
};

TEST_F(LedgerSessionTest, LedgerSurvivesTakeoversAndRestarts) {
  constexpr int kKeyCount = 80;
  const std::string large_value(std::size_t{2} << 20, 'v');
  EXPECT_TRUE(open_session(make_session_request(1)).ledger().empty());
  append_update(0, large_value);
  const NodeId first_leader = find_leader();
  for (int key = 1; key < kKeyCount; ++key) {
    if (key == 20) {
      cluster.stop_node(first_leader);
    }
    append_update(key, std::to_string(key));
  }
  append_update(1, "");
  restart_nodes();

  const wire::OpenSessionResponse response = open_session(make_session_request(2));
  ASSERT_EQ(response.ledger_size(), kKeyCount - 1);
  EXPECT_TRUE(response.ledger(0).value() == large_value);
  for (int key = 2; key < kKeyCount; ++key) {
    EXPECT_EQ(response.ledger(key - 1).value(), std::to_string(key));
  }
  EXPECT_EQ(response.lost_ledger_time(), 0);
  EXPECT_FALSE(response.has_legacy_records());
  EXPECT_LT(read_tail(0)->checkpoint.size(), 200U);
  expect_log_contents((kKeyCount + 1) * kBatchSize);
}

TEST_F(LedgerSessionTest, IntentWithoutAFrameIsOneLossAfterARestart) {
  wire::OpenSessionRequest request = make_session_request(1);
  request.add_opened_streams(7);
  request.add_opened_streams(8);
  open_session(request);
  wire::OpenSessionRequest close;
  *close.mutable_continued_session() = session;
  close.set_expected_sequence(0);
  close.add_closed_streams(8);
  open_session(close);
  restart_nodes();

  const wire::OpenSessionResponse response = open_session(make_session_request(2));
  ASSERT_EQ(response.open_streams_size(), 1);
  EXPECT_EQ(response.open_streams(0), 7U);
  append_update(0, "first");
  restart_nodes();
  append_update(0, "second");
  EXPECT_EQ(read_totals().loss, PacketLoss{.unknown_loss_count = 1});
}

TEST_F(LedgerSessionTest, AbandonedStreamIsOneLossAndFencesNoSession) {
  open_session(make_session_request(1));
  wire::OpenSessionRequest request;
  request.set_abandoned_stream(7);
  for (int attempt = 0; attempt < 2; ++attempt) {
    ASSERT_OK(call_leader(kOpenSessionMethod, request));
    append_update(0, "value");
    EXPECT_EQ(read_totals().loss, PacketLoss{.unknown_loss_count = 1});
  }
}

TEST_F(LedgerSessionTest, DelayedRequestOpensNeitherASessionNorAStream) {
  wire::OpenSessionRequest delayed = make_session_request(1);
  delayed.add_opened_streams(7);
  open_session(make_session_request(2));
  const wire::OpenSessionResponse response = call_leader(kOpenSessionMethod, delayed).value();
  EXPECT_FALSE(response.has_session());
  EXPECT_EQ(response.newest_session_number(), session.number());
  append_update(0, "value");
  EXPECT_TRUE(read_totals().loss.is_empty());
}

}  // namespace
}  // namespace trafmat
