#include "capture/input_reader.h"

#include "capture/status_counts.h"

namespace trafmat {

Status HeaderReader::read_batch(HeaderBatch& batch) {
  batch.clear_headers();
  batch.loss = {};
  TRAFMAT_TRY(decode_batch(batch));
  add_status_counts(batch.headers, status_counts_);
  return {};
}

Status HeaderReader::decode_batch(HeaderBatch& batch) {
  if (packets_.empty()) {
    TRAFMAT_ASSIGN(const RecordBatch records, source_.read_records());
    decoder_.add_loss(records.loss, batch);
    if (records.is_end) {
      is_at_end_ = true;
      return decoder_.finish_input(is_continued_, batch);
    }
    packets_ = records.packets;
    batch.headers.assign(records.headers.begin(), records.headers.end());
    batch.details.assign(records.details.begin(), records.details.end());
  }
  if (!packets_.empty()) {
    TRAFMAT_ASSIGN(const std::size_t count, decoder_.decode_records(packets_, batch));
    packets_ = packets_.subspan(count);
  }
  return {};
}

InputStatistics HeaderReader::get_statistics() {
  InputStatistics statistics = source_.get_statistics();
  decoder_.add_statistics(statistics);
  statistics.status_counts = status_counts_;
  return statistics;
}

Status InputReader::open_input(const Input& input, ChecksumOrder order) {
  std::unique_ptr<RecordDecoder>& decoder = decoders_[input.format];
  if (!decoder) {
    TRAFMAT_ASSIGN(decoder, RecordDecoder::create(input.format, input.options));
  }
  TRAFMAT_ASSIGN(source_, input.open_records(stop_, order));
  name_ = input.get_display_name();
  keeps_details_ = input.options.keeps_details;
  reader_ = std::make_unique<HeaderReader>(*source_, *decoder, input.has_successor);
  return {};
}

Result<Resampler::Step> InputReader::read_headers() {
  while (true) {
    if (next_index_ < batch_.headers.size()) {
      const Resampler::Step step = resampler_.resample(
          std::span(batch_.headers).subspan(next_index_),
          std::span(batch_.sampling_rates).subspan(batch_.sampling_rates.empty() ? 0 : next_index_),
          keeps_details_ ? slice_details(batch_.details, next_index_) : DetailSpan());
      next_index_ += step.consumed_count;
      if (!step.headers.empty()) {
        return step;
      }
    } else if (reader_->is_at_end()) {
      return Resampler::Step{};
    } else {
      next_index_ = 0;
      if (const Status status = reader_->read_batch(batch_); !status.ok()) {
        return prefix_input_error(name_, status.error());
      }
      resampler_.add_loss(batch_.loss);
    }
  }
}

InputStatistics InputReader::close_input() {
  InputStatistics statistics = std::exchange(reader_, nullptr)->get_statistics();
  source_.reset();
  return statistics;
}

}  // namespace trafmat
