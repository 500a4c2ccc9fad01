#include <fcntl.h>
#include <unistd.h>
#include <xxhash.h>

#include "common/file.h"
#include "common/runtime.h"
#include "fuzz/fuzz_target.h"
#include "storage/files/segment_format.h"
#include "storage/files/segment_reader.h"
#include "storage/files/segment_store.h"
#include "support/test_utilities.h"

// These replace the shared libraries' functions. With constant checksums, mutated bytes reach the
// parsers behind them. Syncs would only slow the fuzzer.
// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name)
XXH64_hash_t XXH3_64bits(const void* /*data*/, std::size_t /*size*/) { return 1; }
XXH64_hash_t XXH3_64bits_withSeed(const void* /*data*/, std::size_t /*size*/,
                                  XXH64_hash_t /*seed*/) {
  return 1;
}
int fdatasync(int /*descriptor*/) { return 0; }
// NOLINTEND(readability-inconsistent-declaration-parameter-name)

namespace trafmat {
namespace {

constexpr SegmentId kSegmentId{1, 2, 3};

}  // namespace

std::vector<std::string> make_seed_inputs() {
  const TemporaryDirectory directory;
  Runtime runtime(1);
  const auto store =
      SegmentStore::open(
          {.directory = directory.get_path(), .identity = {1, 1}, .reserve_bytes = 0})
          .value();
  store->create_segment(kSegmentId, "header");
  for (std::uint64_t index = 0; index < 3; ++index) {
    const OffsetRange range = get_window_range(kMinLevel, index);
    const RecordMetadata metadata{
        range, range, static_cast<UnixMicros>(index), {range.end}, "state"};
    store->append_records(kSegmentId, {{metadata, SharedBytes::from_string("payload")}}, true,
                          [](const Status& status) { TRAFMAT_CHECK(status.ok()); });
  }
  TRAFMAT_CHECK(runtime.run_blocking(store->close_segment(kSegmentId).wait()).ok());
  const std::string closed =
      read_file(directory.get_path() / format_segment_name(kSegmentId)).value();
  return {closed, closed.substr(0, kPageSize + 256)};  // Without its trailer, a file is scanned.
}

void test_input(ByteSpan input) {
  static const TemporaryDirectory kDirectory;
  static const std::filesystem::path kPath = kDirectory.get_path() / "input";
  const FileDescriptor file = open_file(kPath, O_WRONLY | O_CREAT).value();
  TRAFMAT_CHECK(write_all(file.get(), input).ok());
  TRAFMAT_CHECK(ftruncate(file.get(), static_cast<off_t>(input.size())) == 0);

  const Result<LoadedSegment> segment = load_segment_file(kPath, kSegmentId);
  if (!segment.ok() || segment->index.info.is_damaged) {
    return;
  }
  using Key = SegmentReadRequest::Key;
  for (const Key key : {Key::kSequence, Key::kValidOffset, Key::kTime}) {
    const SegmentReadRequest request{.key = key, .range = {1, UINT64_MAX}, .time = 1};
    const auto records = read_segment_file(kPath, segment->index.locate_records(request), request);
    TRAFMAT_CHECK(!records.ok() || records->size() <= input.size());
  }
}

}  // namespace trafmat
