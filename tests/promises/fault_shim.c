// LD_PRELOAD library that gives a node a faulty disk and a skewed clock.
//
// FAULT_SHIM_DIRECTORY holds `control` (struct Control, shared with machine.py) and `undo/`, which
// has one file for each write or file creation under FAULT_SHIM_DISK that is not yet synchronized.
// After SIGKILL, machine.py applies those files to simulate a power loss.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <pthread.h>
#include <stdarg.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/time.h>
#include <sys/uio.h>
#include <time.h>
#include <unistd.h>

enum { kPageSize = 4096, kMaxBadPageCount = 16 };

// Reads of it fail until it is overwritten.
struct BadPage {
  _Atomic int64_t inode;  // 0 is unused.
  _Atomic int64_t offset;
};

struct Control {
  _Atomic int64_t clock_offset_seconds;
  _Atomic int64_t sync_delay_us;
  _Atomic int64_t sync_fails;
  _Atomic int64_t bytes_per_second;  // 0 is unlimited.
  _Atomic int64_t written_bytes;
  _Atomic int64_t failed_sync_count;
  _Atomic int64_t failed_read_count;
  _Atomic int64_t bad_page_count;
  struct BadPage bad_pages[kMaxBadPageCount];
};

// An undo file has this header, then the overwritten bytes or, if offset is -1, the created path.
struct UndoHeader {
  int64_t inode;
  int64_t offset;
};

// A completed operation that becomes durable when sync_inode is synchronized.
struct Operation {
  struct Operation* next;
  ino_t sync_inode;
  int64_t undo_number;
};

static struct Control initial_control;
static struct Control* control = &initial_control;
static const char* shim_directory;
static dev_t disk_device;
static int (*next_clock_gettime)(clockid_t, struct timespec*);
static _Atomic int64_t undo_count;
static pthread_mutex_t operations_mutex = PTHREAD_MUTEX_INITIALIZER;
static struct Operation* operations;
static pthread_mutex_t bandwidth_mutex = PTHREAD_MUTEX_INITIALIZER;

static void require_success(int succeeded, const char* operation) {
  if (!succeeded) {
    fprintf(stderr, "fault shim: %s: %s\n", operation, strerror(errno));
    abort();
  }
}

__attribute__((constructor)) static void initialize_shim(void) {
  next_clock_gettime = dlsym(RTLD_NEXT, "clock_gettime");
  shim_directory = getenv("FAULT_SHIM_DIRECTORY");
  char path[PATH_MAX];
  snprintf(path, sizeof path, "%s/control", shim_directory);
  const int descriptor = openat(AT_FDCWD, path, O_RDWR | O_CLOEXEC);
  control = mmap(NULL, sizeof *control, PROT_READ | PROT_WRITE, MAP_SHARED, descriptor, 0);
  require_success(control != MAP_FAILED, path);
  struct stat status;
  require_success(stat(getenv("FAULT_SHIM_DISK"), &status) == 0, "FAULT_SHIM_DISK");
  disk_device = status.st_dev;
}

// Unnamed temporary files do not survive a restart, so they need no undo records.
static int is_tracked(int descriptor, struct stat* status) {
  return fstat(descriptor, status) == 0 && status->st_dev == disk_device && status->st_nlink > 0;
}

static void format_undo_path(char path[PATH_MAX], int64_t undo_number) {
  snprintf(path, PATH_MAX, "%s/undo/%ld", shim_directory, undo_number);
}

static int64_t write_undo_file(struct UndoHeader header, const void* data, size_t size) {
  const int64_t undo_number = undo_count++;
  char path[PATH_MAX];
  format_undo_path(path, undo_number);
  const int descriptor = openat(AT_FDCWD, path, O_WRONLY | O_CREAT | O_TRUNC, 0600);
  const struct iovec parts[] = {{&header, sizeof header}, {(void*)data, size}};
  require_success(writev(descriptor, parts, 2) == (ssize_t)(sizeof header + size), path);
  close(descriptor);
  return undo_number;
}

static void add_operation(ino_t sync_inode, int64_t undo_number) {
  struct Operation* operation = malloc(sizeof *operation);
  pthread_mutex_lock(&operations_mutex);
  *operation = (struct Operation){operations, sync_inode, undo_number};
  operations = operation;
  pthread_mutex_unlock(&operations_mutex);
}

static struct Operation* take_operations(ino_t sync_inode) {
  struct Operation* taken = NULL;
  pthread_mutex_lock(&operations_mutex);
  for (struct Operation** link = &operations; *link;) {
    struct Operation* operation = *link;
    if (operation->sync_inode == sync_inode) {
      *link = operation->next;
      operation->next = taken;
      taken = operation;
    } else {
      link = &operation->next;
    }
  }
  pthread_mutex_unlock(&operations_mutex);
  return taken;
}

static void track_creation(const char* path, ino_t inode) {
  const char* separator = strrchr(path, '/');
  char parent[PATH_MAX];
  snprintf(parent, sizeof parent, "%.*s.", separator ? (int)(separator - path + 1) : 0, path);
  struct stat status;
  require_success(stat(parent, &status) == 0, parent);
  add_operation(status.st_ino, write_undo_file((struct UndoHeader){inode, -1}, path, strlen(path)));
}

int open(const char* path, int flags, ...) {
  va_list arguments;
  va_start(arguments, flags);
  const int has_mode = (flags & O_CREAT) || (flags & O_TMPFILE) == O_TMPFILE;
  const mode_t mode = has_mode ? va_arg(arguments, mode_t) : 0;
  va_end(arguments);
  const int creates = (flags & O_CREAT) && access(path, F_OK) != 0;
  // tmpfs refuses O_DIRECT before Linux 6.6.
  const int descriptor = openat(AT_FDCWD, path, flags & ~O_DIRECT, mode);
  struct stat status;
  if (descriptor >= 0 && creates && is_tracked(descriptor, &status)) {
    track_creation(path, status.st_ino);
  }
  return descriptor;
}

static void limit_bandwidth(size_t size) {
  control->written_bytes += size;
  const int64_t bytes_per_second = control->bytes_per_second;
  if (bytes_per_second > 0) {
    pthread_mutex_lock(&bandwidth_mutex);
    usleep(size * 1000000 / bytes_per_second);
    pthread_mutex_unlock(&bandwidth_mutex);
  }
}

static struct BadPage* find_bad_page(int descriptor, off_t offset, size_t size) {
  struct stat status = {0};
  for (struct BadPage* page = control->bad_pages;
       page < control->bad_pages + control->bad_page_count; ++page) {
    if (page->inode != 0 && page->offset < offset + (off_t)size &&
        offset < page->offset + kPageSize && is_tracked(descriptor, &status) &&
        status.st_ino == (ino_t)page->inode) {
      return page;
    }
  }
  return NULL;
}

ssize_t pread(int descriptor, void* data, size_t size, off_t offset) {
  const ssize_t result = syscall(SYS_pread64, descriptor, data, size, offset);
  if (result > 0 && find_bad_page(descriptor, offset, result)) {
    ++control->failed_read_count;
    errno = EIO;
    return -1;
  }
  return result;
}

ssize_t read(int descriptor, void* data, size_t size) {
  if (control->bad_page_count > 0 &&
      find_bad_page(descriptor, lseek(descriptor, 0, SEEK_CUR), size)) {
    ++control->failed_read_count;
    errno = EIO;
    return -1;
  }
  return syscall(SYS_read, descriptor, data, size);
}

ssize_t pwritev(int descriptor, const struct iovec* parts, int part_count, off_t offset) {
  struct stat status;
  if (!is_tracked(descriptor, &status)) {
    return pwritev2(descriptor, parts, part_count, offset, 0);
  }
  size_t size = 0;
  for (int index = 0; index < part_count; ++index) {
    size += parts[index].iov_len;
  }
  limit_bandwidth(size);
  char* old_bytes = calloc(size, 1);
  require_success(syscall(SYS_pread64, descriptor, old_bytes, size, offset) >= 0, "pread");
  const int64_t undo_number =
      write_undo_file((struct UndoHeader){status.st_ino, offset}, old_bytes, size);
  free(old_bytes);
  const ssize_t result = pwritev2(descriptor, parts, part_count, offset, 0);
  const int error = errno;
  add_operation(status.st_ino, undo_number);
  for (struct BadPage* page; result > 0 && (page = find_bad_page(descriptor, offset, result));) {
    page->inode = 0;
  }
  errno = error;
  return result;
}

ssize_t pwrite(int descriptor, const void* data, size_t size, off_t offset) {
  return pwritev(descriptor, &(struct iovec){(void*)data, size}, 1, offset);
}

// As in Linux, a later call does not make the writes of a failed call durable.
int fsync(int descriptor) {
  struct stat status;
  if (!is_tracked(descriptor, &status)) {
    return syscall(SYS_fsync, descriptor);
  }
  struct Operation* operation = take_operations(status.st_ino);
  usleep(control->sync_delay_us);
  const int fails = control->sync_fails;
  while (operation) {
    char path[PATH_MAX];
    format_undo_path(path, operation->undo_number);
    require_success(fails || unlink(path) == 0, path);
    struct Operation* next = operation->next;
    free(operation);
    operation = next;
  }
  if (fails) {
    ++control->failed_sync_count;
    errno = EIO;
  }
  return -fails;
}

int fdatasync(int descriptor) { return fsync(descriptor); }

int clock_gettime(clockid_t clock, struct timespec* result) {
  // Allocators read the clock before initialize_shim runs.
  const int code = next_clock_gettime ? next_clock_gettime(clock, result)
                                      : syscall(SYS_clock_gettime, clock, result);
  if (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE) {
    result->tv_sec += control->clock_offset_seconds;
  }
  return code;
}

int gettimeofday(struct timeval* result, void* timezone) {
  (void)timezone;
  struct timespec now;
  clock_gettime(CLOCK_REALTIME, &now);
  TIMESPEC_TO_TIMEVAL(result, &now);
  return 0;
}

time_t time(time_t* result) {
  struct timespec now;
  clock_gettime(CLOCK_REALTIME, &now);
  return result ? *result = now.tv_sec : now.tv_sec;
}
