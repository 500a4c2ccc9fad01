#include "server/deployment/etcd_log.h"

#include <google/protobuf/unknown_field_set.h>

#include <boost/endian/conversion.hpp>
#include <boost/json/parse.hpp>
#include <fstream>
#include <map>
#include <optional>

namespace trafmat {
namespace {

using Path = std::filesystem::path;

// Field numbers and types of etcd's Record, Entry, HardState and ConfChange messages.
constexpr int kRecordTypeField = 1;
constexpr int kRecordDataField = 3;
constexpr int kEntryTypeField = 1;
constexpr int kEntryIndexField = 3;
constexpr int kEntryDataField = 4;
constexpr int kStateCommitField = 3;
constexpr int kChangeTypeField = 2;
constexpr int kChangeMemberIdField = 3;
constexpr int kChangeContextField = 4;
constexpr std::uint64_t kEntryRecordType = 2;
constexpr std::uint64_t kStateRecordType = 3;
constexpr std::uint64_t kChangeEntryType = 1;
constexpr std::uint64_t kAddChangeType = 0;
constexpr std::uint64_t kRemoveChangeType = 1;
constexpr std::uint64_t kMaxRecordBytes = 64 << 20;

// The fields of a protobuf message, by number.
struct MessageFields {
  std::map<int, std::uint64_t> integers;
  std::map<int, std::string> strings;
};

// Returns no fields if `bytes` is invalid.
MessageFields parse_fields(const std::string& bytes) {
  using google::protobuf::UnknownField;
  google::protobuf::UnknownFieldSet message;
  MessageFields fields;
  const int field_count = message.ParseFromString(bytes) ? message.field_count() : 0;
  for (int index = 0; index < field_count; ++index) {
    const UnknownField& field = message.field(index);
    if (field.type() == UnknownField::TYPE_VARINT) {
      fields.integers[field.number()] = field.varint();
    } else if (field.type() == UnknownField::TYPE_LENGTH_DELIMITED) {
      fields.strings[field.number()] = field.length_delimited();
    }
  }
  return fields;
}

// Each record follows a u64 with its size in bits 0 to 55, and that of its padding in bits 56
// to 58.
std::optional<MessageFields> read_record(std::istream& file) {
  std::uint64_t header = 0;
  file.read(reinterpret_cast<char*>(&header), sizeof(header));
  boost::endian::little_to_native_inplace(header);
  const std::uint64_t size = header << 8 >> 8;
  if (size > kMaxRecordBytes) {
    return std::nullopt;
  }
  std::string bytes(size, '\0');
  file.read(bytes.data(), static_cast<std::streamsize>(size));
  file.ignore(static_cast<std::streamsize>(header >> 56 & 7));
  MessageFields record = parse_fields(bytes);
  return file && !record.integers.empty() ? std::optional(std::move(record)) : std::nullopt;
}

std::set<Path> list_log_files(const Path& wal_directory) {
  std::set<Path> paths;
  std::error_code ignored;
  for (const auto& file : std::filesystem::directory_iterator(wal_directory, ignored)) {
    if (file.path().extension() == ".wal") {
      paths.insert(file.path());
    }
  }
  return paths;
}

}  // namespace

bool has_write_ahead_log(const Path& wal_directory) {
  return !list_log_files(wal_directory).empty();
}

EtcdMemberList read_member_changes(const Path& wal_directory) {
  std::map<std::uint64_t, MessageFields> changes;  // By entry index.
  std::uint64_t commit_index = 0;
  for (const Path& path : list_log_files(wal_directory)) {
    std::ifstream file(path, std::ios::binary);
    while (std::optional<MessageFields> record = read_record(file)) {
      MessageFields data = parse_fields(record->strings[kRecordDataField]);
      const std::uint64_t type = data.integers.empty() ? 0 : record->integers[kRecordTypeField];
      if (type == kStateRecordType) {
        commit_index = data.integers[kStateCommitField];
      } else if (type == kEntryRecordType) {
        const std::uint64_t index = data.integers[kEntryIndexField];
        changes.erase(changes.lower_bound(index), changes.end());  // A new leader truncated them.
        if (data.integers[kEntryTypeField] == kChangeEntryType) {
          changes[index] = parse_fields(data.strings[kEntryDataField]);
        }
      }
    }
  }
  EtcdMemberList list;
  for (auto& [index, change] : changes) {
    if (change.integers[kChangeTypeField] == kRemoveChangeType) {
      list.removed_ids.insert(change.integers[kChangeMemberIdField]);
    } else if (change.integers[kChangeTypeField] == kAddChangeType && index > commit_index) {
      boost::system::error_code ignored;
      if (const Result<EtcdMemberEntry> member =
              parse_etcd_member(boost::json::parse(change.strings[kChangeContextField], ignored))) {
        list.members.push_back(*member);
      }
    }
  }
  return list;
}

}  // namespace trafmat
