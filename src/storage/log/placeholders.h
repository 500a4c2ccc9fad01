#pragma once

#include <cstdint>
#include <vector>

#include "common/log_record.h"
#include "storage/log/accepted_losses.h"

namespace trafmat {

// Returns the records that stand for `lost` in a segment file. The first has `begin_time`, the time
// of the preceding record, so that a read by time selects it if it can select a lost record. The
// last has the time, checkpoint, part_bytes and number of valid packets of `last`, so that a log
// can resume from it. For one sequence number these are one record, so last.time must be exact or
// 0.
[[nodiscard]] std::vector<LogRecord> make_placeholders(const LostRecords& lost,
                                                       UnixMicros begin_time,
                                                       const RecordMetadata& last);

}  // namespace trafmat
