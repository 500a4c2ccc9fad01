#pragma once

#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <functional>
#include <map>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "common/clock.h"
#include "common/identifiers.h"
#include "common/result.h"

// One node's audit records: JSON objects with `time` and `node` fields, one per line.
namespace trafmat {

// Keeps the newest `limit` distinct records that are older than `before_time`.
class AuditPage {
 public:
  AuditPage(UnixMicros before_time, std::size_t limit) : before_time_(before_time), limit_(limit) {}

  // Ignores a malformed record, which a crash can leave before its request is answered.
  void add_record(std::string record);

  // Newest first.
  [[nodiscard]] std::vector<std::string> get_records() const;

 private:
  UnixMicros before_time_;
  std::size_t limit_;
  std::set<std::pair<UnixMicros, std::string>, std::greater<>> records_;
};

// Blocks until `record` is durable. Calls for one `path` must not overlap.
Status append_audit_record(const std::filesystem::path& path, const std::string& record);

// As append_audit_record(), for each of `records` that `path` lacks.
Status restore_audit_records(const std::filesystem::path& path, std::set<std::string> records);

struct AuditChunk {
  std::map<NodeId, std::vector<std::string>> records;  // By the node that created them.
  std::uint64_t end_offset = 0;
};

// Reads about `max_bytes` from `offset`, which is 0 or an earlier chunk's end. At the end of the
// file, the chunk ends at `offset`.
Result<AuditChunk> read_audit_chunk(const std::filesystem::path& path, std::uint64_t offset,
                                    std::size_t max_bytes);

// Adds every record of `path` to `page`. A missing file has none.
Status read_audit_records(const std::filesystem::path& path, AuditPage& page);

}  // namespace trafmat
