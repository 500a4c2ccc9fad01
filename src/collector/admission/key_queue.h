#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "collector/ledger/record_key.h"

namespace trafmat {

// The keys of consecutive records, addressed by their offsets in the input. Each operation takes
// amortized constant time per key, and reuses the storage without clearing it.
class KeyQueue {
 public:
  // Removes all keys. The next one has `offset`.
  void restart_at(std::uint64_t offset) {
    begin_index_ = end_index_ = 0;
    begin_offset_ = offset;
  }

  // Returns the new keys, which the caller must set.
  [[nodiscard]] std::span<RecordKey> append_keys(std::size_t key_count) {
    end_index_ += key_count;
    storage_.resize(std::max(storage_.size(), end_index_));
    return std::span(storage_).first(end_index_).last(key_count);
  }

  void remove_keys_before(std::uint64_t offset) {
    begin_index_ += offset - std::min(offset, begin_offset_);
    begin_offset_ = std::max(offset, begin_offset_);
    if (begin_index_ > 0 && begin_index_ >= end_index_ - begin_index_) {
      std::ranges::copy(get_keys_from(begin_offset_), storage_.begin());
      end_index_ -= begin_index_;
      begin_index_ = 0;
    }
  }

  [[nodiscard]] std::uint64_t get_begin() const { return begin_offset_; }
  // Requires an offset of at least get_begin().
  [[nodiscard]] std::span<const RecordKey> get_keys_from(std::uint64_t offset) const {
    return std::span(storage_).first(end_index_).subspan(begin_index_ + (offset - begin_offset_));
  }

 private:
  std::vector<RecordKey> storage_;
  std::size_t begin_index_ = 0;
  std::size_t end_index_ = 0;
  std::uint64_t begin_offset_ = 0;
};

}  // namespace trafmat
