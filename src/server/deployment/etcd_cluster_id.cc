#include "server/deployment/etcd_cluster_id.h"

#include <fcntl.h>
#include <google/protobuf/io/coded_stream.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <set>

#include "common/file.h"

namespace trafmat {
namespace {

using google::protobuf::io::CodedInputStream;
using google::protobuf::io::CodedOutputStream;
using Path = std::filesystem::path;

// Bits 34 to 48 of an id are a counter. Each mask has one of them, and the lower bits that cancel
// its effect on the CRC-32C of the id's varint.
constexpr int kCounterShift = 34;
constexpr std::array<std::uint64_t, 15> kCounterMasks = {
    0x42eaa53d3,    0xa9d2aa1ec,    0x12bcb8de20,   0x22bd500cfc,   0x420ab47fdf,
    0x82987495d6,   0x102236716ad,  0x2000bfe25af,  0x4000f036d4d,  0x802191e0e4b,
    0x10028eed3b6d, 0x20029b37eb22, 0x4002a019704d, 0x8000830b84f7, 0x100001d7dc58f};
constexpr std::uint64_t kCycleLength = std::uint64_t{1} << kCounterMasks.size();

// Protobuf tags of etcd's Record {type, crc, data} and Metadata {member id, cluster id}.
constexpr std::uint32_t kFirstIntegerTag = 0x08;
constexpr std::uint32_t kSecondIntegerTag = 0x10;
constexpr std::uint32_t kDataTag = 0x1a;
constexpr std::uint64_t kMetadataRecordType = 1;

struct StoredClusterId {
  std::uint64_t id = 0;
  int offset = 0;  // Of its varint, which lies in the file's first sector.
};

std::uint64_t advance_cluster_id(std::uint64_t id, std::uint64_t step_count) {
  const std::uint64_t counter = id >> kCounterShift;
  const std::uint64_t changed_bits = counter ^ (counter + step_count);
  for (std::size_t bit = 0; bit < kCounterMasks.size(); ++bit) {
    id ^= (changed_bits >> bit & 1) * kCounterMasks[bit];
  }
  return id;
}

std::set<Path> list_log_files(const Path& data_directory) {
  std::set<Path> paths;
  std::error_code ignored;
  for (const auto& file :
       std::filesystem::directory_iterator(data_directory / "member" / "wal", ignored)) {
    if (file.path().extension() == ".wal") {
      paths.insert(file.path());
    }
  }
  return paths;
}

// The metadata is the second record. Each follows a u64 with its size in bits 0 to 55, and the size
// of its padding in bits 56 to 58.
Result<StoredClusterId> locate_cluster_id(const Path& path) {
  TRAFMAT_ASSIGN(const FileDescriptor file, open_file(path, O_RDONLY));
  std::array<std::uint8_t, 128> bytes{};
  if (::pread(file.get(), bytes.data(), bytes.size(), 0) < 0) {
    return make_system_error(errno, path.string());
  }
  CodedInputStream input(bytes.data(), bytes.size());
  std::uint64_t value = 0;
  const auto read_field = [&](std::uint32_t tag) {
    return input.ExpectTag(tag) && input.ReadVarint64(&value);
  };
  if (input.ReadLittleEndian64(&value) &&
      input.Skip(static_cast<int>((value & 0xff) + (value >> 56 & 7) + sizeof(value))) &&
      read_field(kFirstIntegerTag) && value == kMetadataRecordType &&
      read_field(kSecondIntegerTag) && read_field(kDataTag) && read_field(kFirstIntegerTag) &&
      input.ExpectTag(kSecondIntegerTag)) {
    if (const int offset = input.CurrentPosition(); input.ReadVarint64(&value)) {
      return StoredClusterId{value, offset};
    }
  }
  return make_error(ErrorCode::kCorrupt, "{} does not begin with etcd's metadata record",
                    path.string());
}

}  // namespace

std::uint64_t get_next_cluster_id(std::uint64_t id) { return advance_cluster_id(id, 1); }

bool is_later_cluster_id(std::uint64_t id, std::uint64_t base) {
  const std::uint64_t step_count = ((id >> kCounterShift) - (base >> kCounterShift)) % kCycleLength;
  return id != base && step_count < kCycleLength / 2 && advance_cluster_id(base, step_count) == id;
}

bool has_write_ahead_log(const Path& data_directory) {
  return !list_log_files(data_directory).empty();
}

Result<std::uint64_t> read_cluster_id(const Path& data_directory) {
  const std::set<Path> paths = list_log_files(data_directory);
  if (paths.empty()) {
    return make_error(ErrorCode::kNotFound, "{} has no write-ahead log", data_directory.string());
  }
  TRAFMAT_ASSIGN(const StoredClusterId stored, locate_cluster_id(*paths.begin()));
  return stored.id;
}

Status write_cluster_id(const Path& data_directory, std::uint64_t id) {
  std::array<std::uint8_t, 10> bytes{};
  const auto size = CodedOutputStream::WriteVarint64ToArray(id, bytes.data()) - bytes.data();
  for (const Path& path : list_log_files(data_directory)) {
    TRAFMAT_ASSIGN(const StoredClusterId stored, locate_cluster_id(path));
    if (stored.id == id) {
      continue;
    }
    // The lengths can differ only for an id below 2^49.
    if (!is_later_cluster_id(id, stored.id) ||
        CodedOutputStream::VarintSize64(id) != CodedOutputStream::VarintSize64(stored.id)) {
      return make_error(ErrorCode::kConflict,
                        "cannot change cluster_id={:x} to {:x} in {}; follow \"Rebuilding etcd\" "
                        "in docs/replication.md",
                        stored.id, id, path.string());
    }
    TRAFMAT_ASSIGN(const FileDescriptor file, open_file(path, O_WRONLY | O_DSYNC));
    if (::pwrite(file.get(), bytes.data(), size, stored.offset) != size) {
      return make_system_error(errno, path.string());
    }
  }
  return {};
}

}  // namespace trafmat
