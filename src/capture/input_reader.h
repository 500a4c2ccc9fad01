#pragma once

#include <map>
#include <memory>
#include <span>

#include "capture/input.h"
#include "capture/record_decoder.h"
#include "capture/record_source.h"
#include "capture/sampling/resampler.h"

// Decoding without a ledger: every record counts.
namespace trafmat {

// Decodes all records of one source.
class HeaderReader {
 public:
  // The references must outlive this object. `is_continued` is for RecordDecoder::finish_input().
  HeaderReader(RecordSource& source, RecordDecoder& decoder, bool is_continued)
      : source_(source), decoder_(decoder), is_continued_(is_continued) {
    decoder_.begin_input({});
  }

  // Replaces `batch`, possibly by an empty one. Requires !is_at_end().
  Status read_batch(HeaderBatch& batch);

  [[nodiscard]] bool is_at_end() const { return is_at_end_; }
  [[nodiscard]] InputStatistics get_statistics();

 private:
  Status decode_batch(HeaderBatch& batch);

  RecordSource& source_;
  RecordDecoder& decoder_;
  bool is_continued_;
  bool is_at_end_ = false;
  std::span<const CapturedPacket> packets_;  // Not yet decoded.
  StatusCounts status_counts_{};
};

// Reads consecutive inputs, with one decoder per format and one Resampler.
class InputReader {
 public:
  // Requires !has_input().
  Status open_input(const Input& input, ChecksumOrder order);
  [[nodiscard]] bool has_input() const { return reader_ != nullptr; }

  // Returns the next headers, valid until the next call, or none at the input's end.
  // Errors begin with the input's name.
  Result<Resampler::Step> read_headers();

  InputStatistics close_input();

  [[nodiscard]] ResamplingStatistics get_resampling_statistics() const {
    return resampler_.get_statistics();
  }

 private:
  const StopFlag stop_ = false;
  std::map<InputFormat, std::unique_ptr<RecordDecoder>> decoders_;
  std::string name_;
  bool keeps_details_ = false;
  std::unique_ptr<RecordSource> source_;
  std::unique_ptr<HeaderReader> reader_;
  HeaderBatch batch_;
  std::size_t next_index_ = 0;  // In batch_.
  Resampler resampler_;
};

}  // namespace trafmat
