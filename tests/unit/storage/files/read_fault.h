#pragma once

#include <filesystem>

#include "common/log_record.h"

namespace trafmat {

// While it exists, each pread() of this program that intersects `range` of the file at `path` fails
// with EIO, as for a bad sector. At most one may exist.
class ScopedReadFault {
 public:
  ScopedReadFault(const std::filesystem::path& path, OffsetRange range);
  // Makes every pread() of any file fail.
  ScopedReadFault();
  ~ScopedReadFault();
  ScopedReadFault(const ScopedReadFault&) = delete;
  ScopedReadFault& operator=(const ScopedReadFault&) = delete;
};

// While it exists, each open() of the file at `path` fails with `error_number`. At most one may
// exist.
class ScopedOpenFault {
 public:
  ScopedOpenFault(const std::filesystem::path& path, int error_number);
  ~ScopedOpenFault();
  ScopedOpenFault(const ScopedOpenFault&) = delete;
  ScopedOpenFault& operator=(const ScopedOpenFault&) = delete;
};

}  // namespace trafmat
