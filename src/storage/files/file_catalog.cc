#include "storage/files/file_catalog.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>
#include <xxhash.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <fstream>
#include <string>
#include <utility>

#include "common/file.h"
#include "protocol/file_catalog.pb.h"
#include "storage/files/part_file.h"
#include "storage/files/segment_file_writer.h"
#include "storage/files/segment_format.h"

namespace trafmat {
namespace {

constexpr std::uint32_t kFormatVersion = 1;
constexpr std::uint64_t kMaxBatchBytes = std::uint64_t{64} << 20;

// The length and the checksum of the CatalogBatch that follows.
using BatchHeader = std::array<std::uint64_t, 2>;

SegmentId get_segment_id(const wire::CatalogEntry& entry) {
  return {entry.log(), static_cast<Epoch>(entry.epoch()), entry.index()};
}

FileVersion get_file_version(const wire::CatalogEntry& entry) {
  return {entry.inode(), entry.file_bytes(), entry.modification_nanoseconds()};
}

void encode_entry(const CatalogedFile& file, wire::CatalogEntry& entry) {
  const SegmentIndex& index = file.segment.index;
  entry.set_log(index.info.id.log);
  entry.set_epoch(index.info.id.epoch);
  entry.set_index(index.info.id.index);
  entry.set_inode(file.version.inode);
  entry.set_file_bytes(file.version.byte_count);
  entry.set_modification_nanoseconds(file.version.modification_nanoseconds);
  wire::SegmentFileHeader& header = *entry.mutable_header();
  const StoreIdentity identity = file.segment.identity.value_or(StoreIdentity());
  header.set_cluster_id(identity.cluster_id);
  header.set_key_fingerprint(identity.key_fingerprint);
  header.set_log_header(index.info.header);
  header.set_salt(index.salt);
  *entry.mutable_footer() = encode_footer(index);
  for (const PartExtent& extent : file.part_extents) {
    entry.add_feeds(extent.feed);
    entry.add_part_counts(extent.part_count);
    entry.add_byte_counts(extent.byte_count);
    entry.add_valid_begins(extent.valid.begin);
    entry.add_valid_counts(extent.valid.size());
  }
}

bool has_parallel_extents(const wire::CatalogEntry& entry) {
  const int count = entry.feeds_size();
  return entry.part_counts_size() == count && entry.byte_counts_size() == count &&
         entry.valid_begins_size() == count && entry.valid_counts_size() == count;
}

// Requires has_parallel_extents(entry).
CatalogedFile decode_entry(const wire::CatalogEntry& entry) {
  const wire::SegmentFileHeader& header = entry.header();
  CatalogedFile file{
      .version = get_file_version(entry),
      .segment = {.identity = StoreIdentity{header.cluster_id(), header.key_fingerprint()},
                  .index = {.info = {.id = get_segment_id(entry), .header = header.log_header()},
                            .salt = header.salt()},
                  .file_bytes = entry.file_bytes()}};
  SegmentIndex& index = file.segment.index;
  decode_footer(entry.footer(), index);
  index.release_entries();
  file.part_extents.reserve(entry.feeds_size());
  for (int feed = 0; feed < entry.feeds_size(); ++feed) {
    const std::uint64_t valid_begin = entry.valid_begins().at(feed);
    file.part_extents.push_back({entry.feeds(feed),
                                 entry.part_counts().at(feed),
                                 entry.byte_counts().at(feed),
                                 {valid_begin, valid_begin + entry.valid_counts().at(feed)}});
  }
  return file;
}

// Calls `visit` for each batch up to the first invalid one, and returns their size.
std::uint64_t visit_batches(const std::filesystem::path& path,
                            const std::function<void(wire::CatalogBatch&)>& visit) {
  std::ifstream input(path, std::ios::binary);
  std::uint64_t valid_bytes = 0;
  std::string bytes;
  wire::CatalogBatch batch;
  for (BatchHeader header{}; input.read(reinterpret_cast<char*>(header.data()), sizeof(header)) &&
                             header[0] <= kMaxBatchBytes;) {
    bytes.resize(header[0]);
    if (!input.read(bytes.data(), std::ssize(bytes)) ||
        XXH3_64bits(bytes.data(), bytes.size()) != header[1] || !batch.ParseFromString(bytes) ||
        batch.format_version() != kFormatVersion ||
        !std::ranges::all_of(batch.entries(), has_parallel_extents)) {
      break;
    }
    visit(batch);
    valid_bytes += sizeof(header) + bytes.size();
  }
  return valid_bytes;
}

// Returns the number of bytes written.
Result<std::uint64_t> write_batch(int descriptor, wire::CatalogBatch& batch) {
  batch.set_format_version(kFormatVersion);
  std::string bytes = batch.SerializeAsString();
  const BatchHeader header = {bytes.size(), XXH3_64bits(bytes.data(), bytes.size())};
  bytes.insert(0, reinterpret_cast<const char*>(header.data()), sizeof(header));
  TRAFMAT_TRY(write_all(descriptor, as_byte_span(bytes)));
  return bytes.size();
}

}  // namespace

std::optional<FileVersion> read_file_version(const std::filesystem::path& path) {
  struct stat attributes{};
  if (::stat(path.c_str(), &attributes) != 0) {
    return std::nullopt;
  }
  return FileVersion{attributes.st_ino, static_cast<std::uint64_t>(attributes.st_size),
                     (attributes.st_mtim.tv_sec * 1'000'000'000) + attributes.st_mtim.tv_nsec};
}

std::optional<CatalogedFile> describe_closed_file(const std::filesystem::path& path, SegmentId id) {
  const std::optional<FileVersion> version = read_file_version(path);
  Result<LoadedSegment> loaded = load_segment_file(path, id);
  if (!version || !loaded) {
    return std::nullopt;
  }
  CatalogedFile file{*version, std::move(*loaded)};
  SegmentIndex& index = file.segment.index;
  if (!index.info.is_closed || index.info.is_damaged || index.entries.empty()) {
    return std::nullopt;
  }
  if (id.log == kPartLog) {
    const SegmentReadRequest request{.range = index.info.last_record.sequences};
    const auto records = read_segment_file(path, index.locate_records(request), request);
    if (records && records->size() == 1) {
      file.part_extents = summarize_part_directory(records->front());
    }
    if (file.part_extents.empty()) {
      return std::nullopt;
    }
  }
  index.release_entries();
  return read_file_version(path) == version ? std::optional(std::move(file)) : std::nullopt;
}

std::map<SegmentId, CatalogedFile> FileCatalog::load_entries() {
  std::map<SegmentId, CatalogedFile> files;
  valid_bytes_ = visit_batches(path_, [&](const wire::CatalogBatch& batch) {
    for (const wire::CatalogEntry& entry : batch.entries()) {
      files.insert_or_assign(get_segment_id(entry), decode_entry(entry));
      ++entry_count_;
    }
  });
  return files;
}

Status FileCatalog::append_entries(std::span<const CatalogedFile> files) {
  wire::CatalogBatch batch;
  for (const CatalogedFile& file : files) {
    encode_entry(file, *batch.add_entries());
  }
  TRAFMAT_ASSIGN(const FileDescriptor output, open_file(path_, O_WRONLY | O_CREAT | O_APPEND));
  if (::ftruncate(output.get(), static_cast<off_t>(valid_bytes_)) != 0) {
    return make_system_error(errno, "truncate " + path_.string());
  }
  TRAFMAT_ASSIGN(const std::uint64_t byte_count, write_batch(output.get(), batch));
  valid_bytes_ += byte_count;
  entry_count_ += files.size();
  return {};
}

Status FileCatalog::drop_obsolete_entries(
    std::size_t current_count, const std::function<bool(SegmentId, FileVersion)>& is_current) {
  if (entry_count_ <= 2 * current_count) {
    return {};
  }
  const std::filesystem::path new_path = path_.string() + std::string(kReplacementExtension);
  TRAFMAT_ASSIGN(const FileDescriptor output, open_file(new_path, O_WRONLY | O_CREAT | O_TRUNC));
  Result<std::uint64_t> new_bytes = 0;
  std::size_t new_count = 0;
  visit_batches(path_, [&](wire::CatalogBatch& batch) {
    wire::CatalogBatch kept;
    for (wire::CatalogEntry& entry : *batch.mutable_entries()) {
      if (is_current(get_segment_id(entry), get_file_version(entry))) {
        *kept.add_entries() = std::move(entry);
      }
    }
    if (new_bytes && kept.entries_size() > 0) {
      const Result<std::uint64_t> byte_count = write_batch(output.get(), kept);
      new_bytes = byte_count ? Result<std::uint64_t>(*new_bytes + *byte_count) : byte_count;
      new_count += kept.entries_size();
    }
  });
  if (new_bytes &&
      (::fdatasync(output.get()) != 0 || ::rename(new_path.c_str(), path_.c_str()) != 0)) {
    new_bytes = make_system_error(errno, "replace " + path_.string());
  }
  if (!new_bytes) {
    ::unlink(new_path.c_str());
    return new_bytes.error();
  }
  valid_bytes_ = *new_bytes;
  entry_count_ = new_count;
  return {};
}

}  // namespace trafmat
