#pragma once

#include <cstddef>
#include <cstdint>
#include <string>
#include <vector>

#include "common/log_record.h"

namespace trafmat {

// Defines the records of a test log by their index. Each has two headers per valid packet, and
// the valid one comes first.
struct RecordPattern {
  std::uint64_t valid_count = 100'000;
  std::size_t payload_bytes = 8192;

  [[nodiscard]] static UnixMicros get_time(std::uint64_t index) {
    return 1000 + 10 * static_cast<UnixMicros>(index);
  }

  [[nodiscard]] std::uint64_t get_sequence(std::uint64_t index) const {
    return 2 * valid_count * index;
  }

  [[nodiscard]] LogRecord make_record(std::uint64_t index) const {
    RecordMetadata metadata{.sequences = {get_sequence(index), get_sequence(index + 1)},
                            .valid = {valid_count * index, valid_count * (index + 1)},
                            .time = get_time(index),
                            .checkpoint = "after " + std::to_string(index)};
    const std::uint64_t step = get_window_size(kMinLevel);
    for (std::uint64_t offset = align_to_window(metadata.valid.begin, kMinLevel) + step;
         offset <= metadata.valid.end; offset += step) {
      metadata.boundary_sequences.push_back(2 * offset - 1);
    }
    std::string payload = "record " + std::to_string(index);
    payload.resize(payload_bytes, static_cast<char>('a' + index % 26));
    return {metadata, SharedBytes::from_string(payload)};
  }

  [[nodiscard]] std::vector<LogRecord> make_records(std::uint64_t begin, std::uint64_t end) const {
    std::vector<LogRecord> records;
    for (std::uint64_t index = begin; index < end; ++index) {
      records.push_back(make_record(index));
    }
    return records;
  }
};

}  // namespace trafmat
