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
//
// Segments have format version 1, and part files version 2. Integers are little-endian, a page is
// 4,096 bytes, and protocol/storage.proto defines the messages. A file has:
//   At offset 0          The magic number "TRAFSEG\n"
//   At offset 8          The header entry: a SegmentFileHeader with the log's SegmentHeader
//   From the next page   The record entries, without gaps: a SegmentFileRecord and a payload each
//   From the next page   The footer entry: a SegmentFileFooter with the index
//   In the last 8 bytes  The trailer: the u64 offset of the footer entry
// Only a closed segment has a footer and a trailer. An open one ends in zeros, or in the earlier
// contents of a reused file.
//
// An entry:
//   u64  Checksum of the bytes from offset 8 to the end of the message
//   u32  Message length
//   u32  Payload length
//   u64  XXH3-64 of the payload
//   u64  The salt, which is drawn at random for each copy; 0 in the header entry
//   ...  The message, then the payload. From 64 KiB up, a payload starts at the next page.
// The checksum is XXH3-64, seeded with the XXH3-64 of five u64 values: log, epoch, index, entry
// kind and the entry's file offset. A renamed file or a misdirected write therefore fails
// validation. The kinds are 1 for the header, 2 for the first record of a write (every earlier
// record was then durable), 3 for any other record, and 4 for the footer.
//
// The index lists the first record, and each that starts at least 32 KiB after the last listed one.
// Its entries have four 8-byte fields: file offset, first sequence number, first valid offset, and
// microseconds since the Unix epoch.
//
// From feature version 5, records without a payload fill the ranges of accepted losses.
//
// A log's file of epoch 0 has no records and marks the retention floor: the segments that begin
// below the sequence number in its index have expired. Its header states the valid floor, unless
// release 0.2.0 wrote it.
//
// In a part file (epoch 1), record N has the sequence number N, a StoredPart as its checkpoint and
// the part as its payload. The last record of a closed file has no checkpoint, and its payload is a
// PartDirectory of the others. The header of the file of epoch 0 is a PartFloors.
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
// As read_record_payload(), but holds only a small part of the payload at a time.
Status verify_record_payload(const PayloadLocation& location, DirectReader& input);

struct RecordSearch {
  std::optional<std::uint64_t> offset;  // Absent if no record was found.
  bool has_read_error = false;          // The search skipped an unreadable page.
};

// Finds the first valid record header that starts in `file_range`.
Result<RecordSearch> find_record(SegmentFileKey key, OffsetRange file_range, bool must_be_leading,
                                 DirectReader& input);

// Returns the salt of the first valid record header of a file whose own header is invalid. Passes
// over a record whose message exceeds 64 KiB, or 4 MiB at the start of a page.
Result<std::uint64_t> recover_salt(SegmentId id, std::uint64_t file_size, DirectReader& input);

// Leaves `output` at a page boundary, which must become the end of the file.
void write_footer(const SegmentIndex& index, DirectWrite& output);
// Adds all records to `index`, which must describe the empty segment. Leaves it unchanged on error.
Status read_footer(std::uint64_t file_size, DirectReader& input, SegmentIndex& index);

// The message of a footer.
[[nodiscard]] wire::SegmentFileFooter encode_footer(const SegmentIndex& index);
void decode_footer(const wire::SegmentFileFooter& message, SegmentIndex& index);

}  // namespace trafmat
