#pragma once

#include <filesystem>

#include "common/log_record.h"

namespace trafmat {

// While it exists, each pread() of this program that intersects `range` of the file at `path` fails
// with EIO, as for a bad sector. At most one may exist.
class ScopedReadFault {
 public:
  ScopedReadFault(const std::filesystem::path& path, OffsetRange range);
  ~ScopedReadFault();
  ScopedReadFault(const ScopedReadFault&) = delete;
  ScopedReadFault& operator=(const ScopedReadFault&) = delete;
};

}  // namespace trafmat
