#pragma once

#include <cstdint>
#include <optional>

#include "common/async.h"
#include "common/bytes.h"
#include "common/result.h"
#include "matrix/address_totals.h"

namespace trafmat {

// What is known about an export before its first byte.
struct ExportSize {
  std::optional<LinkTotals> totals;  // Absent for an archive, whose members are never summed.
  std::uint64_t estimated_bytes = 0;
};

// The destination of an export.
class ExportSink {
 public:
  virtual ~ExportSink() = default;

  // Called once, before write_part().
  virtual void set_size(const ExportSize& size) = 0;

  // Appends `part`, which may be empty. An Error ends the export.
  virtual Task<Status> write_part(SharedBytes part) = 0;
};

}  // namespace trafmat
