#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "capture/input.h"
#include "capture/record_decoder.h"
#include "capture/record_source.h"
#include "collector/admission/admission.h"
#include "collector/feed_sink.h"
#include "collector/ledger/input_ledger.h"

namespace trafmat {

using RecordSourceFactory = std::function<Result<std::unique_ptr<RecordSource>>()>;

struct InputSenderConfig {
  std::string name;  // Begins the message of a refusal.
  InputFormat format = InputFormat::kPcap;
  DecodeOptions options;
  InputDescription description;
  OverlapPolicy policy = OverlapPolicy::kDefault;
  bool follows_unobserved_time = false;  // See Input.
  // Called at the end of the input. See RecordDecoder::finish_input(). Empty means false.
  std::function<bool()> is_continued;
  // Called at the end of the input. Returns the identity of a file that was read completely and has
  // not changed meanwhile. Empty for a stream.
  std::function<std::optional<FileIdentity>()> get_final_identity;
  // Opens the input again at its first record. Empty for a stream.
  RecordSourceFactory reopen_source;
  // Returns the inputs that may be the file of an earlier entry whose first record has this time.
  std::function<std::vector<RecordSourceFactory>(CaptureTime)> find_earlier_files;
  // Undecided records beyond this size are read again if they must be sent. For a stream, that is
  // an error.
  std::size_t max_held_bytes = std::size_t{256} << 20;
};

struct InputOutcome {
  // The input's own: a refusal (kConflict), damage (kInvalidArgument, kTooLarge), or a file that was
  // deleted or rewritten (kNotFound). Its message begins with the input's name.
  std::optional<Error> error;
  bool is_complete = false;         // Read to its end, and every record was sent or skipped.
  bool is_shorter_version = false;  // It ended within the records of an entry with its first key.
  std::uint64_t record_count = 0;   // Read, or skipped unread.
  std::uint64_t sent_record_count = 0;
  std::uint64_t resumed_header_count = 0;    // Of the skipped records.
  std::uint64_t ambiguous_record_count = 0;  // Sent, skipped or discarded without proof.
  InputStatistics statistics;
};

// Sends the records of one input that the feed lacks:
//   RecordSource -> keys -> Admission -> RecordDecoder -> FeedSink
// Each commit has the headers, the losses, the ledger entry and the decoder's state of the same
// record offset. It never calls FeedSink::flush(). Synchronous, and not thread-safe.
class InputSender {
 public:
  // The references must outlive this object. `decoder` has the feed's exporter state.
  InputSender(InputSenderConfig config, RecordSource& source, RecordDecoder& decoder,
              InputLedger& ledger, FeedSink& sink);
  ~InputSender();

  // Reads one batch, and submits all records that can be decided. Returns false once the input has
  // ended or failed. An error is the sink's.
  Result<bool> send_next_batch();

  // Of the batches so far.
  [[nodiscard]] InputOutcome get_outcome();
};

}  // namespace trafmat
