#include "storage/segment_reader.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>

#include "common/file.h"
#include "storage/segment_format.h"

namespace trafmat {
namespace {

constexpr std::size_t kPayloadReadAheadBytes = 64 << 10;
constexpr std::size_t kMaxReadAheadBytes = 8 << 20;
constexpr std::size_t kMetadataReadAheadBytes = 8 << 10;

// Adds records to `index` up to the first one that is invalid or unreadable.
void scan_records(DirectReader& input, SegmentIndex& index) {
  while (const auto header = read_record_header(index.get_file_key(), index.records_end, input)) {
    const bool is_next =
        index.entries.empty() || is_continuation(index.info.last_record, header->metadata);
    if (!is_next || !read_record_payload(header->payload, input)) {
      return;
    }
    index.add_record(header->metadata, header->payload.file_range.end);
  }
}

// A range that the request returns in full takes one read instead of one per record, because each
// read waits behind the writes of a busy disk.
std::size_t get_read_ahead_bytes(OffsetRange file_range, const SegmentReadRequest& request) {
  if (!request.with_payload) {
    return kMetadataReadAheadBytes;
  }
  const bool returns_all = request.key != SegmentReadRequest::Key::kTime &&
                           file_range.size() <= std::min(request.max_bytes, kMaxReadAheadBytes);
  return returns_all ? file_range.size() : kPayloadReadAheadBytes;
}

// Reads the records of one request.
class RecordScanner {
 public:
  RecordScanner(int descriptor, RecordLocation location, const SegmentReadRequest& request)
      : key_(location.key),
        remaining_(location.file_range),
        request_(request),
        input_(descriptor, remaining_.end, get_read_ahead_bytes(remaining_, request)) {}

  Result<std::vector<LogRecord>> read_by_range() {
    while (!is_finished()) {
      TRAFMAT_ASSIGN(DecodedRecordHeader header, read_next_header());
      const OffsetRange keys = request_.key == SegmentReadRequest::Key::kSequence
                                   ? header.metadata.sequences
                                   : header.metadata.valid;
      if (is_within_limit() && !intersect_ranges(keys, request_.range).empty()) {
        TRAFMAT_TRY(add_record(std::move(header)));
      }
      if (keys.end >= request_.range.end ||
          (!records_.empty() && byte_count_ >= request_.max_bytes)) {
        break;
      }
    }
    return std::move(records_);
  }

  Result<std::vector<LogRecord>> read_by_time() {
    std::optional<DecodedRecordHeader> match;
    while (!is_finished()) {
      TRAFMAT_ASSIGN(DecodedRecordHeader header, read_next_header());
      if (header.metadata.time > request_.time || !is_within_limit()) {
        break;
      }
      match = std::move(header);
    }
    if (match) {
      TRAFMAT_TRY(add_record(std::move(*match)));
    }
    return std::move(records_);
  }

 private:
  [[nodiscard]] bool is_finished() const {
    return remaining_.empty() || sequence_end_ >= request_.sequence_limit;
  }
  [[nodiscard]] bool is_within_limit() const { return sequence_end_ <= request_.sequence_limit; }

  Result<DecodedRecordHeader> read_next_header() {
    TRAFMAT_ASSIGN(DecodedRecordHeader header, read_record_header(key_, remaining_.begin, input_));
    remaining_.begin = header.payload.file_range.end;
    sequence_end_ = header.metadata.sequences.end;
    return header;
  }

  Status add_record(DecodedRecordHeader header) {
    LogRecord record{.metadata = std::move(header.metadata)};
    if (request_.with_payload) {
      TRAFMAT_ASSIGN(record.payload, read_record_payload(header.payload, input_));
    }
    byte_count_ += sizeof(record) + record.metadata.checkpoint.size() + record.payload.size();
    records_.push_back(std::move(record));
    return {};
  }

  SegmentFileKey key_;
  OffsetRange remaining_;
  const SegmentReadRequest& request_;
  DirectReader input_;
  std::uint64_t sequence_end_ = 0;  // Of the last header read.
  std::vector<LogRecord> records_;
  std::size_t byte_count_ = 0;
};

}  // namespace

Result<LoadedSegment> load_segment_file(const std::filesystem::path& path, SegmentId id) {
  TRAFMAT_ASSIGN(const FileDescriptor file, open_file(path, O_RDONLY | O_DIRECT));
  struct stat attributes = {};
  if (::fstat(file.get(), &attributes) != 0) {
    return make_system_error(errno, "fstat");
  }
  LoadedSegment segment{.index = {.info = {.id = id}},
                        .file_bytes = static_cast<std::uint64_t>(attributes.st_size)};
  DirectReader metadata_input(file.get(), segment.file_bytes, kMetadataReadAheadBytes);
  Result<DecodedFileHeader> header = read_file_header(id, metadata_input);
  if (!header) {
    if (header.error().code == ErrorCode::kConflict) {
      return header.error();
    }
    segment.index.info.is_damaged = true;
    return segment;
  }
  segment.identity = header->identity;
  segment.index.info.header = std::move(header->log_header);
  segment.index.records_end = header->records_begin;
  segment.index.salt = header->salt;
  if (!read_footer(segment.file_bytes, metadata_input, segment.index)) {
    DirectReader record_input(file.get(), segment.file_bytes, kPayloadReadAheadBytes);
    scan_records(record_input, segment.index);
    // Only the last write can be torn, so an invalid record before another write is corruption.
    segment.index.info.is_damaged =
        contains_leading_record(segment.index.get_file_key(),
                                {segment.index.records_end + 1, segment.file_bytes}, record_input);
    if (::fdatasync(file.get()) != 0) {
      return make_system_error(errno, "fdatasync");
    }
  }
  return segment;
}

Result<std::vector<LogRecord>> read_segment_file(const std::filesystem::path& path,
                                                 RecordLocation location,
                                                 const SegmentReadRequest& request) {
  TRAFMAT_ASSIGN(const FileDescriptor file, open_file(path, O_RDONLY | O_DIRECT));
  RecordScanner scanner(file.get(), location, request);
  return request.key == SegmentReadRequest::Key::kTime ? scanner.read_by_time()
                                                       : scanner.read_by_range();
}

}  // namespace trafmat
