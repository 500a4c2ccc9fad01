#include "storage/files/segment_format.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#define XXH_STATIC_LINKING_ONLY  // Declares XXH3_state_t.
#include <xxh_x86dispatch.h>

#include <algorithm>
#include <array>
#include <bit>
#include <functional>

#include "protocol/storage.pb.h"

namespace trafmat {
namespace {

constexpr std::string_view kMagic = "TRAFSEG\n";
constexpr std::uint32_t kSegmentFormatVersion = 1;
// Release 0.1.0 cannot read parts, and this makes it refuse a directory that has any.
constexpr std::uint32_t kPartFileFormatVersion = 2;
// From this size, a payload starts on a page boundary so that it is written without a copy.
constexpr std::size_t kMinAlignedPayloadBytes = 64 << 10;
// Bounds the allocation that a corrupt length can cause.
constexpr std::size_t kMaxMessageBytes = 64 << 20;

// Precedes the message of the file header, of each record and of the footer.
struct EntryPrefix {
  std::uint64_t checksum = 0;  // Of the other fields and the message.
  std::uint32_t message_bytes = 0;
  std::uint32_t payload_bytes = 0;
  std::uint64_t payload_checksum = 0;
  std::uint64_t salt = 0;  // 0 in the file header.
};
static_assert(sizeof(EntryPrefix) == 32 && sizeof(SegmentIndexEntry) == 32 &&
              std::endian::native == std::endian::little);

// A kLeadingRecord is the first of a write, so everything before it was already durable.
enum class EntryKind : std::uint8_t { kHeader = 1, kLeadingRecord = 2, kRecord = 3, kFooter = 4 };

std::uint32_t get_format_version(SegmentId id) {
  return id.log == kPartLog ? kPartFileFormatVersion : kSegmentFormatVersion;
}

// The seed makes an entry invalid in any other file, at any other offset and as any other kind.
std::uint64_t compute_entry_checksum(SegmentId id, EntryKind kind, std::uint64_t offset,
                                     ByteSpan entry) {
  const std::array<std::uint64_t, 5> position = {id.log, id.epoch, id.index,
                                                 static_cast<std::uint64_t>(kind), offset};
  const ByteSpan covered = entry.subspan(sizeof(EntryPrefix::checksum));
  return XXH3_64bits_withSeed(covered.data(), covered.size(),
                              XXH3_64bits(position.data(), sizeof(position)));
}

std::uint64_t get_payload_offset(std::uint64_t message_end, std::size_t payload_bytes) {
  return payload_bytes >= kMinAlignedPayloadBytes ? round_up(message_end, kPageSize) : message_end;
}

void write_entry(SegmentFileKey key, EntryKind kind, const google::protobuf::MessageLite& message,
                 const SharedBytes& payload, DirectWrite& output) {
  std::string entry(sizeof(EntryPrefix), '\0');
  message.AppendToString(&entry);
  const std::size_t message_bytes = entry.size() - sizeof(EntryPrefix);
  TRAFMAT_CHECK(message_bytes <= UINT32_MAX && payload.size() <= INT32_MAX);
  store_unaligned(entry.data(),
                  EntryPrefix{.message_bytes = static_cast<std::uint32_t>(message_bytes),
                              .payload_bytes = static_cast<std::uint32_t>(payload.size()),
                              .payload_checksum = XXH3_64bits(payload.data(), payload.size()),
                              .salt = key.salt});
  const std::uint64_t offset = output.get_end_offset();
  store_unaligned(entry.data(), compute_entry_checksum(key.id, kind, offset, as_byte_span(entry)));
  output.add_bytes(offset, SharedBytes::from_string(std::move(entry)));
  output.add_bytes(get_payload_offset(output.get_end_offset(), payload.size()), payload);
}

Result<PayloadLocation> read_entry(SegmentFileKey key, std::initializer_list<EntryKind> kinds,
                                   std::uint64_t offset, DirectReader& input,
                                   google::protobuf::MessageLite& message) {
  TRAFMAT_ASSIGN(SharedBytes entry, input.read_range(offset, sizeof(EntryPrefix)));
  const auto prefix = load_unaligned<EntryPrefix>(entry.data());
  if (prefix.salt != key.salt || prefix.message_bytes > kMaxMessageBytes) {
    return make_error(ErrorCode::kCorrupt, "invalid entry salt or length at offset={}", offset);
  }
  TRAFMAT_ASSIGN(entry, input.read_range(offset, sizeof(prefix) + prefix.message_bytes));
  const auto matches_checksum = [&](EntryKind kind) {
    return compute_entry_checksum(key.id, kind, offset, entry.span()) == prefix.checksum;
  };
  const auto* const kind = std::ranges::find_if(kinds, matches_checksum);
  if (kind == kinds.end() || !message.ParseFromArray(entry.data() + sizeof(prefix),
                                                     static_cast<int>(prefix.message_bytes))) {
    return make_error(ErrorCode::kCorrupt, "entry checksum mismatch at offset={}", offset);
  }
  const std::uint64_t begin = get_payload_offset(offset + entry.size(), prefix.payload_bytes);
  return PayloadLocation{{begin, begin + prefix.payload_bytes},
                         prefix.payload_checksum,
                         *kind == EntryKind::kLeadingRecord};
}

wire::SegmentFileRecord encode_metadata(const RecordMetadata& metadata) {
  wire::SegmentFileRecord message;
  message.set_sequence_begin(metadata.sequences.begin);
  message.set_sequence_count(metadata.sequences.size());
  message.set_valid_begin(metadata.valid.begin);
  message.set_valid_count(metadata.valid.size());
  message.set_time(metadata.time);
  message.mutable_boundary_sequences()->Assign(metadata.boundary_sequences.begin(),
                                               metadata.boundary_sequences.end());
  message.set_checkpoint(metadata.checkpoint);
  message.set_part_bytes(metadata.part_bytes);
  message.set_is_payload_lost(metadata.is_payload_lost);
  message.set_is_placeholder(metadata.is_placeholder);
  return message;
}

RecordMetadata decode_metadata(const wire::SegmentFileRecord& message) {
  return {
      .sequences = {message.sequence_begin(), message.sequence_begin() + message.sequence_count()},
      .valid = {message.valid_begin(), message.valid_begin() + message.valid_count()},
      .time = message.time(),
      .boundary_sequences = {message.boundary_sequences().begin(),
                             message.boundary_sequences().end()},
      .checkpoint = message.checkpoint(),
      .part_bytes = message.part_bytes(),
      .is_payload_lost = message.is_payload_lost(),
      .is_placeholder = message.is_placeholder()};
}

// Passes the readable bytes of `file_range` and their offset to `visit`, in chunks, until it
// returns true. Each EntryPrefix is whole in some chunk. Returns whether a page was unreadable.
Result<bool> visit_chunks(OffsetRange file_range, DirectReader& input,
                          const std::function<Result<bool>(std::uint64_t, ByteSpan)>& visit) {
  constexpr std::size_t kChunkBytes = 1 << 20;
  bool has_read_error = false;
  std::uint64_t failed_end = 0;  // Below it, a chunk is one page.
  for (std::uint64_t begin = file_range.begin; begin < file_range.end;) {
    const std::uint64_t end =
        std::min(round_up(begin + 1, begin < failed_end ? kPageSize : kChunkBytes), file_range.end);
    Result<SharedBytes> chunk =
        input.read_range(begin, std::min(end + sizeof(EntryPrefix), file_range.end) - begin);
    if (!chunk && begin < failed_end) {
      chunk = input.read_range(begin, end - begin);
    }
    if (chunk) {
      TRAFMAT_ASSIGN(const bool is_finished, visit(begin, chunk->span()));
      if (is_finished) {
        break;
      }
    } else if (chunk.error().code != ErrorCode::kCorrupt) {
      return chunk.error();
    } else if (begin >= failed_end) {
      failed_end = end;
      continue;
    } else {
      has_read_error = true;
    }
    begin = end;
  }
  return has_read_error;
}

Result<bool> is_record_at(SegmentFileKey key, std::uint64_t offset, bool must_be_leading,
                          DirectReader& input) {
  wire::SegmentFileRecord message;
  const Result<PayloadLocation> payload = read_entry(
      key,
      {EntryKind::kLeadingRecord, must_be_leading ? EntryKind::kLeadingRecord : EntryKind::kRecord},
      offset, input, message);
  if (!payload && payload.error().code != ErrorCode::kCorrupt) {
    return payload.error();
  }
  return payload.ok();
}

Status check_payload_checksum(const PayloadLocation& location, std::uint64_t checksum) {
  if (checksum != location.checksum) {
    return make_error(ErrorCode::kCorrupt, "payload checksum mismatch at offset={}",
                      location.file_range.begin);
  }
  return {};
}

}  // namespace

std::string format_segment_name(SegmentId id) {
  return fmt::format("{:04}-{:08}-{:08}.segment", id.log, id.epoch, id.index);
}

std::optional<SegmentId> parse_segment_name(std::string_view name) {
  const std::vector<std::string> parts = absl::StrSplit(std::string(name), absl::ByAnyChar("-."));
  SegmentId id;
  if (parts.size() == 4 && absl::SimpleAtoi(parts[0], &id.log) &&
      absl::SimpleAtoi(parts[1], &id.epoch) && absl::SimpleAtoi(parts[2], &id.index) &&
      format_segment_name(id) == name) {
    return id;
  }
  return std::nullopt;
}

void write_file_header(SegmentFileKey key, StoreIdentity identity, const std::string& log_header,
                       DirectWrite& output) {
  wire::SegmentFileHeader message;
  message.set_format_version(get_format_version(key.id));
  message.set_cluster_id(identity.cluster_id);
  message.set_key_fingerprint(identity.key_fingerprint);
  message.set_log_header(log_header);
  message.set_salt(key.salt);
  output.add_bytes(0, SharedBytes::copy_from(as_byte_span(kMagic)));
  write_entry({key.id}, EntryKind::kHeader, message, {}, output);
  output.add_bytes(round_up(output.get_end_offset(), kPageSize), {});
}

Result<DecodedFileHeader> read_file_header(SegmentId id, DirectReader& input) {
  TRAFMAT_ASSIGN(const SharedBytes magic, input.read_range(0, kMagic.size()));
  if (as_string_view(magic.span()) != kMagic) {
    return make_error(ErrorCode::kCorrupt, "invalid magic number");
  }
  wire::SegmentFileHeader message;
  TRAFMAT_ASSIGN(const PayloadLocation payload,
                 read_entry({id}, {EntryKind::kHeader}, kMagic.size(), input, message));
  if (message.format_version() != get_format_version(id)) {
    return make_error(ErrorCode::kConflict, "format_version={} is not supported; expected {}",
                      message.format_version(), get_format_version(id));
  }
  return DecodedFileHeader{{message.cluster_id(), message.key_fingerprint()},
                           message.log_header(),
                           round_up(payload.file_range.end, kPageSize),
                           message.salt()};
}

void write_record(SegmentFileKey key, const LogRecord& record, bool is_leading,
                  DirectWrite& output) {
  wire::SegmentFileRecord message = encode_metadata(record.metadata);
  if (!record.ledger.empty()) {
    message.set_ledger(record.ledger.data(), record.ledger.size());
  }
  write_entry(key, is_leading ? EntryKind::kLeadingRecord : EntryKind::kRecord, message,
              record.payload, output);
}

Result<DecodedRecordHeader> read_record_header(SegmentFileKey key, std::uint64_t offset,
                                               DirectReader& input) {
  wire::SegmentFileRecord message;
  TRAFMAT_ASSIGN(
      const PayloadLocation payload,
      read_entry(key, {EntryKind::kLeadingRecord, EntryKind::kRecord}, offset, input, message));
  return DecodedRecordHeader{decode_metadata(message), payload, message.ledger()};
}

Result<RecordSearch> find_record(SegmentFileKey key, OffsetRange file_range, bool must_be_leading,
                                 DirectReader& input) {
  const std::string_view salt(reinterpret_cast<const char*>(&key.salt), sizeof(key.salt));
  RecordSearch search;
  const auto search_chunk = [&](std::uint64_t begin, ByteSpan chunk) -> Result<bool> {
    const std::string_view salts =
        as_string_view(chunk.subspan(std::min(offsetof(EntryPrefix, salt), chunk.size())));
    for (std::size_t index = salts.find(salt); index != std::string_view::npos;
         index = salts.find(salt, index + 1)) {
      TRAFMAT_ASSIGN(const bool is_record,
                     is_record_at(key, begin + index, must_be_leading, input));
      if (is_record) {
        search.offset = begin + index;
        return true;
      }
    }
    return false;
  };
  TRAFMAT_ASSIGN(search.has_read_error, visit_chunks(file_range, input, search_chunk));
  return search;
}

// The checksum covers the salt and is seeded with the file's id and the entry's offset.
Result<std::uint64_t> recover_salt(SegmentId id, std::uint64_t file_size, DirectReader& input) {
  // These exclude most other offsets without a checksum. The first record starts a page.
  constexpr std::uint32_t kMaxUnalignedMessageBytes = 64 << 10;
  constexpr std::uint32_t kMaxAlignedMessageBytes = 4 << 20;
  Result<std::uint64_t> salt = make_error(ErrorCode::kCorrupt, "the file has no valid record");
  const auto search_chunk = [&](std::uint64_t begin, ByteSpan chunk) -> Result<bool> {
    for (std::size_t index = 0; index + sizeof(EntryPrefix) <= chunk.size(); ++index) {
      const auto prefix = load_unaligned<EntryPrefix>(chunk.data() + index);
      const std::uint32_t max_message_bytes =
          (begin + index) % kPageSize == 0 ? kMaxAlignedMessageBytes : kMaxUnalignedMessageBytes;
      if (prefix.message_bytes == 0 || prefix.message_bytes > max_message_bytes ||
          prefix.payload_bytes > file_size || prefix.salt == 0) {
        continue;
      }
      TRAFMAT_ASSIGN(const bool is_record, is_record_at({id, prefix.salt}, begin + index,
                                                        /*must_be_leading=*/false, input));
      if (is_record) {
        salt = prefix.salt;
        return true;
      }
    }
    return false;
  };
  TRAFMAT_TRY(visit_chunks({kPageSize, file_size}, input, search_chunk));
  return salt;
}

Result<SharedBytes> read_record_payload(const PayloadLocation& location, DirectReader& input) {
  TRAFMAT_ASSIGN(const SharedBytes payload,
                 input.read_range(location.file_range.begin, location.file_range.size()));
  TRAFMAT_TRY(check_payload_checksum(location, XXH3_64bits(payload.data(), payload.size())));
  // A small payload is copied so that it does not keep the whole read buffer allocated.
  return payload.size() < kMinAlignedPayloadBytes ? SharedBytes::copy_from(payload.span())
                                                  : payload;
}

Status verify_record_payload(const PayloadLocation& location, DirectReader& input) {
  constexpr std::uint64_t kChunkBytes = 512 << 10;
  XXH3_state_t state;
  XXH3_64bits_reset(&state);
  const auto [begin, end] = location.file_range;
  for (std::uint64_t offset = begin; offset < end; offset += kChunkBytes) {
    TRAFMAT_ASSIGN(const SharedBytes chunk,
                   input.read_range(offset, std::min(kChunkBytes, end - offset)));
    XXH3_64bits_update(&state, chunk.data(), chunk.size());
  }
  return check_payload_checksum(location, XXH3_64bits_digest(&state));
}

wire::SegmentFileFooter encode_footer(const SegmentIndex& index) {
  wire::SegmentFileFooter message;
  message.set_records_end(index.records_end);
  message.set_part_bytes(index.info.part_bytes);
  *message.mutable_last_record() = encode_metadata(index.info.last_record);
  message.set_index_entries(index.entries.data(), index.entries.size() * sizeof(SegmentIndexEntry));
  return message;
}

void decode_footer(const wire::SegmentFileFooter& message, SegmentIndex& index) {
  index.entries.resize(message.index_entries().size() / sizeof(SegmentIndexEntry));
  SegmentInfo& info = index.info;
  if (!index.entries.empty()) {
    std::memcpy(index.entries.data(), message.index_entries().data(),
                index.entries.size() * sizeof(SegmentIndexEntry));
    info.last_record = decode_metadata(message.last_record());
    info.sequences = {index.entries[0].sequence_begin, info.last_record.sequences.end};
    info.valid = {index.entries[0].valid_begin, info.last_record.valid.end};
    info.first_time = index.entries[0].time;
    info.byte_count = message.records_end() - index.entries[0].file_offset;
    info.part_bytes = message.part_bytes();
    index.records_end = message.records_end();
  }
  info.is_closed = true;
}

void write_footer(const SegmentIndex& index, DirectWrite& output) {
  const wire::SegmentFileFooter message = encode_footer(index);

  ByteBuffer trailer(sizeof(std::uint64_t));
  store_unaligned(trailer.data(), output.get_end_offset());
  write_entry(index.get_file_key(), EntryKind::kFooter, message, {}, output);
  const std::uint64_t trailer_offset =
      round_up(output.get_end_offset() + trailer.size(), kPageSize) - trailer.size();
  output.add_bytes(trailer_offset, std::move(trailer).share());
}

Status read_footer(std::uint64_t file_size, DirectReader& input, SegmentIndex& index) {
  TRAFMAT_ASSIGN(const SharedBytes trailer,
                 input.read_range(file_size - sizeof(std::uint64_t), sizeof(std::uint64_t)));
  wire::SegmentFileFooter message;
  TRAFMAT_TRY(read_entry(index.get_file_key(), {EntryKind::kFooter},
                         load_unaligned<std::uint64_t>(trailer.data()), input, message));

  decode_footer(message, index);
  return {};
}

}  // namespace trafmat
