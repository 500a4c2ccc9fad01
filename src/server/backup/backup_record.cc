#include "server/backup/backup_record.h"

#include <xxhash.h>

#include <array>

#include "protocol/backup.pb.h"
#include "storage/log/wire_format.h"

namespace trafmat {
namespace {

// The length and the checksum of the BackupRecordHeader that follows.
using Prefix = std::array<std::uint64_t, 2>;

constexpr std::uint64_t kMaxHeaderBytes = std::uint64_t{64} << 20;

std::uint64_t compute_checksum(ByteSpan bytes) { return XXH3_64bits(bytes.data(), bytes.size()); }

}  // namespace

void append_backup_record(const LogRecord& record, std::span<const SharedBytes> parts,
                          std::string& output) {
  wire::BackupRecordHeader header;
  *header.mutable_metadata() = to_wire(record.metadata);
  header.set_ledger(std::string(as_string_view(record.ledger.span())));
  header.set_payload_bytes(record.payload.size());
  header.set_payload_checksum(compute_checksum(record.payload.span()));
  for (const SharedBytes& part : parts) {
    header.add_part_bytes(part.size());
  }
  const std::string message = header.SerializeAsString();
  const Prefix prefix = {message.size(), compute_checksum(as_byte_span(message))};
  output.append(reinterpret_cast<const char*>(prefix.data()), sizeof(prefix));
  output += message;
  output += as_string_view(record.payload.span());
  for (const SharedBytes& part : parts) {
    output += as_string_view(part.span());
  }
}

Result<BackupRecord> BackupRecordReader::read_record(const PartFilter& filter) {
  TRAFMAT_ASSIGN(const SharedBytes prefix_bytes, take_bytes(sizeof(Prefix)));
  const auto [message_bytes, checksum] = load_unaligned<Prefix>(prefix_bytes.data());
  if (message_bytes > kMaxHeaderBytes) {
    return make_corruption_error();
  }
  TRAFMAT_ASSIGN(const SharedBytes message, take_bytes(message_bytes));
  wire::BackupRecordHeader header;
  if (compute_checksum(message.span()) != checksum ||
      !header.ParseFromArray(message.data(), static_cast<int>(message.size()))) {
    return make_corruption_error();
  }
  BackupRecord result{.record = {.metadata = from_wire(header.metadata())}};
  LogRecord& record = result.record;
  TRAFMAT_ASSIGN(record.payload, take_bytes(header.payload_bytes()));
  if (compute_checksum(record.payload.span()) != header.payload_checksum()) {
    return make_corruption_error();
  }
  if (!header.ledger().empty()) {
    record.ledger = SharedBytes::from_string(header.ledger());
  }
  const std::array<std::uint64_t, 3> identity = {record.metadata.sequences.end,
                                                 static_cast<std::uint64_t>(record.metadata.time),
                                                 header.payload_checksum()};
  result.id = XXH3_64bits(identity.data(), sizeof(identity));
  if (header.part_bytes().empty()) {
    return result;
  }

  TRAFMAT_ASSIGN(const Manifest manifest, parse_manifest_record(record.payload.span()));
  if (std::cmp_not_equal(header.part_bytes_size(), manifest.grouping.data_part_count)) {
    return make_corruption_error();
  }
  for (const std::uint32_t byte_count : header.part_bytes()) {
    const auto index = static_cast<std::uint32_t>(result.parts.size());
    SharedBytes& part = result.parts.emplace_back();
    result.lost_part_count += byte_count == 0 ? 1 : 0;
    if (byte_count == 0 || (filter && !filter(manifest, index))) {
      offset_ += byte_count;
      continue;
    }
    TRAFMAT_ASSIGN(part, take_bytes(byte_count));
    if (compute_part_checksum(part.span()) != manifest.parts[index].checksum) {
      return make_corruption_error();
    }
  }
  result.manifest = manifest;
  return offset_ > byte_count_ ? Result<BackupRecord>(make_corruption_error()) : std::move(result);
}

Result<SharedBytes> BackupRecordReader::take_bytes(std::uint64_t length) {
  if (offset_ > byte_count_ || length > byte_count_ - offset_) {
    return make_corruption_error();
  }
  offset_ += length;
  return length == 0 ? SharedBytes() : read_bytes_(offset_ - length, length);
}

Error BackupRecordReader::make_corruption_error() const {
  return make_error(ErrorCode::kCorrupt, "the bytes near offset={} are damaged", offset_);
}

}  // namespace trafmat
