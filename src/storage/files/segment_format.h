#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "storage/files/direct_io.h"
#include "storage/files/segment_index.h"
#include "storage/files/segment_types.h"

// Encodes and decodes the parts of a segment file. See docs/design/segment-format.md. Each read
// function returns kCorrupt for bytes that fail validation.
namespace trafmat {

namespace wire {
class SegmentFileFooter;
}

[[nodiscard]] std::string format_segment_name(SegmentId id);
[[nodiscard]] std::optional<SegmentId> parse_segment_name(std::string_view name);

struct DecodedFileHeader {
  StoreIdentity identity;
  std::string log_header;
  std::uint64_t records_begin = 0;
  std::uint64_t salt = 0;
};

// Leaves `output` at the offset of the first record.
void write_file_header(SegmentFileKey key, StoreIdentity identity, const std::string& log_header,
                       DirectWrite& output);
// Returns kConflict for an unknown format version.
Result<DecodedFileHeader> read_file_header(SegmentId id, DirectReader& input);

struct PayloadLocation {
  OffsetRange file_range;  // The next record starts at its end.
  std::uint64_t checksum = 0;
  bool is_leading = false;  // See write_record.
};

struct DecodedRecordHeader {
  RecordMetadata metadata;
  PayloadLocation payload;
  std::string ledger;
};

// `is_leading` states that all earlier records are durable.
void write_record(SegmentFileKey key, const LogRecord& record, bool is_leading,
                  DirectWrite& output);
Result<DecodedRecordHeader> read_record_header(SegmentFileKey key, std::uint64_t offset,
                                               DirectReader& input);
Result<SharedBytes> read_record_payload(const PayloadLocation& location, DirectReader& input);

struct RecordSearch {
  std::optional<std::uint64_t> offset;  // Absent if no record was found.
  bool has_read_error = false;          // The search skipped an unreadable page.
};

// Finds the first valid record header that starts in `file_range`.
Result<RecordSearch> find_record(SegmentFileKey key, OffsetRange file_range, bool must_be_leading,
                                 DirectReader& input);

// Returns the salt of the first valid record header of a file whose own header is invalid.
Result<std::uint64_t> recover_salt(SegmentId id, std::uint64_t file_size, DirectReader& input);

// Leaves `output` at a page boundary, which must become the end of the file.
void write_footer(const SegmentIndex& index, DirectWrite& output);
// Adds all records to `index`, which must describe the empty segment. Leaves it unchanged on error.
Status read_footer(std::uint64_t file_size, DirectReader& input, SegmentIndex& index);

// The message of a footer. Before decoding, index.records_end must be the first record's offset.
[[nodiscard]] wire::SegmentFileFooter encode_footer(const SegmentIndex& index);
void decode_footer(const wire::SegmentFileFooter& message, SegmentIndex& index);

}  // namespace trafmat
