#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>
#include <optional>
#include <vector>

#include "capture/record_buffer.h"

namespace trafmat {

// Consecutive records of an input, by offset: copies of earlier batches, and the newest batch
// itself. Has no losses.
class RecordWindow {
 public:
  RecordWindow(InputFormat format, const DecodeOptions& options)
      : format_(format), options_(options) {}

  // Empties the window, so that the next record has offset 0.
  void clear_records();

  // `batch` must stay valid until retain_records().
  void add_batch(const RecordBatch& batch);

  // Discards the batches that end at or before `offset`, and copies the newest one otherwise.
  void retain_records(std::uint64_t offset);

  // Returns the records of one batch from `begin` on, and before `end`. They are valid until the
  // next call. Requires get_begin() <= begin < min(end, get_end()).
  [[nodiscard]] RecordBatch get_records(std::uint64_t begin, std::uint64_t end);

  [[nodiscard]] std::uint64_t get_begin() const {
    return copies_.empty() ? end_ - newest_.get_record_count() : copies_.front().begin;
  }
  [[nodiscard]] std::uint64_t get_end() const { return end_; }
  [[nodiscard]] std::size_t get_copied_bytes() const { return copied_bytes_; }

 private:
  struct Copy {
    std::uint64_t begin = 0;
    std::uint64_t end = 0;
    RecordBuffer buffer;
  };

  InputFormat format_;
  DecodeOptions options_;
  std::deque<Copy> copies_;
  std::size_t copied_bytes_ = 0;
  RecordBatch newest_;
  std::uint64_t end_ = 0;

  // The copy that was expanded last.
  std::optional<std::uint64_t> expanded_begin_;
  RecordBatch expanded_;
  std::vector<CapturedPacket> packets_;
};

}  // namespace trafmat
