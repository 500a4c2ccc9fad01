#pragma once

#include <boost/asio/io_context.hpp>
#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "collector/input_sender.h"
#include "collector/writer/spool_progress.h"
#include "common/async.h"
#include "simulation/collector_writer.h"

namespace trafmat::simulation {

// One `collect` process: InputCollector on the real InputLedger and InputSender. Its main thread is
// a coroutine that runs in steps, between which it can be paused or killed. A subclass is a
// command.
class CollectorProcess {
 public:
  // `spool` may be null.
  CollectorProcess(CollectorWorld& world, SimulatedSpool* spool);
  virtual ~CollectorProcess() = default;

  // The process must outlive the simulator's events.
  void start_process();
  void kill_process();
  void request_stop();
  void pause_process(Duration duration);

  [[nodiscard]] bool is_running() const { return main_thread_ != nullptr; }
  [[nodiscard]] bool has_succeeded() const { return has_succeeded_; }
  [[nodiscard]] const SimulatedSpool* get_spool() const { return spool_; }
  [[nodiscard]] bool has_session() const { return writer_.get_session().has_value(); }

 protected:
  struct FileInput {
    std::string path;
    InodePtr file;
    std::function<bool()> may_grow;
    bool is_followed = false;
    bool follows_unobserved_time = false;
    bool is_running_capture = false;
  };

  struct StreamInput {
    std::uint64_t stream_id = 0;
    PacketIndex first_packet = 0;
    bool is_interface = false;
    bool is_live = false;
    bool is_recovered = false;
    EntryId continued_entry_id = 0;
  };

  virtual Task<Status> run_command() = 0;
  // Does the work of the command's other threads.
  virtual void advance_threads() {}
  virtual void handle_exit() {}

  // Each ends the step, and returns the writer's failure.
  Task<Status> yield_step();
  Task<Status> wait_until(std::function<bool()> condition);

  Task<Status> wait_for_ledger();
  Task<Status> flush_sink();
  // As InputCollector::flush().
  Task<Status> flush_ledger();
  Task<Status> open_stream(std::uint64_t stream_id);
  void state_loss(PacketLoss loss, std::string input_name);
  void close_stream(std::uint64_t stream_id);
  Task<Result<InputOutcome>> collect_file(const FileInput& input);
  Task<Result<InputOutcome>> send_stream(const StreamInput& input, RecordSource& source,
                                         FeedSink& sink);

  template <typename... Args>
  void trace_event(fmt::format_string<Args...> format, Args&&... args) const {
    if (simulator_.is_tracing()) {
      simulator_.trace_event("process {}: {}", number_,
                             fmt::format(format, std::forward<Args>(args)...));
    }
  }

  CollectorWorld& world_;
  Simulator& simulator_;
  SimulatedSpool* const spool_;
  const std::uint64_t number_;
  const std::uint64_t run_;
  const std::uint64_t stream_id_ = run_ + 1000;
  SimulatedWriter writer_;
  std::optional<InputLedger> ledger_;
  bool is_stopped_ = false;
  bool has_unclosed_stream_ = false;  // See SpoolDelivery.

 private:
  void run_step();
  void end_process();

  [[nodiscard]] std::optional<InputOutcome> find_collected_file(const FileInput& input) const;
  Task<Result<InputOutcome>> run_sender(InputSenderConfig config, SentInput input,
                                        RecordSource& source, FeedSink& sink);

  // As in SpoolDelivery.
  Task<Status> deliver_spool();
  Task<Status> deliver_stream(std::uint64_t stream_id, bool has_closed_marker);
  Task<Result<bool>> send_chunks(std::uint64_t stream_id, bool is_open,
                                 std::deque<wire::GroupDescriptor> chunks);

  std::unique_ptr<asio::io_context> main_thread_;
  std::optional<Status> exit_status_;
  bool has_succeeded_ = false;
  Duration max_step_interval_;
  TimePoint pause_end_;
  CaptureTime session_time_ = 0;
  SpoolProgress progress_;
};

}  // namespace trafmat::simulation
