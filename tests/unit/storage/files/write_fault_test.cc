#include <gtest/gtest.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <cerrno>
#include <random>

#include "common/runtime.h"
#include "storage/files/direct_io.h"
#include "storage/files/segment_store.h"
#include "support/test_utilities.h"

namespace trafmat {
namespace {

struct WriteFault {
  int call_index = -1;  // Among the calls that change a file or a directory.
  int error_number = 0;
  bool changes_file = false;  // A failing pwritev() has written its bytes.
};

WriteFault write_fault;
std::atomic<int> call_count = 0;

bool should_fail_call() {
  if (call_count++ != write_fault.call_index) {
    return false;
  }
  errno = write_fault.error_number;
  return true;
}

template <typename... Arguments>
int call_unless_faulty(int number, Arguments... arguments) {
  return should_fail_call() ? -1 : static_cast<int>(::syscall(number, arguments...));
}

constexpr SegmentId kClosed{.log = 1, .epoch = 1, .index = 0};
constexpr SegmentId kOpen{.log = 1, .epoch = 1, .index = 1};
constexpr SegmentId kRemoved{.log = 1, .epoch = 1, .index = 2};
constexpr SegmentId kParts{.log = kPartLog, .epoch = 1, .index = 3};
constexpr std::size_t kMaxRecordCount = 16;

// Shared with the process that runs the workload. Its arrays are indexed by SegmentId::index.
struct Acknowledgements {
  std::array<std::uint64_t, 4> record_counts;
  std::array<std::array<std::size_t, kMaxRecordCount>, 4> payload_sizes;
  bool is_removed;
  int call_count;
};

LogRecord make_record(std::uint64_t sequence, std::size_t payload_bytes) {
  ByteBuffer payload(payload_bytes);
  std::ranges::generate(payload.span(), std::minstd_rand(sequence + payload_bytes));
  return {{.sequences = {sequence, sequence + 1}, .valid = {sequence, sequence + 1}},
          std::move(payload).share()};
}

class Workload {
 public:
  Workload(const SegmentStoreConfig& config, Acknowledgements& acknowledged)
      : store_(SegmentStore::open(config).value()), acknowledged_(acknowledged) {}

  // The record after a failed append is shorter, so that it does not cover the failed one.
  void run_operations() {
    for (const SegmentId id : {kClosed, kOpen, kRemoved, kParts}) {
      repeat_until_ok([&] { return store_->create_segment(id, "", 0, id != kParts); });
      append_records(id, {9000, 70'000, 5000});
      append_records(id, {100});
    }
    if (!wait_for_result(store_->close_segment(kClosed))) {
      append_records(kClosed, {10});
    }
    std::vector<LogRecord> records;
    records.reserve(kMaxRecordCount);
    for (std::uint64_t index = 0; index < acknowledged_.record_counts[kOpen.index]; ++index) {
      records.push_back(make_record(index, acknowledged_.payload_sizes[kOpen.index][index]));
    }
    std::ignore = wait_for_result(
        store_->replace_segment(kOpen, "", {0, records.size()}, records, false, false));
    append_records(kOpen, {200});
    acknowledged_.record_counts[kRemoved.index] = 0;
    repeat_until_ok([&] { return store_->remove_segment(kRemoved); });
    acknowledged_.is_removed = true;
  }

 private:
  Status wait_for_result(const Future<Status>& result) {
    return runtime_.run_blocking(result.wait());
  }

  template <typename Operation>
  void repeat_until_ok(const Operation& operation) {
    TRAFMAT_CHECK(wait_for_result(operation()) || wait_for_result(operation()));
  }

  void append_records(SegmentId id, std::initializer_list<std::size_t> payload_sizes) {
    std::uint64_t& count = acknowledged_.record_counts[id.index];
    std::vector<LogRecord> records;
    for (const std::size_t size : payload_sizes) {
      acknowledged_.payload_sizes[id.index][count + records.size()] = size;
      records.push_back(make_record(count + records.size(), size));
    }
    const Future<Status> result;
    store_->append_records(id, records, false,
                           [result](Status status) { result.set_value(std::move(status)); });
    count += wait_for_result(result) ? records.size() : 0;
  }

  Runtime runtime_{1};
  std::unique_ptr<SegmentStore> store_;
  Acknowledgements& acknowledged_;
};

// Returns the exit code of the workload's process.
int run_workload(const SegmentStoreConfig& config, WriteFault fault,
                 Acknowledgements& acknowledged) {
  acknowledged = {};
  const pid_t child = ::fork();
  if (child == 0) {
    Workload workload(config, acknowledged);
    call_count = 0;
    write_fault = fault;
    workload.run_operations();
    acknowledged.call_count = call_count;
    std::_Exit(0);
  }
  int status = 0;
  ::waitpid(child, &status, 0);
  return WIFEXITED(status) ? WEXITSTATUS(status) : -1;
}

void check_acknowledged_records(const SegmentStoreConfig& config,
                                const Acknowledgements& acknowledged) {
  Runtime runtime(1);
  const std::unique_ptr<SegmentStore> store = SegmentStore::open(config).value();
  EXPECT_FALSE(acknowledged.is_removed && store->find_segment(kRemoved));
  for (const SegmentId id : {kClosed, kOpen, kRemoved, kParts}) {
    const std::uint64_t count = acknowledged.record_counts[id.index];
    if (count == 0) {
      continue;
    }
    const auto records = runtime.run_blocking(store->read_records(id, {}));
    ASSERT_OK(records);
    EXPECT_FALSE(store->find_segment(id)->is_damaged) << "index=" << id.index;
    ASSERT_GE(records->size(), count) << "index=" << id.index;
    for (std::uint64_t index = 0; index < count; ++index) {
      const LogRecord expected = make_record(index, acknowledged.payload_sizes[id.index][index]);
      EXPECT_TRUE(std::ranges::equal((*records)[index].payload.span(), expected.payload.span()));
    }
  }
}

TEST(WriteFaultTest, FailureOfAnyWriteOrSyncLosesNoAcknowledgedRecord) {
  void* const memory = ::mmap(nullptr, sizeof(Acknowledgements), PROT_READ | PROT_WRITE,
                              MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  auto& acknowledged = *static_cast<Acknowledgements*>(memory);
  const TemporaryDirectory directory;
  // The process's exit keeps what it has written, so a sync needs only its result.
  const SegmentStoreConfig config{.directory = directory.get_path() / "segments",
                                  .identity = {.cluster_id = 7},
                                  .reserve_bytes = 0,
                                  .write_thread_count = 1,
                                  .read_thread_count = 1,
                                  .sync_file = [](int) { return should_fail_call() ? -1 : 0; }};
  ASSERT_EQ(run_workload(config, {}, acknowledged), 0);
  const int total_call_count = acknowledged.call_count;
  ASSERT_GT(total_call_count, 40);
  for (WriteFault fault : {WriteFault{0, ENOSPC}, {0, ENOSPC, true}, {0, EIO}, {0, ENOMEM, true}}) {
    int continued_count = 0;
    for (; fault.call_index < total_call_count; ++fault.call_index) {
      SCOPED_TRACE(fmt::format("call_index={} error_number={} changes_file={}", fault.call_index,
                               fault.error_number, fault.changes_file));
      std::filesystem::remove_all(config.directory);
      const int exit_code = run_workload(config, fault, acknowledged);
      ASSERT_TRUE(exit_code == 0 || exit_code == 1);
      continued_count += exit_code == 0 ? 1 : 0;
      check_acknowledged_records(config, acknowledged);
    }
    EXPECT_EQ(continued_count > total_call_count / 2, fault.error_number != EIO);
  }
  ::munmap(memory, sizeof(Acknowledgements));
}

}  // namespace
}  // namespace trafmat

// These replace the C library's functions, whose declarations have reserved parameter names.
// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name)
extern "C" ssize_t pwritev(int descriptor, const iovec* vectors, int count, off_t offset) {
  const bool fails = trafmat::should_fail_call();
  if (fails && !trafmat::write_fault.changes_file) {
    return -1;
  }
  const ssize_t written = ::pwritev2(descriptor, vectors, count, offset, 0);
  if (fails) {
    errno = trafmat::write_fault.error_number;
  }
  return fails ? -1 : written;
}

extern "C" int fsync(int descriptor) { return trafmat::call_unless_faulty(SYS_fsync, descriptor); }

extern "C" int fallocate(int descriptor, int mode, off_t offset, off_t length) {
  return trafmat::call_unless_faulty(SYS_fallocate, descriptor, mode, offset, length);
}

extern "C" int ftruncate(int descriptor, off_t length) noexcept {
  return trafmat::call_unless_faulty(SYS_ftruncate, descriptor, length);
}

extern "C" int rename(const char* source, const char* target) noexcept {
  return trafmat::call_unless_faulty(SYS_rename, source, target);
}

extern "C" int unlink(const char* path) noexcept {
  return trafmat::call_unless_faulty(SYS_unlink, path);
}
// NOLINTEND(readability-inconsistent-declaration-parameter-name)
