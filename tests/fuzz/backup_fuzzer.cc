#include <xxhash.h>

#include <algorithm>

#include "fuzz/fuzz_target.h"
#include "rpc/feature_version.h"
#include "server/backup/backup_directory.h"

// This replaces the shared library's function. With a constant checksum, mutated bytes reach the
// parsers behind it.
// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
XXH64_hash_t XXH3_64bits(const void* /*data*/, std::size_t /*size*/) { return 1; }

// An input is read as a backup's manifest, as the message of one, and as a file of records.
namespace trafmat {
namespace {

wire::BackupManifest make_backup_manifest() {
  wire::BackupManifest manifest;
  manifest.set_time("2027-01-08T12:00:00Z");
  manifest.set_audit_sha256(compute_sha256(""));
  manifest.add_nodes()->set_id(1);
  BackupLog& log = *manifest.add_logs();
  log.set_sequence_end(9);
  BackupFile& file = *log.add_files();
  file.set_sequence_end(9);
  file.add_incomplete_ranges()->set_valid_end(5);
  return manifest;
}

std::string make_record_file() {
  const SharedBytes part = SharedBytes::from_string("part");
  Manifest manifest{.valid = {5, 700}, .attempt = 9, .grouping = {2, 1}};
  for (std::uint32_t index = 0; index < manifest.grouping.get_part_count(); ++index) {
    manifest.parts.push_back(
        {.node = index, .byte_count = 4, .checksum = compute_part_checksum(part.span())});
  }
  manifest.parts[0].tiles = get_all_tiles() >> (kTileCount / 2);
  manifest.parts[1].tiles = ~manifest.parts[0].tiles;
  std::string bytes;
  append_backup_record({.metadata = {{0, 5}, {0, 5}}, .payload = part, .ledger = part}, {}, bytes);
  const LogRecord record{{{5, 700}, manifest.valid}, encode_manifest_record(manifest, {})};
  append_backup_record(record, std::array{part, SharedBytes()}, bytes);
  append_backup_record(record, std::array{part, part}, bytes);
  return bytes;
}

// Returns the number of records, or nullopt if one is invalid.
std::optional<std::size_t> count_records(ByteSpan bytes,
                                         const BackupRecordReader::PartFilter& filter) {
  BackupRecordReader reader(
      [&](std::uint64_t offset, std::size_t length) -> Result<SharedBytes> {
        TRAFMAT_CHECK(offset <= bytes.size() && length <= bytes.size() - offset);
        return SharedBytes::copy_from(bytes.subspan(offset, length));
      },
      bytes.size());
  std::size_t record_count = 0;
  for (; !reader.is_at_end(); ++record_count) {
    const Result<BackupRecord> record = reader.read_record(filter);
    if (!record) {
      TRAFMAT_CHECK(record.error().code == ErrorCode::kCorrupt, "{}", record.error().message);
      return std::nullopt;
    }
    TRAFMAT_CHECK(record->parts.size() ==
                  (record->manifest ? record->manifest->grouping.data_part_count : 0));
  }
  return record_count;
}

// No field of a manifest can name a file in another directory.
void check_paths(const wire::BackupManifest& manifest) {
  const BackupDirectory directory("/backup");
  TRAFMAT_CHECK(directory.get_manifest_path(manifest).parent_path() == "/backup");
  TRAFMAT_CHECK(directory.get_audit_path(manifest.audit_sha256()).parent_path() == "/backup/audit");
  for (const std::string& sha256 : manifest.audit_files()) {
    TRAFMAT_CHECK(directory.get_audit_path(sha256).parent_path() == "/backup/audit");
  }
  for (const BackupLog& log : manifest.logs()) {
    TRAFMAT_CHECK(directory.get_log_directory(log).parent_path() == "/backup/logs");
  }
  std::ignore = list_incomplete_ranges(manifest);
}

}  // namespace

std::vector<std::string> make_seed_inputs() {
  const std::string records = make_record_file();
  TRAFMAT_CHECK(count_records(as_byte_span(records), {}) == 3);
  return {serialize_table_message(make_backup_manifest()),
          make_backup_manifest().SerializeAsString(), records};
}

void test_input(ByteSpan input) {
  const google::protobuf::LogSilencer log_silencer;
  const Result<wire::BackupManifest> manifest =
      parse_backup_manifest(std::string(as_string_view(input)));
  TRAFMAT_CHECK(manifest.ok() || manifest.error().code == ErrorCode::kCorrupt ||
                manifest.error().message.starts_with("the backup has feature_version="));
  if (wire::BackupManifest message;
      message.ParseFromArray(input.data(), static_cast<int>(input.size()))) {
    message.DiscardUnknownFields();
    const Result<wire::BackupManifest> copy =
        parse_backup_manifest(serialize_table_message(message));
    if (message.feature_version() > get_supported_feature_versions().maximum) {
      TRAFMAT_CHECK(!copy.ok());
    } else {
      TRAFMAT_CHECK(copy.ok(), "{}", copy.error().message);
      check_paths(*copy);
    }
  }
  // A restore that skips parts reads every file that the verification has accepted.
  const std::optional<std::size_t> record_count = count_records(input, {});
  const std::optional<std::size_t> filtered_count =
      count_records(input, [](const Manifest&, std::uint32_t index) { return index % 2 == 1; });
  TRAFMAT_CHECK(!record_count || filtered_count == record_count);
}

}  // namespace trafmat
