#include "query/explore/export_stream.h"

#include <optional>
#include <utility>

#include "common/future.h"

namespace trafmat {
namespace {

// The producer polls for a lost reader because readers are also destroyed while the event loops
// shut down, when nothing may be posted to them.
constexpr Duration kReaderCheckInterval = std::chrono::milliseconds(100);

}  // namespace

class ExportStream::Channel final : public ExportSink {
 public:
  explicit Channel(std::weak_ptr<ReaderToken> reader) : reader_(std::move(reader)) {}

  [[nodiscard]] const Future<Result<ExportSize>>& get_size() const { return size_; }
  void set_size(const ExportSize& size) override { size_.set_value(size); }

  Task<Status> write_part(SharedBytes part) override {
    while (!reader_.expired()) {
      if (part_.empty()) {
        part_ = std::move(part);
        changed_.notify_all();
        co_return Status{};
      }
      co_await changed_.wait_for(kReaderCheckInterval);
    }
    co_return make_error(ErrorCode::kUnavailable, "the client stopped reading the export");
  }

  void finish_parts(const Status& outcome) {
    if (!outcome) {
      size_.set_value(outcome.error());
    }
    outcome_ = outcome;
    changed_.notify_all();
  }

  Task<Result<SharedBytes>> read_part() {
    while (part_.empty()) {
      if (outcome_) {
        TRAFMAT_CO_TRY(*outcome_);
        break;
      }
      co_await changed_.wait();
    }
    changed_.notify_all();
    co_return std::exchange(part_, {});
  }

 private:
  std::weak_ptr<ReaderToken> reader_;
  Future<Result<ExportSize>> size_;
  SharedBytes part_;
  std::optional<Status> outcome_;
  Notifier changed_;
};

Task<Result<ExportStream>> ExportStream::start_producer(Producer producer) {
  ExportStream stream;
  stream.channel_ = std::make_shared<Channel>(stream.reader_token_);
  spawn_task(co_await asio::this_coro::executor,
             [producer = std::move(producer), channel = stream.channel_]() -> Task<> {
               channel->finish_parts(co_await producer(*channel));
             });
  TRAFMAT_CO_TRY(co_await stream.channel_->get_size().wait());
  co_return stream;
}

const ExportSize& ExportStream::get_size() const { return *channel_->get_size().get_value(); }

Task<Result<SharedBytes>> ExportStream::read_part() const { return channel_->read_part(); }

}  // namespace trafmat
