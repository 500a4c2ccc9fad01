#include "layers/cascade/spill_directory.h"

#include <fcntl.h>
#include <sys/statvfs.h>
#include <unistd.h>
#include <xxh_x86dispatch.h>

#include <algorithm>
#include <cerrno>
#include <cstdlib>
#include <string>
#include <vector>

#include "common/file.h"
#include "matrix/packed_builder.h"
#include "matrix/volume.h"

namespace trafmat {
namespace {

Result<FileDescriptor> create_unnamed_file(const std::filesystem::path& directory) {
  if (directory.empty()) {
    return make_error(ErrorCode::kUnavailable, "spill_directory is not set");
  }
  TRAFMAT_TRY(make_directories(directory));
  std::string path = directory / "layer-XXXXXX";
  FileDescriptor descriptor(mkostemp(path.data(), O_CLOEXEC));
  if (descriptor.get() < 0 || unlink(path.c_str()) != 0) {
    return make_system_error(errno, "create a spill file in " + directory.string());
  }
  return descriptor;
}

Status check_free_space(int descriptor, std::size_t byte_count, std::uint64_t min_free_bytes) {
  struct statvfs space{};
  if (fstatvfs(descriptor, &space) != 0) {
    return make_system_error(errno, "read the free space for a spill file");
  }
  if (const std::uint64_t free_bytes = space.f_bavail * space.f_frsize;
      free_bytes < min_free_bytes + byte_count) {
    return make_error(ErrorCode::kDiskFull,
                      "a spill of byte_count={} would leave less than min_free_bytes={}: "
                      "available_bytes={}",
                      byte_count, min_free_bytes, free_bytes);
  }
  return {};
}

std::vector<std::uint64_t> compute_page_checksums(ByteSpan bytes) {
  std::vector<std::uint64_t> checksums;
  for (std::size_t offset = 0; offset < bytes.size(); offset += kPageSize) {
    checksums.push_back(XXH3_64bits(&bytes[offset], std::min(kPageSize, bytes.size() - offset)));
  }
  return checksums;
}

// kOverloaded is a lack of file descriptors or memory, and no fault of the disk.
template <typename T>
Result<T> report_failure(Result<T> result, const std::function<void()>& on_failure) {
  if (!result.ok() && result.error().code != ErrorCode::kOverloaded && on_failure) {
    on_failure();
  }
  return result;
}

// The bytes of one chunk in a spill file.
struct Extent {
  std::size_t file_offset = 0;
  std::size_t size = 0;
  std::vector<std::uint64_t> page_checksums;
};

}  // namespace

class SpillDirectory::File {
 public:
  File(FileDescriptor descriptor, std::function<std::uint64_t()> get_min_free_bytes,
       std::shared_ptr<std::atomic<std::uint64_t>> spilled_bytes)
      : descriptor_(std::move(descriptor)),
        get_min_free_bytes_(std::move(get_min_free_bytes)),
        spilled_bytes_(std::move(spilled_bytes)) {}
  ~File() { *spilled_bytes_ -= size_; }

  [[nodiscard]] std::size_t get_size() const { return size_; }

  Result<Extent> append_bytes(ByteSpan bytes) {
    const std::lock_guard lock(append_mutex_);
    TRAFMAT_TRY(check_free_space(descriptor_.get(), bytes.size(),
                                 get_min_free_bytes_ ? get_min_free_bytes_() : 0));
    // A failed append may have moved the file position.
    if (lseek(descriptor_.get(), static_cast<off_t>(size_), SEEK_SET) < 0) {
      return make_system_error(errno, "seek in a spill file");
    }
    TRAFMAT_TRY(write_all(descriptor_.get(), bytes));
    *spilled_bytes_ += bytes.size();
    size_ += bytes.size();
    return Extent{size_ - bytes.size(), bytes.size(), compute_page_checksums(bytes)};
  }

  Result<SharedBytes> read_bytes(const Extent& extent, std::size_t offset,
                                 std::size_t length) const {
    const std::size_t first_page = offset / kPageSize;
    const std::size_t begin = first_page * kPageSize;
    ByteBuffer buffer(std::min(round_up(offset + length, kPageSize), extent.size) - begin);
    const ssize_t read_size = pread(descriptor_.get(), buffer.data(), buffer.size(),
                                    static_cast<off_t>(extent.file_offset + begin));
    if (read_size < 0) {
      return make_system_error(errno, "read a spill file");
    }
    const std::vector<std::uint64_t> checksums = compute_page_checksums(buffer.span());
    if (static_cast<std::size_t>(read_size) != buffer.size() ||
        !std::equal(checksums.begin(), checksums.end(), &extent.page_checksums[first_page])) {
      return make_error(ErrorCode::kCorrupt, "spill file is corrupt near offset={}",
                        extent.file_offset + begin);
    }
    return std::move(buffer).share().slice(offset - begin, length);
  }

 private:
  const FileDescriptor descriptor_;
  const std::function<std::uint64_t()> get_min_free_bytes_;
  const std::shared_ptr<std::atomic<std::uint64_t>> spilled_bytes_;
  std::mutex append_mutex_;
  std::atomic<std::size_t> size_ = 0;
};

Result<std::shared_ptr<SpillDirectory::File>> SpillDirectory::get_writable_file() {
  constexpr std::size_t kTargetFileBytes = std::size_t{16} << 20;
  const std::lock_guard lock(mutex_);
  std::shared_ptr<File> file = newest_file_.lock();
  if (!file || file->get_size() >= kTargetFileBytes) {
    TRAFMAT_ASSIGN(FileDescriptor descriptor,
                   report_failure(create_unnamed_file(path_), on_failure_));
    file = std::make_shared<File>(std::move(descriptor), get_min_free_bytes_, spilled_bytes_);
    newest_file_ = file;
  }
  return file;
}

Result<SpillDirectory::BytesReader> SpillDirectory::spill_bytes(ByteSpan bytes) {
  TRAFMAT_ASSIGN(const std::shared_ptr<File> file, get_writable_file());
  TRAFMAT_ASSIGN(Extent extent, report_failure(file->append_bytes(bytes), on_failure_));
  return BytesReader([file, on_failure = on_failure_, extent = std::move(extent)] {
    return report_failure(file->read_bytes(extent, 0, extent.size), on_failure);
  });
}

Result<LayerPtr> SpillDirectory::spill_layer(const Layer& layer,
                                             const std::function<void()>& on_read_error) {
  TRAFMAT_ASSIGN(const std::shared_ptr<File> file, get_writable_file());
  std::vector<LayerChunk> chunks;
  const auto write_bytes = [&](const SharedBytes& bytes) -> Result<PackedLinks::ByteReader> {
    TRAFMAT_ASSIGN(Extent extent, report_failure(file->append_bytes(bytes.span()), on_failure_));
    return PackedLinks::ByteReader(
        [file, on_read_error, on_failure = on_failure_, extent = std::move(extent)](
            std::size_t offset, std::size_t length) {
          Result<SharedBytes> result =
              report_failure(file->read_bytes(extent, offset, length), on_failure);
          if (!result.ok()) {
            on_read_error();
          }
          return result;
        });
  };
  const auto spill_chunk = [&](const LayerChunk& packed) -> Status {
    TRAFMAT_ASSIGN(const SharedBytes bytes, packed.get_packed_links().read_bytes());
    TRAFMAT_ASSIGN(PackedLinks::ByteReader reader, write_bytes(bytes));
    chunks.push_back(packed.get_packed_links().relocate_bytes(std::move(reader)));
    return {};
  };
  // Packing one chunk at a time needs little memory.
  for (const LayerChunk& chunk : layer.get_chunks()) {
    const LayerPtr packed = pack_layer(std::make_shared<const Layer>(std::vector{chunk}));
    for (const LayerChunk& packed_chunk : packed->get_chunks()) {
      TRAFMAT_TRY(spill_chunk(packed_chunk));
    }
  }
  std::vector<VolumeRun> runs;
  if (const VolumePtr& volume = layer.get_volume()) {
    runs.assign(volume->get_runs().begin(), volume->get_runs().end());
  }
  for (VolumeRun& run : runs) {
    if (!run.table->reader) {
      TRAFMAT_ASSIGN(VolumeTable::ByteReader reader, write_bytes(run.table->bytes));
      static std::atomic<std::uint64_t> last_spill_id = 0;
      run.table = std::make_shared<const VolumeTable>(VolumeTable{
          .blocks = run.table->blocks, .reader = std::move(reader), .spill_id = ++last_spill_id});
    }
  }
  return attach_volume(std::make_shared<const Layer>(std::move(chunks)),
                       make_volume(std::move(runs)));
}

}  // namespace trafmat
