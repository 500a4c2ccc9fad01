#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "capture/input.h"
#include "collector/input_sender.h"
#include "collector/ledger/input_ledger.h"
#include "collector/legacy/legacy_entries.h"
#include "collector/stream/stream_collector.h"
#include "collector/writer/session_writer.h"
#include "collector/writer_sink.h"

namespace trafmat {

struct InputReport {
  Input input;  // Without its open file.
  InputOutcome outcome;
};

struct CollectionStatus {
  // Of all inputs.
  std::uint64_t resumed_header_count = 0;
  std::uint64_t ambiguous_record_count = 0;
  InputReport current;  // The input that is being read, or was read last.
  SinkStatistics sink;
  FeedWriterStatus writer;
};

struct InputCollectorConfig {
  // Is called at most once.
  std::function<Result<std::unique_ptr<SessionWriter>>()> start_writer;
  OverlapPolicy policy = OverlapPolicy::kDefault;
  std::uint32_t sampling_rate = 0;  // As for Resampler.
  DetailLevel detail_level = DetailLevel::kServices;
  // Files that may have the records of an earlier input, besides those that the ledger names and
  // those of the current input's directory.
  std::vector<std::string> candidate_paths;
  // Its sFlow ports and IPFIX rate also apply to spooled records that were read without them.
  DecodeOptions options;
};

// Sends inputs to one feed, one after another, without the packets that the feed already has. An
// error is the writer's; that of an input is in its outcome. Only get_status() is thread-safe.
class InputCollector {
 public:
  // Setting `stop` ends the current input early. The references must outlive this object.
  InputCollector(Runtime& runtime, const StopFlag& stop, InputCollectorConfig config);

  // Starts the writer unless it runs, which fences the feed's previous collector. Returns at once.
  Status start_writer();
  // Also blocks until the session is open and the spool is delivered.
  Status wait_for_ledger();
  // Requires wait_for_ledger().
  [[nodiscard]] InputLedger& get_ledger() { return *ledger_; }

  // Requires Input::is_regular_file(). A file that is unusable from its start does not start the
  // writer. One that the ledger has is skipped unread. Does not wait for acknowledgements.
  Result<InputOutcome> collect_file(const Input& input);
  // For a pipe, an interface or a socket. Blocks until it has ended and is acknowledged.
  Result<InputOutcome> collect_stream(const Input& input);

  // Each carries the pending updates of the ledger.
  Status state_loss(PacketLoss loss);
  // States the open sequence gaps and the held samples that were left for a successor.
  Status finish_samples();
  // Waits for all acknowledgements.
  Status flush();

  [[nodiscard]] CollectionStatus get_status() const;

 private:
  // Returns the outcome of a file that needs no reading.
  [[nodiscard]] std::optional<InputOutcome> find_collected_file(const Input& input,
                                                                const FileIdentity& file);
  Result<std::optional<VerifiedPrefix>> verify_legacy_prefix(const Input& input,
                                                             const FileIdentity& file);
  void advance_watermark(const Input& input, const FileIdentity& file);
  Result<InputOutcome> send_file(const Input& input);
  Result<InputOutcome> send_stream(const StreamDelivery& delivery);
  [[nodiscard]] InputSenderConfig make_sender_config(const Input& input);
  Result<InputOutcome> run_sender(InputSenderConfig config, RecordSource& source, FeedSink& sink);

  // Makes `input` the current one of the status.
  void begin_report(const Input& input);
  void update_report(const InputOutcome& outcome);

  Runtime& runtime_;
  const StopFlag& stop_;
  InputCollectorConfig config_;
  std::unique_ptr<InputLedger> ledger_;
  std::unique_ptr<LegacyEntries> legacy_entries_;
  CaptureTime session_time_ = 0;
  std::map<InputFormat, std::unique_ptr<RecordDecoder>> decoders_;

  mutable std::mutex mutex_;  // Guards status_, and the assignments of writer_ and sink_.
  CollectionStatus status_;   // Its counts exclude `current`.
  std::unique_ptr<SessionWriter> writer_;
  std::unique_ptr<WriterSink> sink_;
  StreamCollector streams_;
};

}  // namespace trafmat
