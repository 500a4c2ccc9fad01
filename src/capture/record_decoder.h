#pragma once

#include <cstddef>
#include <memory>
#include <span>
#include <string>
#include <string_view>

#include "capture/decoding/captured_packet.h"
#include "capture/decoding/decode_options.h"
#include "capture/header_batch.h"
#include "capture/input_statistics.h"
#include "common/result.h"

namespace trafmat {

struct DecodedInputTraits {
  bool is_socket = false;
  bool is_stream = false;  // Anything but a regular file.
  // Whether it is the rest of a spooled stream, which then states no loss of its own.
  bool continues_stream = false;
  // Whether another collector can have decoded later records from the same state, into its spool.
  bool follows_unclosed_stream = false;
  bool is_replay = false;  // Whether records that equal earlier ones count again.
};

// Turns the records of consecutive inputs into headers and losses. Performs no I/O, and reads no
// clock. Not thread-safe.
//
// For each input, the calls are begin_input(), then the others in any order, then finish_input().
// Each `batch` has no headers when it is passed, except that decode_records() of a format without
// samples replaces any. A method adds to its loss, which precedes its headers. After an error, the
// caller discards the batch, and ends the input.
class RecordDecoder {
 public:
  // `state` is a result of serialize_state(), or empty.
  static Result<std::unique_ptr<RecordDecoder>> create(InputFormat format,
                                                       const DecodeOptions& options,
                                                       std::string_view state = {});

  virtual ~RecordDecoder() = default;

  // Resets the statistics.
  virtual void begin_input(const DecodedInputTraits& traits) = 0;

  // Decodes a non-empty prefix of the non-empty `packets`, and returns its size. The prefix ends
  // where a loss is detected, so that the position of a loss does not depend on the batch sizes.
  virtual Result<std::size_t> decode_records(std::span<const CapturedPacket> packets,
                                             HeaderBatch& batch) = 0;

  // Is given each record that the feed already has, in order. Returns the number of their headers.
  virtual std::size_t skip_records(std::span<const CapturedPacket> packets) = 0;

  // Is given each RecordBatch::loss that the feed lacks.
  virtual void add_loss(PacketLoss loss, HeaderBatch& batch) { batch.loss += loss; }

  // Is called after each idle read of a socket.
  virtual Status advance_time(CaptureTime /*now*/, HeaderBatch& /*batch*/) { return {}; }

  // With `is_continued`, later records will be decoded, by this object or from its state, so open
  // sequence gaps and held samples are no loss yet. A second call without it then ends them.
  virtual Status finish_input(bool /*is_continued*/, HeaderBatch& /*batch*/) { return {}; }

  // After an error, returns the loss that it has shown among the earlier batches.
  [[nodiscard]] virtual PacketLoss take_refusal_loss() { return {}; }

  // Adds those of the current input.
  virtual void add_statistics(InputStatistics& statistics) const = 0;

  // Whether the next commit must include serialize_state().
  [[nodiscard]] virtual bool has_changed_state() const { return false; }
  // The result includes real addresses. Clears has_changed_state().
  [[nodiscard]] virtual std::string serialize_state() { return {}; }
};

}  // namespace trafmat
