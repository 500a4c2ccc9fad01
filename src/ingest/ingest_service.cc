#include "ingest/ingest_service.h"

#include <chrono>
#include <functional>

#include "common/retry.h"
#include "control/unknown_feed.h"
#include "feed_protocol/batch_rules.h"
#include "feed_protocol/raw_frame.h"
#include "ingest/cluster_raw_pipeline.h"
#include "ingest/feed_leader.h"
#include "ingest/session_store.h"
#include "storage/parts/receipts.h"

namespace trafmat {
namespace {

// Holding a request during a takeover saves its sender the backoff and a retransmission.
constexpr Duration kTakeoverTimeout = std::chrono::milliseconds(500);
constexpr Duration kMaxRecoveryRetryDelay = std::chrono::milliseconds(100);

Result<std::vector<BatchEntry>> parse_batch_entries(const wire::CheckBatchesRequest& request) {
  std::vector<BatchEntry> entries;
  std::uint64_t sequence = request.first_sequence();
  for (const wire::CheckBatchesRequest::Batch& batch : request.batches()) {
    TRAFMAT_TRY(check_batch_size(sequence, batch.header_count() * sizeof(PacketHeader)));
    if (batch.digest().size() != sizeof(BatchDigest)) {
      return make_error(ErrorCode::kInvalidArgument, "batch digest has {} bytes instead of {}",
                        batch.digest().size(), sizeof(BatchDigest));
    }
    entries.push_back({{sequence, sequence + batch.header_count()},
                       load_unaligned<BatchDigest>(batch.digest().data())});
    sequence += batch.header_count();
  }
  if (entries.empty()) {
    return make_error(ErrorCode::kInvalidArgument, "request has no batch");
  }
  return entries;
}

Status check_not_retired(const Placement& placement, FeedId feed) {
  if (const FeedInfo* info = placement.find_feed(feed); info != nullptr && info->is_retired) {
    return make_error(ErrorCode::kNotFound, "feed={} is retired", feed);
  }
  return {};
}

Status check_credential(const Caller& caller, FeedId feed) {
  if (!caller.can_write_feed(feed)) {
    return make_error(ErrorCode::kPermissionDenied, "the credential does not grant feed={}", feed);
  }
  return {};
}

// Returns `refusal` unless `comparison` finds committed batches. A sender whose acknowledgement was
// lost would otherwise send them to another feed.
Task<RpcResult<wire::BatchDecision>> acknowledge_only_duplicates(
    FeedLeader& leader, Task<Result<wire::BatchDecision>> comparison, Error refusal) {
  TRAFMAT_CO_ASSIGN(auto decision, co_await std::move(comparison));
  if (decision.duplicate_count() == 0 && !decision.appended()) {
    TRAFMAT_CO_TRY(co_await leader.confirm_end());
    co_return refusal;
  }
  co_return decision;
}

// A larger window lets a fast feed overlap more transfers, but its frames wait in the memory of
// the leader, the replicas and the holders of parts.
std::size_t choose_window_bytes(std::size_t budget_bytes) {
  return std::clamp(std::size_t{24} << 20, budget_bytes / 48, budget_bytes / 16);
}

}  // namespace

template <typename Request, typename Response>
Task<RpcResult<Response>> IngestService::forward_request(RpcMethod<Request, Response> method,
                                                         RpcRequest<Request> request) {
  const FeedId feed = request.message.feed();
  TRAFMAT_CO_TRY(check_credential(*request.caller, feed));
  // The RPC server's admission bounds the total.
  const MemoryReservation reservation = context_.memory.force_reserve(
      RpcPayload{.attachments = request.attachments}.get_byte_count());
  PlacementChannel channel(cluster_, layouts_, feed);
  const CallOptions options{kLeaderCallTimeout, std::move(request.attachments),
                            kRawFrameConnectionIndex};
  co_return co_await channel.call(method, request.message, options,
                                  [](const Error&) { return false; });
}

IngestService::IngestService(ServiceContext& context, const AnonymizationKey& key,
                             ClusterView& cluster, LogService& logs, IngestThrottle throttle,
                             FeedStartTimeSource get_start_time)
    : context_(context),
      key_(key),
      builder_(key),
      cluster_(cluster),
      logs_(logs),
      throttle_(std::move(throttle)),
      get_start_time_(std::move(get_start_time)),
      raw_frame_bytes_(context.metrics.get_counter(
          "ingest_raw_frame_bytes_total", "Bytes of raw headers from collectors without the key.")),
      executor_(context.runtime.get_next_executor()) {
  RpcServer& server = cluster.get_rpc_server();
  server.register_handler(kFindFeedLeaderMethod,
                          std::bind_front(&IngestService::find_leader, this));
  server.register_handler(kOpenSessionMethod, executor_,
                          std::bind_front(&IngestService::open_session, this));
  static_assert(kMaxFrameBytes < kMaxIngestRequestBytes);
  for (const auto& method : {kAppendFrameMethod, kAppendRawFrameMethod}) {
    server.register_handler(
        method, executor_, [this](RpcRequest<wire::AppendFrameRequest> request) {
          const WorkContextPtr feed_context =
              WorkContext::create({Priority::kIngest, get_feed_principal(request.message.feed())});
          return run_in_context(feed_context, append_frame(std::move(request)));
        });
  }
  server.register_handler(kForwardOpenSessionMethod, executor_,
                          [this](RpcRequest<wire::OpenSessionRequest> request) {
                            return forward_request(kOpenSessionMethod, std::move(request));
                          });
  server.register_handler(kForwardFrameMethod, executor_,
                          [this](RpcRequest<wire::AppendFrameRequest> request) {
                            return forward_request(kAppendFrameMethod, std::move(request));
                          });
  server.register_handler(kCheckBatchesMethod, executor_,
                          std::bind_front(&IngestService::check_batches, this));
  logs.add_writer_listener([this](std::shared_ptr<LogWriter> writer) {
    if (is_feed_log(writer->get_log())) {
      spawn_task(executor_, lead_feed(std::move(writer)));
    }
  });
}

std::unique_ptr<RawBatchPipeline> IngestService::make_raw_pipeline() {
  return make_cluster_raw_pipeline(context_, builder_, cluster_, layouts_);
}

Task<RpcResult<wire::FindFeedLeaderResponse>> IngestService::find_leader(
    RpcRequest<wire::FindFeedLeaderRequest> request) {
  const PlacementPtr placement = cluster_.get_placement();
  if (placement->find_feed(request.message.feed()) == nullptr) {
    co_return co_await explain_unknown_feed(cluster_, request.message.feed());
  }
  TRAFMAT_CO_ASSIGN(const NodeId leader, find_feed_leader(*placement, request.message.feed()));
  wire::FindFeedLeaderResponse response;
  response.set_rpc_address(placement->find_node(leader)->rpc_address);
  response.set_placement_version(placement->version);
  if (request.message.layout_version() != placement->version) {
    *response.mutable_layout() = make_part_layout(placement, request.message.feed());
    for (const NodeInfo& node : placement->nodes) {
      response.add_node_addresses(node.rpc_address);
    }
  }
  co_return response;
}

Task<RpcResult<wire::OpenSessionResponse>> IngestService::open_session(
    RpcRequest<wire::OpenSessionRequest> request) {
  const FeedId feed = request.message.feed();
  TRAFMAT_CO_ASSIGN(const auto leader, co_await acquire_leader(feed, *request.caller));
  TRAFMAT_CO_TRY(check_not_retired(*cluster_.get_placement(), feed));
  if (request.message.has_key_fingerprint()) {
    TRAFMAT_CO_TRY(check_key_fingerprint(request.message.key_fingerprint()));
  }
  TRAFMAT_CO_ASSIGN(auto response, co_await leader->open_session(request.message));
  const AesKey cursor_key = derive_key(key_, fmt::format("input cursor of feed {}", feed));
  response.set_cursor_key(cursor_key.data(), cursor_key.size());
  response.set_window_bytes(choose_window_bytes(context_.memory.get_cluster_limit_bytes()));
  co_return response;
}

Task<RpcResult<wire::BatchDecision>> IngestService::append_frame(
    RpcRequest<wire::AppendFrameRequest> request) {
  if (request.message.has_raw_position()) {
    co_return co_await append_raw_frame(std::move(request));
  }
  TRAFMAT_CO_ASSIGN(const auto leader,
                    co_await acquire_leader(request.message.feed(), *request.caller));
  if (request.attachments.size() != 1) {
    co_return make_error(ErrorCode::kInvalidArgument, "request has {} frames instead of 1",
                         request.attachments.size());
  }
  const SharedBytes& bytes = request.attachments.front();
  const MemoryReservation reservation = context_.memory.force_reserve(bytes.size());
  const auto validate = [&] { return validate_record(request.message, bytes); };
  TRAFMAT_CO_ASSIGN(const FrameRecord record,
                    co_await run_ingest_job(context_.workers, bytes.size(), validate));
  Result<wire::BatchDecision> outcome;
  if (const Status status = check_not_retired(*cluster_.get_placement(), request.message.feed());
      !status) {
    outcome = status.error();
  } else {
    outcome = co_await leader->append_frame(request.message, record);
  }
  // The log also refuses a frame whose feed was retired while the frame was held back.
  if (!outcome && outcome.error().code == ErrorCode::kNotFound) {
    co_return co_await acknowledge_only_duplicates(
        *leader, leader->compare_frame(record.frame, request.message.append_id()), outcome.error());
  }
  TRAFMAT_CO_ASSIGN(auto decision, std::move(outcome));
  decision.set_placement_version(cluster_.get_placement()->version);
  co_return decision;
}

Task<RpcResult<wire::BatchDecision>> IngestService::append_raw_frame(
    RpcRequest<wire::AppendFrameRequest> request) {
  const FeedId feed = request.message.feed();
  TRAFMAT_CO_TRY(check_credential(*request.caller, feed));
  TRAFMAT_CO_ASSIGN(const NodeId leader, find_feed_leader(*cluster_.get_placement(), feed));
  const std::size_t byte_count = RpcPayload{.attachments = request.attachments}.get_byte_count();
  if (leader == cluster_.get_node_id()) {
    cluster_.record_feed_bytes(feed, byte_count);
  }
  FrameAppender& appender =
      raw_appenders_
          .try_emplace(feed, context_, feed,
                       std::make_unique<PlacementChannel>(cluster_, layouts_, feed))
          .first->second;
  // A collector stays within one window, but for the frames that it has abandoned.
  std::size_t& pending_bytes = pending_raw_bytes_[feed];
  if (pending_bytes >= 2 * choose_window_bytes(context_.memory.get_limit_bytes())) {
    co_return make_error(ErrorCode::kOverloaded, "feed={} has pending_bytes={} of raw frames", feed,
                         pending_bytes);
  }
  raw_frame_bytes_.Increment(static_cast<double>(byte_count));
  // The RPC server's admission bounds the total.
  const MemoryReservation reservation = context_.memory.force_reserve(byte_count);
  pending_bytes += byte_count;
  auto response = co_await build_and_append_frame(appender, std::move(request));
  pending_bytes -= byte_count;
  co_return response;
}

Task<RpcResult<wire::BatchDecision>> IngestService::build_and_append_frame(
    FrameAppender& appender, RpcRequest<wire::AppendFrameRequest> request) {
  const FeedPosition position{request.message.raw_position().sequence(),
                              request.message.raw_position().valid_offset()};
  OutgoingFrame frame{.request = std::move(request.message),
                      .timeout = kLeaderCallTimeout,
                      .connection_index = kRawFrameConnectionIndex};
  frame.request.clear_raw_position();
  frame.request.clear_receipts();
  TRAFMAT_CO_ASSIGN(frame.attachments,
                    co_await build_raw_frame(context_, builder_, appender.get_encoding_layout(),
                                             position, std::move(request.attachments)));
  const TimePoint deadline = Clock::now() + kRawFrameRetryTimeout;
  co_return co_await appender.append_frame(
      frame, [deadline](const Error& error) { return should_retry_raw_frame(error, deadline); });
}

Task<RpcResult<wire::BatchDecision>> IngestService::check_batches(
    RpcRequest<wire::CheckBatchesRequest> request) {
  TRAFMAT_CO_ASSIGN(const auto leader,
                    co_await acquire_leader(request.message.feed(), *request.caller));
  TRAFMAT_CO_ASSIGN(const auto entries, parse_batch_entries(request.message));
  if (const Status status = check_not_retired(*cluster_.get_placement(), request.message.feed());
      !status) {
    co_return co_await acknowledge_only_duplicates(*leader, leader->check_batches(entries),
                                                   status.error());
  }
  TRAFMAT_CO_ASSIGN(auto decision, co_await leader->check_batches(entries));
  co_return decision;
}

Task<> IngestService::lead_feed(std::shared_ptr<LogWriter> writer) {
  const FeedId feed = writer->get_log();
  Result<FeedState> state = co_await retry_with_backoff(
      kMaxRecoveryRetryDelay, [&] { return recover_feed_state(*writer); },
      [&](const Error&, Duration) { return !writer->get_loss().is_ready(); });
  if (writer->get_loss().is_ready()) {
    co_return;
  }
  if (!state.ok()) {
    leaders_[feed] = state.error();
    co_return;
  }
  const auto leader =
      std::make_shared<FeedLeader>(std::move(*state), std::move(writer), logs_, cluster_, throttle_,
                                   context_.memory, context_.metrics);
  leaders_[feed] = leader;
  leaders_changed_.notify_all();
  spawn_task(executor_, [leader] { return leader->save_sessions(); });
  spawn_task(executor_, [leader] { return leader->load_ledger(); });
  co_await leader->wait_for_loss();
  std::erase_if(leaders_,
                [&](const auto& entry) { return entry.second.ok() && *entry.second == leader; });
}

Task<Result<FeedState>> IngestService::recover_feed_state(const LogWriter& writer) {
  const auto load_session = [](SessionStore store) -> Task<Result<wire::StoredSession>> {
    co_return co_await store.load_session();
  };
  const Future<Result<wire::StoredSession>> session =
      start_task(executor_, load_session({cluster_.get_etcd(), writer.get_log()}));
  // A previous leader may have refused batches because of a retirement that this node has not seen.
  if (const Status status = co_await cluster_.refresh_placement(); !status) {
    co_return Error{ErrorCode::kUnavailable, status.error().message};
  }
  LogTail tail = writer.get_tail();
  const FeedInfo feed = *cluster_.get_placement()->find_feed(writer.get_log());
  if (tail.sequence_end == 0 && !feed.is_initial && !feed.is_retired) {
    TRAFMAT_CO_ASSIGN(tail.time, co_await get_start_time_(feed.id));
  }
  const Result<wire::StoredSession> stored = co_await session.wait();
  if (!stored) {
    co_return Error{ErrorCode::kUnavailable, stored.error().message};
  }
  TRAFMAT_CO_ASSIGN(FeedState state,
                    FeedState::recover(writer.get_epoch(), tail, get_unix_micros()));
  state.restore_session(*stored);
  co_return state;
}

Task<Result<std::shared_ptr<FeedLeader>>> IngestService::acquire_leader(FeedId feed,
                                                                        const Caller& caller) {
  TRAFMAT_CO_TRY(check_credential(caller, feed));
  const PlacementPtr placement = cluster_.get_placement();
  const FeedInfo* info = placement->find_feed(feed);
  const bool is_assigned = info != nullptr && info->leader == cluster_.get_node_id();
  const TimePoint deadline = Clock::now() + kTakeoverTimeout;
  while (!leaders_.contains(feed)) {
    if (!is_assigned || !co_await leaders_changed_.wait_until(deadline)) {
      co_return make_error(ErrorCode::kNotLeader, "node {} has not taken over feed {}",
                           cluster_.get_node_id(), feed);
    }
  }
  co_return leaders_.at(feed);
}

Result<FrameRecord> IngestService::validate_record(const wire::AppendFrameRequest& request,
                                                   const SharedBytes& bytes) const {
  TRAFMAT_ASSIGN(FrameView frame, FrameView::parse(bytes.span()));
  TRAFMAT_TRY(check_key_fingerprint(frame.key_fingerprint));
  if (!frame.is_split) {
    TRAFMAT_TRY(validate_frame(frame));
    return FrameRecord{std::move(frame), bytes};
  }
  TRAFMAT_ASSIGN(const Manifest manifest,
                 build_manifest(request.feed(), frame, request.receipts()));
  for (const auto& [node, seconds] : request.receipts().delay_seconds()) {
    cluster_.record_part_delay(node, seconds);
  }
  return FrameRecord{std::move(frame), encode_manifest_record(manifest, bytes.span()),
                     manifest.count_data_bytes()};
}

Status IngestService::check_key_fingerprint(KeyFingerprint fingerprint) const {
  if (fingerprint != builder_.get_key_fingerprint()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "anonymization key fingerprint {:016x} differs from the cluster's {:016x}",
                      fingerprint, builder_.get_key_fingerprint());
  }
  return {};
}

}  // namespace trafmat
