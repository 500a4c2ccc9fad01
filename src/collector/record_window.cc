#include "collector/record_window.h"

#include <algorithm>

namespace trafmat {

void RecordWindow::clear_records() {
  retain_records(end_);
  end_ = 0;
  expanded_begin_.reset();
}

void RecordWindow::add_batch(const RecordBatch& batch) {
  newest_ = batch;
  newest_.loss = {};
  end_ += batch.get_record_count();
}

void RecordWindow::retain_records(std::uint64_t offset) {
  for (; !copies_.empty() && copies_.front().end <= offset; copies_.pop_front()) {
    copied_bytes_ -= copies_.front().buffer.get_bytes().size();
  }
  if (const std::size_t count = newest_.get_record_count(); count != 0 && offset < end_) {
    copies_.push_back({end_ - count, end_, RecordBuffer(newest_, format_, options_)});
    copied_bytes_ += copies_.back().buffer.get_bytes().size();
  }
  newest_ = {};
}

RecordBatch RecordWindow::get_records(std::uint64_t begin, std::uint64_t end) {
  RecordBatch batch = newest_;
  std::uint64_t batch_begin = end_ - newest_.get_record_count();
  if (begin < batch_begin) {
    const Copy& copy = *std::ranges::upper_bound(copies_, begin, {}, &Copy::end);
    if (expanded_begin_ != copy.begin) {
      expanded_begin_ = copy.begin;
      expanded_ = copy.buffer.expand_records(packets_);
    }
    batch = expanded_;
    batch_begin = copy.begin;
  }
  const std::size_t index = begin - batch_begin;
  const std::size_t count = std::min<std::uint64_t>(batch.get_record_count() - index, end - begin);
  if (batch.packets.empty()) {
    batch.headers = batch.headers.subspan(index, count);
    batch.details = slice_details(batch.details, index, count);
  } else {
    batch.packets = batch.packets.subspan(index, count);
  }
  return batch;
}

}  // namespace trafmat
