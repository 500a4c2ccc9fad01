#include "unit/storage/files/read_fault.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <unistd.h>

#include <atomic>
#include <cerrno>

#include "common/check.h"

namespace trafmat {
namespace {

std::atomic<ino_t> faulty_inode = 0;
std::atomic<std::uint64_t> faulty_begin = 0;
std::atomic<std::uint64_t> faulty_end = 0;
std::atomic<bool> fails_all_reads = false;
std::atomic<ino_t> unopenable_inode = 0;
std::atomic<int> open_error_number = 0;

// Returns 0 if `path` does not exist.
ino_t find_inode(const char* path) {
  struct stat attributes = {};
  return ::stat(path, &attributes) == 0 ? attributes.st_ino : 0;
}

bool is_faulty(int descriptor, std::uint64_t offset, std::size_t length) {
  struct stat attributes = {};
  return faulty_inode != 0 && ::fstat(descriptor, &attributes) == 0 &&
         attributes.st_ino == faulty_inode && offset < faulty_end && faulty_begin < offset + length;
}

}  // namespace

ScopedReadFault::ScopedReadFault(const std::filesystem::path& path, OffsetRange range) {
  faulty_begin = range.begin;
  faulty_end = range.end;
  faulty_inode = find_inode(path.c_str());
  TRAFMAT_CHECK(faulty_inode != 0);
}

ScopedReadFault::ScopedReadFault() { fails_all_reads = true; }

ScopedReadFault::~ScopedReadFault() {
  faulty_inode = 0;
  fails_all_reads = false;
}

ScopedOpenFault::ScopedOpenFault(const std::filesystem::path& path, int error_number) {
  open_error_number = error_number;
  unopenable_inode = find_inode(path.c_str());
  TRAFMAT_CHECK(unopenable_inode != 0);
}

ScopedOpenFault::~ScopedOpenFault() { unopenable_inode = 0; }

}  // namespace trafmat

// Replaces the C library's function, whose declaration has reserved parameter names.
// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" ssize_t pread(int descriptor, void* data, std::size_t length, off_t offset) {
  if (trafmat::fails_all_reads || trafmat::is_faulty(descriptor, offset, length)) {
    errno = EIO;
    return -1;
  }
  const iovec vector{data, length};
  return ::preadv(descriptor, &vector, 1, offset);
}

// Replaces open(). It has another name here because <fcntl.h> may define open() inline.
extern "C" int open_unless_faulty(const char* path, int flags, mode_t mode) __asm__("open");
int open_unless_faulty(const char* path, int flags, mode_t mode) {
  if (const ino_t inode = trafmat::unopenable_inode;
      inode != 0 && inode == trafmat::find_inode(path)) {
    errno = trafmat::open_error_number;
    return -1;
  }
  return ::openat(AT_FDCWD, path, flags, mode);
}
