#include "storage/read_fault.h"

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

bool is_faulty(int descriptor, std::uint64_t offset, std::size_t length) {
  struct stat attributes = {};
  return faulty_inode != 0 && ::fstat(descriptor, &attributes) == 0 &&
         attributes.st_ino == faulty_inode && offset < faulty_end && faulty_begin < offset + length;
}

}  // namespace

ScopedReadFault::ScopedReadFault(const std::filesystem::path& path, OffsetRange range) {
  struct stat attributes = {};
  TRAFMAT_CHECK(::stat(path.c_str(), &attributes) == 0);
  faulty_begin = range.begin;
  faulty_end = range.end;
  faulty_inode = attributes.st_ino;
}

ScopedReadFault::~ScopedReadFault() { faulty_inode = 0; }

}  // namespace trafmat

// Replaces the C library's function, whose declaration has reserved parameter names.
// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" ssize_t pread(int descriptor, void* data, std::size_t length, off_t offset) {
  if (trafmat::is_faulty(descriptor, offset, length)) {
    errno = EIO;
    return -1;
  }
  const iovec vector{data, length};
  return ::preadv(descriptor, &vector, 1, offset);
}
