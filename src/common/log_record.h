#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "common/bytes.h"
#include "common/clock.h"
#include "common/cut.h"

namespace trafmat {

// What a log knows about a record without parsing its payload. The ranges of consecutive records
// are contiguous.
struct RecordMetadata {
  OffsetRange sequences;  // Never empty.
  OffsetRange valid;      // Empty if the record has no valid packet.
  UnixMicros time = 0;    // Non-decreasing along a log.
  // For each multiple M of 2^kMinLevel with valid.begin < M <= valid.end, in order: the sequence
  // number of the packet at valid offset M - 1, plus 1.
  std::vector<std::uint64_t> boundary_sequences;
  // The writer's state after this record, opaque to the log. A successor resumes from it.
  std::string checkpoint;
  // The size of the data parts that the payload names. It counts toward retention_size.
  std::uint64_t part_bytes = 0;
  // In a segment file, for a record whose loss is accepted. Only reads of metadata return one.
  bool is_payload_lost = false;
  // As is_payload_lost, which is also set, for records whose metadata is lost too. No reader gets
  // one.
  bool is_placeholder = false;

  bool operator==(const RecordMetadata&) const = default;
};

struct LogRecord {
  RecordMetadata metadata;
  SharedBytes payload;
  // The record's part of its feed's input ledger, opaque to the log. It can be large, so it is not
  // in the metadata, which tails, footers and etcd repeat. It is read only with the payload.
  SharedBytes ledger;

  [[nodiscard]] std::size_t count_data_bytes() const { return payload.size() + ledger.size(); }
};

}  // namespace trafmat
