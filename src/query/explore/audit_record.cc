#include "query/explore/audit_record.h"

#include <fmt/format.h>
#include <xxhash.h>

#include <boost/json/parse.hpp>
#include <boost/json/serialize.hpp>

namespace trafmat {
namespace {

namespace json = boost::json;

constexpr int kRecordFormat = 2;

std::string format_trailer(std::uint64_t checksum) {
  return fmt::format(R"(,"checksum":"{:016x}"}})", checksum);
}

std::optional<json::object> parse_object(std::string_view line) {
  json::error_code error;
  json::value document = json::parse(line, error);
  return document.is_object() ? std::optional(std::move(document.get_object())) : std::nullopt;
}

}  // namespace

std::string encode_audit_record(const json::object& fields) {
  json::object stored = fields;
  stored["format"] = kRecordFormat;
  std::string text = json::serialize(stored);
  text.pop_back();
  return text + format_trailer(XXH3_64bits(text.data(), text.size()));
}

std::optional<AuditRecordInfo> verify_audit_record(std::string_view record) {
  static const std::size_t kTrailerBytes = format_trailer(0).size();
  if (record.size() <= kTrailerBytes) {
    return std::nullopt;
  }
  const std::uint64_t checksum = XXH3_64bits(record.data(), record.size() - kTrailerBytes);
  auto fields = record.ends_with(format_trailer(checksum)) ? parse_object(record) : std::nullopt;
  if (!fields || (*fields)["format"] != kRecordFormat || !(*fields)["time"].is_string() ||
      !(*fields)["node"].is_int64()) {
    return std::nullopt;
  }
  const Result<UnixMicros> time = parse_time((*fields)["time"].get_string(), 0);
  if (!time) {
    return std::nullopt;
  }
  return AuditRecordInfo{{*time, checksum}, static_cast<NodeId>((*fields)["node"].get_int64())};
}

json::object decode_audit_record(std::string_view record) {
  json::object fields = json::parse(record).as_object();
  fields.stable_erase("checksum");
  fields.stable_erase("format");
  return fields;
}

std::optional<json::object> parse_unchecked_audit_record(std::string_view line) {
  auto fields = parse_object(line);
  return fields && !fields->contains("format") && !fields->contains("checksum") ? fields
                                                                                : std::nullopt;
}

void AuditPage::add_record(AuditKey key, std::string record) {
  const std::size_t record_bytes = record.size();
  bytes_ += records_.emplace(key, std::move(record)).second ? record_bytes : 0;
  while (records_.size() > limit_ ||
         (!records_.empty() && bytes_ - records_.rbegin()->second.size() >= kMaxBytes)) {
    bytes_ -= records_.extract(std::prev(records_.end())).mapped().size();
  }
}

}  // namespace trafmat
