#include "storage/files/segment_reader.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <utility>

#include "common/file.h"
#include "storage/files/segment_format.h"

namespace trafmat {
namespace {

constexpr std::size_t kPayloadReadAheadBytes = 64 << 10;
constexpr std::size_t kMaxReadAheadBytes = 8 << 20;
constexpr std::size_t kMetadataReadAheadBytes = 8 << 10;
constexpr std::size_t kTailReadBytes = 2 << 20;
constexpr std::uint64_t kRewriteBytes = 512 << 10;

// Returns whether `result` has a value. Only kCorrupt says anything about the file.
template <typename T>
Result<bool> check_intact(const Result<T>& result) {
  if (!result && result.error().code != ErrorCode::kCorrupt) {
    return result.error();
  }
  return result.ok();
}

// Adds the record at `offset` to `segment`. Returns kCorrupt if it is invalid or out of order, or a
// sync marker.
Status load_record(std::uint64_t offset, DirectReader& input, LoadedSegment& segment) {
  SegmentIndex& index = segment.index;
  TRAFMAT_ASSIGN(const DecodedRecordHeader header,
                 read_record_header(index.get_file_key(), offset, input));
  const bool follows_gap = offset != index.records_end;
  if (header.metadata.sequences.end == 0 ||
      (!index.entries.empty() &&
       (follows_gap ? header.metadata.sequences.begin < index.info.sequences.end
                    : !is_continuation(index.info.last_record, header.metadata)))) {
    return make_error(ErrorCode::kCorrupt, "the record at offset={} is out of order", offset);
  }
  TRAFMAT_TRY(verify_record_payload(header.payload, input));
  // The first entry includes the gap, so that a read of the records in it fails.
  if (index.entries.empty()) {
    index.info.may_lack_first_records = follows_gap;
  } else {
    index.info.byte_count += offset - std::exchange(index.records_end, offset);
  }
  index.add_record(header.metadata, header.payload.file_range.end, follows_gap);
  index.info.may_lack_last_records = false;
  if (header.payload.is_leading) {
    segment.last_write_offset = offset;
  }
  return {};
}

// Adds the valid records to `segment`. A log's copy ends where its last write is torn. The records
// of a part file are independent, so its scan continues there too.
Status scan_records(DirectReader& input, LoadedSegment& segment) {
  SegmentIndex& index = segment.index;
  for (std::uint64_t offset = index.records_end;;) {
    TRAFMAT_ASSIGN(const bool is_valid, check_intact(load_record(offset, input, segment)));
    if (is_valid) {
      offset = index.records_end;
      continue;
    }
    const auto find_next_record = [&](bool must_be_leading) {
      return find_record(index.get_file_key(), {offset + 1, segment.file_bytes}, must_be_leading,
                         input);
    };
    // Only the last write can be torn, so an invalid record before another write is corruption.
    TRAFMAT_ASSIGN(const RecordSearch later, find_next_record(index.info.id.log != kPartLog));
    if (later.offset || later.has_read_error) {
      index.info.is_damaged = true;
      index.info.may_lack_last_records = true;
    }
    if (!later.offset) {
      return {};
    }
    TRAFMAT_ASSIGN(const RecordSearch next, find_next_record(/*must_be_leading=*/false));
    offset = next.offset.value_or(*later.offset);
  }
}

// Writes the pages of the last write again, unchanged.
Status repeat_last_write(const std::filesystem::path& path, const LoadedSegment& segment) {
  TRAFMAT_ASSIGN(const FileDescriptor file, open_file(path, O_RDWR | O_DIRECT));
  const std::uint64_t end =
      std::min(round_up(segment.index.records_end, kPageSize), segment.file_bytes);
  DirectReader input(file.get(), end, 0);
  for (std::uint64_t offset = segment.last_write_offset / kPageSize * kPageSize; offset < end;
       offset += kRewriteBytes) {
    TRAFMAT_ASSIGN(SharedBytes bytes,
                   input.read_range(offset, std::min(kRewriteBytes, end - offset)));
    DirectWrite output(offset);
    output.add_bytes(offset, std::move(bytes));
    TRAFMAT_TRY(output.write_to(file.get()));
  }
  return {};
}

Result<std::uint64_t> read_file_size(int descriptor) {
  struct stat attributes = {};
  if (::fstat(descriptor, &attributes) != 0) {
    return classify_read_error(make_system_error(errno, "fstat"));
  }
  return static_cast<std::uint64_t>(attributes.st_size);
}

Status verify_header_and_footer(int descriptor, const RecordLocation& location) {
  TRAFMAT_ASSIGN(const std::uint64_t file_bytes, read_file_size(descriptor));
  DirectReader input(descriptor, file_bytes, 0);
  const Result<DecodedFileHeader> header = read_file_header(location.key.id, input);
  if (!header) {
    return make_error(header.error().code, "file header: {}", header.error().message);
  }
  if (header->salt != location.key.salt) {
    return make_error(ErrorCode::kCorrupt, "the file header belongs to another copy");
  }
  if (!location.is_closed) {
    // In place of a footer, loading searches the rest of the file for records.
    return DirectReader(descriptor, file_bytes, kTailReadBytes)
        .verify_readable(location.records_end);
  }
  SegmentIndex index{.info = {.id = location.key.id}, .salt = header->salt};
  return read_footer(file_bytes, input, index);
}

// Returns kCorrupt only for an unreadable or invalid inode. Any other cause, such as a missing
// permission, is for the operator to remove.
Result<FileDescriptor> open_for_loading(const std::filesystem::path& path) {
  const int descriptor = ::open(path.c_str(), O_RDONLY | O_DIRECT | O_CLOEXEC);
  if (descriptor >= 0) {
    return FileDescriptor(descriptor);
  }
  const int error_number = errno;
  const Error error = make_system_error(error_number, "cannot open " + path.string());
  const bool is_damage = error_number == EIO || error_number == EUCLEAN || error_number == EBADMSG;
  return is_damage ? classify_read_error(error) : error;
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
    const auto get_keys = [this](const RecordMetadata& metadata) {
      return request_.key == SegmentReadRequest::Key::kSequence ? metadata.sequences
                                                                : metadata.valid;
    };
    std::uint64_t next_key = request_.range.begin;
    const auto follows_no_match = [&](const RecordMetadata& metadata) {
      return get_keys(metadata).begin <= next_key;
    };
    while (!is_finished()) {
      TRAFMAT_ASSIGN(DecodedRecordHeader header, read_next_header(follows_no_match));
      const OffsetRange keys = get_keys(header.metadata);
      next_key = std::max(next_key, keys.end);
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

  Result<std::vector<LogRecord>> list_intact_records() {
    while (!is_finished() && sequence_end_ < request_.range.end &&
           (records_.empty() || byte_count_ < request_.max_bytes)) {
      Result<DecodedRecordHeader> header =
          read_next_header([](const RecordMetadata&) { return true; });
      TRAFMAT_ASSIGN(const bool has_header, check_intact(header));
      if (!has_header) {
        break;
      }
      if (is_within_limit() &&
          !intersect_ranges(header->metadata.sequences, request_.range).empty()) {
        TRAFMAT_ASSIGN(const bool is_intact,
                       check_intact(verify_record_payload(header->payload, input_)));
        byte_count_ += header->payload.file_range.size();
        header->metadata.is_payload_lost |= !is_intact;
        TRAFMAT_TRY(add_record(std::move(*header)));
      }
    }
    return std::move(records_);
  }

  Result<std::vector<LogRecord>> read_by_time() {
    std::optional<DecodedRecordHeader> match;
    const auto is_later_match = [this](const RecordMetadata& metadata) {
      return metadata.time <= request_.time && metadata.sequences.end <= request_.sequence_limit;
    };
    while (!is_finished()) {
      TRAFMAT_ASSIGN(DecodedRecordHeader header, read_next_header(is_later_match));
      if (header.metadata.time > request_.time || !is_within_limit()) {
        break;
      }
      match = std::move(header);
    }
    // A file that ends with the match, but before sequence_limit, may lack a later match.
    const bool is_incomplete = match && match->metadata.sequences.end == sequence_end_ &&
                               sequence_end_ < request_.sequence_limit &&
                               request_.sequence_limit != UINT64_MAX;
    if (match && !is_incomplete) {
      TRAFMAT_TRY(add_record(std::move(*match)));
    }
    return std::move(records_);
  }

 private:
  [[nodiscard]] bool is_finished() const {
    return remaining_.empty() || sequence_end_ >= request_.sequence_limit;
  }
  [[nodiscard]] bool is_within_limit() const { return sequence_end_ <= request_.sequence_limit; }

  // Skips corrupt records if `may_follow_gap` holds for the next valid one, which must prove that
  // the result has none of them.
  template <typename Predicate>
  Result<DecodedRecordHeader> read_next_header(const Predicate& may_follow_gap) {
    Result<DecodedRecordHeader> header = read_record_header(key_, remaining_.begin, input_);
    TRAFMAT_ASSIGN(const bool is_valid, check_intact(header));
    if (!is_valid) {
      TRAFMAT_ASSIGN(const RecordSearch search,
                     find_record(key_, {remaining_.begin + 1, remaining_.end},
                                 /*must_be_leading=*/false, input_));
      if (!search.offset) {
        return header;
      }
      TRAFMAT_ASSIGN(DecodedRecordHeader next, read_record_header(key_, *search.offset, input_));
      if (!may_follow_gap(next.metadata)) {
        return header;
      }
      header = std::move(next);
    }
    remaining_.begin = header->payload.file_range.end;
    sequence_end_ = header->metadata.sequences.end;
    return header;
  }

  Status add_record(DecodedRecordHeader header) {
    LogRecord record{.metadata = std::move(header.metadata)};
    if (request_.with_payload) {
      TRAFMAT_ASSIGN(record.payload, read_record_payload(header.payload, input_));
      if (!header.ledger.empty()) {
        record.ledger = SharedBytes::from_string(std::move(header.ledger));
      }
    }
    byte_count_ += sizeof(record) + record.metadata.checkpoint.size() + record.count_data_bytes();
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

Result<LoadedSegment> load_segment_file(const std::filesystem::path& path, SegmentId id,
                                        bool repeats_last_write) {
  LoadedSegment segment{.index = {.info = {.id = id}}};
  SegmentIndex& index = segment.index;
  const Result<FileDescriptor> opened = open_for_loading(path);
  const Result<std::uint64_t> file_bytes = opened ? read_file_size(opened->get()) : opened.error();
  TRAFMAT_ASSIGN(const bool has_inode, check_intact(file_bytes));
  if (!has_inode) {
    index.info.is_damaged = true;
    index.info.may_lack_last_records = true;
    return segment;
  }
  const FileDescriptor& file = *opened;
  segment.file_bytes = *file_bytes;
  DirectReader metadata_input(file.get(), segment.file_bytes, kMetadataReadAheadBytes);
  Result<DecodedFileHeader> header = read_file_header(id, metadata_input);
  TRAFMAT_ASSIGN(const bool has_header, check_intact(header));
  if (has_header) {
    segment.identity = header->identity;
    index.info.header = std::move(header->log_header);
    index.records_end = header->records_begin;
    index.salt = header->salt;
  } else {
    // The header states nothing but the salt that the records need.
    index.info.is_damaged = true;
    const Result<std::uint64_t> salt = recover_salt(id, segment.file_bytes, metadata_input);
    TRAFMAT_ASSIGN(const bool has_salt, check_intact(salt));
    if (!has_salt) {
      index.info.may_lack_last_records = segment.file_bytes != kPageSize;
      return segment;
    }
    index.info.has_corrupt_header = true;
    index.records_end = kPageSize;
    index.salt = *salt;
  }
  TRAFMAT_ASSIGN(const bool has_footer,
                 check_intact(read_footer(segment.file_bytes, metadata_input, index)));
  if (!has_footer) {
    DirectReader record_input(file.get(), segment.file_bytes, kPayloadReadAheadBytes);
    TRAFMAT_TRY(scan_records(record_input, segment));
    // Repair rewrites a damaged file. An overwrite needs space only on a copy-on-write file system,
    // where a full disk must not prevent the start.
    if (repeats_last_write && !index.info.is_damaged) {
      if (const Status status = repeat_last_write(path, segment);
          status || status.error().code != ErrorCode::kDiskFull) {
        TRAFMAT_ASSIGN(const bool is_readable, check_intact(status));
        index.info.is_damaged = index.info.may_lack_last_records = !is_readable;
      }
    }
    if (::fdatasync(file.get()) != 0) {
      return make_system_error(errno, "fdatasync");
    }
  }
  return segment;
}

Result<std::vector<LogRecord>> read_segment_file(const std::filesystem::path& path,
                                                 RecordLocation location,
                                                 const SegmentReadRequest& request) {
  const Result<FileDescriptor> file = open_file(path, O_RDONLY | O_DIRECT);
  if (!file) {
    return classify_read_error(file.error());
  }
  if (request.verifies_file) {
    TRAFMAT_TRY(verify_header_and_footer(file->get(), location));
  }
  RecordScanner scanner(file->get(), location, request);
  if (request.lists_intact_records) {
    return scanner.list_intact_records();
  }
  return request.key == SegmentReadRequest::Key::kTime ? scanner.read_by_time()
                                                       : scanner.read_by_range();
}

}  // namespace trafmat
