#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "capture/record_decoder.h"
#include "capture/record_source.h"
#include "collector/admission/admission.h"
#include "collector/datagram_filter.h"
#include "collector/feed_sink.h"
#include "collector/ledger/input_ledger.h"
#include "collector/record_window.h"
#include "collector/recorded_losses.h"

namespace trafmat {

// Returns true to end the iteration.
using RecordSourceVisitor = std::function<bool(RecordSource&)>;

// Every function may be empty.
struct InputSenderConfig {
  std::string name;  // Begins the message of an error.
  InputFormat format = InputFormat::kPcap;
  DecodeOptions options;
  InputDescription description;
  OverlapPolicy policy = OverlapPolicy::kDefault;
  bool follows_unobserved_time = false;  // See Input.
  bool has_successor = false;            // See Input.
  // With has_receive_times: when the session opened. Absent for records from a spool.
  std::optional<CaptureTime> session_time;
  // The feed's open streams. An input that resumes the entry of one keeps it open, and closes it at
  // its end.
  std::set<std::uint64_t> open_streams;
  // Undecided records beyond this size are read again if they must be sent. For a stream, that is
  // an error.
  std::size_t max_held_bytes = std::size_t{256} << 20;

  // Opens a file again at its first record. Empty for a stream.
  std::function<Result<std::unique_ptr<RecordSource>>()> reopen_source;
  // Returns whether the source was ended by a stop request.
  std::function<bool()> is_stopped;
  // Is called when all records are sent or skipped, before the last commit, which includes its
  // changes of the ledger. Returns the version of the file that was read.
  std::function<std::optional<FileIdentity>()> complete_input;
  // Passes the files that may have the records of an entry.
  std::function<void(const LedgerEntry&, const RecordSourceVisitor&)> visit_earlier_files;
  std::function<CaptureTime()> get_time = get_capture_time;  // Required.
};

struct InputOutcome {
  // The input's own: a refusal (kConflict), damage (kInvalidArgument, kTooLarge), or a file that
  // was deleted or rewritten (kNotFound). Its message begins with the input's name.
  std::optional<Error> error;
  bool needs_option = false;  // Whether `error` is the decoder's, which a decoding option resolves.
  bool is_complete = false;   // Read to its end, and every record was decided.
  bool is_shorter_version = false;  // It ended within the records of an entry with its first key.
  std::uint64_t record_count = 0;   // Read, or skipped unread.
  std::uint64_t sent_record_count = 0;
  std::uint64_t resumed_header_count = 0;    // Of the skipped records.
  std::uint64_t ambiguous_record_count = 0;  // Sent, skipped or discarded without proof.
  std::uint64_t discarded_record_count = 0;  // Of those.
  std::string discard_message;               // Why records of a live input were last discarded.
  InputStatistics statistics;                // InputSender leaves status_counts empty.
};

// Returns the InputTotals::decoder_note of the entries of inputs with this format.
[[nodiscard]] std::string make_decoder_note(InputFormat format);

// Sends the records of one input that the feed lacks:
//   RecordSource -> keys -> Admission -> RecordDecoder -> FeedSink
// Each commit has the headers, the losses, the ledger entry and the decoder's state of the same
// record offset. Synchronous, and not thread-safe.
class InputSender {
 public:
  // The references must outlive this object. `decoder` has the feed's exporter state.
  InputSender(InputSenderConfig config, RecordSource& source, RecordDecoder& decoder,
              InputLedger& ledger, FeedSink& sink);

  // Reads one batch, and submits all records that can be decided. Returns false once the input has
  // ended or failed, and must not be called again then. An error is the sink's.
  Result<bool> send_next_batch();

  // Of the batches so far.
  [[nodiscard]] InputOutcome get_outcome();

 private:
  [[nodiscard]] bool is_file() const { return static_cast<bool>(config_.reopen_source); }
  [[nodiscard]] bool is_stopped() const { return config_.is_stopped && config_.is_stopped(); }
  void set_error(const Error& error);

  // Returns an end after an error.
  RecordBatch read_batch();
  // Passes the records of the window that Admission lacks, and then `batch`'s end or idleness.
  void admit_records(const RecordBatch& batch);

  // Each returns false if it cannot continue before the next read.
  Result<bool> apply_decision(const Decision& decision, const RecordBatch& batch);
  Result<bool> send_records(const Decision& decision);
  Result<bool> skip_records(const Decision& decision);
  // Passes `packets` to RecordDecoder::skip_records(), except repeated datagrams.
  std::uint64_t skip_packets(std::span<const CapturedPacket> packets);
  // Omits datagrams that datagram_filter_ has found, and states one loss for all of them.
  void omit_repeated_datagrams(std::size_t count);
  // Returns whether the window has the record at `offset`. Otherwise later reads will, or an error
  // is set.
  bool find_record(std::uint64_t offset);
  void read_earlier_keys(const LedgerEntry& entry);
  void limit_window();

  [[nodiscard]] std::uint64_t measure_unobserved_time(CaptureTime first_time) const;
  // Records in the ledger that a stopped interface or socket has long had no packet.
  void record_idle_period(const InputStatistics& statistics);
  void extend_unobserved_time(CaptureTime end_time);
  void add_trailing_loss();
  Status handle_idle_input();
  Status finish_input();
  // Advances Admission past the processed records.
  void advance_entry();
  // Submits batch_ with the pending updates of the ledger, and clears it. Any headers of `records`
  // replace its own.
  Status submit_commit(bool has_successor, const RecordBatch& records = {},
                       bool closes_streams = false);

  InputSenderConfig config_;
  RecordSource* source_;
  RecordDecoder& decoder_;
  InputLedger& ledger_;
  FeedSink& sink_;
  Admission admission_;
  DatagramFilter datagram_filter_;
  std::unique_ptr<RecordSource> reopened_source_;
  RecordWindow window_;
  bool had_snapshot_;  // Whether the ledger had exporter state before this input.
  RecordedLosses losses_;

  // Offsets in the source: advanced_end_ <= processed_end_ <= admitted_end_.
  std::uint64_t advanced_end_ = 0;
  std::uint64_t processed_end_ = 0;  // Given to the decoder.
  std::uint64_t admitted_end_ = 0;   // Added to Admission.
  // Of a stream: the records before it left the window undecided, and were presumed to be skipped.
  std::uint64_t evicted_end_ = 0;
  bool has_final_end_ = false;  // Whether Admission has it.
  bool is_reopened_ = false;    // Since the last read.
  std::optional<Error> source_error_;
  bool has_decoder_failed_ = false;
  bool is_interrupted_ = false;  // See RecordBatch.
  // Of the last decision.
  bool is_skipping_ = false;  // Whether only some of its records are processed.
  bool is_discarding_ = false;
  bool is_loss_foreign_ = false;  // Whether another input has stated the losses after its records.
  bool has_output_ = false;       // Whether the decoder has given a header or a loss.
  bool has_idle_period_ = false;  // Whether record_idle_period() has changed the ledger.
  bool is_loss_urgent_ = false;   // For the next commit.
  bool has_held_commit_ = false;  // Whether the last commit had has_successor.

  // The previous headers of batch_. CaptureDecoder overwrites them, which saves initializing an
  // empty vector's new elements for each batch.
  std::vector<PacketHeader> submitted_headers_;
  std::vector<PacketDetails> submitted_details_;
  HeaderBatch batch_;
  CaptureRange sent_period_;                   // Of a stream's records since the last commit.
  std::uint64_t unobserved_microseconds_ = 0;  // For the next commit.
  // The end of the stated gap, if the records after it are discarded. It lasts until one is sent.
  std::optional<CaptureTime> discard_time_;
  std::uint64_t entry_end_ = 0;  // Of the last commit.
  std::uint64_t header_count_ = 0;
  std::uint64_t skipped_header_count_ = 0;  // Of the processed records of an unfinished skip.
  std::vector<std::uint64_t> resumed_streams_;
  InputOutcome outcome_;
};

}  // namespace trafmat
