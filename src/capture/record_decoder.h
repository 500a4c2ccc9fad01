#pragma once

#include <cstddef>
#include <span>
#include <string>
#include <string_view>

#include "capture/decoding/captured_packet.h"
#include "capture/header_batch.h"
#include "capture/header_source.h"
#include "common/result.h"

namespace trafmat {

// Turns the records of consecutive inputs into headers and losses. Performs no I/O, and reads no
// clock. Not thread-safe.
//
// For each input, the calls are begin_input(), then decode_records(), skip_records() and
// advance_time() in any order, then finish_input(). Each method with a `batch` appends to its
// headers and sampling rates, and adds to its loss, which precedes those headers.
class RecordDecoder {
 public:
  virtual ~RecordDecoder() = default;

  // Resets the statistics. `first_time` is that of the input's first record, or 0 without one.
  virtual void begin_input(CaptureTime first_time) = 0;

  // Decodes a non-empty prefix of the non-empty `packets`, and returns its size. The prefix ends
  // where a loss is detected, so that the position of a loss does not depend on the batch sizes.
  // Every loss that the prefix causes is in `batch`, because it commits with the record offset.
  virtual std::size_t decode_records(std::span<const CapturedPacket> packets,
                                     HeaderBatch& batch) = 0;

  // Processes all of `packets`, whose headers and losses the feed already has. Returns the number
  // of those headers.
  virtual std::size_t skip_records(std::span<const CapturedPacket> packets) = 0;

  // Reports that a live input has no further record before `time`.
  virtual void advance_time(CaptureTime /*time*/, HeaderBatch& /*batch*/) {}

  // With `is_continued`, later records will be decoded, by this object or by one that restores its
  // state, so open sequence gaps and held samples are no loss yet. Fails if the input is unusable.
  virtual Status finish_input(bool /*is_continued*/, HeaderBatch& /*batch*/) { return {}; }

  // Adds those of the current input.
  virtual void add_statistics(InputStatistics& statistics) const = 0;

  // Whether the output of a record depends on earlier records. If not, the rest is unused.
  [[nodiscard]] virtual bool is_stateful() const { return false; }
  // Whether the next commit must include the state: a template, a rate or a port has changed since
  // serialize_state().
  [[nodiscard]] virtual bool has_changed_state() const { return false; }
  // Returns the state, which includes real addresses.
  [[nodiscard]] virtual std::string serialize_state() { return {}; }
  // Replaces the state by a result of serialize_state(). Call it before begin_input().
  virtual Status restore_state(std::string_view /*state*/) { return {}; }
};

}  // namespace trafmat
