#include "storage/log/placeholders.h"

#include <algorithm>

namespace trafmat {

std::vector<LogRecord> make_placeholders(const LostRecords& lost, UnixMicros begin_time,
                                         const RecordMetadata& last) {
  RecordMetadata end{.sequences = lost.sequences,
                     .valid = lost.valid,
                     .time = std::max(begin_time, last.time),
                     .checkpoint = last.checkpoint,
                     .part_bytes = last.part_bytes,
                     .is_payload_lost = true,
                     .is_placeholder = true};
  if (lost.sequences.size() == 1) {
    return {{.metadata = end}};
  }
  end.sequences.begin = end.sequences.end - 1;
  end.valid.begin = end.valid.end - std::min(last.valid.size(), lost.valid.size());
  return {{.metadata = {.sequences = {lost.sequences.begin, end.sequences.begin},
                        .valid = {lost.valid.begin, end.valid.begin},
                        .time = begin_time,
                        .is_payload_lost = true,
                        .is_placeholder = true}},
          {.metadata = end}};
}

}  // namespace trafmat
