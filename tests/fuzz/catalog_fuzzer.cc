#include <fcntl.h>
#include <unistd.h>
#include <xxhash.h>

#include <array>

#include "common/file.h"
#include "fuzz/fuzz_target.h"
#include "storage/files/file_catalog.h"
#include "support/test_utilities.h"

// An input is the message of one batch of a file catalog. It is read after a valid batch header,
// and followed by its own bytes as a damaged tail.
namespace trafmat {
namespace {

using BatchHeader = std::array<std::uint64_t, 2>;

CatalogedFile make_cataloged_file(SegmentId id, std::vector<PartExtent> part_extents) {
  CatalogedFile file{.version = {1, 2, 3},
                     .segment = {.index = {.info = {.id = id, .header = "header"}}},
                     .part_extents = std::move(part_extents)};
  const OffsetRange range = get_window_range(kMinLevel, 1);
  file.segment.index.add_record({range, range, 5, {range.end}, "state"}, 100);
  return file;
}

}  // namespace

std::vector<std::string> make_seed_inputs() {
  const TemporaryDirectory directory;
  const std::array files = {make_cataloged_file({1, 2, 3}, {}),
                            make_cataloged_file({kPartLog, 1, 4}, {{0, 1, 9, {0, 7}}, {5, 2, 8}})};
  TRAFMAT_CHECK(FileCatalog(directory.get_path()).append_entries(files).ok());
  return {read_file(directory.get_path() / "catalog").value().substr(sizeof(BatchHeader))};
}

void test_input(ByteSpan input) {
  static const TemporaryDirectory kDirectory;
  const BatchHeader header = {input.size(), XXH3_64bits(input.data(), input.size())};
  std::string bytes(reinterpret_cast<const char*>(header.data()), sizeof(header));
  bytes.append(as_string_view(input)).append(as_string_view(input));
  const FileDescriptor output =
      open_file(kDirectory.get_path() / "catalog", O_WRONLY | O_CREAT).value();
  TRAFMAT_CHECK(write_all(output.get(), as_byte_span(bytes)).ok());
  TRAFMAT_CHECK(ftruncate(output.get(), std::ssize(bytes)) == 0);

  FileCatalog catalog(kDirectory.get_path());
  std::map<SegmentId, CatalogedFile> files = catalog.load_entries();
  for (const auto& [id, file] : files) {
    const SegmentReadRequest request{.range = {1, UINT64_MAX}};
    TRAFMAT_CHECK(file.segment.index.locate_records(request).key.id == id);
  }
  // An append replaces the invalid bytes, so its entry is found after them.
  const SegmentId id{7, 8, 9};
  const CatalogedFile file = make_cataloged_file(id, {});
  TRAFMAT_CHECK(catalog.append_entries({&file, 1}).ok());
  files.insert_or_assign(id, file);
  const auto reloaded = FileCatalog(kDirectory.get_path()).load_entries();
  TRAFMAT_CHECK(reloaded.size() == files.size() && reloaded.at(id).version == file.version);
}

}  // namespace trafmat
