#include "collector/writer/session_writer.h"

#include <utility>

#include "collector/writer/batch_grouper.h"
#include "collector/writer/group_queue.h"
#include "feed_protocol/batch_rules.h"
#include "feed_protocol/raw_frame.h"

namespace trafmat {
namespace {

using Fields = WriterState::Fields;

// Ties the background tasks and the callbacks to the lifetime of the caller's handle.
class WriterHandle final : public SessionWriter {
 public:
  WriterHandle(WriterResources resources, Executor executor, std::shared_ptr<WriterState> state,
               std::shared_ptr<GroupQueue> queue)
      : executor_(std::move(executor)),
        state_(std::move(state)),
        queue_(std::move(queue)),
        grouper_(std::make_shared<BatchGrouper>(resources, executor_, state_, queue_)) {}
  ~WriterHandle() override {
    state_->record_failure(make_error(ErrorCode::kInternal, "the feed writer was destroyed"));
    state_->detach_callbacks();
  }

  Status try_submit_batch(const SharedBytes& headers) override {
    TRAFMAT_TRY(check_raw_batch(0, headers.size()));
    const RawBatchView batch = RawBatchView::from_bytes(headers.span());
    return grouper_->try_submit_batch({.headers = batch.headers, .details = batch.details},
                                      &headers);
  }
  Status try_submit_annotated_batch(const AnnotatedBatch& batch) override {
    TRAFMAT_TRY(check_batch_size(0, batch.headers.size_bytes()));
    Status status = grouper_->try_submit_batch(batch, nullptr);
    if (!status && status.error().code != ErrorCode::kOverloaded && get_spool() != nullptr &&
        batch.metadata.extent.stream_id() != 0) {
      grouper_->add_batch(batch, nullptr);
    }
    return status;
  }
  bool try_amend_frame(const AnnotatedBatch& batch) override {
    return grouper_->try_amend_frame(batch);
  }
  void submit_recovered_groups(std::vector<RecoveredGroup> groups) override {
    grouper_->submit_recovered_groups(std::move(groups));
  }
  bool drop_batch(const AnnotatedBatch& batch) override { return grouper_->drop_batch(batch); }

  Task<Result<bool>> wait_for_session(TimePoint deadline) override {
    return state_->wait_until(
        [state = state_] {
          return state->access_fields([](const Fields& fields) { return fields.is_open; });
        },
        deadline);
  }
  Task<Result<bool>> wait_for_capacity_unless_stalled(std::size_t header_count,
                                                      Duration stall_timeout) override {
    return grouper_->wait_for_capacity(header_count, stall_timeout);
  }
  Task<Status> wait_for_capacity(std::size_t header_count) override {
    TRAFMAT_CO_TRY(co_await grouper_->wait_for_capacity(header_count, Duration::max()));
    co_return Status{};
  }
  Task<Status> wait_until_durable() override {
    grouper_->close_open_group();
    TRAFMAT_CO_TRY(co_await state_->wait_until([this] {
      return state_->access_fields([](const Fields& fields) {
        return fields.buffered_header_count == fields.spooled_header_count;
      });
    }));
    co_return Status{};
  }
  Task<Status> flush() override {
    // Even an empty input must not succeed on a feed that would refuse it.
    TRAFMAT_CO_TRY(co_await wait_for_session(TimePoint::max()));
    co_return co_await wait_for_capacity(SIZE_MAX);
  }
  Task<Result<wire::OpenSessionResponse>> continue_session(
      wire::OpenSessionRequest request) override {
    TRAFMAT_CO_TRY(co_await flush());
    co_return co_await run_on(executor_, queue_->continue_session(std::move(request)));
  }
  Task<Status> report_abandoned_stream(std::uint64_t stream_id) override {
    return run_on(executor_, queue_->report_abandoned_stream(stream_id));
  }
  Task<> spool_buffered_batches() override {
    grouper_->close_open_group();
    return run_on(executor_, queue_->spool_remaining_groups());
  }

  [[nodiscard]] const wire::OpenSessionResponse& get_session() const override {
    return queue_->get_session();
  }
  [[nodiscard]] const FeedWriterConfig& get_config() const override { return state_->get_config(); }
  [[nodiscard]] Spool* get_spool() const override { return queue_->get_spool(); }
  [[nodiscard]] FeedWriterStatus get_status() const override {
    const Spool* spool = get_spool();
    const std::uint64_t spooled_bytes = spool != nullptr ? spool->get_byte_count() : 0;
    return state_->access_fields([&](const Fields& fields) {
      FeedWriterStatus status = fields;
      status.is_spool_pending =
          spool != nullptr && !fields.spool_error &&
          fields.buffered_header_count > fields.spooled_header_count + fields.file_header_count;
      status.buffered_header_count += fields.unclassified_header_count;
      status.spooled_header_count += fields.unclassified_header_count;
      status.spooled_bytes = spooled_bytes;
      return status;
    });
  }

 private:
  Executor executor_;
  std::shared_ptr<WriterState> state_;
  std::shared_ptr<GroupQueue> queue_;
  std::shared_ptr<BatchGrouper> grouper_;
};

}  // namespace

Result<std::unique_ptr<SessionWriter>> start_session_writer(WriterResources resources,
                                                            ChannelFactory create_channel,
                                                            FeedWriterConfig config) {
  config.start_time = config.start_time.value_or(Clock::now());
  std::unique_ptr<Spool> spool;
  std::uint64_t spooled_count = 0;
  if (!config.spool_directory.empty()) {
    TRAFMAT_CHECK(resources.builder != nullptr);
    TRAFMAT_ASSIGN(spool, Spool::open({config.spool_directory, config.feed, config.feed_name,
                                       resources.key, config.max_spool_bytes}));
    const SpoolContents contents = spool->get_recovered_contents();
    for (const auto* groups : {&contents.frames, &contents.chunks}) {
      for (const wire::GroupDescriptor& group : *groups) {
        spooled_count += group.header_count();
      }
    }
  }
  // The costly frames of an attacked feed then delay no other feed of this process.
  const Executor executor =
      bind_work_context(resources.context.runtime.get_next_executor(),
                        WorkContext::create({Priority::kIngest, get_feed_principal(config.feed)}));
  auto state = std::make_shared<WriterState>(std::move(config));
  state->access_fields([&](Fields& fields) { fields.unclassified_header_count = spooled_count; });
  auto queue = std::make_shared<GroupQueue>(resources, state, std::move(spool));
  spawn_task(executor, [queue, create_channel = std::move(create_channel)] {
    return queue->deliver_groups(create_channel);
  });
  return std::make_unique<WriterHandle>(resources, executor, std::move(state), std::move(queue));
}

}  // namespace trafmat
