#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "common/log_record.h"
#include "common/result.h"
#include "storage/parts/manifest.h"

// The form of a log's records in a backup's files, and in the responses that supply them.
namespace trafmat {

struct BackupRecord {
  LogRecord record;
  std::optional<Manifest> manifest;  // Set if the record has parts.
  // Parallel to the manifest's data parts. An empty one was lost, or was not selected.
  std::vector<SharedBytes> parts;
  std::uint64_t id = 0;  // A checksum of the record, without its parts.
  std::uint32_t lost_part_count = 0;
};

// `parts` are all data parts of the record's manifest, or none.
void append_backup_record(const LogRecord& record, std::span<const SharedBytes> parts,
                          std::string& output);

// Reads and verifies consecutive records.
class BackupRecordReader {
 public:
  using ByteReader = std::function<Result<SharedBytes>(std::uint64_t offset, std::size_t length)>;
  // Returns whether to read data part `index`.
  using PartFilter = std::function<bool(const Manifest& manifest, std::uint32_t index)>;

  BackupRecordReader(ByteReader read_bytes, std::uint64_t byte_count)
      : read_bytes_(std::move(read_bytes)), byte_count_(byte_count) {}

  [[nodiscard]] bool is_at_end() const { return offset_ == byte_count_; }
  [[nodiscard]] std::uint64_t get_offset() const { return offset_; }

  // Returns kCorrupt for invalid bytes. Without `filter`, it reads every part.
  Result<BackupRecord> read_record(const PartFilter& filter = {});

 private:
  Result<SharedBytes> take_bytes(std::uint64_t length);
  [[nodiscard]] Error make_corruption_error() const;

  ByteReader read_bytes_;
  std::uint64_t byte_count_;
  std::uint64_t offset_ = 0;
};

}  // namespace trafmat
