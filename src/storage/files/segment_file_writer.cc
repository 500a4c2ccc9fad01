#include "storage/files/segment_file_writer.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <random>

#include "storage/files/segment_format.h"
#include "storage/files/segment_reader.h"

namespace trafmat {
namespace {

// A file doubles in size, in steps within these bounds.
constexpr std::uint64_t kMinGrowthBytes = 64 << 10;
constexpr std::uint64_t kMaxGrowthBytes = 16 << 20;
// The first write of a preallocated block changes the file's extents, which the sync must also
// write. Appends up to this size therefore write zeros ahead, and the next ones only overwrite.
// See journal/disk-roofline.md.
constexpr std::uint64_t kMaxSmallAppendBytes = 8 << 10;
constexpr std::uint64_t kMaxZeroBytes = 128 << 10;

// Each file that a store writes has its own salt. A file whose header is unreadable is not foreign.
bool is_foreign_file(const std::filesystem::path& path, SegmentId id, const SegmentIndex* index) {
  std::error_code error;
  const std::uint64_t file_bytes = std::filesystem::file_size(path, error);
  if (error) {
    return false;
  }
  const Result<FileDescriptor> file = open_file(path, O_RDONLY | O_DIRECT);
  if (!file) {
    return false;
  }
  DirectReader input(file->get(), file_bytes, kPageSize);
  const Result<DecodedFileHeader> header = read_file_header(id, input);
  if (!header || index == nullptr || header->salt != index->salt) {
    return header.ok();
  }
  if (!index->info.is_damaged) {
    return false;
  }
  // An intact backup of this very file has its salt.
  const Result<LoadedSegment> loaded = load_segment_file(path, id);
  return loaded && !loaded->index.info.is_damaged && loaded->index.info.is_closed;
}

}  // namespace

SegmentFileWriter::SegmentFileWriter(StoreDirectory& directory, SegmentId id,
                                     std::uint64_t file_bytes, bool is_replacement)
    : directory_(directory), id_(id), is_replacement_(is_replacement) {
  set_file_size(file_bytes);
}

Result<SegmentIndex> SegmentFileWriter::create_file(const std::string& log_header,
                                                    std::uint64_t expected_bytes,
                                                    bool writes_sync_markers) {
  writes_sync_markers_ = writes_sync_markers;
  partial_page_ = {};  // A discarded replacement may have left these two.
  failed_write_end_ = 0;
  const std::filesystem::path path = get_path();
  const std::optional<SpareFile> spare = directory_.get_spare_files().take_file(expected_bytes);
  // Another program may have added a file that the store has not loaded.
  ::unlink(path.c_str());
  Result<FileDescriptor> file = spare ? open_file(spare->path, O_RDWR | O_DIRECT | O_CREAT)
                                      : open_file(path, O_RDWR | O_DIRECT | O_CREAT | O_EXCL);
  if (!file && spare) {
    directory_.get_spare_files().add_file(*spare);
  }
  TRAFMAT_ASSIGN(file_, std::move(file));
  file_bytes_ = spare ? spare->byte_count : 0;
  initialized_end_ = file_bytes_;
  Result<SegmentIndex> index = initialize_file(log_header, spare);
  if (!index) {
    file_.reset();
    ::unlink(path.c_str());
    if (spare) {
      ::unlink(spare->path.c_str());
    }
    set_file_size(0);
  }
  return index;
}

// A spare file gets the segment's name only once its new header is durable.
Result<SegmentIndex> SegmentFileWriter::initialize_file(const std::string& log_header,
                                                        const std::optional<SpareFile>& spare) {
  std::random_device random;
  SegmentIndex index{.info = {.id = id_, .header = log_header},
                     .salt = std::uniform_int_distribution<std::uint64_t>()(random)};
  DirectWrite output(0);
  write_file_header(index.get_file_key(), directory_.get_config().identity, log_header, output);
  index.records_end = output.get_end_offset();
  TRAFMAT_TRY(output.write_to(file_->get()));
  set_file_size(std::max(file_bytes_, index.records_end));
  directory_.sync_file(id_, file_->get(), index.records_end);
  // A disk that accepts writes but fails reads must not get copies that count as complete.
  DirectReader input(file_->get(), index.records_end, index.records_end);
  if (const Result<DecodedFileHeader> header = read_file_header(id_, input); !header) {
    directory_.record_read_failure(header.error());
    return header.error();
  }
  if (spare && ::rename(spare->path.c_str(), get_path().c_str()) != 0) {
    return make_system_error(errno, "rename");
  }
  directory_.sync_names();
  return index;
}

Result<std::vector<std::uint64_t>> SegmentFileWriter::append_records(
    const SegmentIndex& index, std::span<const LogRecord> records, bool use_reserve) {
  TRAFMAT_TRY(open_at(index.records_end));
  const std::uint64_t write_begin = index.records_end - partial_page_.size();
  DirectWrite output(write_begin);
  output.add_bytes(write_begin, partial_page_);
  std::vector<std::uint64_t> record_ends;
  for (const LogRecord& record : records) {
    write_record(index.get_file_key(), record, record_ends.empty(), output);
    record_ends.push_back(output.get_end_offset());
  }
  const std::uint64_t write_end = round_up(output.get_end_offset(), kPageSize);
  const std::uint64_t marker_end = write_end + (writes_sync_markers_ ? kPageSize : 0);
  TRAFMAT_TRY(preallocate_space(std::max(marker_end, failed_write_end_), use_reserve));
  const bool is_small = output.get_end_offset() - index.records_end <= kMaxSmallAppendBytes;
  // Bounded by `write_end`, so that a segment with few records writes few zeros.
  std::uint64_t zero_bytes =
      is_small && write_end > initialized_end_
          ? std::min({kMaxZeroBytes, write_end, (file_bytes_ - write_end) / kPageSize * kPageSize})
          : 0;
  zero_bytes = std::max(write_end + zero_bytes, failed_write_end_) - write_end;
  failed_write_end_ = std::max(failed_write_end_, marker_end);
  TRAFMAT_ASSIGN(SharedBytes partial_page, output.write_to(file_->get(), zero_bytes));
  directory_.sync_file(id_, file_->get(), write_end + zero_bytes - write_begin);
  initialized_end_ = std::max(initialized_end_, write_end + zero_bytes);
  if (writes_sync_markers_) {
    TRAFMAT_TRY(write_sync_marker(index.get_file_key(), record_ends.back(), partial_page));
  }
  partial_page_ = std::move(partial_page);
  failed_write_end_ = 0;
  return record_ends;
}

// An empty leading record. It is never loaded, because it does not continue its predecessor. It
// needs no sync: only corruption of the records makes it matter.
Status SegmentFileWriter::write_sync_marker(SegmentFileKey key, std::uint64_t records_end,
                                            const SharedBytes& partial_page) {
  const std::uint64_t write_begin = records_end - partial_page.size();
  DirectWrite output(write_begin);
  output.add_bytes(write_begin, partial_page);
  write_record(key, {}, /*is_leading=*/true, output);
  TRAFMAT_TRY(output.write_to(file_->get()));
  return {};
}

Status SegmentFileWriter::close_file(const SegmentIndex& index) {
  TRAFMAT_TRY(open_at(index.records_end));
  const std::uint64_t footer_offset = round_up(index.records_end, kPageSize);
  DirectWrite output(footer_offset);
  write_footer(index, output);
  failed_write_end_ = std::max(failed_write_end_, output.get_end_offset());
  TRAFMAT_TRY(output.write_to(file_->get()));
  if (::ftruncate(file_->get(), static_cast<off_t>(output.get_end_offset())) != 0) {
    return make_system_error(errno, "ftruncate");
  }
  set_file_size(output.get_end_offset());
  directory_.sync_file(id_, file_->get(), file_bytes_ - footer_offset);
  file_.reset();
  partial_page_ = {};
  return {};
}

Status SegmentFileWriter::preserve_foreign_file(const SegmentIndex* index) {
  const std::filesystem::path path = get_path();
  if (!is_foreign_file(path, id_, index)) {
    return {};
  }
  const std::string new_path = fmt::format("{}.{}.foreign", path.string(), get_unix_micros());
  if (::rename(path.c_str(), new_path.c_str()) != 0) {
    return make_system_error(errno, "rename");
  }
  spdlog::warn(
      "{} was copied to this node while it ran, and is now {}; to use it, stop the node and "
      "restore "
      "its name, and otherwise delete it",
      path.string(), new_path);
  return {};
}

Status SegmentFileWriter::remove_file() {
  file_.reset();
  TRAFMAT_TRY(directory_.get_spare_files().release_file(get_path(), file_bytes_));
  file_bytes_ = 0;
  return {};
}

Status SegmentFileWriter::replace_file(SegmentFileWriter& replacement) {
  if (::rename(replacement.get_path().c_str(), get_path().c_str()) != 0) {
    return make_system_error(errno, "rename");
  }
  file_.reset();
  set_file_size(0);
  file_bytes_ = std::exchange(replacement.file_bytes_, 0);
  initialized_end_ = replacement.initialized_end_;
  failed_write_end_ = 0;
  replacement.file_.reset();
  return {};
}

void SegmentFileWriter::discard_file() {
  file_.reset();
  ::unlink(get_path().c_str());
  set_file_size(0);
}

std::filesystem::path SegmentFileWriter::get_path() const {
  std::filesystem::path path = directory_.get_path(id_);
  return is_replacement_ ? path.replace_extension(kReplacementExtension) : path;
}

Status SegmentFileWriter::open_at(std::uint64_t records_end) {
  if (file_) {
    return {};
  }
  Result<FileDescriptor> opened = open_file(get_path(), O_RDWR | O_DIRECT);
  if (!opened && opened.error().code == ErrorCode::kNotFound) {
    return make_error(ErrorCode::kCorrupt, "another program has deleted the file");
  }
  TRAFMAT_ASSIGN(FileDescriptor file, std::move(opened));
  const std::size_t length = records_end % kPageSize;
  TRAFMAT_ASSIGN(partial_page_,
                 DirectReader(file.get(), records_end, 0).read_range(records_end - length, length));
  file_ = std::move(file);
  return {};
}

Status SegmentFileWriter::preallocate_space(std::uint64_t required_bytes, bool use_reserve) {
  if (required_bytes <= file_bytes_) {
    return {};
  }
  const SegmentStoreStatus status = directory_.get_status();
  // Steps shrink with the free space, so that concurrently growing files leave the reserve intact.
  const std::uint64_t growth_bytes = std::clamp(std::min(file_bytes_, status.available_bytes / 256),
                                                kMinGrowthBytes, kMaxGrowthBytes);
  const std::uint64_t new_size =
      std::max(required_bytes, round_up(file_bytes_ + growth_bytes, kPageSize));
  if ((status.is_full && !use_reserve) ||
      (status.external_bytes > 0 && status.available_bytes < new_size - file_bytes_)) {
    return make_error(ErrorCode::kDiskFull, "the disk is full: available_bytes={} file_bytes={}",
                      status.available_bytes, status.file_bytes);
  }
  if (::fallocate(file_->get(), 0, static_cast<off_t>(file_bytes_),
                  static_cast<off_t>(new_size - file_bytes_)) != 0) {
    return make_system_error(errno, "fallocate");
  }
  set_file_size(new_size);
  return {};
}

void SegmentFileWriter::set_file_size(std::uint64_t file_bytes) {
  directory_.record_file_size(std::exchange(file_bytes_, file_bytes), file_bytes);
}

}  // namespace trafmat
