#pragma once

#include <boost/json/object.hpp>
#include <compare>
#include <cstddef>
#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <string_view>

#include "common/clock.h"
#include "common/identifiers.h"

// The stored form of an audit record, format 2: one line with a JSON object that has `time` and
// `node`, and ends with `"format":2` and `checksum`, the XXH3 of all bytes before that field.
// Format 1 has neither of these two.
namespace trafmat {

// Identifies a record, and orders the records by time.
struct AuditKey {
  UnixMicros time = 0;
  std::uint64_t checksum = 0;

  auto operator<=>(const AuditKey&) const = default;
};

struct AuditRecordInfo {
  AuditKey key;
  NodeId origin = 0;  // The node that created the record.
};

[[nodiscard]] std::string encode_audit_record(const boost::json::object& fields);

// Returns nullopt unless `record` is an intact record of format 2.
[[nodiscard]] std::optional<AuditRecordInfo> verify_audit_record(std::string_view record);

// Returns the fields of a verified record, without `format` and `checksum`.
[[nodiscard]] boost::json::object decode_audit_record(std::string_view record);

// Returns the fields of `line` if it has format 1.
[[nodiscard]] std::optional<boost::json::object> parse_unchecked_audit_record(
    std::string_view line);

// Keeps the newest distinct records: at most `limit`, and none after those that fill kMaxBytes.
class AuditPage {
 public:
  using Records = std::map<AuditKey, std::string, std::greater<>>;
  static constexpr std::size_t kMaxBytes = std::size_t{512} << 10;

  explicit AuditPage(std::size_t limit) : limit_(limit) {}

  void add_record(AuditKey key, std::string record);

  // Whether older records may have been left out.
  [[nodiscard]] bool is_full() const { return records_.size() >= limit_ || bytes_ >= kMaxBytes; }
  [[nodiscard]] const Records& get_records() const { return records_; }

 private:
  std::size_t limit_;
  std::size_t bytes_ = 0;
  Records records_;
};

}  // namespace trafmat
